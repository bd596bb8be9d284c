package write

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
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

// moment is a reading of every clock. The monotonic one stops while the machine is suspended, and the wall clock too
// while a virtual one is frozen.
type moment struct {
	monotonic, wall time.Time
	// log is a time that the log had not passed, or zero.
	log tuple.Time
}

// now reads the log's clock only for a request with a key.
func (w *Writer) now(keyed bool) moment {
	m := moment{monotonic: time.Now()}
	m.wall = m.monotonic.Round(0)
	if keyed {
		if latest, known := w.latestTime(); known {
			m.log = latest
		}
	}
	return m
}

// ageAt returns the most that any clock has counted since, with a snapshot's time for the log's.
func (m *moment) ageAt(snap *replica.Snapshot) time.Duration {
	age := max(time.Since(m.monotonic), time.Since(m.wall))
	if m.log != 0 {
		age = max(age, snap.Time.UTC().Sub(m.log.UTC()))
	}
	return age
}

func (w *Writer) graceOf(ctx context.Context, named change.Idempotency, began moment) *grace {
	if !named.Keyed() {
		return nil
	}
	g := new(grace)
	g.renewed.Store(new(began))
	g.timer = time.AfterFunc(graceRenewal-time.Since(began.monotonic), func() {
		for more := true; more && !g.ended.Load(); more = pause.For(ctx, graceRenewal) {
			asked, head := w.now(true), w.graph.Head()
			_, err := w.propose(ctx, change.Inquiry(named, head.Revision))
			if err == nil || g.over(w.graph.Head()) {
				return
			}
			if errors.Is(err, change.ErrConflict) {
				g.renewed.Store(&asked)
			}
		}
	})
	return g
}

func (g *grace) over(snap *replica.Snapshot) bool {
	return g != nil && g.renewed.Load().ageAt(snap) > change.KeyGrace
}

func (g *grace) end() {
	if g != nil {
		g.ended.Store(true)
		g.timer.Stop()
	}
}
