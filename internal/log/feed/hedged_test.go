package feed

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// strandTime is how long a voter sits on a stranded write.
const strandTime = 3 * hedgeAge

// strand starts writes that no race copies, and that the node's voter sits on and then refuses.
func (c *cluster) strand(ctx context.Context, writes int, refusal error) (*node, <-chan error) {
	const region = "eu-north"
	n, outcomes, until := c.nodeIn(region), make(chan error, writes), time.Now().Add(strandTime)
	c.servers[region].refuseProposals(func(ctx context.Context, _ []byte) error {
		pause.For(ctx, time.Until(until))
		return refusal
	})
	// A race copies the first proposal after each probe, so the first is a decoy that the log rejects.
	go func() {
		_, _ = n.Propose(ctx, change.Proposal{ReadAt: n.head() + 1<<20, Body: change.Body{Kind: change.Tick}})
	}()
	synctest.Wait()
	for range writes {
		go func() {
			_, err := n.Propose(ctx, n.proposal(0))
			outcomes <- err
		}()
	}
	for n.lanes[voter.Small].unanswered.Load() <= int64(writes) {
		time.Sleep(time.Millisecond)
	}
	return n, outcomes
}

// hedgeOnce does what a probe would while the node is searching, once a second voter has answered.
func (n *node) hedgeOnce() {
	n.voters.note("eu-west", reachable, true)
	n.lanes[voter.Small].hedge()
}

func TestANodeHedgesOnlyAFewOverdueWritesThatAreStillWanted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		writes, saved int
		age           time.Duration
		cancelled     bool
	}{
		"overdue":   {writes: 1, age: hedgeAge, saved: 1},
		"young":     {writes: 1, age: hedgeAge / 2},
		"cancelled": {writes: 1, age: hedgeAge, cancelled: true},
		"many":      {writes: 2 * maxHedges, age: hedgeAge, saved: maxHedges - 1}, // The decoy is hedged too.
		"busy":      {writes: busyProposals, age: hedgeAge},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				ctx, cancel := context.WithCancel(c.Context())
				defer cancel()
				n, outcomes := c.strand(ctx, test.writes, change.ErrBusy)
				if time.Sleep(test.age); test.cancelled {
					cancel()
				}
				n.hedgeOnce()
				time.Sleep(strandTime)
				acked := 0
				for range test.writes {
					if <-outcomes == nil {
						acked++
					}
				}
				if saved := int(n.writes.Load()); saved != test.saved || acked != test.saved {
					c.Errorf("%d writes were saved and %d acknowledged, want %d", saved, acked, test.saved)
				}
			})
		})
	}
}

func TestAWriteIsNotRefusedWhileItsHedgeIsOnItsWay(t *testing.T) {
	t.Parallel()
	for name, refusal := range map[string]error{
		"busy": change.ErrBusy, "full": change.ErrNoRoom, "too old": change.ErrTooOld, "keys full": change.ErrKeysFull, "keys lost": change.ErrKeysLost,
		"key reused": change.ErrKeyReused, "format": fault.New(codes.FailedPrecondition, "", "a voter has not said that it reads the format"),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				refusedAt := time.Now().Add(strandTime)
				n, outcomes := c.strand(c.Context(), 1, refusal)
				time.Sleep(time.Until(refusedAt) - time.Millisecond)
				n.hedgeOnce()
				err := <-outcomes
				time.Sleep(2 * time.Second)
				refused := err != nil && !strings.Contains(err.Error(), "may or may not be saved")
				if writes := n.writes.Load(); writes != 1 || refused {
					c.Errorf("the log has %d writes, and the writer was told: %v", writes, err)
				}
			})
		})
	}
}
