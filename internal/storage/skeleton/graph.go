// Package skeleton keeps, on every node, the part of the graph that checks pass through: the nesting of groups, the
// parents of inner objects such as folders, the sets that those are shared with and, where they fit, the sets that each
// subject is directly in. With it a check needs only its resource's list, and perhaps its subject's, whatever the depth.
//
//	Keeper     has a follower for each graph, which applies the log and reads the tracks that the graph lacks
//	Evaluator  decides a batch of checks over a View, by a table that is compiled from the schema
//	Reader     searches a View for one pass of the exact walk
//
// Objects have numbers that never leave the node. Each has a packed record of its links and a chain of recent edits,
// none of which holds a pointer. One writer at a time appends to them, and readers take no lock.
//
// Invariant: what is read from a view is what the lists hold at its revision, if the view is still Exact afterwards.
package skeleton

import (
	"errors"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/storage/list"
)

// Vertex is an object's number. Zero stands for one that has no links, in or out.
type Vertex uint32

// A number is split into a shelf, a block on it, and a place in that.
const (
	blockBits, shelfBits = 10, 9
	blockSize, shelfSize = 1 << blockBits, 1 << shelfBits
	shelves              = 1 << (wordBits - shelfBits - blockBits)
)

var (
	errFull   = errors.New("the skeleton does not fit")
	errNarrow = errors.New("it has so many objects that their numbers need wider links")
)

type direction uint8

const (
	// down leads from a resource to its subjects. Only nesting can also be followed up.
	down direction = iota
	up
	// member leads from a subject to the objects whose sets it is directly in.
	member
	directions
)

// orient returns the ends of a relationship in the order that a link has them.
func (d direction) orient(resource, subject Vertex) (from, to Vertex) {
	if d == down {
		return resource, subject
	}
	return subject, resource
}

type directionSet uint8

const allDirections directionSet = 1<<directions - 1

func (s directionSet) has(d direction) bool          { return s>>d&1 != 0 }
func (s directionSet) with(d direction) directionSet { return s | 1<<d }

// shelf has the pages of some blocks. A block's vertices are of one type, so that only groups pay for labels and upward links.
// Pages of one kind are listed together, so that the lists which checks use take few cache lines.
type shelf struct {
	ids     [shelfSize]*[blockSize]ident.ID
	entries [directions][shelfSize]atomic.Pointer[entries]
	labels  [shelfSize]atomic.Pointer[labelPage]
}

type entries [blockSize]atomic.Uint64

// unshared returns the entries while no reader has them. Atomic stores would take most of the time of decoding.
func (e *entries) unshared() *[blockSize]entry { return (*[blockSize]entry)(unsafe.Pointer(e)) }

const entriesBytes, idPageBytes = int(unsafe.Sizeof(entries{})), blockSize * int(unsafe.Sizeof(ident.ID{}))

// graph is the skeleton over a range of revisions. Its numbers are never reused: it is replaced instead.
type graph struct {
	// vertexBits is how much of an Edge a number takes, and lastVertex has all those bits set.
	vertexBits uint
	lastVertex Vertex
	dictionary [dictionaryShards]dictionaryShard
	// A shelf, and a block's IDs, are set before any of their numbers is published.
	shelves [shelves]*shelf
	table   atomic.Pointer[slabTable]
	// oldest is the first revision that each part is exact for. It rises before any later change gets into a record.
	oldest [parts]atomic.Uint64
	// subjectEpoch rises before subjects are dropped.
	subjectEpoch atomic.Uint64
	// labelEpoch is odd while the labels may be wrong, and changes whenever one that a reader may rely on does.
	labelEpoch atomic.Uint64
	overlays   atomic.Pointer[overlays]
	hubs       hubs
	sharpening sharpening
	// between is a test's, and is called only in a build that checks invariants.
	between atomic.Pointer[func()]

	// The rest is the writer's, and the padding keeps it out of the readers' cache lines.
	_ [64]byte
	memory
	idCutter          hugepage.Cutter[ident.ID]
	entryCutters      [parts]hugepage.Cutter[entries]
	labelCutter       hugepage.Cutter[labelPage]
	cellCutter        hugepage.Cutter[atomic.Uint32]
	oldestTime        tuple.Time
	blocks, maxBlocks int
	// subjectBlocks counts those that have no entries down. Their types have had no relations, so their objects are only subjects.
	subjectBlocks int
	// next holds the next number of each type, by name.
	next map[string]Vertex
	Usage
	// chains lists the vertices that have edits. spareChains is empty, and has the memory of the last fold's list.
	chains, spareChains []chain
	labelling
	// While importing is set, the nesting edges of new edits are only gathered. No reader can see those, unlike a read's.
	importing bool
	imported  []nesting
	scratch   scratch
}

