package store

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// extent is some unsorted rows of an import, in a file or in memory.
type extent struct {
	_         struct{} `cbor:",toarray"`
	Offset    int64
	SizeBytes uint32
	Checksum  uint32
	// rawBytes is their size, if the file has them compressed.
	rawBytes uint32
	// held is set, in place of the rest, if they are in memory.
	held []byte
}

// errExtentLost is no failure of the disk: a sort may have removed the file, or a crash cut short a part that was arriving.
var errExtentLost = errors.New("some unsorted rows of the import are missing or damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func extentOf(content []byte, offset int64) extent {
	return extent{Offset: offset, SizeBytes: uint32(len(content)), Checksum: crc32.Checksum(content, castagnoli)}
}

func (e extent) end() int64 { return e.Offset + int64(e.SizeBytes) }

func (e extent) len() int { return int(cmp.Or(e.rawBytes, e.SizeBytes)) + len(e.held) }

// Options are the only cause of an error in making either.
var extentDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

// newExtentEncoder takes memory only once it is used.
func newExtentEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
	return encoder
}

// storedBuffers holds those for extents as they are in files.
var storedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// store replaces an extent that is in memory with what write makes of it. The rows spell every id in full, and a segment
// does not, so they are compressed.
func (e *extent) store(encoder *zstd.Encoder, write func(stored []byte) (extent, error)) (err error) {
	stored, rawBytes := storedBuffers.Get().(*[]byte), len(e.held)
	defer storedBuffers.Put(stored)
	*stored = encoder.EncodeAll(e.held, (*stored)[:0])
	*e, err = write(*stored)
	e.rawBytes = uint32(rawBytes)
	return err
}

// read returns the extent's content, for which it may use the buffer.
func (e extent) read(file io.ReaderAt, buffer *[]byte) ([]byte, error) {
	if e.held != nil {
		return e.held, nil
	}
	stored := buffer
	if e.rawBytes != 0 {
		stored = storedBuffers.Get().(*[]byte)
		defer storedBuffers.Put(stored)
	}
	*stored = slices.Grow((*stored)[:0], int(e.SizeBytes))[:e.SizeBytes]
	n, err := file.ReadAt(*stored, e.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if n < len(*stored) || crc32.Checksum(*stored, castagnoli) != e.Checksum {
		return nil, errExtentLost
	}
	if e.rawBytes != 0 {
		if *buffer, err = extentDecoder.DecodeAll(*stored, slices.Grow((*buffer)[:0], e.len())); err != nil {
			return nil, errExtentLost
		}
	}
	return *buffer, nil
}
