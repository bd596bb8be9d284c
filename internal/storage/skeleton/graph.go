// Package skeleton keeps, on every node, the part of the graph that checks pass through: the nesting of groups, the
// parents of inner objects such as folders, the sets that those are shared with and, where they fit, the sets that each
// subject is directly in. With it a check needs only its resource's list, and perhaps its subject's, whatever the depth.
//
// A Keeper has a follower for each graph, which applies the log and reads the tracks that the graph lacks.
// The packages query/batch and query/search read a graph through a View.
//
// Objects have numbers that never leave the node. Each has a packed record of its links and a chain of recent edits,
// none of which holds a pointer. One writer at a time replaces them, and readers take no lock: a Reading keeps the
// writer from reusing the memory that it may see. Only the first to meet an imported link is the writer for a moment (overlay.go).
//
// Invariant: what is read from a view is what the lists hold at its revision, if the view is still Exact afterwards.
package skeleton

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/platform/reclaim"
	"quillhouse.example/pemba/internal/storage/list"
)

// Vertex is an object's number. Zero stands for one that has no links, in or out.
type Vertex uint32

// A number is split into a shelf, a block on it, and a place in that.
const (
	blockBits, shelfBits = 10, 9
	BlockSize, shelfSize = 1 << blockBits, 1 << shelfBits
	shelves              = 1 << (WordBits - shelfBits - blockBits)
)

// mostObjects is what a skeleton is meant to hold. The last eighth of the numbers is for those that come while a successor is read.
const mostObjects = 1 << mostVertexBits / 8 * 7

var (
	errFull    = errors.New("the skeleton does not fit")
	errCrowded = errors.New("changes that could not be folded yet have taken the room of the skeleton")
	// errOutnumbered is errFull, where more memory would not help.
	errOutnumbered = fmt.Errorf("%w: it is for at most %d objects, whatever the memory; a larger graph needs cells of more nodes", errFull, mostObjects)
)

// narrowError says how many numbers the successor of a graph must have.
type narrowError struct{ numbers int }

func (narrowError) Error() string {
	return "it has so many objects that their numbers need wider links"
}

func isNarrow(err error) bool { return errors.As(err, new(narrowError)) }

// Direction is the way in which a link runs along its relationship.
type Direction uint8

const (
	// Down leads from a resource to its subjects.
	Down Direction = iota
	// Up leads from a group to the groups that it is nested in.
	Up
	// Member leads from a subject to the objects whose sets it is directly in. The subject may be an inner object (scope.go).
	Member
	directions
)

// orient returns the ends of a relationship in the order that a link has them.
func (d Direction) orient(resource, subject Vertex) (from, to Vertex) {
	if d == Down {
		return resource, subject
	}
	return subject, resource
}

// DirectionSet has a bit for each of some directions.
type DirectionSet uint8

const allDirections DirectionSet = 1<<directions - 1

// Has reports whether a direction is in the set.
func (s DirectionSet) Has(d Direction) bool          { return s>>d&1 != 0 }
func (s DirectionSet) with(d Direction) DirectionSet { return s | 1<<d }

// shelf has the pages of some blocks. A block's vertices are of one type, unless that is small, so that only groups pay for labels and upward links.
// Pages of one kind are listed together, so that the lists which checks use take few cache lines.
type shelf struct {
	ids     [shelfSize]*[BlockSize]ident.ID
	entries [directions][shelfSize]atomic.Pointer[entries]
	labels  [shelfSize]atomic.Pointer[labelPage]
}

type entries [BlockSize]atomic.Uint64

// unshared returns the entries while no reader has them. Atomic stores would take most of the time of decoding.
func (e *entries) unshared() *[BlockSize]Entry { return (*[BlockSize]Entry)(unsafe.Pointer(e)) }

const entriesBytes, idPageBytes = int(unsafe.Sizeof(entries{})), BlockSize * int(unsafe.Sizeof(ident.ID{}))

