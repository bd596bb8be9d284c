package skeleton

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/pause"
)

// savedHubs is what a file has of a graph's hubs: only their centres. Those are hints, from which
// the hubs are made again by the links of that time, so a stale one cannot change an answer.
// An object keeps its number for as long as its graph lasts, so a centre is still of its set's type.
type savedHubs struct {
	// Fingerprint is that of the plan without which their sets mean nothing.
	Fingerprint uint64
	// Earned is the graph's.
	Earned int
	Places map[int]savedHub
}

type savedHub struct {
	Set     SetIndex
	Centres []Vertex
	Price   int64
}

// saved is the writer's.
func (h *hubs) saved(p *plan.Plan) savedHubs {
	all := savedHubs{Fingerprint: p.Fingerprint, Earned: h.earned, Places: map[int]savedHub{}}
	for i := range h.places {
		if made := h.places[i].hub.Load(); made != nil && made.layout.Plan == p {
			all.Places[i] = savedHub{made.set, made.centres, h.places[i].price.Load()}
		}
	}
	return all
}

// restore has the saved hubs made as soon as the follower runs. Searches would otherwise have to
// earn each of them several times over. No reader has the graph yet.
func (h *hubs) restore(all savedHubs, l *Layout) {
	if h.earned = all.Earned; all.Fingerprint != l.Plan.Fingerprint {
		return
	}
	for i, was := range all.Places {
		if uint(i) >= uint(len(h.places)) || int(was.Set) >= len(l.Sets) {
			continue
		}
		place, asked := &h.places[i], &nominees{site: site{was.Set, l.Plan}}
		for n, centre := range was.Centres[:min(len(was.Centres), hubCentres)] {
			asked.groups[n].Store(uint32(centre))
		}
		place.nominees.Store(asked)
		place.price.Store(was.Price / priceGrowth) // Making it raises that again.
		place.isDue.Store(true)
		h.earned--
	}
	pause.Wake(h.wanted)
}

// haveOutgrown is the writer's. It reports whether most hubs so far have been earned since some
// were saved. That calls for a save ever more seldom, however often hubs are replaced.
func (h *hubs) haveOutgrown(last savedHubs) bool { return h.earned > 2*last.Earned }
