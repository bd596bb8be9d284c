package feed

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/hangup"
)

// renewalInterval is a quarter of the shortest lease.
const renewalInterval = 500 * time.Millisecond

// leased is what a proposal with a lease shares with the goroutine that renews it.
type leased struct {
	newest atomic.Pointer[change.Lease]
	// hasLeft is set as the proposal is first sent. Until then the leader needs no renewal, so the
	// door's window bounds their rate.
	hasLeft atomic.Bool
}

// takeLease gives a proposal its first lease, and an id for the renewals to name. It returns nil if
// there is no source of leases.
func takeLease(p *change.Proposal, leases func() change.Lease) *leased {
	if leases == nil {
		return nil
	}
	if p.Lease = leases(); p.ID == (change.RequestID{}) {
		rand.Read(p.ID[:])
	}
	l := new(leased)
	l.newest.Store(new(p.Lease))
	return l
}

// keepLease renews a proposal's lease until it is settled, for as long as its caller waits and is
// permitted. Renewals have the small lane and no client's key, so they wait behind neither a large
// proposal nor a flood.
func (c *Client) keepLease(id change.RequestID, leases func() change.Lease, w *blocked) {
	ticker := time.NewTicker(renewalInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.settled:
			return
		case <-w.ctx.Done():
			return
		case <-ticker.C:
		}
		later := leases() // Before the look, since a pause may follow that.
		if hangup.Check(w.ctx) != nil || w.Permitted() != nil {
			continue
		}
		if w.leased.newest.Store(&later); w.leased.hasLeft.Load() {
			_ = c.Submit(new(change.Renewal(id, later)), time.Time{}, renewer{w}) // Or else the lease may run out.
		}
	}
}

// updateLease has a proposal leave with its newest lease, so that its wait on the node costs it
// nothing. A link may still be reading one that has been sent.
func (p *proposal) updateLease() {
	if p.leased != nil && !p.sent {
		p.leased.hasLeft.Store(true)
		change.ReplaceLease(p.encoded, *p.leased.newest.Load())
	}
}

// renewer is the waiter of a renewal, whose outcome is always a rejection.
type renewer struct{ writer *blocked }

func (r renewer) Abandoned() bool {
	select {
	case <-r.writer.settled:
		return true
	default:
		return r.writer.Abandoned()
	}
}

func (renewer) Permitted() error { return nil }

func (renewer) Settle(change.Receipt, error) {}
