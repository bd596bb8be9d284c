package replica

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/peers"
)

const (
	// firstHedge is how long a read waits for one round before it also starts the next. Each later wait is
	// hedgeGrowth times longer, so that a scan that is merely long does not start on every copy.
	firstHedge  = 150 * time.Millisecond
	hedgeGrowth = 4
	// suspicion is how long a member that others had to answer for is asked only as a last resort.
	suspicion = 2 * time.Second
)

// scanPatience is what a hedgeDelay makes of firstHedge.
var scanPatience = peers.Patience{Factor: 2, Most: 2 * time.Second}

// part is one member's answer about some slots.
type part[T any] struct {
	member *placement.Member // nil for this node
	slots  ident.SlotSet
	round  int
	value  T
	err    error
}

// gather reads slots from whoever holds them, in rounds: first from this node's disk and its cell, then from
// each further cell in turn. A round asks for what is still missing, and starts when the one before has ended
// or is late. Each slot is in exactly one of the parts returned, though a value may cover further slots.
// The member passed to ask is nil for this node.
func gather[T any](ctx context.Context, r *Replica, at tuple.Revision, missing ident.SlotSet,
	ask func(context.Context, *placement.Member, ident.SlotSet) (T, error),
) ([]part[T], error) {
	return gatherAfter(ctx, r, firstHedge, at, missing, ask)
}

// gatherAfter is gather, with the time after which the first round is late.
func gatherAfter[T any](ctx context.Context, r *Replica, hedge time.Duration, at tuple.Revision, missing ident.SlotSet,
	ask func(context.Context, *placement.Member, ident.SlotSet) (T, error),
) ([]part[T], error) {
	if routes := r.Routes(); missing.Minus(routes.served).Empty() && r.DiskRevision() >= at {
		if value, err := ask(ctx, nil, missing); err == nil {
			return []part[T]{{slots: missing, value: value}}, nil
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var (
		plan       = rounds{routes: r.Routes(), suspects: &r.suspects}
		answers    = make(chan *part[T])
		unanswered = map[*part[T]]bool{}
		parts      []part[T]
		failures   []*part[T]
		late       <-chan time.Time
	)
	for round, awaited := 0, 0; !missing.Empty(); {
		if awaited == 0 {
			round++
			for member, slots := range plan.next(missing) {
				p := &part[T]{member: member, slots: *slots, round: round}
				unanswered[p] = true
				awaited++
				running.Go(func() {
					p.value, p.err = mesh.AcrossHistories(ctx, func() (T, error) { return ask(ctx, member, *slots) })
					select {
					case answers <- p:
					case <-ctx.Done():
					}
				})
			}
			if len(unanswered) == 0 {
				return nil, whyMissing(missing, failures)
			}
			late = time.After(hedge)
		}
		select {
		case p := <-answers:
			delete(unanswered, p)
			if p.round == round {
				awaited--
			}
			if p.slots = p.slots.Intersect(missing); p.err != nil {
				failures = append(failures, p)
			} else if !p.slots.Empty() {
				parts, missing = append(parts, *p), missing.Minus(p.slots)
			}
		case <-late:
			awaited, hedge = 0, min(hedge*hedgeGrowth, time.Minute)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for p := range unanswered {
		if p.member != nil && p.round < parts[len(parts)-1].round {
			r.suspects.Add(p.member.Name, time.Now(), suspicion)
		}
	}
	return parts, nil
}

// whyMissing returns the first failure that explains some missing slots. It says that a snapshot is gone only if every
// holder of some slot has said so. One that gave no answer may keep a longer history, and callers give up for good at OutOfRange.
func whyMissing[T any](missing ident.SlotSet, failures []*part[T]) error {
	isGone := func(p *part[T]) bool { return fault.From(p.err).Code == codes.OutOfRange }
	gone := missing
	for _, p := range failures {
		if !isGone(p) {
			gone = gone.Minus(p.slots)
		}
	}
	for _, p := range failures {
		if isGone(p) && !p.slots.Intersect(gone).Empty() {
			return p.err
		}
	}
	for _, p := range failures {
		if !isGone(p) {
			return p.err
		}
	}
	return fault.Unavailable("no node holds %d of the slots that this read needs", missing.Len())
}

// rounds chooses whom each round of one read asks.
type rounds struct {
	routes   *Routes
	suspects *peers.Suspects
	tried    int // tables
	deferred map[*placement.Member]*ident.SlotSet
}

// next returns whom to ask about which of the missing slots, or nothing once everyone has been asked.
func (r *rounds) next(missing ident.SlotSet) map[*placement.Member]*ident.SlotSet {
	for tables := r.routes.tables(); r.tried < len(tables); {
		var local ident.SlotSet
		if r.tried == 0 {
			local = missing.Intersect(r.routes.served)
		}
		partitions := tables[r.tried].Split(missing.Minus(local))
		r.tried++
		delete(partitions, r.routes.Self)
		for member, slots := range partitions {
			if r.suspects.Has(member.Name, time.Now()) {
				if r.deferred == nil {
					r.deferred = map[*placement.Member]*ident.SlotSet{}
				}
				r.deferred[member] = slots
				delete(partitions, member)
			}
		}
		if !local.Empty() {
			partitions[nil] = &local
		}
		if len(partitions) > 0 {
			return partitions
		}
	}
	partitions := r.deferred
	r.deferred = nil
	return partitions
}

// hedgeDelay is how long a scan waits for its first round. When every node is short of time, scans are late wherever they
// go, and their hedges would multiply the load that made them so. A hedge that lost to the first round therefore delays
// those of the next moments. A holder that has stopped wins no such race.
type hedgeDelay struct {
	mu       sync.Mutex // guards the fields below
	extended time.Duration
	until    time.Time
}

func (d *hedgeDelay) at(now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Before(d.until) {
		return d.extended
	}
	return firstHedge
}

// noteUnaided is told of a scan whose first round gave all of its answer.
func (d *hedgeDelay) noteUnaided(began, now time.Time) {
	took := now.Sub(began)
	if took <= firstHedge {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if extended := scanPatience.Beside(took); extended >= d.extended || !now.Before(d.until) {
		d.extended, d.until = extended, now.Add(suspicion)
	}
}
