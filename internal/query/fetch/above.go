package fetch

import (
	"runtime"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// aboveEvery is how often the node looks whether its slots have changed, or its copies have been voided.
	aboveEvery = 250 * time.Millisecond
	// Lists above the node's own are fetched in waves, and at most maxAbove of them.
	aboveWave = 512
	maxAbove  = 1 << 22
)

// Warm returns the slots that the node has had in memory, as far as they fit, with the lists above them.
func (f *Fetcher) Warm() ident.SlotSet { return *f.warm.Load() }

// keepWarm copies and keeps everything that the node's shared lists lead to, such as the ancestors of its
// folders. Then it can answer a question, or send a whole chain at once. Checks do not depend on it: they only find more.
func (f *Fetcher) keepWarm() {
	select {
	case <-f.replica.Store().Loaded():
	case <-f.ctx.Done():
		return
	}
	for voided, ok := false, true; ok; ok = pause.For(f.ctx, aboveEvery) {
		select {
		case <-f.cache.Emptied():
			voided = true
		default:
		}
		served, warm := f.replica.Routes().Served(), f.Warm()
		if warm == served && !voided {
			continue
		}
		// Each import may void copies, so they are fetched once it seems to have been the last.
		if voided = f.replica.Store().Loading(); !voided && served != ident.AllSlots() {
			voided = !f.keepAbove()
		}
		f.warm.Store(&served)
	}
}

// above is one attempt to fetch the lists above the node's own.
type above struct {
	// mine holds the slots that the node has, or is copying.
	mine    ident.SlotSet
	wanted  []list.Name
	seen    map[ident.ID]bool
	view    resident.View
	arrived chan list.List
}

// keepAbove reports false if the copies were voided before it had ended.
func (f *Fetcher) keepAbove() bool {
	routes, first := f.replica.Routes(), f.cache.View(f.replica.Head())
	if first.Layers == nil || first.Nests == nil || routes.Placement == nil {
		return false
	}
	a := &above{mine: routes.Served().Union(routes.Placement.Slots(routes.Self.Name)), seen: map[ident.ID]bool{}, arrived: make(chan list.List, aboveWave)}
	for _, t := range first.Plan.Types {
		if t.Inner {
			first.Layers.EachResident(list.Resource, t, func(l list.List) bool { return a.note(first.Plan, l) })
		}
	}
	var scratch store.Scratch
	for len(a.wanted) > 0 && f.ctx.Err() == nil {
		if a.view = f.cache.View(f.replica.Head()); !a.view.Follows(&first) || a.view.Plan != first.Plan {
			return false
		}
		if !a.view.CanKeep() {
			break
		}
		wave, lacking := a.wanted[:min(len(a.wanted), aboveWave)], 0
		a.wanted = a.wanted[len(wave):]
		for i := range wave {
			// Most have come with a list below them, or in an earlier attempt.
			if r, ok := a.view.Get(wave[i].Ref(), &scratch); ok {
				a.view.Adopt(true, r)
				a.note(first.Plan, r.List)
			} else {
				lacking++
				f.start(&wave[i], &a.view, kept, a)
			}
		}
		for f.Flush(); lacking > 0; lacking-- {
			select {
			case l := <-a.arrived:
				a.note(first.Plan, l)
			case <-f.ctx.Done():
				return false
			}
		}
		scratch.Reset()
		runtime.Gosched()
	}
	return true
}

// note queues the lists of other nodes that a list leads to, and reports whether there is room for more.
func (a *above) note(p *plan.Plan, l list.List) bool {
	for next, id := range l.Onward(p) {
		if !a.mine.Has(id.Slot()) && !a.seen[id] && len(a.seen) < maxAbove {
			a.seen[id], a.wanted = true, append(a.wanted, list.Name{Type: next.Subject, ID: id})
		}
	}
	return len(a.seen) < maxAbove
}

func (a *above) View() *resident.View { return &a.view }

// Arrived leaves a list that has failed for a check to fetch.
func (a *above) Arrived(arrival *Arrival) bool {
	var l list.List
	if arrival.Err == nil {
		l = slices.Clone(arrival.Readings[0].List)
	}
	a.arrived <- l
	return false
}
