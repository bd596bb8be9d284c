package skeleton

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/saved"
)

// runWords is about what one goroutine is given to decode at a time. With less, it would mostly wait for its next turn on a
// node that is loading its lists too.
const runWords = 64 << 10

// savedRun is some blocks of a file. Its memory is used again for a later run.
type savedRun struct {
	blocks []savedBlock
	words  []uint32
}

// savedBlock is a block of a file, but for its IDs.
type savedBlock struct {
	first, end Vertex
	pages      DirectionSet
	// words is indexed like pages.
	words [labelsPage + 1][]uint32
}

// decoding fills a graph that no reader has yet. One goroutine reads the file, and one for each core makes the records.
type decoding struct {
	graph    *Graph
	numbered census
	// mu makes its holder the graph's writer. It is held only to allocate and to count.
	mu        sync.Mutex
	isDamaged bool
}

// decodeBlocks fills a new graph, but for its dictionary. It stops early if the context ends.
func (g *Graph) decodeBlocks(ctx context.Context, in *saved.Decoder, d *description) {
	all, cores := &decoding{graph: g, numbered: d.census()}, runtime.GOMAXPROCS(0)
	read, spare := make(chan *savedRun, 2*cores), make(chan *savedRun, 2*cores)
	for range cap(spare) {
		spare <- new(savedRun)
	}
	var decoders sync.WaitGroup
	for range cores {
		decoders.Go(func() {
			decoder := &blockDecoder{decoding: all, isSound: true}
			for run := range read {
				for i := range run.blocks {
					decoder.decode(&run.blocks[i])
				}
				run.blocks, run.words = run.blocks[:0], run.words[:0]
				spare <- run
			}
			decoder.finish()
		})
	}
	run := <-spare
	for block := range all.numbered.blocks {
		if !in.Require(block < g.maxBlocks) || ctx.Err() != nil {
			break
		}
		if all.read(in, block, run, d.Usage.Bytes); len(run.words) >= runWords {
			read <- run
			run = <-spare
		}
	}
	read <- run
	close(read)
	decoders.Wait()
	in.Require(!all.isDamaged)
}

// read adds the file's next block to the graph, with its IDs, and the rest of it to a run. No page of it may take over mostBytes.
func (d *decoding) read(in *saved.Decoder, block int, run *savedRun, mostBytes int) {
	run.blocks = append(run.blocks, savedBlock{})
	g, into := d.graph, &run.blocks[len(run.blocks)-1]
	into.first, into.end = d.numbered.span(block)
	d.mu.Lock()
	g.addBlock(block % len(g.banks))
	d.mu.Unlock()
	in.Bytes(g.idBytes(into.first, into.end))
	into.pages = DirectionSet(in.Uint16())
	readPage := func(page Direction, count int) {
		if !in.Require(count*wordBytes <= mostBytes) {
			count = 0
		}
		start := len(run.words)
		run.words = slices.Grow(run.words, count)[:start+count] // Earlier pages stay where they are.
		into.words[page] = run.words[start:]
		in.Bytes(bytesOf(into.words[page]))
	}
	if into.pages.Has(labelsPage) {
		readPage(labelsPage, 2*int(into.end-into.first))
	}
	for page := range directions {
		if into.pages.Has(page) {
			readPage(page, int(in.Uint32()))
		}
	}
}

// blockDecoder is one goroutine's part of a decoding.
type blockDecoder struct {
	*decoding
	isSound bool
	// These count what it has decoded: the objects of each shard of the dictionary, and the links.
	objects [dictionaryShards]int
	usage   Usage

	// These hold one page.
	links   [BlockSize]Links
	guarded []Link
	records []laidOutRecord
}

func (d *blockDecoder) decode(b *savedBlock) {
	g := d.graph
	for v := b.first; v < b.end; v++ {
		d.objects[shardOf(g.ID(v))]++
	}
	d.mu.Lock()
	for page := range directions {
		if b.pages.Has(page) {
			g.place(b.first, page)
		}
	}
	if b.pages.Has(labelsPage) {
		g.setLabel(b.first, 0) // That makes the page.
	}
	d.mu.Unlock()
	for v, words := b.first, b.words[labelsPage]; b.pages.Has(labelsPage) && len(words) > 0; v, words = v+1, words[2:] {
		g.setLabel(v, Label(wide(words)))
	}
	for page := range directions {
		if b.pages.Has(page) {
			d.isSound = d.isSound && d.decodePage(b, page)
		}
	}
}

