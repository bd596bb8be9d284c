package skeleton

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	// A graph has places for 1 << hubBits hubs. Together they take at most a hubShare of its budget.
	hubBits, hubShare = 6, 128
	// Each side of a hub has at most hubGroups, and is found within hubLinks.
	hubGroups, hubLinks = 1 << 15, 1 << 17
	// Only a meeting of longMeeting steps or more asks for a hub.
	longMeeting = 10
	// One that has marked bottleneckMarks groups has probably had to find a lone link. It asks for a hub where its sides met.
	bottleneckMarks = 1 << 11
	// A hub is made once meetings have marked a group for each link that the last one took, or firstHubPrice in all.
	// That doubles, up to mostHubDoublings times, for each hub in a row that did not repay its making.
	firstHubPrice, mostHubDoublings = 1 << 12, 6
	// A meeting looks in a hub for hubTries of the groups at each of its ends.
	hubTries = 8
)

// hub is a group that long meetings keep passing, half way down a hierarchy or near a lone link, with the groups above it and below it.
// Each of the first holds each of the second, so a meeting between those is over at once.
//
// Invariant: until it is void, it is true under its layout at every published revision from its own on. Each of its groups
// was reached by one link, and the log voids it before any of those is removed or given a payload.
type hub struct {
	centre state
	layout *layout
	since  tuple.Revision
	// sides has the groups below the centre, and those above it.
	sides [2]hubSide
	links int
	void  atomic.Bool
}

// hubPlace is for the hierarchies whose origins have one hash.
type hubPlace struct {
	hub atomic.Pointer[hub]
	// price is the credit at which the next hub is made.
	price atomic.Int64
	// Only the goroutine that makes hubs uses doublings. The padding keeps what readers write in a cache line of its own.
	doublings int
	_         [40]byte

	// Since the last hub was made, it has served so many meetings and failed so many long ones while it held.
	// All long ones, which number payers, have marked credit groups.
	served, failed, payers, credit atomic.Int64
	// nominee is the middle of the last of those that found the next hub due.
	nominee atomic.Pointer[site]
	_       [24]byte
}

// site is where a hub may be made. It outlasts a view, so it has the plan without which its set's index means nothing.
type site struct {
	state
	plan *plan.Plan
}

type hubs struct {
	places [1 << hubBits]hubPlace
	// wanted wakes the goroutine that makes them.
	wanted chan struct{}
	// cuts is the writer's. It holds the nesting that has been cut while a hub is being made, and is nil otherwise.
	cuts []nesting
}

// middle returns the place for the middle of a group's connected part.
func (h *hubs) middle(of label) *hubPlace { return h.place(of & partOrigins) }

// bottleneck returns the place for a lone link above a group, which it shares with those below the same regions.
func (h *hubs) bottleneck(above label) *hubPlace { return h.place(above&origins | missedRegions) }

func (h *hubs) place(key label) *hubPlace { return &h.places[uint64(key)*spread>>(64-hubBits)] }

func (p *hubPlace) isDue() bool { return p.credit.Load() >= max(p.price.Load(), firstHubPrice) }

// hubSide is a hash table that is probed linearly, and at most half full. A cell is a group above the one that led to it.
type hubSide []uint64

func (s hubSide) cell(v Vertex) *uint64 {
	for i, _ := bits.Mul64(uint64(v)*spread, uint64(len(s))); ; i++ {
		if c := &s[i&uint64(len(s)-1)]; *c == 0 || Vertex(*c>>wordBits) == v {
			return c
		}
	}
}

// from returns the group that led to one, or zero if it lacks that.
func (s hubSide) from(v Vertex) Vertex { return Vertex(*s.cell(v)) }

func (h *hub) serves(v *View) bool {
	return !h.void.Load() && h.layout == v.layout && h.since <= v.revision
}

func (h *hub) relies(on nesting) bool {
	return h.sides[down].from(on.child) == on.parent || h.sides[up].from(on.parent) == on.child
}

func (h *hub) sizeBytes() int {
	if h == nil {
		return 0
	}
	return 2 * wordBytes * (len(h.sides[down]) + len(h.sides[up]))
}

// cut is the writer's, and precedes the publishing of an edit after which a nesting link is not plainly there.
func (h *hubs) cut(link nesting) {
	if h.cuts != nil {
		h.cuts = append(h.cuts, link)
	}
	for i := range h.places {
		if each := h.places[i].hub.Load(); each != nil && !each.void.Load() && each.relies(link) {
			each.void.Store(true)
		}
	}
}

// crossesHub reports whether one lies between the meeting's first groups and the subject's.
func (m *meeting) crossesHub(v *View) bool {
	all := &v.graph.hubs
	return slices.ContainsFunc(m.sown[:min(len(m.sown), hubTries)], func(low reached) bool {
		return m.crosses(v, all.middle(low.bound), low.state) || m.crosses(v, all.bottleneck(low.bound), low.state)
	})
}

func (m *meeting) crosses(v *View, place *hubPlace, low state) bool {
	h := place.hub.Load()
	if h == nil || !h.serves(v) {
		return false
	}
	has := func(side direction, s state) bool { return s.set == h.centre.set && h.sides[side].from(s.vertex) != 0 }
	crosses := has(down, low) && slices.ContainsFunc(m.roots[:min(len(m.roots), hubTries)], func(high state) bool { return has(up, high) })
	if crosses {
		place.served.Add(1)
	}
	return crosses
}

