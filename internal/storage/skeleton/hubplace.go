package skeleton

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A graph has places for 1 << hubBits hubs.
	hubBits = 10
	// Together they may take a leastHubShare of its budget, or a quarter of what is free, up to a mostHubShare.
	leastHubShare, mostHubShare = 128, 16
	// The first hub is made once long searches have marked firstHubPrice groups. Each later one costs priceGrowth times
	// as many as the last, and from leastLinkPrice to mostLinkPrice for each link that the last one took.
	firstHubPrice, priceGrowth    = 1 << 12, 4
	leastLinkPrice, mostLinkPrice = 2, 128
	// A search that crosses a hub is spared at least sparedMarks.
	sparedMarks = 64
	// A hub keeps up to keptCentres of the last one's, if those were of use.
	keptCentres = hubCentres * 3 / 4
)

// hubPlace is for the hierarchies whose origins have one hash.
type hubPlace struct {
	hub atomic.Pointer[hub]
	// The padding keeps what readers write in a cache line of its own.
	_ [56]byte

	// Since the last hub was made, it has served so many searches. The long ones that it has not served number payers, and
	// have marked credit groups. The next hub is due once that reaches the price.
	served, payers, credit, price atomic.Int64
	isDue                         atomic.Bool
	nominees                      atomic.Pointer[nominees]
	_                             [16]byte
}

// site is a set that outlasts a view, so it has the plan without which its index means nothing.
type site struct {
	set  SetIndex
	plan *plan.Plan
}

// nominees holds the centres that a place's last payers have asked for. Some may be zero.
type nominees struct {
	site
	groups [hubCentres]atomic.Uint32
}

type hubs struct {
	places [1 << hubBits]hubPlace
	// wanted wakes the goroutine that makes them.
	wanted chan struct{}
	// The rest is the writer's. all holds the hubs of all places.
	all []*hub
	// earned counts those that searches have paid for, since the graph was first read.
	earned int
	// cuts holds the nesting that has been cut while a hub is being made, and is nil otherwise.
	cuts    []nesting
	scratch Scratch
}

// place returns that of a group, which it shares with the others of its set below the same regions.
func (h *hubs) place(set SetIndex, of Label) *hubPlace {
	return &h.places[uint64(of&Origins|missedRegions|Label(set)<<originBits)*Spread>>(64-hubBits)]
}

// CrossesHub reports whether a hub has a centre below one of the high groups, and above the low group, which has the given label.
func (v *View) CrossesHub(high []Userset, low Userset, of Label) bool {
	place := v.Graph.hubs.place(low.Set, of)
	if h := place.hub.Load(); h == nil || !h.crosses(v, high, low) {
		return false
	}
	place.served.Add(1)
	return true
}

// Nominate asks for a centre on the way that a search has found, to a group with the given label. The search has marked so many groups.
func (v *View) Nominate(centre Userset, of Label, marked int) {
	place, at := v.Graph.hubs.place(centre.Set, of), site{centre.Set, v.Layout.Plan}
	asked := place.nominees.Load()
	if asked == nil {
		asked = &nominees{site: at}
		place.nominees.Store(asked)
	}
	if asked.site == at {
		asked.groups[place.payers.Add(1)%hubCentres].Store(uint32(centre.Vertex))
	}
	if place.credit.Add(int64(marked)) >= place.priceUnder(v.Layout) {
		place.isDue.Store(true)
		pause.Wake(v.Graph.hubs.wanted)
	}
}

// priceUnder starts afresh after a hub that had repaid its making when an import or a new layout ended it.
func (p *hubPlace) priceUnder(l *Layout) int64 {
	price := p.price.Load()
	if h := p.hub.Load(); h != nil && !h.isLive(l) && p.served.Load()*sparedMarks >= int64(h.links) {
		price = 0
	}
	return max(price, firstHubPrice)
}

