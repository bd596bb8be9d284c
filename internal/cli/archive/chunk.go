package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"iter"
	"math/bits"
)

const (
	// defaultChunkRows is the usual size of a chunk. None has more than twice as many rows.
	defaultChunkRows = 500_000
	maxChunkBytes    = 96 << 20
)

// chunk is the rows of one part.
type chunk struct {
	rows      []row
	sizeBytes int
	// number counts the chunks of a pass, from zero.
	number int
	// last is set if the end of the files cut the chunk short.
	last bool
	// repeat is the error of a row that repeats another of the chunk, once it is settled.
	repeat error
}

// rowSum identifies some rows in any order, and however they are cut into chunks. It is the sum of their hashes.
type rowSum [sha256.Size / 8]uint64

func sumOf(rows []row) (sum rowSum) {
	var line []byte
	for _, r := range rows {
		line = append(line[:0], r.text...)
		hash := sha256.Sum256(line)
		for i := range sum {
			sum[i] += binary.LittleEndian.Uint64(hash[8*i:])
		}
	}
	return sum
}

func (s *rowSum) add(other rowSum) {
	for i := range s {
		s[i] += other[i]
	}
}

func (s *rowSum) text() string { return fmt.Sprintf("%016x", *s) }

// parseSum reverses text.
func parseSum(text string) (sum rowSum, _ error) {
	_, err := fmt.Sscanf(text, "[%x %x %x %x]", &sum[0], &sum[1], &sum[2], &sum[3])
	return sum, err
}

// settle keeps only the last row of each relationship if rows may overwrite, and otherwise notes the first repeat.
// It returns the digest that identifies the chunk by its content.
func (c *chunk) settle(overwrite bool) string {
	index, distinct := newRowIndex(len(c.rows)), c.rows[:0]
	for _, row := range c.rows {
		switch i := index.find(distinct, row.key()); {
		case i == len(distinct):
			distinct = append(distinct, row)
		case overwrite:
			distinct[i] = row
		default:
			distinct = append(distinct, row)
			if c.repeat == nil {
				c.repeat = row.repeats(distinct[i])
			}
		}
	}
	c.rows = distinct
	hash := sha256.New()
	var line []byte
	for _, r := range c.rows {
		line = append(append(line[:0], r.text...), '\n')
		hash.Write(line)
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

// rowIndex is a hash table of the places of rows. It is smaller than a map, and has no pointers.
type rowIndex struct {
	seed  maphash.Seed
	cells []indexCell
}

// indexCell has a place plus one, and enough of its row's hash that no other row is looked at.
type indexCell struct{ place, tag uint32 }

func newRowIndex(rows int) rowIndex {
	return rowIndex{maphash.MakeSeed(), make([]indexCell, 2<<bits.Len(uint(rows)))}
}

// find returns the place of the row that has a key. If there is none, it notes and returns the place after the last.
func (x rowIndex) find(rows []row, key string) int {
	hash := maphash.String(x.seed, key)
	for i, tag := uint32(hash), uint32(hash>>32); ; i++ {
		cell := &x.cells[i&uint32(len(x.cells)-1)]
		if cell.place == 0 {
			*cell = indexCell{uint32(len(rows) + 1), tag}
			return len(rows)
		}
		if cell.tag == tag && rows[cell.place-1].key() == key {
			return int(cell.place - 1)
		}
	}
}

// readChunks cuts rows into chunks of about the given number of rows, until emit returns false. There is at least one.
//
// A chunk ends at a row that its content marks out. So mending or removing a bad row leaves the other
// chunks as they were, and a resumed import recognises them.
func readChunks(rows iter.Seq2[row, error], chunkRows int, emit func(*chunk) bool) error {
	c := new(chunk)
	for r, err := range rows {
		if err != nil {
			return err
		}
		c.rows, c.sizeBytes = append(c.rows, r), c.sizeBytes+len(r.text)
		marked := len(c.rows) >= chunkRows*3/4 && crc32.ChecksumIEEE([]byte(r.text))%uint32(chunkRows/4+1) == 0
		if !marked && len(c.rows) < 2*chunkRows && c.sizeBytes < maxChunkBytes {
			continue
		}
		next := &chunk{number: c.number + 1, rows: make([]row, 0, min(chunkRows, len(c.rows))*5/4)}
		if !emit(c) {
			return nil
		}
		c = next
	}
	if c.last = true; len(c.rows) > 0 || c.number == 0 {
		emit(c)
	}
	return nil
}
