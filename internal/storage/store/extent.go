package store

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

// extent is some unsorted rows of an import, in a file or in memory.
type extent struct {
	_         struct{} `cbor:",toarray"`
	Offset    int64
	SizeBytes uint32
	Checksum  uint32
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

func (e extent) len() int { return int(e.SizeBytes) + len(e.held) }

// read returns the extent's content, for which it may use the buffer.
func (e extent) read(file io.ReaderAt, buffer *[]byte) ([]byte, error) {
	if e.held != nil {
		return e.held, nil
	}
	*buffer = slices.Grow((*buffer)[:0], e.len())[:e.len()]
	n, err := file.ReadAt(*buffer, e.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if n < e.len() || crc32.Checksum(*buffer, castagnoli) != e.Checksum {
		return nil, errExtentLost
	}
	return *buffer, nil
}
