package write

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/pause"
)

// graceRenewal leaves time for a few more tries, if the log cannot be asked.
const graceRenewal = change.KeyGrace / 4

// grace is the time for which a request with a key may choose snapshots. A request without one has nil.
//
// The log may forget a key change.KeyGrace after a repeat of it has arrived. But once the log has said that it lacks
// the key, any commit of it is later than that, and will be remembered. So a slow request keeps asking.
type grace struct {
	// renewed is when the request arrived, or when the log was last asked, and lacked the key.
	renewed atomic.Pointer[moment]
	ended   atomic.Bool
	timer   *time.Timer
}

// moment is a reading of both of the machine's clocks. The monotonic one stops while the machine is suspended.
type moment struct{ monotonic, wall time.Time }

func momentOf(t time.Time) *moment { return &moment{t, t.Round(0)} }

func (m *moment) age() time.Duration { return max(time.Since(m.monotonic), time.Since(m.wall)) }

func (w *Writer) graceOf(ctx context.Context, named change.Idempotency, began time.Time) *grace {
	if !named.Keyed() {
		return nil
	}
	g := new(grace)
	g.renewed.Store(momentOf(began))
	g.timer = time.AfterFunc(graceRenewal-time.Since(began), func() {
		for more := true; more && !g.ended.Load(); more = pause.For(ctx, graceRenewal) {
			asked, head := momentOf(time.Now()), w.graph.Head()
			_, err := w.propose(ctx, change.Inquiry(named.In(head.Format), head.Revision))
			if err == nil || g.over() {
				return
			}
			if errors.Is(err, change.ErrConflict) {
				g.renewed.Store(asked)
			}
		}
	})
	return g
}

func (g *grace) over() bool {
	return g != nil && g.renewed.Load().age() > change.KeyGrace
}

func (g *grace) end() {
	if g != nil {
		g.ended.Store(true)
		g.timer.Stop()
	}
}
