package publisher

import (
	"cmp"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// progressTime is how long a node's word on its progress stands.
const progressTime = 2 * time.Second

// progress is how far each of a voter's nodes has applied the log, as their standing probes say.
type progress struct {
	mu    sync.Mutex // guards nodes
	nodes map[mesh.Peer]position
}

type position struct {
	applied tuple.Revision
	limit   int
	heardAt time.Time
}

func (p *progress) note(node mesh.Peer, applied tuple.Revision, limit int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nodes == nil {
		p.nodes = map[mesh.Peer]position{}
	}
	p.nodes[node] = position{applied, cmp.Or(limit, voter.NoLimit), time.Now()}
}

// sum returns the slowest node's revision, or zero if none has said, and each node's limit on writes.
func (p *progress) sum() (least tuple.Revision, limits []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for node, at := range p.nodes {
		if at.applied == 0 || time.Since(at.heardAt) > progressTime {
			delete(p.nodes, node)
		} else {
			least, limits = min(cmp.Or(least, at.applied), at.applied), append(limits, at.limit)
		}
	}
	return least, limits
}
