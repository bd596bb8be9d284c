package saved

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// A file is
//
//	magic, which names its version | values and bytes, as its owner likes | CRC-32C of all that u32
//
// and a value is: its size u32 | CBOR.
const (
	maxValueBytes = 16 << 20
	bufferBytes   = 256 << 10
)

// ErrDamaged is for a file that cannot be decoded.
var ErrDamaged = errors.New("it is damaged, or of another format")

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encoder writes a file and sums it.
type Encoder struct {
	file io.Writer
	out  *bufio.Writer
	sum  hash.Hash32
	err  error
}

var idleBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// NewEncoder begins a file.
func NewEncoder(file io.Writer, magic string) *Encoder {
	sum := crc32.New(castagnoli)
	// A vfs.File may spoil what it is given. So the sum comes first, and the file is given only the buffer.
	e := &Encoder{file: file, out: idleBuffers.Get().(*bufio.Writer), sum: sum}
	e.out.Reset(io.MultiWriter(sum, file))
	e.Bytes([]byte(magic))
	return e
}

// Bytes writes some as they are.
func (e *Encoder) Bytes(b []byte) {
	for some := range slices.Chunk(b, bufferBytes) {
		_, err := e.out.Write(some)
		e.err = cmp.Or(e.err, err)
	}
}

// Uint16 writes one.
func (e *Encoder) Uint16(n uint16) { e.Bytes(le.AppendUint16(e.out.AvailableBuffer(), n)) }

// Uint32 writes one.
func (e *Encoder) Uint32(n uint32) { e.Bytes(le.AppendUint32(e.out.AvailableBuffer(), n)) }

// Value writes one.
func (e *Encoder) Value(v any) {
	encoded, err := cbor.Marshal(v)
	e.err = cmp.Or(e.err, err)
	e.Uint32(uint32(len(encoded)))
	e.Bytes(encoded)
}

// Err returns the first error so far.
func (e *Encoder) Err() error { return e.err }

// Finish ends the file. Nothing more may be written.
func (e *Encoder) Finish() error {
	if err := cmp.Or(e.err, e.out.Flush()); err != nil {
		return err
	}
	idleBuffers.Put(e.out)
	e.out = nil
	_, err := e.file.Write(le.AppendUint32(nil, e.sum.Sum32()))
	return err
}

// Decoder reads a file and sums it. After an error it gives zeros. Nothing that it gives can be trusted before Finish.
type Decoder struct {
	in   *bufio.Reader
	sum  uint32
	err  error
	word [4]byte
}

// NewDecoder begins a file.
func NewDecoder(file io.Reader, magic string) *Decoder { return newDecoder(file, magic, bufferBytes) }

func newDecoder(file io.Reader, magic string, bufferBytes int) *Decoder {
	d := &Decoder{in: bufio.NewReaderSize(file, bufferBytes)}
	d.Require(string(d.Bytes(make([]byte, len(magic)))) == magic)
	return d
}

// Bytes fills a slice, and returns it.
func (d *Decoder) Bytes(into []byte) []byte {
	if d.err == nil {
		if _, err := io.ReadFull(d.in, into); err != nil {
			d.err = errors.Join(ErrDamaged, err)
		}
	}
	if d.err != nil {
		clear(into)
	}
	d.sum = crc32.Update(d.sum, castagnoli, into)
	return into
}

// Uint16 reads one.
func (d *Decoder) Uint16() uint16 { return le.Uint16(d.Bytes(d.word[:2])) }

// Uint32 reads one.
func (d *Decoder) Uint32() uint32 { return le.Uint32(d.Bytes(d.word[:])) }

// Value reads one, and reports whether it could.
func (d *Decoder) Value(v any) bool {
	size := d.Uint32()
	return d.Require(size <= maxValueBytes && cbor.Unmarshal(d.Bytes(make([]byte, size)), v) == nil)
}

// Require takes the file for damaged unless a condition holds, and reports whether all is well so far.
func (d *Decoder) Require(holds bool) bool {
	if !holds && d.err == nil {
		d.err = ErrDamaged
	}
	return d.err == nil
}

// Err returns the first error so far.
func (d *Decoder) Err() error { return d.err }

// Finish checks the sum.
func (d *Decoder) Finish() error {
	sum := d.sum
	d.Require(d.Uint32() == sum)
	return d.err
}
