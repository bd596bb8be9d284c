package skeleton

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// hubMaker is the working memory in which hubs are made, one side at a time.
type hubMaker struct {
	Reading
	// groups begins with the centres, and numbers has each one's index.
	groups  []gathered
	numbers map[Vertex]int32
	// links holds the numbers of the groups that each leads to.
	links []int32
	// path is the stack of a search in depth, and finished holds the groups that it has left.
	path, finished []int32
	scratch        Scratch
	burst          prefetch.Burst
	spell          pace.Spell
}

type gathered struct {
	Vertex
	// It has the links from first to end, and the search in depth has followed those before next.
	first, next, end int32
	isEntered        bool
	centres          uint64
}

var hubMakers = sync.Pool{New: func() any { return &hubMaker{numbers: map[Vertex]int32{}} }}

// fill makes the rest of a hub that has its set and its centres.
func (m *hubMaker) fill(h *hub, v View) {
	m.Open(v)
	defer m.Close()
	h.layout, h.since, m.spell = v.Layout, v.Revision, pace.Spell{}
	h.live.Store(^uint64(0) >> (hubCentres - len(h.centres)))
	for _, d := range [...]Direction{Down, Up} {
		h.links += m.gather(h, d)
		m.order(len(h.centres), d)
		h.sides[d] = m.spread()
	}
}

// gather finds the groups that links with no payloads lead to from the centres, and returns the number of links that it has read.
func (m *hubMaker) gather(h *hub, d Direction) (links int) {
	clear(m.numbers)
	m.groups, m.links = m.groups[:0], m.links[:0]
	for i, centre := range h.centres {
		m.groups, m.numbers[centre] = append(m.groups, gathered{Vertex: centre, centres: 1 << i}), int32(i)
	}
	for i, warmed := 0, 0; i < len(m.groups); i++ {
		if i == warmed {
			m.spell.Step()
			warmed = min(i+Overlap, len(m.groups))
			m.warm(m.groups[i:warmed], d)
		}
		words, at := m.Entry(m.groups[i].Vertex, d)
		if first := int32(len(m.links)); links+at.Weight(words) <= hubLinks {
			links += at.Weight(words)
			h.eachNext(m.Graph, m.scratch.readUnguarded(words, at, m.Revision), d, m.link)
			m.groups[i].first, m.groups[i].next, m.groups[i].end = first, first, int32(len(m.links))
			m.scratch.Reset()
		}
	}
	return links
}

func (m *hubMaker) link(to Vertex) {
	number, isKnown := m.numbers[to]
	if !isKnown {
		if number = int32(len(m.groups)); number == hubGroups {
			return
		}
		m.groups, m.numbers[to] = append(m.groups, gathered{Vertex: to}), number
	}
	m.links = append(m.links, number)
}

// warm overlaps the waits for the links of some groups.
func (m *hubMaker) warm(groups []gathered, d Direction) {
	for _, g := range groups {
		m.burst = prefetch.Append(m.burst, m.Graph.entryPlace(g.Vertex, d))
	}
	m.burst = m.burst.Start()
	for _, g := range groups {
		words, at := m.Entry(g.Vertex, d)
		m.burst = prefetch.AppendSlice(m.burst, at.FirstWords(words), RecordBytes)
	}
	m.burst = m.burst.Start()
}

// order searches in depth from so many centres. Every link then leads to a group that was finished earlier, unless it closes a cycle.
//
// It begins with the centres that lie furthest in the direction of the links. So a cycle that has centres is entered by the
// same one on both sides, and no way to or from that centre is lost.
func (m *hubMaker) order(centres int, d Direction) {
	starts, levels := make([]int32, centres), make([]int, centres)
	for i := range starts {
		level := m.Graph.Label(m.groups[i].Vertex).Level()
		starts[i], levels[i] = int32(i), [...]int{Down: -level, Up: level}[d]
	}
	slices.SortStableFunc(starts, func(a, b int32) int { return levels[a] - levels[b] })
	m.finished = m.finished[:0]
	for _, start := range starts {
		for m.enter(start); len(m.path) > 0; {
			last := m.path[len(m.path)-1]
			if g := &m.groups[last]; g.next < g.end {
				g.next++
				m.enter(m.links[g.next-1])
				continue
			}
			if m.path, m.finished = m.path[:len(m.path)-1], append(m.finished, last); len(m.finished)%BlockSize == 0 {
				m.spell.Step()
			}
		}
	}
}

func (m *hubMaker) enter(number int32) {
	if g := &m.groups[number]; !g.isEntered {
		g.isEntered, m.path = true, append(m.path, number)
	}
}

// spread ranks the groups, the last finished first, and passes their centres on. What comes round a cycle comes too late to count.
func (m *hubMaker) spread() hubSide {
	side := make(hubSide, 1+len(m.groups)*3/2)
	slices.Reverse(m.finished)
	for rank, number := range m.finished {
		if rank%BlockSize == 0 {
			m.spell.Step()
		}
		g := &m.groups[number]
		cell := side.cell(g.Vertex)
		cell.group, cell.rank = g.Vertex, uint32(rank)
		cell.centres.Store(g.centres)
		for _, next := range m.links[g.first:g.end] {
			m.groups[next].centres |= g.centres
		}
	}
	return side
}
