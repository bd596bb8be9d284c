package witness

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// clockSlack is how far the log's time may be from this machine's, which all but one of the voters share.
const clockSlack = 3 * time.Second

// lease is an acknowledged relationship that expires.
type lease struct {
	key     tuple.Key
	token   history.Snapshot
	expires time.Duration
}

// sighting is one answered check of a lease, at a snapshot that has it.
type sighting struct {
	lease
	node     string
	done     time.Duration
	revision tuple.Revision
	held     bool
}

func (w *Witness) grantLease(ctx context.Context, random *rand.Rand, node *target.Node) {
	u := touch("lease:l%x#holder@user:w0", random.Uint64())
	expires := w.now() + time.Second + time.Duration(random.Int64N(int64(15*time.Second)))
	u.Expires = tuple.Expiry(w.origin.Add(expires))
	if out := w.write(ctx, directly(node), []tuple.Update{u}); out.Revision != 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.leases = append(w.leases, lease{u.Key, out.Snapshot, expires})
	}
}

func (w *Witness) checkLease(ctx context.Context, random *rand.Rand, node *target.Node) {
	const recent = 20
	w.mu.Lock()
	leases := w.leases
	w.mu.Unlock()
	if len(leases) == 0 {
		return
	}
	l := leases[len(leases)-1-random.IntN(min(recent, len(leases)))]
	sent := w.now()
	held, at, err := check(ctx, node, l.key, wire.AtLeast(tokenOf(l.token)))
	if w.answered(leaseCall, node, sent, err) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sightings = append(w.sightings, sighting{l, node.Name, w.now(), at.Revision, held})
	}
}

// judgeLeases checks that the log's time follows the true time, whatever one voter's clock says, and never goes back.
func (w *Witness) judgeLeases(told *acks) {
	lapsed := map[tuple.Key]tuple.Revision{}
	for _, s := range w.sightings {
		if first, seen := lapsed[s.key]; !s.held && (!seen || s.revision < first) {
			lapsed[s.key] = s.revision
		}
	}
	for _, s := range w.sightings {
		first, seen := lapsed[s.key]
		if !seen {
			first = math.MaxUint64
		}
		switch {
		case !s.held && s.done < s.expires-clockSlack:
			w.result.fail(WrongExpiry, "%s denied %s at %s, and it lasts until %s", s.node, s.key, s.done, s.expires)
		case s.held && s.revision >= first:
			w.result.fail(WrongExpiry, "%s allowed %s at revision %d, and it had expired at %d", s.node, s.key, s.revision, first)
		case s.held && told.sentBy(s.revision) > s.expires+clockSlack:
			w.result.fail(WrongExpiry, "%s allowed %s, which lasts until %s, at revision %d, which holds a write sent at %s", s.node, s.key, s.expires, s.revision, told.sentBy(s.revision))
		}
	}
}
