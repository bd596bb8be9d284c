package halo

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/bits"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/saved"
)

// A saved halo is its description, a directory, and each bucket's columns. The directory has, for each bucket:
// count u16 | size of its lists u16. Long lists are left out, and are read again.
const (
	magic = "pemba halo 2\n"
	// The buckets are decoded on several cores, about sectionBytes at a time.
	sectionBytes = 1 << 20
)

var errOverSized = errors.New("it does not fit in memory")

// description is all of a saved halo but its buckets, which are exact at its revision.
type description struct {
	saved.Stamp

	// These are the table's.
	Buckets int
	Bytes   int
	Types   []string
	Layouts layouts
	Cut     bool

	// These are the survey's.
	Scope    []string
	Rooted   ident.SlotSet
	Loosened int
}

type savedHalo struct {
	description
	table *table
}

// encode lets go of each bucket once it has been written.
func encode(ctx context.Context, w io.Writer, d description, buckets []*header, pace func()) error {
	out := saved.NewEncoder(w, magic)
	out.Value(d)
	counts := make([]uint16, len(buckets))
	for i, h := range buckets {
		var listBytes uint16
		if counts[i] = uint16(h.open().count); counts[i] > 0 {
			listBytes = h.listBytes
			pace()
		}
		out.Uint16(counts[i])
		out.Uint16(listBytes)
	}
	for i := 0; i < len(buckets) && out.Err() == nil && ctx.Err() == nil; i++ {
		b := buckets[i].open()
		// Objects may have been added since the directory was written. None of these lists names them.
		if buckets[i], b.count = nil, int(counts[i]); b.count == 0 {
			continue
		}
		for _, column := range b.columns() {
			out.Bytes(column)
		}
		pace()
	}
	return cmp.Or(ctx.Err(), out.Finish())
}

// decode reads no buckets unless accept, which must bound their number, has no error for the description.
func decode(ctx context.Context, r io.Reader, maxBytes int, accept func(*description) error) (*savedHalo, error) {
	in, d := saved.NewDecoder(r, magic), description{}
	if !in.Require(in.Value(&d) && d.isSound()) {
		return nil, in.Err()
	}
	if err := accept(&d); err != nil {
		return nil, err
	}
	t := newTable(bits.TrailingZeros(uint(d.Buckets)))
	t.types, t.layouts, t.cut = d.Types, d.Layouts, d.Cut
	t.wanting.fill()
	dir, sizeBytes := readDirectory(in, d.Buckets)
	if sizeBytes > maxBytes {
		return nil, errOverSized
	}
	if err := t.decodeBuckets(ctx, in, dir, maxBytes); err != nil {
		return nil, err
	}
	if int(t.sizeBytes.Load()) > maxBytes {
		return nil, errOverSized
	}
	if err := in.Finish(); err != nil {
		return nil, err
	}
	return &savedHalo{d, t}, nil
}

func (d *description) isSound() bool {
	hasIndexBits := bits.OnesCount(uint(d.Buckets)) == 1 && d.Buckets >= 1<<leastIndexBits && d.Buckets <= 1<<mostIndexBits
	return hasIndexBits && len(d.Types) > 0 && len(d.Types) <= typeCodes && d.Layouts != nil
}

// directory has the sizes of a saved halo's buckets. With it the file can be cut into sections without being decoded.
type directory struct{ counts, listBytes []uint16 }

func (d directory) columnBytes(index int) int {
	return int(d.counts[index])*entryBytes + int(d.listBytes[index])
}

func readDirectory(in *saved.Decoder, buckets int) (_ directory, sizeBytes int) {
	dir := directory{make([]uint16, buckets), make([]uint16, buckets)}
	for i := range buckets {
		dir.counts[i], dir.listBytes[i] = in.Uint16(), in.Uint16()
		hasStrayLists := dir.counts[i] == 0 && dir.listBytes[i] > 0
		in.Require(!hasStrayLists && dir.counts[i] <= maxEntries)
		sizeBytes += dir.columnBytes(i)
	}
	return dir, sizeBytes
}

// section is the columns of the buckets from first up to end.
type section struct {
	first, end int
	columns    []byte
}

// readSection fills s with the buckets that follow, reusing its memory.
func readSection(in *saved.Decoder, s *section, dir directory, first int) {
	sizeBytes := 0
	for s.first, s.end = first, first; s.end < len(dir.counts) && sizeBytes < sectionBytes; s.end++ {
		sizeBytes += dir.columnBytes(s.end)
	}
	s.columns = in.Bytes(slices.Grow(s.columns[:0], sizeBytes)[:sizeBytes])
}

// decodeBuckets has workers take turns to read a section, which each then decodes while the others read.
func (t *table) decodeBuckets(ctx context.Context, in *saved.Decoder, dir directory, maxBytes int) error {
	turn := make(chan struct{}, 1) // Guards in, next and the table's counts.
	next := 0
	take := func(s *section, decoded *formCounts) error {
		turn <- struct{}{}
		defer func() { <-turn }()
		for f, count := range decoded {
			t.counts[f] += count
		}
		readSection(in, s, dir, next)
		next, *decoded = s.end, formCounts{}
		return in.Err()
	}
	workers, ctx := errgroup.WithContext(ctx)
	// Peers may already need the node's own lists, so it leaves half of the cores.
	for range min((runtime.GOMAXPROCS(0)+1)/2, 1+maxBytes/batchShare/sectionBytes) {
		workers.Go(func() error {
			var s section
			var decoded formCounts
			for ctx.Err() == nil {
				if err := take(&s, &decoded); err != nil || !t.decodeSection(s, dir, &decoded) {
					return cmp.Or(err, saved.ErrDamaged)
				}
				if s.first == s.end {
					return nil
				}
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

// decodeSection publishes a section's buckets and counts their forms. It reports whether they are all sound.
func (t *table) decodeSection(s section, dir directory, decoded *formCounts) bool {
	for index := s.first; index < s.end; index++ {
		count := int(dir.counts[index])
		if count == 0 {
			continue
		}
		b := newBucket(count, count, int(dir.listBytes[index]))
		for _, column := range b.columns() {
			s.columns = s.columns[copy(column, s.columns):]
		}
		if !b.isSound(len(t.types), len(t.buckets)) {
			return false
		}
		for position := range count {
			if f := b.form(position); f.state() == long {
				b.forms()[position] = byte(f.in(wanted))
			}
			decoded[b.form(position)]++
		}
		t.publish(index, b)
	}
	return true
}

// isSound reports whether a bucket that has been decoded can be read without running past the end of anything.
func (b *bucket) isSound(types, buckets int) bool {
	start, lists := 0, packed(b.lists())
	for position := range b.count {
		f, end := b.form(position), b.end(position)
		hasType := f == 0 || (f.code() > 0 && f.code() < types)
		if !hasType || end < start || end > len(lists) || !lists[start:end].isSound(buckets) {
			return false
		}
		start = end
	}
	return start == len(lists)
}

// isSound does not look at a link's position, since that would be a wait for memory, and table.holder does.
func (p packed) isSound(buckets int) bool {
	for len(p) > 0 {
		run, rest, ok := p.next()
		if !ok || !run.verbatim.WellFormed() {
			return false
		}
		for i := range run.links.Len() {
			if run.links.At(i).index() >= buckets {
				return false
			}
		}
		p = rest
	}
	return true
}
