package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Slots that have missed an import keep all else, and are mended in four steps:
//
//  1. Hold them as filling, so that they get every record and are neither read nor merged. Then Postpone the import.
//  2. Ask Lacking what to fetch, and give that to another node's ExportGap.
//  3. IngestGap makes a layer of what it sends, in the place that the import's own would have had.
//  4. Once no import is left, Mended lets them be read as lists, as soon as they are whole.

// Gap is imports that some slots lack, and between which those slots have no layer.
type Gap struct {
	Slots ident.SlotSet
	// Revisions ascend.
	Revisions []tuple.Revision
	// Held numbers the parts that the slots have. There are none unless there is one revision.
	Held []int
}

func (g *Gap) span() (first, last tuple.Revision) {
	return g.Revisions[0], g.Revisions[len(g.Revisions)-1]
}

// Postpone lets Apply pass an import whose rows the slots lack. They must be filling.
func (s *Store) Postpone(missing *MissingPartitionError) {
	// A merge that chose the slots earlier would give them a base that claims to have the import.
	defer s.merger.interrupt()()
	s.headMu.Lock()
	defer s.headMu.Unlock()
	result := s.linked[missing.Revision]
	result.missing = result.missing.Minus(missing.Slots)
	s.linked[missing.Revision] = result
}

// StillLacking tells a store that has just been opened which slots had postponed imports.
func (s *Store) StillLacking(slots ident.SlotSet) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.change(func(v *Layers) { v.missedImport = slots })
}

// Lacking returns the first gap among some postponed imports. It leaves out the slots that have its rows after all.
func (s *Store) Lacking(slots ident.SlotSet, revisions []tuple.Revision) Gap {
	gap := Gap{Slots: slots, Revisions: revisions}
	first, _ := gap.span()
	layers := slices.DeleteFunc(slices.Clone(s.layers.Load().all), func(l *layer) bool { return l.Last < first || l.Slots.Intersect(slots).Empty() })
	for _, l := range layers {
		before, _ := slices.BinarySearch(gap.Revisions, l.First)
		if gap.Revisions = gap.Revisions[:max(1, before)]; l.First <= first && !l.isPart() {
			gap.Slots = gap.Slots.Minus(l.Slots)
		}
	}
	for _, l := range layers {
		if l.First == first && l.Part != 0 && gap.Slots.Minus(l.Slots).Empty() {
			gap.Held = append(gap.Held, l.Part)
		}
	}
	return gap
}

// errExpiredRow is met only in a base that an earlier release merged.
var errExpiredRow = fmt.Errorf("%w: a row of the import has expired, and has been removed", ErrCompacted)

// ExportGap sends what another node lacks, as frames for IngestGap. Send must not keep a frame.
// Parts that have been merged cannot be told apart, so it then sends the held ones too.
func (s *Store) ExportGap(ctx context.Context, gap Gap, send func(frame []byte) error) error {
	first, last := gap.span()
	c, err := s.openImports(first, last, &gap.Slots, nil)
	if err != nil {
		return err
	}
	w := s.newFrameWriter(ctx, send)
	var key []byte
	pace := pace.Pacer(ctx)
	c.seek(rowsStart)
	for n := 1; w.err == nil && c.step(); n++ {
		for _, v := range c.versions {
			switch _, wanted := slices.BinarySearch(gap.Revisions, v.Revision); {
			case !wanted:
			case len(v.Value) == 0:
				w.err = errExpiredRow
			case !slices.Contains(gap.Held, c.all[v.rank].layer.Part):
				key = row.AppendVersion(append(key[:0], c.position...), v.Revision)
				w.add(key, v.Value)
			}
		}
		if n%rowsPerPace == 0 {
			pace()
		}
		if n%rowsPerImportScan == 0 {
			w.flush() // So that the other end does not take a long search for a stall.
		}
	}
	if err := c.close(); err != nil {
		return err
	}
	return w.finish(Span{})
}

// IngestGap durably fills a gap, whose revisions must have been applied.
func (s *Store) IngestGap(ctx context.Context, gap Gap, recv func() ([]byte, error)) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	filler, err := s.writeWithHistory(forUpkeep, func(history versionSink) (*layer, error) {
		return s.writeSegment(gap.Slots, false, forUpkeep, func(w *segment.Writer) error {
			return gap.receive(ctx, recv, versionGrouper{archiver: archiver{out: w, history: history}})
		})
	})
	if err != nil {
		return err
	}
	filler.First, filler.Last = gap.span()
	return s.install(func(v *Layers) []*layer {
		// It goes above the parts that are held, since each of its rows is the one that counts.
		at := slices.IndexFunc(v.all, func(l *layer) bool { return l.First > filler.First })
		if at < 0 {
			at = len(v.all)
		}
		v.all, v.history = slices.Insert(v.all, at, filler.boundTo(v.plan)), append(v.history, filler.history...)
		return nil
	})
}

func (g *Gap) receive(ctx context.Context, recv func() ([]byte, error), rows versionGrouper) error {
	_, err := receive(ctx, recv, io.Discard, func(key, value []byte) error {
		if !row.IsVersioned(key) {
			return errBadTransfer
		}
		position, revision := row.SplitVersion(key)
		if _, wanted := slices.BinarySearch(g.Revisions, revision); !wanted || len(value) == 0 || !row.IsSound(position, value, &g.Slots) {
			return errBadTransfer
		}
		return rows.add(position, revision, value)
	})
	return cmp.Or(err, rows.endRow())
}

// Mended notes that the slots have every import that was postponed. It must not be called during Apply.
func (s *Store) Mended(slots ident.SlotSet) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	// Advance may have met another that they lack.
	for _, result := range s.linked {
		slots = slots.Minus(result.missing)
	}
	s.change(func(v *Layers) { v.missedImport = v.missedImport.Minus(slots) })
}
