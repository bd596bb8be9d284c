package check

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/tuple"
)

// entryBytes is about what one cached result takes, with its key.
const entryBytes = 320

// subproblem is everything that a result depends on.
type subproblem struct {
	Goal     tuple.Subject  `cbor:"1,keyasint"`
	Subject  tuple.Subject  `cbor:"2,keyasint"`
	Revision tuple.Revision `cbor:"3,keyasint"`
	Context  string         `cbor:"4,keyasint,omitempty"`
}

// flightKey names work in flight. Work joins only work at its own depth, and waits only for deeper
// work, so two checks that enter a cycle at different points cannot wait for each other.
type flightKey struct {
	subproblem
	depth int
	// owner separates evaluating a subproblem from asking for it, which may come back to this node.
	owner bool
}

type flight struct {
	done    chan struct{}
	outcome outcome
	// abandoned says that the outcome is only its first caller's cancellation.
	abandoned bool
}

// cache keeps the results of subproblems, and merges identical ones in flight. It evicts by
// generations: when the young map is full it becomes the old one.
type cache struct {
	generation int

	mu         sync.Mutex // guards the three maps
	young, old map[subproblem]value
	flights    map[flightKey]*flight
}

func newCache(bytes int64) *cache {
	return &cache{
		generation: int(bytes / entryBytes / 2),
		young:      map[subproblem]value{},
		flights:    map[flightKey]*flight{},
	}
}

// do returns a subproblem's outcome from the cache, from identical work in flight, or from compute.
func (c *cache) do(ctx context.Context, key flightKey, compute func() outcome) outcome {
	for {
		known, running, mine := c.enter(key)
		switch {
		case running == nil:
			return outcome{Value: known}
		case mine:
			running.outcome = compute()
			running.abandoned = !running.outcome.settled() && ctx.Err() != nil
			c.leave(key, running)
			return running.outcome
		}
		select {
		case <-running.done:
			if !running.abandoned {
				return running.outcome
			}
		case <-ctx.Done():
			return failure(ctx.Err())
		}
	}
}

func (c *cache) enter(key flightKey) (known value, running *flight, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known, ok := c.young[key.subproblem]; ok {
		return known, nil, false
	}
	if known, ok := c.old[key.subproblem]; ok {
		return known, nil, false
	}
	if running = c.flights[key]; running != nil {
		return value{}, running, false
	}
	running = &flight{done: make(chan struct{})}
	c.flights[key] = running
	return value{}, running, true
}

func (c *cache) leave(key flightKey, running *flight) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.flights, key)
	close(running.done)
	if !running.outcome.settled() || c.generation == 0 {
		return
	}
	if len(c.young) >= c.generation {
		c.young, c.old = map[subproblem]value{}, c.young
	}
	c.young[key.subproblem] = running.outcome.Value
}
