package verify

import (
	"iter"
	"math"
	"time"

	"quillhouse.example/pemba/internal/bench/history"
	"quillhouse.example/pemba/internal/bench/workload"
	"quillhouse.example/pemba/internal/tuple"
)

const (
	never = time.Duration(math.MaxInt64)
	// unplaced is the revision of a write that may or may not have been applied.
	unplaced = tuple.Revision(math.MaxUint64)
)

// version is one write's update of one tuple.
type version struct {
	workload.Update
	revision   tuple.Revision
	sent, done time.Duration
}

// slot is the versions that a check needs together: one user's on a resource, or all the others'.
type slot struct{ resource, user workload.Object }

const others = workload.Object(math.MaxUint64)

// overlay is every change to the loaded data, each slot's in the order applied.
type overlay struct {
	world *workload.World
	slots map[slot][]version
}

func newOverlay(w *workload.World, state *history.State) *overlay {
	o := &overlay{world: w, slots: map[slot][]version{}}
	o.add(state.Changed, version{sent: -never, done: -never})
	for _, t := range state.Unsure {
		o.add([]workload.Update{{Tuple: t}}, version{revision: unplaced, sent: -never, done: -never})
	}
	return o
}

func (o *overlay) slotOf(t workload.Tuple) slot {
	if o.world.IsUser(t.Subject) {
		return slot{t.Resource, t.Subject}
	}
	return slot{t.Resource, others}
}

func (o *overlay) add(updates []workload.Update, v version) {
	for _, v.Update = range updates {
		s := o.slotOf(v.Tuple)
		o.slots[s] = append(o.slots[s], v)
	}
}

// moment is a snapshot, as well as it is known.
type moment struct {
	revision tuple.Revision
	// Without revisions, it is known only to hold the write numbered revision and those acknowledged
	// before from, and to lack those sent after until.
	opaque      bool
	from, until time.Duration
}

// fate is what the versions in a moment have made of a tuple.
type fate struct {
	present, unsure bool
	done            time.Duration
}

// fates adds to into what a slot's versions amount to at the moment.
func (o *overlay) fates(into map[workload.Tuple]fate, s slot, m moment) map[workload.Tuple]fate {
	for _, v := range o.slots[s] {
		next := fate{present: !v.Delete, unsure: v.revision == unplaced, done: v.done}
		if m.opaque {
			if v.sent > m.until {
				break
			}
			// Two overlapping writes of one tuple can have been applied in either order.
			last, written := into[v.Tuple]
			raced := written && last.done > v.sent && last.present != next.present
			next.unsure = next.unsure || raced || (v.done >= m.from && v.revision != m.revision)
		} else if v.revision > m.revision && !next.unsure {
			continue
		}
		if into == nil {
			into = map[workload.Tuple]fate{}
		}
		into[v.Tuple] = next
	}
	return into
}

// fate returns what became of one tuple.
func (o *overlay) fate(t workload.Tuple, m moment) fate {
	if f, written := o.fates(nil, o.slotOf(t), m)[t]; written {
		return f
	}
	return fate{present: o.world.InBase(t)}
}

// settle makes the state describe the moment.
func (o *overlay) settle(state *history.State, m moment) {
	state.Changed, state.Unsure = nil, nil
	for s := range o.slots {
		if o.world.Fleeting(s.resource) {
			continue
		}
		for t, f := range o.fates(nil, s, m) {
			if f.unsure {
				state.Unsure = append(state.Unsure, t)
			} else if f.present != o.world.InBase(t) {
				state.Changed = append(state.Changed, workload.Update{Tuple: t, Delete: !f.present})
			}
		}
	}
}

// view gives the reference evaluator the data at one moment.
type view struct {
	*overlay
	moment
	// unsure is set once the evaluator has asked for a tuple whose fate is not known.
	unsure bool
}

// Subjects implements reference.Source.
func (v *view) Subjects(name tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	return func(yield func(tuple.Tuple) bool) {
		resource, known := v.world.Parse(name)
		if !known {
			return
		}
		fates := v.fates(nil, slot{resource, others}, v.moment)
		var only *workload.Object
		if user, known := v.world.Parse(subject.Object); known {
			only = &user
			fates = v.fates(fates, slot{resource, user}, v.moment)
		}
		var present []workload.Tuple
		for t, f := range fates {
			if r, _ := v.world.Relations(t); r == relation {
				v.unsure = v.unsure || f.unsure
				if f.present {
					present = append(present, t)
				}
			}
		}
		for t := range v.world.Base(resource, relation, only) {
			if _, written := fates[t]; !written {
				present = append(present, t)
			}
		}
		for _, t := range present {
			if !yield(v.world.Spell(t)) {
				return
			}
		}
	}
}
