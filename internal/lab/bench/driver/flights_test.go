package driver

import (
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/client"
)

func TestEachFlightEndsWithItsOwnCall(t *testing.T) {
	const most = 2000
	type started struct {
		*flight
		number uint64
	}
	var ended uint64
	f, random := flights{ended: func(c *call, _ client.Result, _ error) { ended = c.draw }}, rand.New(rand.NewPCG(1, 1))
	var open []started
	for n := uint64(1); n < 50_000 || len(open) > 0; n++ {
		if n < 50_000 && len(open) < most {
			open = append(open, started{f.begin(&call{draw: n}), n})
			continue
		}
		i, last := random.IntN(len(open)), len(open)-1
		if open[i].done(client.Result{}, nil); ended != open[i].number {
			t.Fatalf("call %d ended as call %d", open[i].number, ended)
		}
		open[i], open = open[last], open[:last]
		if f.idle() != (len(open) == 0) {
			t.Fatalf("with %d calls open, idle is %v", len(open), f.idle())
		}
	}
	if len(f.places) > 4*most {
		t.Errorf("%d calls at once took %d places", most, len(f.places))
	}
}
