package mesh

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

type openConn struct {
	net.Conn
	open *atomic.Int64
}

func (c openConn) Close() error {
	c.open.Add(-1)
	return nil
}

func TestAnAddressThatWasSilentIsReachedWithinHalfASecondOfItsReturn(t *testing.T) {
	for silence := time.Duration(0); silence < 8*time.Second; silence += 100 * time.Millisecond {
		for _, roundTrip := range []time.Duration{0, 400 * time.Millisecond, 700 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				began, open := time.Now(), new(atomic.Int64)
				_, err := insist(t.Context(), func(ctx context.Context) (net.Conn, error) {
					for gap := time.Second; time.Since(began) < silence; gap *= 2 { // as TCP repeats its SYN
						if !pause.For(ctx, gap) {
							return nil, ctx.Err()
						}
					}
					time.Sleep(roundTrip)
					open.Add(1)
					return openConn{open: open}, nil
				})
				late := time.Since(began) - silence - roundTrip
				if time.Sleep(time.Minute); err != nil || late > time.Second/2 || open.Load() != 1 {
					t.Errorf("after %s of silence, it connected %s late (%v), and left %d open", silence, late, err, open.Load())
				}
			})
		}
	}
}

func TestTheFirstTryToConnectHasAllTheTimeAndGivesTheError(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("no route")} {
		synctest.Test(t, func(t *testing.T) {
			_, err := insist(t.Context(), func(ctx context.Context) (net.Conn, error) {
				if !pause.For(ctx, 5*time.Second) {
					return nil, ctx.Err()
				}
				return openConn{}, outcome
			})
			if !errors.Is(err, outcome) {
				t.Errorf("it gave %v, not %v", err, outcome)
			}
		})
	}
}
