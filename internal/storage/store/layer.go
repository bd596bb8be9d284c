package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// layer is a segment, and its place in the store. It is immutable.
//
// A base holds all of its slots as they were at revision Last. A slot has one at most. The layers above it
// hold only what the imports from First to Last added.
//
// A file of the history is kept as a layer too, but in a list of its own. Its versions were replaced from First to Last.
type layer struct {
	File uint64 `cbor:"1,keyasint"`
	// Slots are those for which the layer still counts. The segment was made for SlotCount.
	Slots     ident.SlotSet `cbor:"2,keyasint"`
	SlotCount int           `cbor:"3,keyasint"`
	// First is zero for a base.
	First tuple.Revision `cbor:"4,keyasint"`
	Last  tuple.Revision `cbor:"5,keyasint"`
	// Staged is set if the segment was written before its revision was known, so that its rows have none.
	Staged bool `cbor:"6,keyasint"`
	// Part is a staged segment's place in its import, from one, or zero if that is not known.
	Part int `cbor:"7,keyasint,omitempty"`
	// ID is the segment's, so that no other file is taken for it. The second release recorded none.
	ID      uint64 `cbor:"8,keyasint,omitempty"`
	History bool   `cbor:"9,keyasint,omitempty"`
	// Final is set for a staged segment that was written as a base would be (promote.go).
	Final bool `cbor:"10,keyasint,omitempty"`
	// Swept is a revision by which none of a base's rows had both been written and expired.
	Swept tuple.Revision `cbor:"11,keyasint,omitempty"`

	segment *segment.Segment
	// tables is indexed by list.Ref.Table, under the plan of the layers that this is one of.
	tables []boundTable
	// residents holds, likewise, where each table's lists are if they can be read in place. It spares a lookup some loads.
	// It does not hold the lists themselves, or whoever kept an old Layers would keep all of those in memory.
	residents []*residentCell
}

type residentCell = atomic.Pointer[segment.Resident]

type boundTable struct {
	// Table is nil if the layer has no such lists.
	*segment.Table
	// filter is nil in a base, which has most anchors.
	filter segment.Filter
	// stale is set if the lists were laid out by another plan. Until they are merged again, they are built from rows.
	stale bool
}

func (l *layer) isBase() bool { return l.First == 0 }

// isPart reports whether the layer is a partition, which may be one of several in its import.
func (l *layer) isPart() bool { return l.Staged && !l.isBase() }

// isAmong reports whether one of the layers has the same file.
func (l *layer) isAmong(layers []*layer) bool {
	return slices.ContainsFunc(layers, func(other *layer) bool { return other.File == l.File })
}

func anyLayer(*layer) bool { return true }

// rowsIn estimates how many rows the layer has in some slots.
func (l *layer) rowsIn(slots ident.SlotSet) int {
	return l.segment.Rows() * l.Slots.Intersect(slots).Len() / max(l.SlotCount, 1)
}

// listBytesIn is rowsIn, for the size of lists.
func (l *layer) listBytesIn(slots ident.SlotSet) (sizeBytes int) {
	for _, t := range l.segment.Tables {
		sizeBytes += t.ListBytes
	}
	return sizeBytes * l.Slots.Intersect(slots).Len() / max(l.SlotCount, 1)
}

var (
	noLists = new(segment.Resident)
	// These are the cells of a table that has no lists, and of one whose lists cannot be read in place.
	noListsCell, unusableCell residentCell
)

func init() { noListsCell.Store(noLists) }

// boundTo returns the layer with its tables numbered by a plan.
func (l layer) boundTo(p *plan.Plan) *layer {
	l.tables = make([]boundTable, 2*len(p.Types))
	for _, t := range l.segment.Tables {
		anchor := p.Type(t.AnchorType())
		if anchor == nil {
			continue
		}
		bound := &l.tables[list.RefOf(list.SideOf(t.Side()), anchor, ident.ID{}).Table]
		if bound.stale = !t.Suits(p); t.Lists+len(t.TooLong) > 0 || bound.stale {
			bound.Table = t
		}
		if !l.isBase() {
			bound.filter, _ = t.Filter() // openSegment has read it.
		}
	}
	l.residents = make([]*residentCell, len(l.tables))
	for i, t := range l.tables {
		switch {
		case t.Table == nil:
			l.residents[i] = &noListsCell
		case t.stale || len(t.TooLong) > 0:
			l.residents[i] = &unusableCell
		default:
			l.residents[i] = t.ResidentCell()
		}
	}
	return &l
}

const segmentSuffix, historySuffix = ".segment", ".history"

func (s *Store) segmentsDir() string { return s.fs.PathJoin(s.dir, "segments") }

func (s *Store) pathOf(l *layer) string {
	suffix := segmentSuffix
	if l.History {
		suffix = historySuffix
	}
	return s.fs.PathJoin(s.segmentsDir(), strconv.FormatUint(l.File, 10)+suffix)
}

// writeSegment durably writes a file of what fill adds, and opens it as a layer of the slots.
func (s *Store) writeSegment(slots ident.SlotSet, base bool, purpose use, fill func(*segment.Writer) error) (*layer, error) {
	var w *segment.Writer
	l, err := s.writeFile(slots, purpose, func(out io.Writer) error {
		w = s.newWriter(out)
		w.KeepLists, w.LongestKeptBytes = true, s.listRoom().longestBytes()
		if spared := s.spared.Load(); spared != nil {
			w.Numbers = spared.Numbers
		}
		return finish(w, fill)
	})
	if err != nil {
		return nil, err
	}
	if err := s.openSegment(l, &s.layers.Load().cluster, !base, nil); err != nil {
		return nil, s.failure.Check(err)
	}
	w.HandOver(l.segment)
	return l, nil
}

