package budget

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// stepBytes is what a tally may hold without a grant, and the step in which it resizes one.
const stepBytes = 64 << 10

var errNoKey = fault.New(codes.ResourceExhausted, "", "this connection has too many calls open without a key")

// Tally counts many small, short-lived holdings against one grant, so that most cost an atomic addition
// and no lock. Its first step is free, so a few cheap checks get through however full the budget is.
// The zero value has only that. It is safe for concurrent use.
type Tally struct {
	heldBytes atomic.Int64
	// grantedBytes is what the grant holds. It changes only under mu.
	grantedBytes atomic.Int64

	mu    sync.Mutex // guards grant
	grant *Grant
}

// Use gives the tally its grant.
func (t *Tally) Use(g *Grant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.grant = g
}

// Take adds to the tally at once, or refuses.
func (t *Tally) Take(sizeBytes int) error {
	if t.heldBytes.Add(int64(sizeBytes)) <= t.grantedBytes.Load()+stepBytes {
		return nil
	}
	err := t.resize()
	if err != nil {
		t.heldBytes.Add(-int64(sizeBytes))
	}
	return err
}

// Return gives back a part of what was taken.
func (t *Tally) Return(sizeBytes int) {
	if t.heldBytes.Add(-int64(sizeBytes)) < t.grantedBytes.Load()-stepBytes/2 {
		_ = t.resize() // Only growing can fail, and Take reports that.
	}
}

func (t *Tally) resize() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	want := max(0, t.heldBytes.Load()-1) / stepBytes * stepBytes
	switch more := int(want - t.grantedBytes.Load()); {
	case more <= 0:
		t.grant.Return(-more)
	case t.grant == nil:
		return errNoKey
	default:
		if err := t.grant.Spare(more); err != nil {
			return err
		}
	}
	t.grantedBytes.Store(want)
	return nil
}

// Close gives back everything.
func (t *Tally) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.grant.Close()
}
