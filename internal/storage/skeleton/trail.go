package skeleton

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	// A graph has room for 1 << trailBits trails, of up to trailGroups each. That takes 512 KiB.
	trailBits, trailGroups = 12, 32
	// A trail of fewer than shortTrail groups is not worth taking, and a meeting of fewer than longMeeting steps leaves none.
	shortTrail, longMeeting = 4, 10
	// A meeting looks for a trail from trailTries of its first groups.
	trailTries = 4
	// A trail is left trailMargin levels above the subject's groups, so that the descent has room to spread. The descent
	// goes on from its last trailEnds groups, and both sides then follow at least trailStep links in a step.
	trailMargin, trailEnds, trailStep = 3, 3, 12
)

// trail is a chain of groups, each nested in the one before, that a meeting once went down from the first.
//
// A descent waits for memory twice at each level. Along a trail it loads all levels at once. A trail is only a hint:
// every link is read again at the check's snapshot. So the log need not end it, and writers may mix theirs up.
type trail [trailGroups]atomic.Uint32

type trails [1 << trailBits]trail

// from returns the trail from a group, or else the one that it would replace. It may have either of two places.
func (t *trails) from(first Vertex) *trail {
	const spread = 0x9e3779b97f4a7c15
	hash := uint64(first) * spread >> (64 - 2*trailBits)
	usual, other := &t[hash>>trailBits], &t[hash%uint64(len(t))]
	switch owner, otherOwner := Vertex(usual[0].Load()), Vertex(other[0].Load()); {
	case owner == first, owner == 0:
		return usual
	case otherOwner == first, otherOwner == 0:
		return other
	default:
		return usual
	}
}

// descended is a group that the descent has come to.
type descended struct {
	state
	// parent is the index, in the meeting's passed, of the group that led to it.
	parent int32
}

const noParent = -1

// pass notes a group that the descent goes on from, and returns its index. It keeps only those of the first dives.
func (m *meeting) pass(group descended) int32 {
	if len(m.passed) == 2*trailGroups {
		return noParent
	}
	m.passed = append(m.passed, group)
	return int32(len(m.passed) - 1)
}

// leaveTrail remembers the way to the last group that the descent went on from, if that took long.
func (m *meeting) leaveTrail(g *graph) {
	if m.steps < longMeeting {
		return
	}
	depth := 0
	for i := len(m.passed) - 1; i != noParent; i = int(m.passed[i].parent) {
		depth++
	}
	if depth < shortTrail {
		return
	}
	var groups [trailGroups]Vertex
	for i := len(m.passed) - 1; i != noParent; i = int(m.passed[i].parent) {
		depth--
		if depth < len(groups) {
			groups[depth] = m.passed[i].vertex
		}
	}
	if g.trails.Load() == nil {
		g.trails.CompareAndSwap(nil, new(trails))
	}
	t := g.trails.Load().from(groups[0])
	for i, v := range groups {
		t[i].Store(uint32(v))
	}
}

// appendTrail appends at most so many groups of the trail from one, if there is any.
func (g *graph) appendTrail(groups []Vertex, first Vertex, most int) []Vertex {
	all := g.trails.Load()
	if all == nil || most < shortTrail {
		return groups
	}
	t := all.from(first)
	if Vertex(t[0].Load()) != first {
		return groups
	}
	groups = append(groups, first)
	for i := 1; i < min(most, len(t)); i++ {
		v := Vertex(t[i].Load())
		if v == 0 {
			break
		}
		groups = append(groups, v)
	}
	return groups
}

// seekTrail takes a trail from one of the groups that the descent would begin with, if any has one.
func (m *meeting) seekTrail(v *View) {
	for _, group := range slices.Backward(m.below[max(len(m.below)-trailTries, 0):]) {
		levels := m.ceiling.level() - v.graph.label(group.vertex).level()
		if groups := v.graph.appendTrail(make([]Vertex, 0, trailGroups), group.vertex, levels+1-trailMargin); len(groups) >= shortTrail {
			m.takeTrail(v, group, groups)
			return
		}
	}
}

// takeTrail goes down a trail from its first group, as far as its links hold. It only adds to the groups that the
// descent has yet to go on from, so no way is lost.
func (m *meeting) takeTrail(v *View, group descended, groups []Vertex) {
	var entries [trailGroups]entry
	words := v.graph.loadEntries(entries[:0], groups[:len(groups)-1])
	burst := make(prefetch.Burst, 0, 2*trailGroups)
	for _, at := range entries[:len(groups)-1] {
		burst = prefetch.AppendSlice(burst, at.firstWords(words), trailStep*wordBytes)
	}
	burst.Start()
	first := len(m.passed)
	for i, next := range groups[1:] {
		if !m.nests(v, group.set, words, entries[i], next) {
			break
		}
		group = descended{state{next, group.set}, m.pass(group)}
	}
	m.scratch.reset()
	m.pass(group)
	taken := m.passed[first:]
	for _, end := range taken[max(len(taken)-trailEnds, 0):] {
		m.descendTo(&m.below, end)
	}
	m.work += len(taken)
	m.tookTrail = len(taken) == len(groups)
	m.setStep()
}

// nests reports whether a group plainly has another's like set in it, given the group's entry.
func (m *meeting) nests(v *View, set setIndex, words *slabTable, at entry, child Vertex) bool {
	if at.cost(words) > longRecord {
		return false
	}
	plain := m.scratch.read(words, at, v.revision).Plain
	for _, way := range v.layout.sets[set].moves[down] {
		if slices.Contains(way.to, set) && plain.has(v.graph.edge(way.lane, child)) {
			return true
		}
	}
	return false
}
