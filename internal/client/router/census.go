package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// censusSize is how many connections a census makes. A balancer that chooses at random between two clusters of one size
// gives them all to a given one once in 65,536 times.
const censusSize = 16

// sighting is what one connection of a census reached. It is zero if no node answered.
type sighting struct {
	history string
	serving bool
}

// census finds out what is behind an endpoint, with no key. Its connections are open together, so that a balancer
// which counts connections spreads them too.
func (n *node) census(ctx context.Context, limit time.Duration) []sighting {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	sightings := make([]sighting, censusSize)
	var asking sync.WaitGroup
	for i := range sightings {
		asking.Go(func() {
			conn, err := n.router.group.dial(n.addr, new(atomic.Int64))
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			header, serving, _ := askHealth(ctx, conn, anyChallenge)
			sightings[i] = sighting{valueOf(header, checkstream.HistoryHeader), serving}
		})
	}
	asking.Wait()
	return sightings
}
