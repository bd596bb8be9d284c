package halo

import (
	"bufio"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"runtime"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A saved halo is
//
//	magic | size of the description u32 | description, in CBOR | directory | each bucket's columns | CRC-32C of all that u32
//
// and the directory has, for each bucket: count u16 | size of its lists u16. Long lists are left out, and are read again.
const (
	magic               = "pemba halo 2\n"
	maxDescriptionBytes = 16 << 20
	bufferBytes         = 256 << 10
	// The buckets are decoded on all cores, about sectionBytes at a time.
	sectionBytes = 1 << 20
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errDamaged   = errors.New("it is damaged, or of another release")
	errOverSized = errors.New("it does not fit in memory")
)

// description is all of a saved halo but its buckets, which are exact at its revision.
type description struct {
	// Identity is what Source.Identify gave for the revision.
	Identity                 string
	Revision, SchemaRevision tuple.Revision
	Fingerprint              uint64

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
	described, err := cbor.Marshal(d)
	if err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	// A vfs.File may spoil what it is given. So the sum comes first, and the buffer is larger than any column.
	out := bufio.NewWriterSize(io.MultiWriter(sum, w), bufferBytes)
	write := func(b []byte) { _, err = out.Write(b) } // The buffer repeats its first error.
	write(le.AppendUint32([]byte(magic), uint32(len(described))))
	write(described)
	counts := make([]uint16, len(buckets))
	for i, h := range buckets {
		var listBytes uint16
		if counts[i] = uint16(h.open().count); counts[i] > 0 {
			listBytes = h.listBytes
			pace()
		}
		write(le.AppendUint16(le.AppendUint16(out.AvailableBuffer(), counts[i]), listBytes))
	}
	for i := 0; i < len(buckets) && err == nil && ctx.Err() == nil; i++ {
		b := buckets[i].open()
		// Objects may have been added since the directory was written. None of these lists names them.
		if buckets[i], b.count = nil, int(counts[i]); b.count == 0 {
			continue
		}
		for _, column := range b.columns() {
			write(column)
		}
		pace()
	}
	if err := errors.Join(out.Flush(), ctx.Err()); err != nil {
		return err
	}
	_, err = w.Write(le.AppendUint32(nil, sum.Sum32()))
	return err
}

// decoder reads a file and sums it. After an error it gives zeros.
type decoder struct {
	in   *bufio.Reader
	sum  uint32
	err  error
	word [4]byte
}

func (d *decoder) read(into []byte) []byte {
	if d.err == nil {
		_, d.err = io.ReadFull(d.in, into)
	}
	if d.err != nil {
		clear(into)
	}
	d.sum = crc32.Update(d.sum, castagnoli, into)
	return into
}

func (d *decoder) uint32() uint32 { return le.Uint32(d.read(d.word[:])) }
func (d *decoder) uint16() uint16 { return le.Uint16(d.read(d.word[:2])) }

// decode reads no buckets unless accept, which must bound their number, has no error for the description.
func decode(ctx context.Context, r io.Reader, maxBytes int, accept func(*description) error) (*savedHalo, error) {
	in, saved := &decoder{in: bufio.NewReaderSize(r, bufferBytes)}, new(savedHalo)
	hasMagic, size := string(in.read(make([]byte, len(magic)))) == magic, in.uint32()
	if !hasMagic || size > maxDescriptionBytes || cbor.Unmarshal(in.read(make([]byte, size)), &saved.description) != nil || !saved.isSound() {
		return nil, errors.Join(errDamaged, in.err)
	}
	if err := accept(&saved.description); err != nil {
		return nil, err
	}
	t := newTable(bits.TrailingZeros(uint(saved.Buckets)))
	saved.table, t.types, t.layouts, t.cut = t, saved.Types, saved.Layouts, saved.Cut
	t.wanting.fill()
	dir, sizeBytes := in.directory(saved.Buckets)
	if sizeBytes > maxBytes {
		return nil, errOverSized
	}
	if err := t.decodeBuckets(ctx, in, dir); err != nil {
		return nil, err
	}
	if int(t.sizeBytes.Load()) > maxBytes {
		return nil, errOverSized
	}
	if sum := in.sum; in.uint32() != sum || in.err != nil {
		return nil, errors.Join(errDamaged, in.err)
	}
	return saved, nil
}

func (d *description) isSound() bool {
	hasIndexBits := bits.OnesCount(uint(d.Buckets)) == 1 && d.Buckets >= 1<<leastIndexBits && d.Buckets <= 1<<mostIndexBits
	return hasIndexBits && len(d.Types) > 0 && len(d.Types) <= typeCodes && d.Layouts != nil
}

// directory has the sizes of a saved halo's buckets. With it each can be checked alone, while it is in the cache.
type directory struct{ counts, listBytes []uint16 }

func (d directory) columnBytes(index int) int {
	return int(d.counts[index])*entryBytes + int(d.listBytes[index])
}

func (d *decoder) directory(buckets int) (_ directory, sizeBytes int) {
	dir := directory{make([]uint16, buckets), make([]uint16, buckets)}
	for i := range buckets {
		dir.counts[i], dir.listBytes[i] = d.uint16(), d.uint16()
		if hasStrayLists := dir.counts[i] == 0 && dir.listBytes[i] > 0; hasStrayLists || dir.counts[i] > maxEntries {
			d.err = errDamaged
		}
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
func (d *decoder) readSection(s *section, dir directory, first int) {
	sizeBytes := 0
	for s.first, s.end = first, first; s.end < len(dir.counts) && sizeBytes < sectionBytes; s.end++ {
		sizeBytes += dir.columnBytes(s.end)
	}
	s.columns = d.read(slices.Grow(s.columns[:0], sizeBytes)[:sizeBytes])
}

// decodeBuckets has workers take turns to read a section, which each then decodes while the others read.
func (t *table) decodeBuckets(ctx context.Context, in *decoder, dir directory) error {
	turn := make(chan struct{}, 1) // Guards in, next and the table's counts.
	next := 0
	take := func(s *section, decoded *formCounts) error {
		turn <- struct{}{}
		defer func() { <-turn }()
		for f, count := range decoded {
			t.counts[f] += count
		}
		in.readSection(s, dir, next)
		next, *decoded = s.end, formCounts{}
		return in.err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			var s section
			var decoded formCounts
			for ctx.Err() == nil {
				if err := take(&s, &decoded); err != nil || !t.decodeSection(s, dir, &decoded) {
					return errors.Join(errDamaged, err)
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
		if !b.isSound(len(t.types), dir.counts) {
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
func (b *bucket) isSound(types int, counts []uint16) bool {
	start, lists := 0, packed(b.lists())
	for position := range b.count {
		f, end := b.form(position), b.end(position)
		hasType := f == 0 || (f.code() > 0 && f.code() < types)
		if !hasType || end < start || end > len(lists) || !lists[start:end].isSound(counts) {
			return false
		}
		start = end
	}
	return start == len(lists)
}

func (p packed) isSound(counts []uint16) bool {
	for len(p) > 0 {
		run, rest, ok := p.next()
		if !ok || !run.verbatim.WellFormed() {
			return false
		}
		for i := range run.links.Len() {
			if n := run.links.At(i); n.index() >= len(counts) || n.position() >= int(counts[n.index()]) {
				return false
			}
		}
		p = rest
	}
	return true
}
