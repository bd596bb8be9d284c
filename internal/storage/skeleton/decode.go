package skeleton

import (
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/saved"
)

// runWords is about what one goroutine is given to decode at a time. With less, it would mostly wait for its next turn on a
// node that is loading its lists too.
const runWords = 64 << 10

// No piece of a sound file takes mostPieceBytes, even with the largest link.
const mostPieceBytes = 16 << 20

// savedRun is some pieces of a file. Its memory is used again for a later run.
type savedRun struct {
	pieces []savedPiece
	words  []uint32
}

// savedPiece is the links of some vertices of a block in one direction. Or else it stands for the
// whole block, and has its labels, if there are any.
type savedPiece struct {
	first, end Vertex
	page       Direction
	words      []uint32
}

// decoding fills a graph that no reader has yet. One goroutine reads the file, and some workers make the records.
type decoding struct {
	graph    *Graph
	numbered census
	// mu makes its holder the graph's writer. It is held only to allocate and to count.
	mu        sync.Mutex
	isDamaged bool

	// The rest is the reading goroutine's. It fills run, sends it to full, and takes the next from spare.
	in          *saved.Decoder
	run         *savedRun
	full, spare chan *savedRun
	// mostBytes bounds the links of one vertex.
	mostBytes int
}

// decodeBlocks fills a new graph, but for its dictionary. It stops early if the context ends.
func (g *Graph) decodeBlocks(ctx context.Context, in *saved.Decoder, d *description) {
	count := workers(g.maxBytes)
	all := &decoding{graph: g, numbered: d.census(), in: in, run: new(savedRun), mostBytes: d.Usage.Bytes}
	all.full, all.spare = make(chan *savedRun, 2*count), make(chan *savedRun, 2*count)
	for range cap(all.spare) - 1 {
		all.spare <- new(savedRun)
	}
	var decoders sync.WaitGroup
	for range count {
		decoders.Go(func() {
			decoder := &blockDecoder{decoding: all, isSound: true}
			for run := range all.full {
				for i := range run.pieces {
					decoder.decode(&run.pieces[i])
				}
				run.pieces, run.words = run.pieces[:0], run.words[:0]
				all.spare <- run
			}
			decoder.finish()
		})
	}
	for block := range all.numbered.blocks {
		if !in.Require(block < g.maxBlocks) || ctx.Err() != nil {
			break
		}
		all.readBlock(block)
	}
	all.full <- all.run
	close(all.full)
	decoders.Wait()
	in.Require(!all.isDamaged)
}

// readBlock adds the file's next block to the graph, with its IDs, and its pieces to runs.
func (d *decoding) readBlock(block int) {
	g, in := d.graph, d.in
	first, end := d.numbered.span(block)
	d.mu.Lock()
	g.addBlock(block % len(g.banks))
	d.mu.Unlock()
	in.Bytes(g.idBytes(first, end))
	pages, labelWords := DirectionSet(in.Uint16()), 0
	if pages.Has(labelsPage) {
		labelWords = 2 * int(end-first)
	}
	d.readPiece(savedPiece{first: first, end: end, page: labelsPage}, labelWords)
	for page := range directions {
		for v := first; pages.Has(page) && v < end && in.Err() == nil; {
			switch count, size := d.readHeader(); {
			case count == 0:
				d.readLarge(v, page, size)
				v++
			case in.Require(count <= end-v):
				d.readPiece(savedPiece{first: v, end: v + count, page: page}, size)
				v += count
			}
		}
	}
}

func (d *decoding) readHeader() (vertices Vertex, size int) {
	vertices, size = Vertex(d.in.Uint16()), int(d.in.Uint32())
	if !d.in.Require(size*wordBytes <= min(mostPieceBytes, d.mostBytes)) {
		return 1, 0
	}
	return vertices, size
}

func (d *decoding) readPiece(p savedPiece, size int) {
	run := d.run
	start := len(run.words)
	run.words = slices.Grow(run.words, size)[:start+size] // Earlier pieces stay where they are.
	p.words = run.words[start:]
	d.in.Bytes(bytesOf(p.words))
	if run.pieces = append(run.pieces, p); len(run.words) >= runWords || len(run.pieces) >= BlockSize {
		d.full <- run
		d.run = <-d.spare
	}
}

