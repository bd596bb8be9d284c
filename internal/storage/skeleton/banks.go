package skeleton

import (
	"cmp"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// bank numbers the objects whose IDs begin with some bits. It has the dictionary's shards for those, and every block whose
// index ends with the same bits. So banks give out numbers side by side, and a cell of the dictionary need not hold those bits.
type bank struct {
	// mu guards free, mixed, highest, the bank's shards, and the IDs of numbers that have not been given out. It is taken after the follower's.
	mu sync.Mutex
	// free holds the unused numbers of each type's last block, by the type's name.
	free map[string]*span
	// mixed counts the objects that each type has put in the blocks of mixedTypes.
	mixed map[string]int
	// highest is the last number of its last block.
	highest Vertex
	// blocks is the writer's. It counts the first, which is never made.
	blocks int
	_      [24]byte
}

type span struct{ next, end Vertex }

// A block takes up to 48 KB, so thousands of small types cannot each have one. Once so many types of a bank have their own,
// each further type's first mixedObjects go into blocks that they share, under the name mixedTypes.
const (
	typesWithBlocks, mixedObjects = 32, BlockSize / 4
	mixedTypes                    = ""
)

// spanName returns the name in free of the span that a type's next object belongs in. It needs the bank's lock.
func (b *bank) spanName(t *plan.Type) string {
	if len(b.free) < typesWithBlocks || b.free[t.Name] != nil || b.mixed[t.Name] >= mixedObjects {
		return t.Name
	}
	return mixedTypes
}

// bankOf returns the index of a shard's bank.
func (g *Graph) bankOf(shard int) int { return shard >> (dictionaryBits - g.bankBits) }

func (g *Graph) bankOfBlock(block int) *bank { return &g.banks[block%len(g.banks)] }

// intern is the writer's. It returns an object's number, and gives it one if it has none.
func (g *Graph) intern(t *plan.Type, id ident.ID) (Vertex, error) {
	v := g.Find(id)
	for v == 0 {
		if v = g.tryIntern(t, id, &g.Usage); v == 0 {
			if err := g.makeRoom(t, g.bankOf(shardOf(id))); err != nil {
				return 0, err
			}
		}
	}
	return v, nil
}

// tryIntern is intern for any goroutine, which must have what it adds counted. It returns zero if that takes the writer.
func (g *Graph) tryIntern(t *plan.Type, id ident.ID, added *Usage) Vertex {
	b := &g.banks[g.bankOf(shardOf(id))]
	b.mu.Lock()
	defer b.mu.Unlock()
	name := b.spanName(t)
	v, free := g.findIn(g.shard(id), id), b.free[name]
	if v != 0 || free == nil || free.next == free.end {
		return v
	}
	if place := g.entryPlace(free.next, Down); place != nil {
		place.Store(uint64(entryOf(id)))
	} else if len(t.Relations) > 0 {
		return 0
	}
	if v, free.next = free.next, free.next+1; name == mixedTypes {
		b.mixed[t.Name]++
	}
	*g.IDPlace(v) = id
	added.Bytes += g.insert(id, v)
	added.Objects++
	return v
}

// makeRoom is the writer's, and lets tryIntern number an object of a type in a bank.
func (g *Graph) makeRoom(t *plan.Type, index int) error {
	b := &g.banks[index]
	b.mu.Lock()
	name := b.spanName(t)
	free := *cmp.Or(b.free[name], new(span))
	b.mu.Unlock()
	isFull := free.next == free.end
	if isFull {
		if b.blocks<<g.bankBits|index >= g.maxBlocks {
			return cmp.Or(g.checkNumbers(g.maxBlocks*BlockSize), errFull)
		}
		first := g.addBlock(index)
		free = span{first, first + BlockSize}
	}
	if len(t.Relations) > 0 {
		g.place(free.next, Down)
	}
	if isFull {
		b.mu.Lock()
		b.free[name] = &free
		b.mu.Unlock()
	}
	return nil
}

// checkNumbers fails if so many are over seven eighths of the graph's.
func (g *Graph) checkNumbers(numbers int) error {
	switch {
	case numbers <= (int(g.lastVertex)+1)/8*7:
		return nil
	case g.vertexBits < mostVertexBits:
		return narrowError{2 * numbers}
	default:
		return errOutnumbered
	}
}

func (g *Graph) addBlock(index int) (first Vertex) {
	block := g.banks[index].blocks<<g.bankBits | index
	if g.shelves[block/shelfSize] == nil {
		g.shelves[block/shelfSize] = new(shelf)
	}
	g.banks[index].blocks++
	g.banks[index].mu.Lock()
	g.banks[index].highest = Vertex(block*BlockSize + BlockSize - 1)
	g.banks[index].mu.Unlock()
	g.blocks = max(g.blocks, block+1)
	g.subjectBlocks++
	g.shelves[block/shelfSize].ids[block%shelfSize] = (*[BlockSize]ident.ID)(g.idCutter.Cut(&g.supply, BlockSize, g.blockBytes))
	g.Bytes += idPageBytes
	return Vertex(block * BlockSize)
}

// savedBank is a bank, in a file.
type savedBank struct {
	Blocks int
	Next   map[string]Vertex
}

// savedBanks is the writer's. Every number that it shows as given out has its ID.
func (g *Graph) savedBanks() []savedBank {
	all := make([]savedBank, len(g.banks))
	for i := range g.banks {
		b := &g.banks[i]
		all[i] = savedBank{b.blocks, map[string]Vertex{}}
		b.mu.Lock()
		for name, free := range b.free {
			if free.next != free.end {
				all[i].Next[name] = free.next
			}
		}
		b.mu.Unlock()
	}
	return all
}

// restoreBanks follows the adding of their blocks.
func (g *Graph) restoreBanks(all []savedBank) {
	for i, b := range all {
		for name, next := range b.Next {
			g.banks[i].free[name] = &span{next, next - next%BlockSize + BlockSize}
		}
	}
}
