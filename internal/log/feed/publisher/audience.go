package publisher

import (
	"context"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter"
)

// audience tells the log how far away a voter's subscribers are, so that acknowledgements are held for
// nodes that have lost their own region's voter. A region is as far away as its voter was.
type audience struct {
	log *voter.Voter

	mu      sync.Mutex     // guards regions, and orders what the log is told
	regions map[string]int // how many subscribers each has
}

// admit counts a subscriber until the context ends.
func (a *audience) admit(ctx context.Context, region string) {
	a.count(region, 1)
	context.AfterFunc(ctx, func() { a.count(region, -1) })
}

func (a *audience) count(region string, more int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.regions == nil {
		a.regions = map[string]int{}
	}
	a.regions[region] += more
	var farthest time.Duration
	for _, p := range a.log.Status().Peers {
		if a.regions[p.Region] > 0 {
			farthest = max(farthest, p.RoundTrip)
		}
	}
	a.log.SetOnwardTrip(farthest)
}

// hasBypassedRelays reports whether some region has over twice as many subscribers as the top of its tree.
func (a *audience) hasBypassedRelays() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, subscribers := range a.regions {
		if subscribers > 2*relay.FanOut {
			return true
		}
	}
	return false
}
