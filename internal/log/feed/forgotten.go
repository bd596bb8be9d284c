package feed

import (
	"fmt"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Voters that are put back with their memory begin no epoch, and give the revisions that they have forgotten to other
// records. Only a node that has run meanwhile can tell. So it holds the answer to each probe to what it knew when it asked.

// recollection is what a node knows of its history as it sends a probe.
type recollection struct {
	history *history
	told    tuple.Revision
	// newest marks its last record. Anchor marks the one that was its last when it sent the latest probe to be answered:
	// any since may be the put-back log's own, which pushes them before it is asked.
	newest, anchor []byte
}

func (c *Client) recollect() recollection {
	newest, f := c.window.Mark(), &c.following
	f.mu.Lock()
	defer f.mu.Unlock()
	return recollection{history: f.current.Load(), told: f.told, newest: newest, anchor: f.anchor}
}

// holdTo stops the node if a probe's answer bears its history's name, and the log lacks something that it knew.
func (f *following) holdTo(known recollection, r message.Reply) error {
	if r.Cluster != known.history.name || r.Checkpoint != nil {
		return nil
	}
	if r.Revision < known.told || r.Disowns() {
		f.stop(fmt.Errorf("this node has been told of revision %d, and the log has lost records up to there without a restart, "+
			"as when voters are put back with their memory. %s", known.told, change.LostAdvice))
		return errStopping()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if known.newest != nil {
		f.anchor = known.newest
	}
	return nil
}