// readLarge makes the record of a vertex that has several pieces, given the size of the first.
// They take as much again as the record, which the graph's Bytes allow for.
func (d *decoding) readLarge(v Vertex, page Direction, size int) {
	g, in := d.graph, d.in
	var pieces []sequence
	for vertices, allBytes := Vertex(0), 0; ; vertices, size = d.readHeader() {
		words := make([]uint32, size)
		in.Bytes(bytesOf(words))
		links, rest, ok := d.cutLinks(words)
		if allBytes += size * wordBytes; !in.Require(ok && len(rest) == 0 && vertices <= 1 && allBytes <= d.mostBytes) {
			return
		}
		if pieces = append(pieces, links); vertices == 1 {
			break
		}
	}
	b := builder{graph: g}
	links := b.buildAlone(func() {
		for _, piece := range pieces {
			b.addAll(piece)
		}
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	g.setEntry(v, page, g.writeRecord(page, 0, links))
	g.count(page, links.Len())
}

// cutLinks is the inverse of appendLinks. It reports false for what that cannot have written.
func (d *decoding) cutLinks(words []uint32) (l sequence, rest []uint32, ok bool) {
	if len(words) == 0 {
		return l, nil, false
	}
	g, start := d.graph, 1+int(words[0]%2)
	end := start + g.width.words(int(words[0]/2))
	if end > len(words) {
		return l, nil, false
	}
	l.plain, l.guarded, rest, ok = g.width.edgesIn(words[start:], int(words[0]/2)), int(words[start-1]*(words[0]%2)), words[end:], true
	for e := range l.plain.All {
		ok = ok && d.numbered.has(g.Target(e))
	}
	for left := l.guarded; left > 0 && ok; left-- {
		if len(rest) < linkHeader || nameLen(rest) == removal || int(nameLen(rest))+int(rest[2]) > (len(rest)-linkHeader)*wordBytes {
			return l, nil, false
		}
		ok, rest = d.numbered.has(g.Target(linkEdge(rest))), rest[storedWords(rest):]
	}
	l.words = words[end : len(words)-len(rest)]
	return l, rest, ok
}

// blockDecoder is one goroutine's part of a decoding.
type blockDecoder struct {
	*decoding
	isSound bool
	// These count what it has decoded: the objects of each shard of the dictionary, and the links.
	objects [dictionaryShards]int
	usage   Usage

	// These hold one piece.
	links   [BlockSize]Stored
	index   []uint32
	records []laidOutRecord
}

func (d *blockDecoder) decode(p *savedPiece) {
	if p.page != labelsPage {
		d.isSound = d.isSound && d.decodeLinks(p)
		return
	}
	g := d.graph
	for v := p.first; v < p.end; v++ {
		d.objects[shardOf(g.ID(v))]++
	}
	if len(p.words) > 0 {
		d.mu.Lock()
		g.setLabel(p.first, 0) // That makes the page.
		d.mu.Unlock()
	}
	for v, words := p.first, p.words; len(words) > 0; v, words = v+1, words[2:] {
		g.setLabel(v, Label(wide(words)))
	}
}

// decodeLinks reports false for what encodeBlocks cannot have written.
func (d *blockDecoder) decodeLinks(p *savedPiece) bool {
	d.mu.Lock()
	d.graph.place(p.first, p.page) // That makes the page.
	d.mu.Unlock()
	entries, words := d.graph.entryPage(p.first, p.page).Load().unshared()[p.first%BlockSize:], p.words
	d.index, d.records = d.index[:0], d.records[:0]
	for place := range int(p.end - p.first) {
		links, rest, ok := d.cutLinks(words)
		if words = rest; !ok {
			return false
		}
		d.links[place] = d.indexed(links)
		at, size := recordOf(entries[place], &d.links[place])
		if entries[place] = at; size > 0 {
			_, room := sizeClass(size)
			d.records = append(d.records, laidOutRecord{place: place, room: room})
		}
		d.usage.count(p.page, d.links[place].Len())
	}
	for rest := d.records; len(rest) > 0; {
		heap := &d.graph.records[partOf(p.page)]
		d.mu.Lock()
		count, size := heap.fitting(rest)
		room, position := d.graph.allocate(heap, size)
		d.mu.Unlock()
		for _, r := range rest[:count] {
			appendRecord(room[:0], entries[r.place], &d.links[r.place])
			entries[r.place] |= Entry(position)
			room, position = room[r.room:r.room], position+uint64(r.room)
		}
		rest = rest[count:]
	}
	return len(words) == 0
}

// indexed returns the draft of a record that has some links, where they lie.
func (d *blockDecoder) indexed(links sequence) Stored {
	start := len(d.index)
	for i, rest := 1, links; rest.guarded > 1; i++ {
		if rest.cutGuarded(); i%indexStride == 0 {
			d.index = append(d.index, uint32(len(links.words)-len(rest.words)))
		}
	}
	return Stored{plain: links.plain, end: links.guarded, index: d.index[start:], words: links.words}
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

// index follows decodeBlocks, and has as many workers. It makes the dictionary, and finds the nesting edges that break the
// labels' rule because a flood passed while they were being saved.
func (g *Graph) index(d *description) {
	g.restoreBanks(d.Banks)
	g.wear, g.labelled, g.parts, g.garbage = d.Wear, d.Labelled, d.Parts, d.Garbage
	// The file leaves out the links that had expired.
	g.Lost += 2 * max(d.Usage.links()-g.links(), 0)
	var mu sync.Mutex // Guards g.Bytes and g.unflooded.
	numbered, all := d.census(), crew{workers(g.maxBytes), func() func() { return func() {} }}
	all.eachPaced(dictionaryShards, func(shard int) bool {
		grownBytes := g.fit(shard)
		mu.Lock()
		defer mu.Unlock()
		g.Bytes += grownBytes
		return true
	})
	_ = all.each(g.blocks, func(func()) func(int) error {
		return func(block int) error {
			first, end := numbered.span(block)
			g.settleAll(first, end)
			if broken := g.appendBroken(nil, first, end); broken != nil {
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
func (g *Graph) appendBroken(broken []nesting, first, end Vertex) []nesting {
	pin := g.readers.Pin()
	defer pin.Release()
	for child := first; child < end && g.entryPage(first, Up).Load() != nil; child++ {
		g.eachEverPinned(child, Up, func(parent Vertex) {
			if above := g.Label(parent); above == 0 || !above.MayHold(g.Label(child)) {
				broken = append(broken, nesting{parent, child})
			}
		})
	}
	return broken
}
