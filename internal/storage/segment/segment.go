// Package segment reads and writes the immutable files that hold a node's relationships.
//
// A segment has a table for each side and type of anchor, in order of the anchors' IDs. A table is a series of
// checksummed blocks of rows, which have the names and the revision of each relationship.
//
// Lists are what checks read. They follow from the rows and from the plan that the table was laid out by, so the file
// has only their size. They are made from the rows, one at a time (lists.go) or all at once (resident.go).
//
// The file ends with each table's indexes and filter, a footer in CBOR, and the footer's extent and the format.
//
// Invariant: a block that is damaged or missing, or that belongs to another place or another file, is an error that wraps
// disk.ErrCorrupt, and never an empty list.
package segment

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// The versions of the file's layout. The earlier ones hold the lists too, in blocks that are never read. Only tests
// write them. In the old one a file has no ID, every block starts a page, and no id is base64Text or apart.
const (
	oldFormat    = 1
	listedFormat = 2
	Format       = 3
)

// trailerBytes is the size of what ends the file: the footer's page u32 | its size u32 | the format u32.
const trailerBytes = 12

// File is where a segment is read from.
type File interface {
	io.ReaderAt
	io.Closer
}

// Segment is an open file. It is safe for concurrent use.
type Segment struct {
	// Tables are in order of their prefixes.
	Tables    []*Table
	SizeBytes int64
	// ID names the content: no other file has it, and no block of another file passes for one of this. It is not zero.
	ID uint64
	// History is set if a HistoryWriter wrote it.
	History bool

	format, maxListBytes int
	// salt is in each block's checksum. The old format has none, so sums holds the checksum of the block at each page instead.
	salt uint32
	sums []uint32

	file    File
	cluster ident.Cluster
	// readers counts the holders of the file, its owner among them.
	readers atomic.Int64
}

type footer struct {
	Format int           `cbor:"1,keyasint"`
	Tables []description `cbor:"2,keyasint"`
	// ID is drawn at random.
	ID      uint64 `cbor:"3,keyasint,omitempty"`
	History bool   `cbor:"4,keyasint,omitempty"`
	// These are the Layout's. Earlier releases recorded neither, and had list.DefaultLimits.
	Limits       list.Limits `cbor:"5,keyasint,omitzero"`
	MaxListBytes int         `cbor:"6,keyasint,omitempty"`
}

// description is a table's entry in the footer.
type description struct {
	// Prefix is what the positions of its rows start with.
	Prefix []byte `cbor:"1,keyasint"`
	Runs   []run  `cbor:"2,keyasint"`
	// Rows counts its rows, and Lists its lists.
	Rows  int `cbor:"3,keyasint"`
	Lists int `cbor:"4,keyasint"`
	// Entries counts the relationships in its lists.
	Entries int `cbor:"10,keyasint"`
	// ListBytes is the size of its lists with their keys.
	ListBytes int `cbor:"5,keyasint"`
	// EarliestExpiry is no later than that of any of its rows, or zero if none has one.
	EarliestExpiry tuple.Time `cbor:"6,keyasint"`
	// TooLong holds the anchors whose lists have been left out for their size.
	TooLong []ident.ID `cbor:"11,keyasint,omitempty"`
	// BlockRuns holds a runSet for each block. It is empty in a table of subjects, and in the files of earlier releases.
	BlockRuns []byte `cbor:"12,keyasint,omitempty"`

	RowIndex  extent `cbor:"7,keyasint"`
	ListIndex extent `cbor:"8,keyasint"`
	Filter    extent `cbor:"9,keyasint"`
}

// Table is the part of a segment with one side and type of anchor.
type Table struct {
	description
	segment *Segment
	// lists has an entry of its own for each list that is longer than a page. In the newest format it has no others, and
	// an entry gives only the list's size.
	rows, lists *index
	filter      func() (Filter, error)
	resident    atomic.Pointer[Resident]
	// longestListBytes leaves out those in TooLong.
	longestListBytes int
	// These are of a sample. A list ends with its last entry.
	listExpiries, entryExpiries expiries
	// savedBytes is what numbers spared its lists when they were last in memory.
	savedBytes atomic.Int64
	// firstRows maps the blocks that searches within one long anchor have passed through to their first positions.
	firstRows sync.Map
	// blocksSearched counts those that were read for a prefix of ids. It is negative once IndexNames has been called.
	blocksSearched atomic.Int64
	names          atomic.Pointer[nameIndex]
}

