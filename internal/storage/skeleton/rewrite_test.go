package skeleton

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// followerOf returns one that can only tend a graph.
func followerOf(t *testing.T, g *Graph) *follower {
	config := Config{MaxBytes: g.maxBytes, Reserve: func(int) {}, Pacer: func() func() { return func() {} }}
	return &follower{keeper: &Keeper{config: config}, ctx: t.Context(), graph: g}
}

// modelled is a graph of one block, and the links that it should have.
type modelled struct {
	*testing.T
	*follower
	random   *rand.Rand
	revision tuple.Revision
	now      tuple.Time
	want     [modelledVertices]map[Edge]tuple.Payload
}

const modelledVertices = 200

// anyLink favours the first few vertices.
func (m *modelled) anyLink() (place int, l Link) {
	place = m.random.IntN(1 + m.random.IntN(1+m.random.IntN(modelledVertices)))
	l.Edge = m.graph.Edge(Lane(m.random.IntN(8)), Vertex(BlockSize+m.random.IntN(modelledVertices)))
	switch m.random.IntN(4) * (place % 3) {
	case 1, 2:
		l.Expires = m.now + tuple.Time(1+m.random.IntN(8))
	case 3, 4:
		l.Caveat, l.Context = "noted", strings.Repeat("x", m.random.IntN(40))
	}
	return place, l
}

func (m *modelled) edit() {
	for range m.random.IntN(1500) {
		place, l := m.anyLink()
		e := Edit{Link: l}
		if m.want[place][l.Edge] = l.Payload; m.random.IntN(3) == 0 {
			e = Edit{Link: Link{Edge: l.Edge}, remove: true}
			delete(m.want[place], l.Edge)
		}
		m.revision++
		m.graph.edit(BlockSize+Vertex(place), Down, e, m.revision)
	}
}

// addBeneathEdits has an import's links come after some edits, and be written after some more.
func (m *modelled) addBeneathEdits() {
	var staged stagedBlock
	isAdded := map[[2]Edge]bool{}
	for range m.random.IntN(3000) {
		place, l := m.anyLink()
		if key := [2]Edge{Edge(place), l.Edge}; !isAdded[key] {
			if isAdded[key], m.want[place][l.Edge] = true, l.Payload; l.Payload == (tuple.Payload{}) {
				staged.addPlain(Vertex(place), l.Edge)
			} else {
				staged.addGuarded(Vertex(place), l)
			}
		}
	}
	staged.sort(func() {})
	m.revision++
	a := m.graph.beginBlock(BlockSize, Down)
	defer a.end()
	a.add(&staged, m.revision, 0)
	m.edit()
	must.Do(m.rewriteBlock(m.ticket(&m.premises.part[innerPart]), a, func() {}, func() error { return nil }, func() {}))
}

func (m *modelled) restored(s shape) *Graph {
	must.Do(m.fold(&replica.Snapshot{Revision: m.revision, Time: m.now}))
	d := &description{Usage: m.graph.Usage, Shape: s, Banks: m.graph.savedBanks()}
	d.Revision = m.revision
	m.edit() // The file must not have these.
	var file bytes.Buffer
	out := saved.NewEncoder(&file, "")
	m.graph.encodeBlocks(m.Context(), out, d, nil, func() {})
	must.Do(out.Finish())
	g, in := newGraph(0, s, m.graph.maxBytes, 0), saved.NewDecoder(&file, "")
	g.decodeBlocks(m.Context(), in, d)
	must.Do(in.Finish())
	return g
}