// Usage is what a skeleton holds, and how often its labels have been recomputed. Memberships are subjects'
// relationships, and Relationships the others. Until an edit has been folded, it counts as one.
type Usage struct{ Bytes, Objects, Relationships, Memberships, Relabellings int }

func (u *Usage) count(d direction, links int) {
	switch d {
	case down:
		u.Relationships += links
	case member:
		u.Memberships += links
	default:
	}
}

type chain struct {
	vertex    Vertex
	direction direction
	// first is the revision of its oldest edit.
	first tuple.Revision
}

func newGraph(at tuple.Revision, vertexBits, maxBytes, maxObjects int) *graph {
	g := &graph{next: map[string]Vertex{}, vertexBits: uint(vertexBits), lastVertex: 1<<vertexBits - 1, blocks: 1}
	g.maxBytes, g.blockBytes = maxBytes, min(maxBytes/slabShare, hugepage.BlockBytes)
	g.maxBlocks = min(1<<max(0, vertexBits-blockBits), shelves*shelfSize-1) // The number after the last must not wrap round.
	if maxObjects > 0 {
		g.maxBlocks = min(g.maxBlocks, 1+maxObjects/blockSize)
	}
	g.shelves[0], g.hubs.wanted = new(shelf), make(chan struct{}, 1)
	g.sharpening.wanted = make(chan struct{}, 1)
	g.publishSlabs()
	for p := range parts {
		g.raiseOldest(p, at)
	}
	return g
}

func (g *graph) raiseOldest(p part, to tuple.Revision) {
	g.oldest[p].Store(max(g.oldest[p].Load(), uint64(to)))
}

// interleave precedes each look at a number or an entry. Readers take no lock, so the writer may do anything there.
func (g *graph) interleave() {
	if step := g.between.Load(); step != nil {
		(*step)()
	}
}

func (g *graph) shelf(v Vertex) *shelf { return g.shelves[v>>(shelfBits+blockBits)%shelves] }

func (g *graph) entryPage(v Vertex, d direction) *atomic.Pointer[entries] {
	return &g.shelf(v).entries[d][v>>blockBits%shelfSize]
}

func (g *graph) labelPage(v Vertex) *atomic.Pointer[labelPage] {
	return &g.shelf(v).labels[v>>blockBits%shelfSize]
}

func (g *graph) id(v Vertex) ident.ID { return *g.idPlace(v) }

// noID is that of the first block's numbers, which are given to no object.
var noID ident.ID

// idPlace returns where a vertex's ID is, without loading it.
func (g *graph) idPlace(v Vertex) *ident.ID {
	if ids := g.shelf(v).ids[v>>blockBits%shelfSize]; ids != nil {
		return &ids[v%blockSize]
	}
	return &noID
}

// entry returns where a vertex's links are. All that it leads to is in the table, which was current both before and after.
func (g *graph) entry(v Vertex, d direction) (*slabTable, entry) {
	if invariants.Enabled {
		g.interleave()
	}
	for {
		words, at := g.table.Load(), entry(0)
		if all := g.entryPage(v, d).Load(); all != nil {
			at = entry(all[v%blockSize].Load())
		}
		if words == g.table.Load() {
			return words, at
		}
	}
}

// loadEntries is entry, for the links down from many vertices, whose waits for memory overlap. The room must suffice.
func (g *graph) loadEntries(room []entry, vertices []Vertex) *slabTable {
	if invariants.Enabled {
		g.interleave()
	}
	room = room[:len(vertices)]
	for {
		words := g.table.Load()
		for i, v := range vertices {
			room[i] = 0
			if place := g.entryPlace(v, down); place != nil {
				room[i] = entry(place.Load())
			}
		}
		if words == g.table.Load() {
			return words
		}
	}
}

// setEntry gives a vertex other links. It keeps the bits of its ID, which the caller lacks if the page is new.
func (g *graph) setEntry(v Vertex, d direction, at entry) {
	place := g.place(v, d)
	place.Store(uint64(at | entry(place.Load())&hashMask))
}

// place returns a vertex's entry for the writer.
func (g *graph) place(v Vertex, d direction) *atomic.Uint64 {
	all := g.entryPage(v, d)
	if all.Load() == nil {
		all.Store(g.newEntries(v-v%blockSize, d))
	}
	return &all.Load()[v%blockSize]
}