// nextCentres closes the account of a place's hub. It returns none if the nominees are of no use under the layout.
func (p *hubPlace) nextCentres(l *Layout) (set SetIndex, centres []Vertex) {
	p.price.Store(p.priceUnder(l))
	old, asked := p.hub.Load(), p.nominees.Swap(nil)
	p.credit.Store(0)
	p.served.Store(0)
	if asked == nil || asked.plan != l.Plan || !l.Sets[asked.set].Nested {
		return 0, nil
	}
	if old != nil && old.set == asked.set && old.layout.Plan == l.Plan {
		for i, centre := range old.centres {
			if old.used.Load()>>i&1 != 0 && len(centres) < keptCentres {
				centres = append(centres, centre)
			}
		}
	}
	for i := 0; i < hubCentres && len(centres) < hubCentres; i++ {
		if group := Vertex(asked.groups[i].Load()); group != 0 && !slices.Contains(centres, group) {
			centres = append(centres, group)
		}
	}
	return asked.set, centres
}

// keepHubs makes the hubs that searches have paid for, until the graph is given up.
func (f *follower) keepHubs() error {
	all := &f.graph.hubs
	for {
		select {
		case <-all.wanted:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		for i := range all.places {
			if place := &all.places[i]; place.isDue.Load() {
				if err := f.replaceHub(place); err != nil {
					return err
				}
			}
		}
	}
}

// replaceHub does not give way to checks, since it costs a small part of what they have spent for want of it.
func (f *follower) replaceHub(place *hubPlace) error {
	defer place.isDue.Store(false)
	g, made := f.graph, new(hub)
	var at View
	var t ticket
	err := f.locked(func() error {
		// While changes are being applied, some cuts have passed already.
		if made.set, made.centres = place.nextCentres(f.layout); made.centres != nil && !f.applying {
			at, g.hubs.cuts = View{Graph: g, Layout: f.layout, Revision: f.through.Revision}, []nesting{}
			t = f.ticket(&f.premises.layout)
		}
		return nil
	})
	if at.Graph == nil {
		return err
	}
	maker := hubMakers.Get().(*hubMaker)
	maker.fill(made, at)
	hubMakers.Put(maker)
	f.keeper.yield()
	links := int64(made.links)
	place.price.Store(min(max(priceGrowth*place.price.Load(), leastLinkPrice*links), mostLinkPrice*links))
	put := func(isRight bool) {
		if !isRight { // It still shows what the next will cost.
			made.live.Store(0)
		}
		for _, cut := range g.hubs.cuts {
			if g.mend(made, cut, f.through.Revision, !f.applying) {
				made.since = f.through.Revision // The links that mend it may be newer than the cut.
			}
		}
		g.hubs.cuts = nil
		g.hubs.earned++
		g.putHub(place, made)
		g.limitHubs(f.keeper.config.MaxBytes)
		f.reserve(g.Bytes)
	}
	if f.install(t, func() error { put(at.Exact()); return nil }) == nil {
		return nil
	}
	return f.write(func() { put(false) })
}

// putHub replaces a place's hub. Either may be nil.
func (g *Graph) putHub(place *hubPlace, h *hub) {
	old := place.hub.Swap(h)
	g.Bytes += h.sizeBytes() - old.sizeBytes()
	g.hubs.all = slices.DeleteFunc(append(g.hubs.all, h), func(other *hub) bool { return other == nil || other == old })
}

// limitHubs drops those that have served least, until the rest fit in their part of the graph's budget.
func (g *Graph) limitHubs(budgetBytes int) {
	for {
		var idlest *hubPlace
		sizeBytes := 0
		for i := range g.hubs.places {
			if p := &g.hubs.places[i]; p.hub.Load() != nil {
				sizeBytes += p.hub.Load().sizeBytes()
				if idlest == nil || p.served.Load() < idlest.served.Load() {
					idlest = p
				}
			}
		}
		freeBytes := budgetBytes - (g.Bytes - sizeBytes)
		if sizeBytes <= max(budgetBytes/leastHubShare, min(freeBytes/4, budgetBytes/mostHubShare)) {
			return
		}
		idlest.price.Store(mostLinkPrice * int64(idlest.hub.Load().links))
		g.putHub(idlest, nil)
	}
}