// Graph is the skeleton over a range of revisions. Its numbers are never reused: it is replaced instead.
type Graph struct {
	// vertexBits is how much of an Edge a number takes, and lastVertex has all those bits set.
	vertexBits uint
	lastVertex Vertex
	width      width
	dictionary [dictionaryShards]atomic.Pointer[cells]
	// A shelf, and a block's IDs, are set before any of their numbers is published.
	shelves [shelves]*shelf
	table   atomic.Pointer[SlabTable]
	// oldest is the first revision that each part is exact for. It rises before any later change gets into a record.
	oldest [parts]atomic.Uint64
	// oldestTime is that of the oldest snapshot. It rises after the revisions do.
	oldestTime atomic.Int64
	// subjectEpoch rises before subjects are dropped. It is for views: the writer's own work has tickets.
	subjectEpoch atomic.Uint64
	// labelEpoch is odd while the labels may be wrong, and changes whenever one that a reader may rely on does.
	labelEpoch    atomic.Uint64
	overlays      atomic.Pointer[overlays]
	hubs          hubs
	relabelDemand relabelDemand
	// costlySets holds some of those that checks have asked to climb.
	costlySets chan site
	// between and afterEntry are a test's, and are called only in a build that checks invariants.
	between    atomic.Pointer[func()]
	afterEntry atomic.Pointer[func(Vertex, Direction)]

	// readers is pinned by whoever reads records or edits without being the writer.
	readers reclaim.Domain

	// These serve whoever numbers objects. The domain's padding keeps them out of the readers' cache lines.
	bankBits uint
	banks    []bank
	shards   [dictionaryShards]shardAccount
	cells    cellSupply

	// The rest is the writer's.
	memory
	idCutter     hugepage.Cutter[ident.ID]
	entryCutters [parts]hugepage.Cutter[entries]
	labelCutter  hugepage.Cutter[labelPage]
	// blocks is above the index of every block. Some below it may not have been made.
	blocks, maxBlocks int
	// subjectBlocks counts those that have no entries down. Their types have had no relations, so their objects are only subjects.
	subjectBlocks int
	Usage
	garbage
	// chains lists the vertices that have edits.
	chains chainQueue
	labelling
	// coming holds the overlays whose nesting keeps the labels' rule, whether or not they have been committed. It is immutable.
	coming overlays
	// While importing is set, the nesting edges of new edits are only gathered. No reader can see those, unlike a read's.
	importing bool
	imported  []nesting
	// later is room for the edits of one chain.
	later []Entry
}

// Usage is what a skeleton holds, and how often its labels have been recomputed. Memberships are subjects'
// relationships, and Relationships the others. Until an edit has been folded, it counts as one.
type Usage struct{ Bytes, Objects, Relationships, Memberships, Relabellings int }

func (u *Usage) count(d Direction, links int) {
	switch d {
	case Down:
		u.Relationships += links
	case Member:
		u.Memberships += links
	default:
	}
}

func newGraph(at tuple.Revision, s shape, maxBytes, maxObjects int) *Graph {
	g := &Graph{vertexBits: uint(s.VertexBits), lastVertex: 1<<s.VertexBits - 1, width: s.width(), blocks: 1}
	g.bankBits, g.banks = uint(s.BankBits), make([]bank, 1<<s.BankBits)
	for i := range g.banks {
		g.banks[i].free, g.banks[i].mixed, g.banks[i].blocks = map[string]*span{}, map[string]int{}, 1
	}
	g.maxBytes, g.blockBytes = maxBytes, min(maxBytes/slabShare, hugepage.BlockBytes)
	g.slabBytes, g.pieceBytes = g.blockBytes, pieceBytes
	g.maxBlocks = min(1<<max(0, s.VertexBits-blockBits), shelves*shelfSize-1) // The number after the last must not wrap round.
	if maxObjects > 0 {
		g.maxBlocks = min(g.maxBlocks, 1+maxObjects/BlockSize)
	}
	g.shelves[0], g.hubs.wanted = new(shelf), make(chan struct{}, 1)
	g.relabelDemand.wanted, g.costlySets = make(chan struct{}, 1), make(chan site, Overlap)
	g.publishSlabs()
	for p := range parts {
		g.raiseOldest(p, at)
	}
	return g
}

