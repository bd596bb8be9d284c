package skeleton

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/saved"
)

// A saved skeleton is its description, its blocks but the first, and a stamp. A block is
//
//	IDs | which pages it has u16 | labels | for each direction: size in words u32 | each vertex's links
//	links: number of plain edges, times two, plus one if some are guarded | number of those, if so | edges | guarded links
//
// Arrays are in the machine's own byte order. Records and the dictionary are made afresh, so the file holds no garbage.
const magic = "pemba skeleton 1\n"

// labelsPage follows the directions in a block's set of pages.
const labelsPage = directions

func (d *description) isSound() bool {
	if d.VertexBits <= blockBits || d.VertexBits > wordBits || d.Tracks.LaneBits < 0 || d.VertexBits+d.Tracks.LaneBits > edgeBits {
		return false
	}
	for _, next := range d.Next {
		if next <= blockSize || int(next-1)/blockSize >= d.Blocks {
			return false
		}
	}
	return d.Blocks > 0 && d.Blocks-1 <= d.Usage.Bytes/idPageBytes
}

// census holds how many numbers of each block had been given out.
type census []uint16

func (d *description) census() census {
	c := slices.Repeat(census{blockSize}, d.Blocks)
	c[0] = 0
	for _, next := range d.Next {
		if next%blockSize != 0 {
			c[next/blockSize] = uint16(next % blockSize)
		}
	}
	return c
}

func (c census) has(v Vertex) bool {
	return int(v/blockSize) < len(c) && uint16(v%blockSize) < c[v/blockSize]
}

// span returns a block's first number, and the one after its last.
func (c census) span(block int) (first, end Vertex) {
	return Vertex(block * blockSize), Vertex(block*blockSize + int(c[block]))
}

func (g *graph) idBytes(first, end Vertex) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(g.idPlace(first))), int(end-first)*idPageBytes/blockSize)
}

// encodeBlocks only reads the graph. It stops early if the context ends.
func (g *graph) encodeBlocks(ctx context.Context, out *saved.Encoder, d *description, pace func()) {
	var words []uint32
	var s scratch
	numbered := d.census()
	for block := 1; block < d.Blocks && out.Err() == nil && ctx.Err() == nil; block++ {
		first, end := numbered.span(block)
		pages := g.pagesOf(first, d.Subjects)
		out.Bytes(g.idBytes(first, end))
		out.Uint16(uint16(pages))
		if words = words[:0]; pages.has(labelsPage) {
			for v := first; v < end; v++ {
				words = appendWide(words, uint64(g.label(v)))
			}
			out.Bytes(bytesOf(words))
		}
		for in := range directions {
			if !pages.has(in) {
				continue
			}
			words = words[:0]
			for v := first; v < end; v++ {
				table, at := g.entry(v, in)
				words = g.appendLinks(words, s.read(table, at, d.Revision), numbered)
				s.reset()
			}
			out.Uint32(uint32(len(words)))
			out.Bytes(bytesOf(words))
			pace()
		}
	}
}

func (g *graph) pagesOf(first Vertex, subjects bool) (pages directionSet) {
	for d := range directions {
		if isSaved := d != member || subjects; isSaved && g.entryPage(first, d).Load() != nil {
			pages = pages.with(d)
		}
	}
	if g.labelPage(first).Load() != nil {
		pages = pages.with(labelsPage)
	}
	return pages
}

// appendLinks leaves out those that lead to objects which the census lacks.
func (g *graph) appendLinks(words []uint32, l Links, numbered census) []uint32 {
	header := len(words)
	if words = append(words, 0); len(l.Guarded) > 0 {
		words = append(words[:header], 1, 0)
	}
	for e := range l.Plain.all {
		if numbered.has(g.target(e)) {
			words = appendEdge(words, e, l.Plain.wide)
			words[header] += 2
		}
	}
	for _, link := range l.Guarded {
		if numbered.has(g.target(link.Edge)) {
			words = appendLink(slices.Grow(words, linkWords(&link)), &edit{Link: link})
			words[header+1]++
		}
	}
	return words
}