func (m *modelled) compare(g *Graph, want *[modelledVertices]map[Edge]tuple.Payload) {
	m.Helper()
	hasExpired := func(_ Edge, p tuple.Payload) bool { return p.ExpiredAt(m.now) }
	liveWords, links := 0, 0
	for place := range want {
		var s Scratch
		words, at := g.entry(BlockSize+Vertex(place), Down)
		all, got := s.Read(words, at, m.revision), map[Edge]tuple.Payload{}
		for e := range all.Plain.All {
			got[e] = tuple.Payload{}
		}
		for _, l := range all.Guarded {
			got[l.Edge] = l.Payload
		}
		isFound := all.Len() == len(got)
		for e := range got {
			isFound = isFound && s.Has(words, at, m.revision, e)
		}
		maps.DeleteFunc(got, hasExpired)
		if maps.DeleteFunc(want[place], hasExpired); !isFound || !maps.Equal(got, want[place]) {
			m.Fatalf("vertex %d has %v, want %v", place, got, want[place])
		}
		if links += at.Weight(words); !at.record(words).IsInline() {
			size, _ := at.record(words).measure(words)
			_, room := sizeClass(size)
			liveWords += room
		}
	}
	if h := &g.records[innerPart]; h.live != liveWords || g.Relationships != links {
		m.Fatalf("%d words and %d links are counted, want %d and %d", h.live, g.Relationships, liveWords, links)
	}
}

func TestRecordsOfAnySizeKeepTheirLinksInPiecesOfAnySize(t *testing.T) {
	for seed := range uint64(8) {
		s := shape{VertexBits: 24 + 8*int(seed%2), LaneBits: 8}
		g := newGraph(0, s, 1<<18, 0)
		g.pieceBytes = []int{pieceBytes, 4096, 512, 16}[seed/2]
		m := &modelled{T: t, follower: followerOf(t, g), random: rand.New(rand.NewPCG(seed, 1))}
		m.keeper.config.MaxBytes = 1 << 30
		for place := range m.want {
			must.Get(g.intern(nested, idOf(place)))
			m.want[place] = map[Edge]tuple.Payload{}
		}
		hadOwnSlab := false
		for range 24 {
			switch m.now++; m.random.IntN(5) {
			case 0:
				m.addBeneathEdits()
			case 1:
				must.Do(m.sweep(innerPart, true, func() {}))
			case 2:
				var then [modelledVertices]map[Edge]tuple.Payload
				for place := range then {
					then[place] = maps.Clone(m.want[place])
				}
				m.compare(m.restored(s), &then)
			default:
				before := m.revision + tuple.Revision(m.random.IntN(100))
				m.edit()
				must.Do(m.fold(&replica.Snapshot{Revision: min(before, m.revision), Time: m.now}))
			}
			m.compare(g, &m.want)
			hadOwnSlab = hadOwnSlab || g.largestBytes > 0
		}
		if !hadOwnSlab {
			t.Errorf("seed %d made no record that needs its own slab", seed)
		}
	}
}

func TestASaveLeavesOutTheLinksToObjectsThatWereNumberedAfterItBegan(t *testing.T) {
	s := shape{VertexBits: 24, LaneBits: 8}
	g := newGraph(0, s, 1<<24, 0)
	from, old := must.Get(g.intern(nested, idOf(0))), must.Get(g.intern(nested, idOf(1)))
	d := &description{Usage: g.Usage, Shape: s, Banks: g.savedBanks()}
	for _, to := range []Vertex{old, must.Get(g.intern(nested, idOf(2)))} {
		g.edit(from, Down, Edit{Link: Link{Edge: g.Edge(0, to)}}, 1)
	}
	must.Do(followerOf(t, g).fold(&replica.Snapshot{Revision: 1}))
	var file bytes.Buffer
	out := saved.NewEncoder(&file, "")
	g.encodeBlocks(t.Context(), out, d, nil, func() {})
	must.Do(out.Finish())
	restored, in := newGraph(0, s, g.maxBytes, 0), saved.NewDecoder(&file, "")
	restored.decodeBlocks(t.Context(), in, d)
	must.Do(in.Finish())
	words, at := restored.entry(from, Down)
	if links := new(Scratch).Read(words, at, 0); links.Len() != 1 || !links.Plain.Has(g.Edge(0, old)) {
		t.Errorf("the file has %d links, want only that to vertex %d", links.Len(), old)
	}
}
