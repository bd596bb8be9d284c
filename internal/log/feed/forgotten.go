package feed

import (
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Voters that are put back with their memory begin no epoch, and give the revisions that they have forgotten to other
// records. Only a node that has run meanwhile can tell. So it holds the answer to each probe to what it knew when it asked.

// absenceTime is how long no probe must have been answered for the next to bear an anchor. Any sooner, a log that was put
// back is still behind the node, and the voter is spared a look that may take it to its disk.
const absenceTime = 3 * time.Second

// recollection is what a node knows of its history as it sends a probe.
type recollection struct {
	history *history
	told    tuple.Revision
	// newest marks its last record. After an absence, anchor marks its last as of the latest probe that was answered:
	// any since may be the put-back log's own, which pushes them before it is asked.
	newest, anchor []byte
}

func (c *Client) recollect() recollection {
	newest, f := c.window.Mark(), &c.following
	f.mu.Lock()
	defer f.mu.Unlock()
	known := recollection{history: f.current.Load(), told: f.told, newest: newest}
	if time.Since(f.anchoredAt) >= absenceTime {
		known.anchor = f.anchor
	}
	return known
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
	if f.anchoredAt = time.Now(); known.newest != nil {
		f.anchor = known.newest
	}
	return nil
}