// nominate asks for a hub on the way of a meeting that has met, if that took long.
func (m *meeting) nominate(v *View) {
	switch all := &v.graph.hubs; {
	case m.steps < longMeeting:
	case m.marks.count >= bottleneckMarks:
		m.nominateAt(v, all.bottleneck(m.sown[0].bound), m.metAt)
	case m.middle.vertex != 0:
		m.nominateAt(v, all.middle(m.middle.bound), m.middle.state)
	}
}

func (m *meeting) nominateAt(v *View, place *hubPlace, centre state) {
	if h := place.hub.Load(); h != nil && h.serves(v) {
		place.failed.Add(1)
	}
	place.payers.Add(1)
	place.credit.Add(int64(m.marks.count))
	if place.isDue() {
		place.nominee.Store(&site{centre, v.layout.plan})
		pause.Wake(v.graph.hubs.wanted)
	}
}

// keepHubs makes the hubs that meetings have paid for, until the graph is given up.
func (f *follower) keepHubs() error {
	all := &f.graph.hubs
	for {
		select {
		case <-all.wanted:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		for i := range all.places {
			if place := &all.places[i]; place.isDue() && place.nominee.Load() != nil {
				if err := f.replaceHub(place); err != nil {
					return err
				}
			}
		}
	}
}

// nextCentre closes the account of a place's hub. One that has served most of the meetings there is made again.
// It may still not have repaid its making, if cuts void it soon.
func (p *hubPlace) nextCentre() site {
	usualMarks := p.credit.Swap(0) / max(p.payers.Swap(0), 1)
	old, centre, served, failed := p.hub.Load(), *p.nominee.Swap(nil), p.served.Swap(0), p.failed.Swap(0)
	if old == nil {
		return centre
	}
	if served > failed && old.layout.plan == centre.plan {
		centre.state = old.centre
	}
	if served > failed && served*usualMarks >= int64(old.links) {
		p.doublings = 0
	} else {
		p.doublings = min(p.doublings+1, mostHubDoublings)
	}
	return centre
}

// replaceHub does not give way to checks, since it costs a small part of what they have spent for want of it.
func (f *follower) replaceHub(place *hubPlace) error {
	g, centre := f.graph, place.nextCentre()
	var at View
	err := f.locked(func() error {
		// The nominee may be of an earlier layout. While changes are being applied, some cuts have passed already.
		if centre.plan == f.layout.plan && f.layout.sets[centre.set].nested && !f.applying {
			at, g.hubs.cuts = View{graph: g, layout: f.layout, revision: f.through.Revision}, []nesting{}
		}
		return nil
	})
	if at.graph == nil {
		return err
	}
	made := at.makeHub(centre)
	f.keeper.yield()
	place.price.Store(int64(made.links) << place.doublings)
	return f.locked(func() error {
		made.void.Store(!at.Exact() || slices.ContainsFunc(g.hubs.cuts, made.relies))
		g.hubs.cuts = nil
		g.Bytes += made.sizeBytes() - place.hub.Swap(made).sizeBytes()
		g.limitHubs(f.keeper.config.MaxBytes / hubShare)
		f.reserve(g.Bytes)
		return nil
	})
}

// limitHubs drops those that have served least, until the rest fit.
func (g *graph) limitHubs(maxBytes int) {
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
		if sizeBytes <= maxBytes {
			return
		}
		g.Bytes -= idlest.hub.Swap(nil).sizeBytes()
		idlest.doublings = mostHubDoublings
	}
}

func (v *View) makeHub(centre site) *hub {
	if invariants.Enabled {
		invariants.Assert(centre.plan == v.layout.plan, "a hub is made at a set of another plan")
	}
	h := &hub{centre: centre.state, layout: v.layout, since: v.revision}
	for _, d := range [...]direction{down, up} {
		reached := v.reachPlainly(centre.state, d, &h.links)
		h.sides[d] = make(hubSide, 2<<bits.Len(uint(len(reached)-1)))
		for _, cell := range reached {
			*h.sides[d].cell(Vertex(cell >> wordBits)) = cell
		}
	}
	return h
}

// reachPlainly returns, as the cells of a hubSide, the like sets that links with no payloads lead to from one. It counts those links.
func (v *View) reachPlainly(first state, d direction, links *int) (reached []uint64) {
	var seen marks
	var s scratch
	from, limit := first.vertex, *links+hubLinks
	reach := func(to membership) {
		if to.set == first.set && len(reached) < hubGroups && seen.mark(to.state, down) == unmarked {
			reached = append(reached, uint64(to.vertex)<<wordBits|uint64(from))
		}
	}
	seen.reset()
	reach(membership{state: first})
	for i, warmed := 0, 0; i < len(reached); i++ {
		if i == warmed {
			warmed = min(i+overlap, len(reached))
			v.graph.warmCells(reached[i:warmed], d)
		}
		from = Vertex(reached[i] >> wordBits)
		if words, at := v.graph.entry(from, d); *links+at.weight(words) <= limit {
			*links += at.weight(words)
			v.eachNested(first.set, d, Links{Plain: s.read(words, at, v.revision).Plain}, nil, reach)
			s.reset()
		}
	}
	return reached
}

// warmCells overlaps the waits for the links of some of a hubSide's groups.
func (g *graph) warmCells(cells []uint64, d direction) {
	b := make(prefetch.Burst, 0, 2*overlap)
	for _, cell := range cells {
		b = prefetch.Append(b, g.entryPlace(Vertex(cell>>wordBits), d))
	}
	b = b.Start()
	for _, cell := range cells {
		words, at := g.entry(Vertex(cell>>wordBits), d)
		b = prefetch.AppendSlice(b, at.firstWords(words), recordBytes)
	}
	b.Start()
}