func (s *Store) newWriter(out io.Writer) *segment.Writer {
	v := s.layers.Load()
	return segment.NewWriter(out, segment.Layout{Cluster: &v.cluster, Plan: v.plan, Limits: s.limits, MaxListBytes: v.maxListBytes})
}

// finish ends a segment with what fill adds.
func finish(w *segment.Writer, fill func(*segment.Writer) error) error {
	if err := fill(w); err != nil {
		return err
	}
	return w.Finish()
}

// writeFile returns a layer whose file is durable, and not yet open. An error of fill's own is not taken for the disk's.
func (s *Store) writeFile(slots ident.SlotSet, purpose use, fill func(io.Writer) error) (*layer, error) {
	d, err := s.beginFile(&layer{Slots: slots, SlotCount: slots.Len()}, purpose)
	if err != nil {
		return nil, err
	}
	if err := d.finish(fill(d.out)); err != nil {
		return nil, err
	}
	return d.layer, nil
}

// draft is a layer whose file is being written. It must be finished.
type draft struct {
	store *Store
	layer *layer
	file  vfs.File
	out   *meteredFile
}

// beginFile gives a layer a new file.
func (s *Store) beginFile(l *layer, purpose use) (*draft, error) {
	l.File = s.lastFile.Add(1)
	file, err := s.fs.Create(s.pathOf(l), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, s.failure.Check(err)
	}
	return &draft{store: s, layer: l, file: file, out: &meteredFile{File: disk.Trickle(file), store: s, use: purpose}}, nil
}

// finish makes the file durable or, if that fails or its writer has, removes it.
func (d *draft) finish(err error) error {
	s := d.store
	defer d.out.count(-d.out.writtenBytes)
	if err == nil {
		err = s.failure.Check(errors.Join(d.out.Sync(), disk.SyncDir(s.fs, s.segmentsDir())))
	}
	// Closing out would sync first, and leave the file open if that failed.
	if err = errors.Join(err, s.failure.Check(d.file.Close())); err != nil {
		return errors.Join(err, s.fs.Remove(s.pathOf(d.layer)))
	}
	return nil
}

// openSegment opens a layer's file, if that passes the check, and takes its ID.
func (s *Store) openSegment(l *layer, cluster *ident.Cluster, withFilters bool, check func(*segment.Segment) error) error {
	path := s.pathOf(l)
	file, err := s.fs.Open(path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	if err != nil {
		return err
	}
	var opened *segment.Segment
	info, err := file.Stat()
	if err == nil {
		opened, err = segment.Open(file, info.Size(), cluster)
	}
	for i := 0; err == nil && withFilters && i < len(opened.Tables); i++ {
		_, err = opened.Tables[i].Filter()
	}
	if err == nil && check != nil {
		err = check(opened)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	l.segment, l.ID = opened, opened.ID
	return nil
}

var errMisplaced = fmt.Errorf("%w: another segment has been put in its place", disk.ErrCorrupt)

// recognize fails unless a file is the one that the stored layer was made of. Without an ID, it can only be one that may be.
func (l *layer) recognize(file *segment.Segment) error {
	if l.ID != file.ID && (l.ID != 0 || !file.IsOld()) {
		return errMisplaced
	}
	return l.admit(file)
}

// admit fails if a file has rows, among the few that it costs nothing to look at, that the layer cannot have.
func (l *layer) admit(file *segment.Segment) error {
	var c segment.Cursor
	if c.Reset(file); !c.Seek(nil) {
		return c.Err()
	}
	revision := cmp.Or(c.Until(), c.Revision())
	inSpan := max(l.First, 1) <= revision && revision <= l.Last
	if l.Staged {
		inSpan = revision == 0
	}
	hasOtherSlots := l.Slots.Len() == l.SlotCount && !file.Within(l.Slots)
	if l.History != file.History || !inSpan || hasOtherSlots {
		return errMisplaced
	}
	return nil
}

// retire is discard, for layers that Pebble has stopped naming in a batch that may not be durable yet.
func (s *Store) retire(layers []*layer) error {
	if len(layers) == 0 {
		return nil
	}
	return s.discardUnless(s.syncLog(), layers)
}

// discardUnless only closes the files if the batch that stops naming them has failed, and returns that failure.
func (s *Store) discardUnless(failure error, layers []*layer) error {
	if failure == nil {
		return s.discard(layers...)
	}
	for _, l := range layers {
		l.segment.Release()
	}
	return failure
}

// discard removes the files of layers that nothing durable names. Reads in progress keep them open. Their lists
// leave memory at once, and a check that still wants one has it made from rows.
func (s *Store) discard(layers ...*layer) (err error) {
	for _, l := range layers {
		for _, t := range l.segment.Tables {
			t.Unload()
		}
		// A failed disk may have lost the write that stopped naming the file.
		if l.segment.Release(); s.Err() == nil {
			err = errors.Join(err, s.fs.Remove(s.pathOf(l)))
		}
	}
	return s.failure.Check(err)
}

// tidySegments removes the segments that a crash left behind, and numbers new ones after all that are named.
func (s *Store) tidySegments() error {
	if err := errors.Join(s.fs.MkdirAll(s.segmentsDir(), 0o700), disk.SyncDir(s.fs, s.dir)); err != nil {
		return err
	}
	named := map[uint64]bool{}
	for _, l := range s.openLayers() {
		named[l.File] = true
		s.lastFile.Store(max(s.lastFile.Load(), l.File))
	}
	names, err := s.fs.List(s.segmentsDir())
	for _, name := range names {
		number := strings.TrimSuffix(strings.TrimSuffix(name, segmentSuffix), historySuffix)
		if file, bad := strconv.ParseUint(number, 10, 64); bad == nil && !named[file] {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.segmentsDir(), name)))
		}
	}
	return err
}
