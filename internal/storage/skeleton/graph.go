// Package skeleton keeps, on every node, the part of the graph that checks pass through: the nesting of groups, the
// parents of inner objects such as folders, and the sets that those are shared with. With it a check needs only two
// lists from elsewhere, its resource's and its subject's, whatever the depth.
//
// Objects have numbers that never leave the node. Each has a packed record of its links and a chain of recent edits,
// none of which holds a pointer. One writer at a time appends to them, and readers take no lock.
//
// Invariant: what a Reader finds is what the lists hold at its view's revision, if that view is still Exact afterwards.
package skeleton

import (
	"errors"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Vertex is an object's number. Zero stands for one that has no links, in or out.
type Vertex uint32

// A number is split into a shelf, a block on it, and a place in that.
const (
	blockBits, shelfBits = 10, 9
	blockSize, shelfSize = 1 << blockBits, 1 << shelfBits
	shelves              = 1 << (32 - leastLaneBits - shelfBits - blockBits)
)

var errFull = errors.New("the skeleton does not fit")

type direction uint8

const (
	// down leads from a resource to its subjects. Only nesting can also be followed up.
	down direction = iota
	up
)

// block holds consecutive vertices. They are of one type, so that only groups pay for labels and upward links.
type block struct {
	ids    *[blockSize]ident.ID
	pages  [2]atomic.Pointer[page]
	labels atomic.Pointer[labelPage]
}

// graph is the skeleton over a range of revisions. Its numbers are never reused: it is replaced instead.
type graph struct {
	// vertexBits is how much of a word a number takes. An Edge has its lane in the rest.
	vertexBits int
	dictionary [dictionaryShards]dictionaryShard
	// A shelf, and a block's IDs, are set before any of their numbers is published.
	shelves [shelves]*[shelfSize]block
	// oldest is the first revision that it is exact for. It rises before any later edit is folded into a record.
	oldest atomic.Uint64
	// labelEpoch is odd while the labels may be wrong, and changes whenever one that a reader may rely on does.
	labelEpoch atomic.Uint64

	// The rest is the writer's.
	oldestTime tuple.Time
	blocks     int
	// next holds the next number of each type, by name.
	next map[string]Vertex
	Usage
	// filling is set until the graph has its first reader.
	filling bool
	// chains lists the vertices that have edits.
	chains []chain
	labelling
	scratch scratch
	sink    uint64
}

// Usage is what a skeleton holds, and how often its labels have been recomputed. Until an edit has been folded,
// it counts as a relationship.
type Usage struct{ Bytes, Objects, Relationships, Relabellings int }

type chain struct {
	vertex    Vertex
	direction direction
	// first is the revision of its oldest edit.
	first tuple.Revision
}

func newGraph(at tuple.Revision, laneBits int) *graph {
	g := &graph{next: map[string]Vertex{}, filling: true}
	g.vertexBits = 32 - laneBits
	g.oldest.Store(uint64(at))
	return g
}

func (g *graph) block(v Vertex) *block {
	return &g.shelves[v>>(shelfBits+blockBits)%shelves][v>>blockBits%shelfSize]
}

func (g *graph) id(v Vertex) ident.ID { return g.block(v).ids[v%blockSize] }

// entry returns where a vertex's links are.
func (g *graph) entry(v Vertex, d direction) ([]uint32, entry) {
	if p := g.block(v).pages[d].Load(); p != nil {
		return p.words, entry(p.entries[v%blockSize].Load())
	}
	return nil, 0
}

// intern returns an object's number, and gives it one if it has none.
func (g *graph) intern(t *plan.Type, id ident.ID) (Vertex, error) {
	if v := g.find(id); v != 0 {
		return v, nil
	}
	v := g.next[t.Name]
	if v%blockSize == 0 {
		if g.blocks == 1<<(g.vertexBits-blockBits) {
			return 0, errFull
		}
		v = g.addBlock()
	}
	b := g.block(v)
	b.ids[v%blockSize], g.next[t.Name] = id, v+1
	b.pages[down].Load().entries[v%blockSize].Store(uint64(entryOf(id)))
	g.insert(id, v)
	g.Objects++
	return v, nil
}

func (g *graph) addBlock() (first Vertex) {
	if first = Vertex(g.blocks * blockSize); g.blocks%shelfSize == 0 {
		g.shelves[g.blocks/shelfSize] = new([shelfSize]block)
	}
	g.blocks++
	b := g.block(first)
	b.ids = new([blockSize]ident.ID)
	b.pages[down].Store(new(page))
	g.Bytes += int(unsafe.Sizeof(*b.ids)) + pageBytes
	return max(first, 1)
}

// ends returns the numbers of a relationship's resource and subject.
func (g *graph) ends(kind *plan.Kind, resource, subject ident.ID) (from, to Vertex, err error) {
	if from, err = g.intern(kind.Relation.Type, resource); err == nil {
		to, err = g.intern(kind.Subject, subject)
	}
	return from, to, err
}

// apply makes a change of the log. Revisions must not fall.
func (g *graph) apply(c *list.Change, l lanes, revision tuple.Revision) error {
	if c.Delete && (g.find(c.ResourceID) == 0 || g.find(c.SubjectID) == 0) {
		return nil
	}
	from, to, err := g.ends(c.Kind, c.ResourceID, c.SubjectID)
	if err != nil {
		return err
	}
	g.edit(from, down, edit{Link: Link{g.edge(l.down, to), c.Payload}, remove: c.Delete}, revision)
	if l.nests {
		g.edit(to, up, edit{Link: Link{g.edge(l.up, from), c.Payload}, remove: c.Delete}, revision)
		if !c.Delete {
			g.noteNesting(from, to)
		}
	}
	return nil
}

// forget gives up the revisions before oldest, and returns the chains for fold.
func (g *graph) forget(oldest tuple.Revision, time tuple.Time) (chains []chain) {
	g.oldest.Store(uint64(oldest))
	g.oldestTime = time
	chains, g.chains = g.chains, nil
	return chains
}

// folding is a vertex's links at the oldest revision, and how many edits have gone into them.
type folding struct {
	chain
	links Links
	edits int
}

// prepareFold does the part of fold that may be long, and only reads. The result lasts until the scratch is reset.
func (g *graph) prepareFold(s *scratch, c chain) folding {
	f := folding{chain: c}
	if oldest := tuple.Revision(g.oldest.Load()); c.first <= oldest {
		words, at := g.entry(c.vertex, c.direction)
		at, _ = splitChain(words, at, oldest)
		for f.links = s.read(words, at, oldest); at.edited(); f.edits++ {
			at, _, _ = at.lastEdit(words)
		}
	}
	return f
}

// fold works the edits that no reader can do without into their record.
func (g *graph) fold(f *folding) {
	if f.edits > 0 {
		f.first = g.rewrite(f)
	}
	if f.first != 0 {
		g.chains = append(g.chains, f.chain)
	}
}
