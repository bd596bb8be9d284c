package disk

import (
	"io"
	"slices"
)

const (
	// MostGathered is how many reads a Gatherer takes at once, and gatheredBytes the room that they share.
	MostGathered  = 64
	gatheredBytes = 2 * MostGathered * pageBytes
	// pageBytes is the unit of the page cache, and suits any disk's direct reads.
	pageBytes = 4 << 10
)

// Gatherer makes some small reads together, so that the disk works on all of them while the caller waits once.
// The zero value is ready for use, by one goroutine, and must be closed.
type Gatherer struct {
	reads []gathered
	// room is large enough for Go to begin it at a page. Its length is what the reads take.
	room  []byte
	queue directQueue
}

// gathered is a read of whole pages, of which the caller wants those from start to end.
type gathered struct {
	file       io.ReaderAt
	offset     int64
	pages      []byte
	start, end int
	isDone     bool
}

// Add adds a read of a file that stays open until Reset. It reports false if there is no room for it.
func (g *Gatherer) Add(file io.ReaderAt, offset int64, sizeBytes int) bool {
	start := int(offset % pageBytes)
	used, needed := len(g.room), (start+sizeBytes+pageBytes-1)/pageBytes*pageBytes
	if len(g.reads) == MostGathered || used+needed > gatheredBytes {
		return false
	}
	g.room = slices.Grow(g.room, gatheredBytes-used)[:used+needed]
	g.reads = append(g.reads, gathered{file: file, offset: offset - int64(start), pages: g.room[used:], start: start, end: start + sizeBytes})
	return true
}

// Read makes the reads. With direct it goes round the page cache, where the system can. That halves the cost of a read
// from the disk, but makes one of each read that the cache would have served.
func (g *Gatherer) Read(direct bool) {
	if direct {
		g.queue.read(g.reads)
	}
	for _, r := range g.reads {
		if file, can := r.file.(interface{ Prefetch(_, _ int64) error }); can && !r.isDone && len(g.reads) > 1 {
			_ = file.Prefetch(r.offset, int64(r.end)) // It is only advice.
		}
	}
	for i := range slices.Backward(g.reads) { // Once the last has come, the others need no wait.
		if r := &g.reads[i]; !r.isDone {
			n, _ := r.file.ReadAt(r.pages[r.start:r.end], r.offset+int64(r.start))
			r.isDone = n == r.end-r.start
		}
	}
}

// Bytes returns what one of the reads gave, by the order of their adding. That is nil if it failed: the caller then reads
// the file itself, and so learns why.
func (g *Gatherer) Bytes(i int) []byte {
	if r := &g.reads[i]; r.isDone {
		return r.pages[r.start:r.end]
	}
	return nil
}

// Reset forgets the reads.
func (g *Gatherer) Reset() {
	clear(g.reads)
	g.reads, g.room = g.reads[:0], g.room[:0]
}

// Close releases what the kernel keeps for it.
func (g *Gatherer) Close() { g.queue.close() }
