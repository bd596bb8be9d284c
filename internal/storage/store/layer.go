package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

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
	ID uint64 `cbor:"8,keyasint,omitempty"`

	segment *segment.Segment
	// tables is indexed by list.Ref.Table, under the plan of the layers that this is one of.
	tables []boundTable
	// residents holds, likewise, the lists that were in memory when the layer was bound. It spares a lookup some loads.
	residents []*segment.Resident
}

type boundTable struct {
	// Table is nil if the layer has no such lists.
	*segment.Table
	// filter is nil in a base, which has most anchors.
	filter segment.Filter
	// stale is set if the lists were laid out by another plan. Until they are merged again, they are built from rows.
	stale bool
}

func (l *layer) isBase() bool { return l.First == 0 }

// rowsIn estimates how many rows the layer has in some slots.
func (l *layer) rowsIn(slots ident.SlotSet) int {
	return l.segment.Rows() * l.Slots.Intersect(slots).Len() / max(l.SlotCount, 1)
}

var noLists = new(segment.Resident)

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
	l.residents = make([]*segment.Resident, len(l.tables))
	for i, t := range l.tables {
		if t.Table == nil {
			l.residents[i] = noLists
		} else if !t.stale && len(t.TooLong) == 0 {
			l.residents[i] = t.Resident()
		}
	}
	return &l
}

const segmentSuffix = ".segment"

func (s *Store) segmentsDir() string { return s.fs.PathJoin(s.dir, "segments") }

func (s *Store) segmentPath(file uint64) string {
	return s.fs.PathJoin(s.segmentsDir(), strconv.FormatUint(file, 10)+segmentSuffix)
}

// writeSegment durably writes a file of what fill adds, and opens it as a layer of the slots.
func (s *Store) writeSegment(slots ident.SlotSet, base bool, purpose use, fill func(*segment.Writer) error) (*layer, error) {
	l, err := s.writeFile(slots, purpose, func(out io.Writer) error { return s.encodeSegment(out, fill) })
	if err != nil {
		return nil, err
	}
	if err := s.openSegment(l, &s.layers.Load().cluster, !base, nil); err != nil {
		return nil, s.failure.Check(err)
	}
	return l, nil
}

func (s *Store) encodeSegment(out io.Writer, fill func(*segment.Writer) error) error {
	v := s.layers.Load()
	w := segment.NewWriter(out, segment.Layout{Cluster: &v.cluster, Plan: v.plan, Limits: s.limits, MaxListBytes: v.maxListBytes})
	if err := fill(w); err != nil {
		return err
	}
	return w.Finish()
}

// writeFile returns a layer whose file is durable, and not yet open. An error of fill's own is not taken for the disk's.
func (s *Store) writeFile(slots ident.SlotSet, purpose use, fill func(io.Writer) error) (*layer, error) {
	l := &layer{File: s.lastFile.Add(1), Slots: slots, SlotCount: slots.Len()}
	file, err := s.fs.Create(s.segmentPath(l.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, s.failure.Check(err)
	}
	out := &meteredFile{File: disk.Trickle(file), store: s, use: purpose}
	defer func() { out.count(-out.writtenBytes) }()
	if err = fill(out); err == nil {
		err = s.failure.Check(errors.Join(out.Sync(), disk.SyncDir(s.fs, s.segmentsDir())))
	}
	// Closing out would sync first, and leave the file open if that failed.
	if err = errors.Join(err, s.failure.Check(file.Close())); err != nil {
		return nil, errors.Join(err, s.fs.Remove(s.segmentPath(l.File)))
	}
	return l, nil
}

// openSegment opens a layer's file, if that passes the check, and takes its ID.
func (s *Store) openSegment(l *layer, cluster *ident.Cluster, withFilters bool, check func(*segment.Segment) error) error {
	path := s.segmentPath(l.File)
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
	inSpan := max(l.First, 1) <= c.Revision() && c.Revision() <= l.Last
	if l.Staged && c.Revision() != 0 || !l.Staged && !inSpan || l.Slots.Len() == l.SlotCount && !file.Within(l.Slots) {
		return errMisplaced
	}
	return nil
}

// discard removes the files of layers that nothing durable names. Reads in progress keep them open.
func (s *Store) discard(layers ...*layer) (err error) {
	for _, l := range layers {
		// A failed disk may have lost the write that stopped naming the file.
		if l.segment.Release(); s.Err() == nil {
			err = errors.Join(err, s.fs.Remove(s.segmentPath(l.File)))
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
		if file, bad := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); bad == nil && !named[file] {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.segmentsDir(), name)))
		}
	}
	return err
}