func (g *Graph) raiseOldest(p part, to tuple.Revision) {
	g.oldest[p].Store(max(g.oldest[p].Load(), uint64(to)))
}

// interleave precedes each look at a number or an entry. Readers take no lock, so the writer may do anything there.
func (g *Graph) interleave() {
	if step := g.between.Load(); step != nil {
		(*step)()
	}
}

// interleaveAfterEntry comes between the loading of an entry and the reading of its links, where the writer may free those.
func (g *Graph) interleaveAfterEntry(v Vertex, d Direction) {
	if step := g.afterEntry.Load(); step != nil {
		(*step)(v, d)
	}
}

func (g *Graph) shelf(v Vertex) *shelf { return g.shelves[v>>(shelfBits+blockBits)%shelves] }

func (g *Graph) entryPage(v Vertex, d Direction) *atomic.Pointer[entries] {
	return &g.shelf(v).entries[d][v>>blockBits%shelfSize]
}

func (g *Graph) labelPage(v Vertex) *atomic.Pointer[labelPage] {
	return &g.shelf(v).labels[v>>blockBits%shelfSize]
}

// ID returns the identity of the object that has a number.
func (g *Graph) ID(v Vertex) ident.ID { return *g.IDPlace(v) }

// noID is that of the first block's numbers, which are given to no object.
var noID ident.ID

// IDPlace returns where a vertex's ID is, without loading it.
func (g *Graph) IDPlace(v Vertex) *ident.ID {
	if ids := g.shelf(v).ids[v>>blockBits%shelfSize]; ids != nil {
		return &ids[v%BlockSize]
	}
	return &noID
}

// entry returns where a vertex's links are. All that it leads to is in the table, which was current both before and after.
// Only the writer, and the holder of a pin, may read those words.
func (g *Graph) entry(v Vertex, d Direction) (*SlabTable, Entry) {
	if invariants.Enabled {
		g.interleave()
	}
	for {
		words, at := g.table.Load(), Entry(0)
		if all := g.entryPage(v, d).Load(); all != nil {
			at = Entry(all[v%BlockSize].Load())
		}
		if words == g.table.Load() {
			if invariants.Enabled {
				g.interleaveAfterEntry(v, d)
			}
			return words, at
		}
	}
}

func (g *Graph) loadEntries(room []Entry, vertices []Vertex) *SlabTable {
	if invariants.Enabled {
		g.interleave()
	}
	for {
		words := g.table.Load()
		for first := 0; first < len(vertices); first += entriesAtOnce {
			g.loadSomeEntries(room[first:], vertices[first:min(first+entriesAtOnce, len(vertices))])
		}
		if words == g.table.Load() {
			for i := 0; invariants.Enabled && i < len(vertices); i++ {
				g.interleaveAfterEntry(vertices[i], Down)
			}
			return words
		}
	}
}

const entriesAtOnce = 128

// noEntry stands for those of a block that has no page.
var noEntry atomic.Uint64

// loadSomeEntries prefetches first, since the processor waits for more lines at once that way.
func (g *Graph) loadSomeEntries(room []Entry, vertices []Vertex) {
	var all [entriesAtOnce]*atomic.Uint64
	places, room := all[:len(vertices)], room[:len(vertices)]
	for i, v := range vertices {
		if page := g.entryPage(v, Down).Load(); page != nil {
			places[i] = &page[v%BlockSize]
		} else {
			places[i] = &noEntry
		}
	}
	prefetch.Each(places)
	for i, place := range places {
		room[i] = Entry(place.Load())
	}
}