// newEntries returns a page for a block. Entries that lead down have bits of their objects' IDs.
func (g *graph) newEntries(first Vertex, d direction) *entries {
	page := &g.entryCutters[partOf(d)].Cut(&g.supply, 1, g.blockBytes)[0]
	g.Bytes += entriesBytes
	if d != down {
		return page
	}
	g.subjectBlocks--
	for i := range page {
		page.unshared()[i] = entryOf(g.id(first + Vertex(i)))
	}
	return page
}

// entryPlace returns where a vertex's entry is, without loading it, or nil if it has none.
func (g *graph) entryPlace(v Vertex, d direction) *atomic.Uint64 {
	if all := g.entryPage(v, d).Load(); all != nil {
		return &all[v%blockSize]
	}
	return nil
}

// intern returns an object's number, and gives it one if it has none.
func (g *graph) intern(t *plan.Type, id ident.ID, by growth) (Vertex, error) {
	if v := g.find(id); v != 0 {
		return v, nil
	}
	v := g.next[t.Name]
	if v%blockSize == 0 {
		if g.blocks == g.maxBlocks {
			return 0, g.noNumberLeft()
		}
		v = g.addBlock()
	}
	*g.idPlace(v), g.next[t.Name] = id, v+1
	if len(t.Relations) > 0 || g.entryPlace(v, down) != nil {
		g.place(v, down).Store(uint64(entryOf(id)))
	}
	g.insert(id, v, by)
	g.Objects++
	return v, nil
}

func (g *graph) noNumberLeft() error {
	if g.isNearlyOutOfNumbers() {
		return errNarrow
	}
	return errFull
}

// isNearlyOutOfNumbers reports whether a narrow graph has given out seven eighths of them.
func (g *graph) isNearlyOutOfNumbers() bool {
	return !g.isWide() && g.blocks*blockSize > int(g.lastVertex)/8*7
}

func (g *graph) addBlock() (first Vertex) {
	if first = Vertex(g.blocks * blockSize); g.blocks%shelfSize == 0 {
		g.shelves[g.blocks/shelfSize] = new(shelf)
	}
	g.blocks++
	g.subjectBlocks++
	g.shelf(first).ids[first>>blockBits%shelfSize] = (*[blockSize]ident.ID)(g.idCutter.Cut(&g.supply, blockSize, g.blockBytes))
	g.Bytes += idPageBytes
	return first
}

// ends returns the numbers of a relationship's resource and subject.
func (g *graph) ends(e *list.Edge, by growth) (resource, subject Vertex, err error) {
	if resource, err = g.intern(e.Kind.Relation.Type, e.Resource, by); err == nil {
		subject, err = g.intern(e.Kind.Subject, e.Subject, by)
	}
	return resource, subject, err
}

// apply makes a change of the log. Revisions must not fall.
func (g *graph) apply(c *stamped, l *lanes) error {
	if l.kept == 0 || (c.remove && l.kept&^l.whole == 0 && (g.find(c.Resource) == 0 || g.find(c.Subject) == 0)) {
		return nil
	}
	resource, subject, err := g.ends(&c.Edge, growSlowly)
	if err != nil {
		return err
	}
	payload := c.Payload
	if c.remove {
		payload = tuple.Payload{}
	}
	for d := range directions {
		if l.kept.has(d) {
			from, to := d.orient(resource, subject)
			g.change(from, d, edit{Link: Link{g.edge(l.along[d], to), payload}, remove: c.remove}, c.revision)
		}
	}
	return nil
}

// change is edit, and also tells the hubs and the labels of a nesting link.
func (g *graph) change(from Vertex, d direction, e edit, revision tuple.Revision) {
	if g.edit(from, d, e, revision); d != up {
		return
	}
	if isPlain := !e.remove && e.Payload == (tuple.Payload{}); !isPlain {
		g.hubs.cut(nesting{g.target(e.Edge), from})
	}
	switch {
	case e.remove:
	case g.importing:
		g.imported = append(g.imported, nesting{g.target(e.Edge), from})
	default:
		g.noteNesting(g.target(e.Edge), from)
	}
}

// dropSubjects drops all links of the member direction.
func (g *graph) dropSubjects() {
	g.subjectEpoch.Add(1)
	for b := range g.blocks {
		if g.entryPage(Vertex(b*blockSize), member).Swap(nil) != nil {
			g.Bytes -= entriesBytes
		}
	}
	for _, s := range g.slabs {
		if s != nil && (s.pile == &g.records[subjectPart] || s.pile == &g.edits[subjectPart]) {
			g.removeSlab(s)
		}
	}
	g.publishSlabs()
	g.Memberships, g.entryCutters[subjectPart] = 0, hugepage.Cutter[entries]{}
}
