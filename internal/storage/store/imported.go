package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
)

// importCursor finds what some imports wrote. Every row has its revision, so nothing is stored for this.
//
// It reads only the layers that hold those revisions. So it costs what the imports do until their slots have a
// new base, and then what those bases and their history do.
type importCursor struct {
	*cursor
	// merged holds the slots whose bases have the imports. In any other, a row that was replaced is in the
	// history only if the row that replaced it is in one of the layers.
	merged ident.SlotSet
}

// openImports opens a cursor on the rows of the imports from first to last, among others. It must be closed.
func (s *Store) openImports(first, last tuple.Revision, slots *ident.SlotSet, prefix []byte) (*importCursor, error) {
	var merged, archived ident.SlotSet
	holding := func(v *Layers) (layers []*layer) {
		merged, archived = ident.SlotSet{}, ident.SlotSet{}
		for _, l := range v.all {
			if l.Last < first || l.First > last {
				continue
			}
			if layers = append(layers, l); l.isBase() {
				merged = merged.Union(l.Slots.Intersect(*slots))
			}
			if l.First != l.Last {
				archived = archived.Union(l.Slots.Intersect(*slots))
			}
		}
		return layers
	}
	history := func(v *Layers) []*layer { return v.historyAfter(first-1, archived) }
	c, err := s.open(selection{at: last, slots: slots, prefix: prefix, layers: holding, history: history})
	if err != nil {
		return nil, err
	}
	if oldest := s.Oldest(); first <= oldest && !archived.Empty() {
		return nil, errors.Join(fmt.Errorf("%w: asked what revision %d changed, oldest %d", ErrCompacted, first, oldest), c.close())
	}
	// With no row passed over for its revision, each step is short.
	c.at = row.MaxRevision
	return &importCursor{cursor: c, merged: merged}, nil
}

// step finds the next row that the imports may have written, with all its versions.
func (c *importCursor) step() bool {
	for s := c.first(c.prefix); s != nil && s.isHistory() && !s.oneAnchor; s = c.first(c.prefix) {
		c.target = row.AppendSlotStart(c.target[:0], s.position, nextSlot(&c.merged, row.AnchorOf(s.position).Slot()))
		for _, other := range c.heap {
			if !other.isHistory() && bytes.Compare(other.position, c.target) < 0 {
				c.target = append(c.target[:0], other.position...)
			}
		}
		if bytes.Compare(c.target, s.position) <= 0 {
			break
		}
		s.seek(c.target)
		c.moved()
	}
	return c.gather()
}

// rowsPerImportScan bounds the work of one ScanImport, to some tens of milliseconds.
const rowsPerImportScan = 1 << 17

// ScanImport visits what the import at a revision wrote in the slots, as Scan visits a snapshot. It may stop early
// by itself, and returns the position to go on after: nil at the end.
//
// An earlier release merged away a row that came expired. If that replaced another, it is visited as that one's deletion.
func (s *Store) ScanImport(
	ctx context.Context, f tuple.Filter, slots ident.SlotSet, revision tuple.Revision, after row.Position, visit func(ident.Slot, *tuple.Update) bool,
) (next row.Position, _ error) {
	return s.ScanImports(ctx, f, slots, []tuple.Revision{revision}, after, func(slot ident.Slot, _ tuple.Revision, u *tuple.Update) bool { return visit(slot, u) })
}

// ScanImports is ScanImport for several, in ascending order, in one pass. It stops only after all the versions of a row.
func (s *Store) ScanImports(
	ctx context.Context, f tuple.Filter, slots ident.SlotSet, revisions []tuple.Revision, after row.Position, visit func(ident.Slot, tuple.Revision, *tuple.Update) bool,
) (next row.Position, _ error) {
	start := scanStart(&s.head.Load().Cluster, f)
	c, err := s.openImports(revisions[0], revisions[len(revisions)-1], &slots, start)
	if err != nil {
		return nil, err
	}
	if len(after) > 0 {
		start = row.Past(bytes.Clone(after))
	}
	c.seek(start)
	var e row.Edge
	var u tuple.Update
	step := pace.Pacer(ctx)
	c.pace = step
	for n := 1; next == nil && ctx.Err() == nil && c.step(); n++ {
		more := n < rowsPerImportScan
		for i, v := range c.versions {
			if _, wanted := slices.BinarySearch(revisions, v.Revision); !wanted || (i > 0 && c.versions[i-1].Revision == v.Revision) {
				continue
			}
			if value, deleted := c.writtenBy(i); len(value) > 0 && !c.stop(e.Decode(c.position, value)) && mayMatch(&e, &f) {
				e.Overwrite(&u.Tuple)
				if u.Delete = deleted; deleted {
					u.Payload = tuple.Payload{}
				}
				more = (!f.Matches(u.Key) || visit(row.AnchorOf(c.position).Slot(), v.Revision, &u)) && more
			}
		}
		if !more {
			next = bytes.Clone(c.position)
		}
		if n%rowsPerPace == 0 {
			step()
		}
	}
	return next, cmp.Or(c.close(), ctx.Err())
}

// writtenAt returns the value that a revision gave the row, or the one that it deleted, or none.
func (c *importCursor) writtenAt(revision tuple.Revision) (value []byte, deleted bool) {
	if i := slices.IndexFunc(c.versions, func(v rankedVersion) bool { return v.Revision == revision }); i >= 0 {
		return c.writtenBy(i)
	}
	return nil, false
}

// writtenBy is writtenAt for one of the row's versions.
func (c *importCursor) writtenBy(version int) (value []byte, deleted bool) {
	if len(c.versions[version].Value) == 0 && version+1 < len(c.versions) {
		return c.versions[version+1].Value, true
	}
	return c.versions[version].Value, false
}
