package voter

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// A snapshot hides the batch that committed a voter's request. Its second copy is then refused
// once the leader has forgotten the first, and a node that believed that would write it again.
func TestAVoterThatSkippedItsWritesCommitDoesNotSayThatItWasRefused(t *testing.T) {
	for _, c := range []struct {
		name   string
		cutFor time.Duration
		known  bool
	}{{"the leader remembers it", 15 * time.Second, true}, {"the leader has forgotten it", 3 * time.Minute, false}} {
		t.Run(c.name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				leader, others := g.split()
				far, rest := others[1], []*host{leader, others[0]}
				for _, h := range rest {
					g.network.Cut(h.machine(), far.machine())
				}
				var receipt change.Receipt
				outcome, before := make(chan error, 1), leader.Checkpoint().Revision
				go func(p change.Proposal) {
					var err error
					receipt, err = far.Propose(g.Context(), p)
					outcome <- err
				}(touch(far, "grant"))
				time.Sleep(time.Second)
				heal := g.cut(rest, []*host{far})
				granted := before
				for _, r := range g.records(leader, before) {
					if len(r.Updates) > 0 {
						granted = r.Revision
					}
				}
				g.mustHold(leader, granted, "grant")
				time.Sleep(c.cutFor)
				g.must(leader.Trim(g.within(time.Second), g.write(leader, "later"), 0))
				time.Sleep(12 * time.Second)
				heal()
				switch err := <-outcome; {
				case c.known && (err != nil || receipt.Revision != granted):
					g.Errorf("the write of revision %d gave %d, %v", granted, receipt.Revision, err)
				case !c.known && (err == nil || errors.Is(err, change.ErrTooOld) || !strings.Contains(err.Error(), "may or may not be saved")):
					g.Errorf("the write that was saved gave %v", err)
				}
			})
		})
	}
}