// cutLinks is the inverse of appendLinks. It reports false for what that cannot have written.
func (g *graph) cutLinks(words []uint32, numbered census) (l Links, rest []uint32, ok bool) {
	if len(words) == 0 {
		return l, nil, false
	}
	start := 1 + int(words[0]%2)
	end := start + int(words[0]/2)<<bit(g.isWide())
	if end > len(words) {
		return l, nil, false
	}
	l.Plain, rest, ok = Edges{words[start:end], g.isWide()}, words[end:], true
	for e := range l.Plain.all {
		ok = ok && numbered.has(g.target(e))
	}
	for left := words[start-1] * (words[0] % 2); left > 0 && ok; left-- {
		if len(rest) < linkHeader || nameLen(rest) == removal || int(nameLen(rest))+int(rest[2]) > (len(rest)-linkHeader)*wordBytes {
			return l, nil, false
		}
		e := readLink(rest)
		g.scratch.guarded = append(g.scratch.guarded, e.Link)
		l.Guarded, rest, ok = g.scratch.guarded, rest[linkWords(&e.Link):], numbered.has(g.target(e.Edge))
	}
	return l, rest, ok
}

// decodeBlocks fills a new graph, but for its dictionary. It stops early if the context ends.
func (g *graph) decodeBlocks(ctx context.Context, in *saved.Decoder, d *description) {
	var room []uint32
	readWords := func(count int) []uint32 {
		if !in.Require(count*wordBytes <= d.Usage.Bytes) {
			return nil
		}
		room = slices.Grow(room[:0], count)[:count]
		in.Bytes(bytesOf(room))
		return room
	}
	numbered := d.census()
	for block := 1; block < d.Blocks && in.Require(block < g.maxBlocks) && ctx.Err() == nil; block++ {
		first, end := numbered.span(block)
		in.Bytes(g.idBytes(g.addBlock(), end))
		for v := first; v < end; v++ {
			g.shard(g.id(v)).count++
			g.Objects++
		}
		pages := directionSet(in.Uint16())
		if pages.has(labelsPage) {
			for v, words := first, readWords(2*int(end-first)); len(words) > 0; v, words = v+1, words[2:] {
				g.setLabel(v, label(wide(words)))
			}
		}
		for to := range directions {
			if pages.has(to) {
				in.Require(g.decodePage(readWords(int(in.Uint32())), block, to, numbered))
			}
		}
	}
}

func (g *graph) decodePage(words []uint32, block int, d direction, numbered census) bool {
	first, end := numbered.span(block)
	g.place(first, d)
	entries := g.entryPage(first, d).Load().unshared()
	for i := range end - first {
		links, rest, ok := g.cutLinks(words, numbered)
		if !ok {
			return false
		}
		if words = rest; links.Len() > 0 {
			entries[i] = g.writeRecord(d, entries[i], links)
			g.count(d, links.Len())
			g.scratch.reset()
		}
	}
	return len(words) == 0
}

// index follows decodeBlocks, and uses all cores. It makes the dictionary, and finds the nesting edges that break the
// labels' rule because a flood passed while they were being saved.
func (g *graph) index(d *description) {
	maps.Copy(g.next, d.Next)
	g.wear, g.labelled, g.parts = d.Wear, d.Labelled, d.Parts
	for i := range g.dictionary {
		g.fit(i)
	}
	var workers sync.WaitGroup
	numbered, broken := d.census(), make([][]nesting, runtime.GOMAXPROCS(0))
	for worker := range broken {
		workers.Go(func() {
			var s scratch
			for block := 1 + worker; block < g.blocks; block += len(broken) {
				first, end := numbered.span(block)
				g.settleAll(first, end)
				broken[worker] = g.appendBroken(broken[worker], &s, first, end)
			}
		})
	}
	workers.Wait()
	g.unflooded = slices.Concat(broken...)
}

// settleAll puts a block's objects in a dictionary that has room for them.
func (g *graph) settleAll(first, end Vertex) {
	for v := first; v < end; v++ {
		if v+overlap < end {
			id := g.id(v + overlap)
			c := g.shard(id).table.Load()
			prefetch.One(&c.all[c.home(id)])
		}
		g.shard(g.id(v)).table.Load().settle(g.id(v), v)
	}
}

// appendBroken appends the nesting edges to some children that break the labels' rule.
func (g *graph) appendBroken(broken []nesting, s *scratch, first, end Vertex) []nesting {
	for child := first; child < end && g.entryPage(first, up).Load() != nil; child++ {
		g.eachEver(s, child, up, func(parent Vertex) {
			if above := g.label(parent); above == 0 || !above.mayHold(g.label(child)) {
				broken = append(broken, nesting{parent, child})
			}
		})
	}
	return broken
}
