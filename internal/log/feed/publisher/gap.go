package publisher

import (
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	gapPerNode      = 100 * time.Microsecond
	shortestPushGap = 4 * time.Millisecond
)

// pushGap is the least time between two batches. Each batch wakes every node, so what a longer gap saves grows with
// the cluster, while it delays an acknowledgement by the same in any. All voters derive the same gap, so each knows
// how long the others may keep a record back.
type pushGap struct {
	// countNodes reads a placement.
	countNodes func(placement []byte) (int, error)
	gap        atomic.Int64
	// placed is the revision of the placement that gap is for, which has so many nodes. Only the pump uses them.
	placed tuple.Revision
	nodes  int
}

func (g *pushGap) get(haste voter.Haste) time.Duration {
	return max(time.Duration(g.gap.Load()), haste.Shorten(shortestPushGap))
}

// follow keeps the gap in step with the number of nodes.
func (g *pushGap) follow(c change.Checkpoint) {
	if c.PlacementRevision == g.placed {
		return
	}
	g.placed = c.PlacementRevision
	// A placement that only a later version can read leaves the gap as it was.
	if nodes, err := g.countNodes(c.Placement); err == nil {
		g.nodes = nodes
		g.gap.Store(int64(min(time.Duration(nodes)*gapPerNode, message.LongestPushGap)))
	}
}
