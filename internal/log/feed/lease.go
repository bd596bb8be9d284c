package feed

import (
	"context"
	"crypto/rand"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/hangup"
)

// renewalInterval is a quarter of the shortest lease.
const renewalInterval = 500 * time.Millisecond

// takeLease gives a proposal its first lease, and an id for the renewals to name, if its author
// wants that. It returns the source of later leases, or nil.
func takeLease(ctx context.Context, p *change.Proposal) (lease func() change.Lease) {
	if lease = change.AuthorIn(ctx).Leases(p); lease == nil {
		return nil
	}
	if p.Lease = lease(); p.ID == (change.RequestID{}) {
		rand.Read(p.ID[:])
	}
	return lease
}

// keepLease renews a proposal's lease until it is settled, for as long as its caller waits and is
// permitted. Renewals have the small lane and no client's key, so they wait behind neither a large
// proposal nor a flood.
func (c *Client) keepLease(id change.RequestID, lease func() change.Lease, w *blocked) {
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
		renewal := change.Renewal(id, lease()) // Before the look, since a pause may follow that.
		if hangup.Check(w.ctx) == nil && w.Permitted() == nil {
			w.renewed.Store(new(renewal.Lease))
			_ = c.Submit(&renewal, time.Time{}, renewer{w}) // Or else the lease may run out.
		}
	}
}

// updateLease has a proposal leave with its newest lease, so that its wait on the node costs it
// nothing even if no renewal has got through. A link may still be reading one that has been sent.
func (p *proposal) updateLease() {
	if p.renewed != nil && !p.sent {
		change.ReplaceLease(p.encoded, *p.renewed.Load())
	}
}

// renewer is the waiter of a renewal, whose outcome is always a rejection.
type renewer struct{ leased *blocked }

func (r renewer) Abandoned() bool {
	select {
	case <-r.leased.settled:
		return true
	default:
		return r.leased.Abandoned()
	}
}

func (renewer) Permitted() error { return nil }

func (renewer) Settle(change.Receipt, error) {}
