package feed

import (
	"sync"
	"time"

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
	heardAt time.Time
}

func (p *progress) note(node mesh.Peer, applied tuple.Revision) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nodes == nil {
		p.nodes = map[mesh.Peer]position{}
	}
	p.nodes[node] = position{applied, time.Now()}
}

// least returns the slowest node's revision, or zero if none has said.
func (p *progress) least() (least tuple.Revision) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for node, at := range p.nodes {
		if at.applied == 0 || time.Since(at.heardAt) > progressTime {
			delete(p.nodes, node)
		} else if least == 0 || at.applied < least {
			least = at.applied
		}
	}
	return least
}

// SetProgress gives the client a way to tell how far this node has applied the log. The log then holds back large
// writes while the node is behind, unless it is too far behind to answer checks anyway.
func (c *Client) SetProgress(applied func() tuple.Revision) { c.applied.Store(&applied) }

// progress returns the revision that the log should wait for this node to pass, or zero if it should not.
func (c *Client) progress() tuple.Revision {
	if applied := c.applied.Load(); applied != nil {
		if revision := (*applied)(); c.Fresh(revision) {
			return revision
		}
	}
	return 0
}