// decodePage reports false for what encodeBlocks cannot have written.
func (d *blockDecoder) decodePage(b *savedBlock, page Direction) (ok bool) {
	entries, words := d.graph.entryPage(b.first, page).Load().unshared(), b.words[page]
	d.guarded, d.records = d.guarded[:0], d.records[:0]
	for place := range int(b.end - b.first) {
		if d.links[place], words, ok = d.cutLinks(words); !ok {
			return false
		}
		at, size := recordOf(entries[place], d.links[place])
		if entries[place] = at; size > 0 {
			_, room := sizeClass(size)
			d.records = append(d.records, laidOutRecord{place: place, room: room})
		}
		d.usage.count(page, d.links[place].Len())
	}
	for rest := d.records; len(rest) > 0; {
		heap := &d.graph.records[partOf(page)]
		d.mu.Lock()
		count, size := heap.fitting(rest)
		room, position := d.graph.allocate(heap, size)
		d.mu.Unlock()
		for _, r := range rest[:count] {
			appendRecord(room[:0], entries[r.place], d.links[r.place])
			entries[r.place] |= Entry(position)
			room, position = room[r.room:r.room], position+uint64(r.room)
		}
		rest = rest[count:]
	}
	return len(words) == 0
}

// cutLinks is the inverse of appendLinks. It reports false for what that cannot have written.
func (d *blockDecoder) cutLinks(words []uint32) (l Links, rest []uint32, ok bool) {
	if len(words) == 0 {
		return l, nil, false
	}
	g, start := d.graph, 1+int(words[0]%2)
	end := start + g.width.words(int(words[0]/2))
	if end > len(words) {
		return l, nil, false
	}
	l.Plain, rest, ok = g.width.edgesIn(words[start:], int(words[0]/2)), words[end:], true
	for e := range l.Plain.All {
		ok = ok && d.numbered.has(g.Target(e))
	}
	for left, first := words[start-1]*(words[0]%2), len(d.guarded); left > 0 && ok; left-- {
		if len(rest) < linkHeader || nameLen(rest) == removal || int(nameLen(rest))+int(rest[2]) > (len(rest)-linkHeader)*wordBytes {
			return l, nil, false
		}
		e := readLink(rest)
		d.guarded = append(d.guarded, e.Link)
		l.Guarded, rest, ok = d.guarded[first:], rest[linkWords(&e.Link):], d.numbered.has(g.Target(e.Edge))
	}
	return l, rest, ok
}

// finish adds its counts to the graph's.
func (d *blockDecoder) finish() {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.graph
	for shard, count := range d.objects {
		g.shards[shard].count += count
		g.Objects += count
	}
	g.Relationships, g.Memberships = g.Relationships+d.usage.Relationships, g.Memberships+d.usage.Memberships
	d.isDamaged = d.isDamaged || !d.isSound
}

// index follows decodeBlocks, and uses all cores. It makes the dictionary, and finds the nesting edges that break the
// labels' rule because a flood passed while they were being saved.
func (g *Graph) index(d *description) {
	g.restoreBanks(d.Banks)
	g.wear, g.labelled, g.parts = d.Wear, d.Labelled, d.Parts
	var mu sync.Mutex // Guards g.Bytes and g.unflooded.
	numbered, all := d.census(), crew{runtime.GOMAXPROCS(0), func() func() { return func() {} }}
	all.eachPaced(dictionaryShards, func(shard int) bool {
		grownBytes := g.fit(shard)
		mu.Lock()
		defer mu.Unlock()
		g.Bytes += grownBytes
		return true
	})
	_ = all.each(g.blocks, func(func()) func(int) error {
		var s Scratch
		return func(block int) error {
			first, end := numbered.span(block)
			g.settleAll(first, end)
			if broken := g.appendBroken(nil, &s, first, end); broken != nil {
				mu.Lock()
				defer mu.Unlock()
				g.unflooded = append(g.unflooded, broken...)
			}
			return nil
		}
	})
}

// settleAll puts a block's objects in a dictionary that has room for them.
func (g *Graph) settleAll(first, end Vertex) {
	for v := first; v < end; v++ {
		if v+Overlap < end {
			id := g.ID(v + Overlap)
			c := g.shard(id)
			prefetch.One(&c.all[c.home(id)])
		}
		g.shard(g.ID(v)).settle(g.ID(v), v)
	}
}

// appendBroken appends the nesting edges to some children that break the labels' rule.
func (g *Graph) appendBroken(broken []nesting, s *Scratch, first, end Vertex) []nesting {
	pin := g.readers.Pin()
	defer pin.Release()
	for child := first; child < end && g.entryPage(first, Up).Load() != nil; child++ {
		g.eachEverPinned(s, child, Up, func(parent Vertex) {
			if above := g.Label(parent); above == 0 || !above.MayHold(g.Label(child)) {
				broken = append(broken, nesting{parent, child})
			}
		})
	}
	return broken
}
