package halo

import (
	"bufio"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A saved halo is
//
//	magic | size of the description u32 | description, in CBOR | buckets | CRC-32C of all that u32
//
// and each bucket is: count u16 | size of its lists u16 | its columns. Long lists are left out, and are read again.
const (
	magic               = "pemba halo 1\n"
	maxDescriptionBytes = 16 << 20
	bufferBytes         = 256 << 10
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
	for i := 0; i < len(buckets) && err == nil && ctx.Err() == nil; i++ {
		b := buckets[i].open()
		if buckets[i] = nil; b.count == 0 {
			write(le.AppendUint32(out.AvailableBuffer(), 0))
			continue
		}
		write(le.AppendUint16(le.AppendUint16(out.AvailableBuffer(), uint16(b.count)), uint16(len(b.lists()))))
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
func (d *decoder) uint16() int    { return int(le.Uint16(d.read(d.word[:2]))) }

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
	for index := 0; index < len(t.buckets) && in.err == nil; index++ {
		t.decodeBucket(in, index)
		if int(t.sizeBytes.Load()) > maxBytes {
			return nil, errOverSized
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if sum := in.sum; in.uint32() != sum || in.err != nil || !t.isSound() {
		return nil, errors.Join(errDamaged, in.err)
	}
	return saved, nil
}

func (d *description) isSound() bool {
	hasIndexBits := bits.OnesCount(uint(d.Buckets)) == 1 && d.Buckets >= 1<<leastIndexBits && d.Buckets <= 1<<mostIndexBits
	return hasIndexBits && len(d.Types) > 0 && len(d.Types) <= typeCodes && d.Layouts != nil
}

func (t *table) decodeBucket(in *decoder, index int) {
	count, listBytes := in.uint16(), in.uint16()
	if count > maxEntries {
		in.err = errDamaged
	}
	if count == 0 || in.err != nil {
		return
	}
	b := newBucket(count, count, listBytes)
	for _, column := range b.columns() {
		in.read(column)
	}
	for position := range count {
		if f := b.form(position); f.state() == long {
			b.forms()[position] = byte(f.in(wanted))
		}
		t.counts[b.form(position)]++
	}
	t.publish(index, b)
}

// isSound reports whether a table that has been decoded can be read without running past the end of anything.
func (t *table) isSound() bool {
	counts := make([]uint16, len(t.buckets)) // Those in the buckets would each be a wait for memory.
	for index := range counts {
		counts[index] = uint16(t.bucket(index).count)
	}
	for index := range t.buckets {
		b, start := t.bucket(index), 0
		for position := range b.count {
			f, end := b.form(position), b.end(position)
			hasType := f == 0 || (f.code() > 0 && f.code() < len(t.types))
			if !hasType || end < start || end > len(b.lists()) || !b.list(position).isSound(counts) {
				return false
			}
			start = end
		}
		if b.count > 0 && start != len(b.lists()) {
			return false
		}
	}
	return true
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