// setEntry gives a vertex other links. It keeps the bits of its ID, which the caller lacks if the page is new.
func (g *Graph) setEntry(v Vertex, d Direction, at Entry) {
	place := g.place(v, d)
	place.Store(uint64(at | Entry(place.Load())&hashMask))
}

// place returns a vertex's entry for the writer.
func (g *Graph) place(v Vertex, d Direction) *atomic.Uint64 {
	all := g.entryPage(v, d)
	if all.Load() == nil {
		g.addEntries(v-v%BlockSize, d)
	}
	return &all.Load()[v%BlockSize]
}

// addEntries gives a block a page. Entries that lead down have bits of their objects' IDs.
func (g *Graph) addEntries(first Vertex, d Direction) {
	page := &g.entryCutters[partOf(d)].Cut(&g.supply, 1, g.blockBytes)[0]
	g.Bytes += entriesBytes
	if d == Down {
		g.subjectBlocks--
		b := g.bankOfBlock(int(first / BlockSize))
		b.mu.Lock()
		defer b.mu.Unlock()
		for i := range page {
			page.unshared()[i] = entryOf(g.ID(first + Vertex(i)))
		}
	}
	g.entryPage(first, d).Store(page)
}

// entryPlace returns where a vertex's entry is, without loading it, or nil if it has none.
func (g *Graph) entryPlace(v Vertex, d Direction) *atomic.Uint64 {
	if all := g.entryPage(v, d).Load(); all != nil {
		return &all[v%BlockSize]
	}
	return nil
}

// ends returns the numbers of a relationship's resource and subject.
func (g *Graph) ends(e *list.Edge) (resource, subject Vertex, err error) {
	if resource, err = g.intern(e.Kind.Relation.Type, e.Resource); err == nil {
		subject, err = g.intern(e.Kind.Subject, e.Subject)
	}
	return resource, subject, err
}

// apply makes a change of the log. Revisions must not fall.
func (g *Graph) apply(c *stamped, l *Lanes) error {
	if l.kept == 0 || (c.remove && l.kept&^l.Whole == 0 && (g.Find(c.Resource) == 0 || g.Find(c.Subject) == 0)) {
		return nil
	}
	resource, subject, err := g.ends(&c.Edge)
	if err != nil {
		return err
	}
	payload := c.Payload
	if c.remove {
		payload = tuple.Payload{}
	}
	for d := range directions {
		if l.kept.Has(d) {
			from, to := d.orient(resource, subject)
			g.change(from, d, Edit{Link: Link{g.Edge(l.Along[d], to), payload}, remove: c.remove}, c.revision)
		}
	}
	return nil
}

// change is edit, and also tells the hubs and the labels of a nesting link.
func (g *Graph) change(from Vertex, d Direction, e Edit, revision tuple.Revision) {
	if g.edit(from, d, e, revision); d != Up {
		return
	}
	if isPlain := !e.remove && e.Payload == (tuple.Payload{}); !isPlain {
		g.cutNesting(nesting{g.Target(e.Edge), from}, revision, !g.importing)
	}
	switch {
	case e.remove:
	case g.importing:
		g.imported = append(g.imported, nesting{g.Target(e.Edge), from})
	default:
		g.noteNesting(g.Target(e.Edge), from)
	}
}

// dropSubjects drops all links of the member direction.
func (g *Graph) dropSubjects() {
	g.subjectEpoch.Add(1)
	for b := range g.blocks {
		if invariants.Enabled {
			g.interleave()
		}
		if g.entryPage(Vertex(b*BlockSize), Member).Swap(nil) != nil {
			g.Bytes -= entriesBytes
		}
	}
	for _, s := range g.slabs {
		if s != nil && (s.heap == &g.records[subjectPart] || s.heap == &g.edits[subjectPart]) {
			g.removeSlab(s)
		}
	}
	g.publishSlabs()
	g.records[subjectPart], g.edits[subjectPart] = heap{}, heap{}
	g.Memberships, g.entryCutters[subjectPart] = 0, hugepage.Cutter[entries]{}
}
