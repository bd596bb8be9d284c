package bulk

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"io"
	"sort"

	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	hashBytes      = 8
	indexPageBytes = 4096
)

// index tells in one small read whether a position is among a load's rows, however many parts they are in.
//
// It is a file of the rows' hashes, in order of position. Memory holds only the first position of each page:
// about a sixth of a byte a row. One lookup in 2^55 wrongly says yes, which refuses a load that can be resumed.
type index struct {
	file interface {
		io.Writer
		io.ReaderAt
	}
	remove func() error
	seed   maphash.Seed
	firsts []row.Position
	// page is the one being filled, and afterwards the one last read.
	page []byte
}

func newIndex(s *store.Store) (*index, error) {
	file, remove, err := s.CreateScratch()
	if err != nil {
		return nil, err
	}
	return &index{file: file, remove: remove, seed: maphash.MakeSeed(), page: make([]byte, 0, indexPageBytes)}, nil
}

// add takes the positions in order.
func (x *index) add(position row.Position) error {
	if len(x.page) == 0 {
		x.firsts = append(x.firsts, bytes.Clone(position))
	}
	if x.page = binary.LittleEndian.AppendUint64(x.page, maphash.Bytes(x.seed, position)); len(x.page) < indexPageBytes {
		return nil
	}
	return x.flush()
}

// flush writes the page, filled up with repeats of its first hash. It must follow the last add.
func (x *index) flush() error {
	if len(x.page) == 0 {
		return nil
	}
	for len(x.page) < indexPageBytes {
		x.page = append(x.page, x.page[:hashBytes]...)
	}
	_, err := x.file.Write(x.page)
	x.page = x.page[:0]
	return err
}

func (x *index) has(position row.Position) (bool, error) {
	n := sort.Search(len(x.firsts), func(i int) bool { return bytes.Compare(x.firsts[i], position) > 0 }) - 1
	if n < 0 {
		return false, nil
	}
	page, want := x.page[:indexPageBytes], maphash.Bytes(x.seed, position)
	if read, err := x.file.ReadAt(page, int64(n)*indexPageBytes); read < len(page) {
		return false, err
	}
	for ; len(page) > 0; page = page[hashBytes:] {
		if binary.LittleEndian.Uint64(page) == want {
			return true, nil
		}
	}
	return false, nil
}