// footerDecoding takes as many tables and runs as the writer does. The default is 131,072 of each.
var footerDecoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // The options are valid.

// Open reads a segment's footer and indexes or, in the old format, all of it. If it succeeds, the file is closed by the last Release.
func Open(file File, sizeBytes int64, cluster *ident.Cluster) (*Segment, error) {
	s := &Segment{SizeBytes: sizeBytes, file: file, cluster: *cluster}
	s.readers.Store(1)
	trailer, err := s.readAt(nil, sizeBytes-trailerBytes, trailerBytes)
	if err != nil {
		return nil, err
	}
	encoded, err := s.readBlock(extent{Page: le.Uint32(trailer), Size: le.Uint32(trailer[4:])})
	if err != nil {
		return nil, err
	}
	var f footer
	if err := footerDecoding.Unmarshal(encoded, &f); err != nil || f.Format != int(le.Uint32(trailer[8:])) {
		return nil, fmt.Errorf("%w: its footer is malformed", disk.ErrCorrupt)
	}
	if f.Format < oldFormat || f.Format > Format {
		return nil, fmt.Errorf("a segment has format %d and this program knows only up to %d; run a newer release", f.Format, Format)
	}
	s.ID, s.History, s.format, s.salt = f.ID, f.History, f.Format, uint32(f.ID)
	s.maxListBytes = f.MaxListBytes
	if f.Format == listedFormat && f.Limits == (list.Limits{}) {
		s.maxListBytes = list.MaxBytes // An earlier release wrote it, with this bound or a lower one.
	}
	for _, d := range f.Tables {
		t, err := s.openTable(d, cmp.Or(f.Limits, list.DefaultLimits))
		if err != nil {
			return nil, err
		}
		s.Tables = append(s.Tables, t)
	}
	if f.Format == oldFormat {
		if err := s.identify(encoded); err != nil {
			return nil, err
		}
	}
	var first Cursor
	if first.Reset(s); first.Seek(nil) && first.anchor.Hi != first.table.rows.first(0) {
		return nil, fmt.Errorf("%w: it belongs to another cluster", disk.ErrCorrupt)
	}
	if first.err != nil {
		return nil, first.err
	}
	for number := range s.Tables {
		s.sampleExpiries(number)
	}
	return s, nil
}

// identify gives a file of the old format the ID of its content, and notes which blocks that is made of.
func (s *Segment) identify(footer []byte) error {
	sums, digest := make([]uint32, s.SizeBytes/pageBytes+1), sha256.New()
	digest.Write(footer)
	err := s.eachBlock(func(page uint32, content []byte) error {
		sums[page] = checksum(content, page)
		return binary.Write(digest, le, sums[page])
	})
	s.ID, s.sums = le.Uint64(digest.Sum(nil))|1, sums
	return err
}

// IsOld reports whether the file has the old format.
func (s *Segment) IsOld() bool { return s.sums != nil }

// IsCurrent reports whether the file has the newest format.
func (s *Segment) IsCurrent() bool { return s.format == Format }

// Within reports whether the first anchor of each block is in the slots.
func (s *Segment) Within(slots ident.SlotSet) bool {
	for _, t := range s.Tables {
		for i := range t.rows.len() {
			if !slots.Has(ident.ID{Hi: t.rows.first(i)}.Slot()) {
				return false
			}
		}
	}
	return true
}

// mostListBytesPerByte is more than the shortest row can add to the lists.
const mostListBytesPerByte = 64

func (s *Segment) openTable(d description, limits list.Limits) (*Table, error) {
	t := &Table{description: d, segment: s}
	t.filter = sync.OnceValues(func() (Filter, error) { return s.readBlock(d.Filter) })
	rows, err := s.readBlock(d.RowIndex)
	t.rows, t.lists = rowIndex(rows), new(index)
	if err == nil && d.ListIndex.Size > 0 {
		t.lists.entries, err = s.readBlock(d.ListIndex)
	}
	if err != nil {
		return nil, err
	}
	runsFit := len(d.BlockRuns) == 0 || len(d.BlockRuns) == t.rows.len()*runSetBytes
	if len(d.Prefix) < 2 || row.TableLen(d.Prefix) != len(d.Prefix) || t.rows.len() == 0 || !runsFit ||
		d.Lists < 0 || d.Lists > d.ListBytes || int64(d.ListBytes) > mostListBytesPerByte*s.SizeBytes ||
		slices.ContainsFunc(d.Runs, func(r run) bool { return !r.isSound() }) {
		return nil, fmt.Errorf("%w: a table's description is malformed", disk.ErrCorrupt)
	}
	for i := range t.Runs {
		t.Runs[i].prepare(t.Side(), limits)
	}
	for i := range t.lists.len() {
		t.longestListBytes = max(t.longestListBytes, int(t.lists.extent(i).Size))
	}
	return t, nil
}

// Side returns which end of their relationships the table's anchors are.
func (t *Table) Side() row.Side { return row.Side(t.Prefix[0]) }

// AnchorType returns the type of the table's anchors.
func (t *Table) AnchorType() string { return string(t.anchorType()) }

func (d *description) anchorType() []byte { return d.Prefix[1 : len(d.Prefix)-1] }

// IndexBytes returns the memory that the table takes while it is open.
func (t *Table) IndexBytes() int {
	return t.rows.sizeBytes() + t.lists.sizeBytes() + len(t.BlockRuns) + t.NameIndexBytes()
}

// FileBytes returns about the room that the table's rows take in the file.
func (t *Table) FileBytes() int {
	return int(t.rows.extent(t.rows.len()-1).end() - t.rows.extent(0).offset())
}

// Table returns the table whose rows start with the prefix, or nil.
func (s *Segment) Table(prefix []byte) *Table {
	if number, found := s.findTable(prefix); found {
		return s.Tables[number]
	}
	return nil
}

// findTable returns the number of the first table whose prefix is the given one or a later one.
func (s *Segment) findTable(prefix []byte) (number int, found bool) {
	number = sort.Search(len(s.Tables), func(i int) bool { return string(s.Tables[i].Prefix) >= string(prefix) })
	return number, number < len(s.Tables) && string(s.Tables[number].Prefix) == string(prefix)
}

// Rows returns the number of rows.
func (s *Segment) Rows() (rows int) {
	for _, t := range s.Tables {
		rows += t.Rows
	}
	return rows
}

// Verify checks every block against its checksum.
func (s *Segment) Verify(ctx context.Context) error {
	step := pace.Pacer(ctx)
	return s.eachBlock(func(uint32, []byte) error {
		step()
		return ctx.Err()
	})
}

// eachBlock reads all that Open need not.
func (s *Segment) eachBlock(visit func(page uint32, content []byte) error) error {
	var reader blockReader
	for _, t := range s.Tables {
		lists := t.lists
		if s.IsCurrent() {
			lists = new(index) // Its entries have no blocks.
		}
		for _, x := range [...]*index{t.rows, lists, {entries: appendEntry(nil, 0, t.description.Filter, false)}} {
			for i := range x.len() {
				content, err := reader.read(s, x, i)
				if err == nil {
					err = visit(x.extent(i).Page, content)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Acquire keeps the file open until a Release. It reports false if it has been closed.
func (s *Segment) Acquire() bool {
	for n := s.readers.Load(); n > 0; n = s.readers.Load() {
		if s.readers.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

// Release undoes Open or one Acquire. Lists that are in memory stay readable.
func (s *Segment) Release() {
	if s.readers.Add(-1) == 0 {
		_ = s.file.Close() // It was only read.
	}
}

func (s *Segment) readBlock(e extent) ([]byte, error) {
	block, err := s.readAt(nil, e.offset(), int64(e.Size))
	if err != nil {
		return nil, err
	}
	return s.verified(block, e.Page)
}

// readAt reuses the buffer's memory, and returns it empty after an error.
func (s *Segment) readAt(buffer []byte, offset, size int64) ([]byte, error) {
	if offset < 0 || offset+size > s.SizeBytes {
		return buffer[:0], fmt.Errorf("%w: a block lies outside its segment", disk.ErrCorrupt)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	switch n, err := s.file.ReadAt(buffer, offset); {
	case n == len(buffer):
		return buffer, nil
	case errors.Is(err, io.EOF):
		return buffer[:0], fmt.Errorf("%w: a segment has been cut short", disk.ErrCorrupt)
	default:
		return buffer[:0], err
	}
}
