package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// The history holds the versions of rows that layers have left out, each with the revision that replaced it.
// Whatever writes a layer writes those as one more file, and a single change of the manifest names both.
//
// A read consults the history only at a revision below that of one of its layers, so today's reads never do. Even
// then it passes over each file whose versions had all been replaced by its revision. The order of the files does not
// matter: the newest version that is not past the revision counts, wherever it is.

// versionSink takes versions in order of their keys.
type versionSink func(row.Position, row.Version) error

// archiver divides the versions of rows between a segment, which gets the present, and the history.
type archiver struct {
	out     *segment.Writer
	history versionSink
	// oldest is the store's. A row that had been written by then, and had expired by its time, is left out. One that
	// came later stays though it came expired: a node that missed its import needs it, to replace what it has.
	oldest     tuple.Revision
	oldestTime tuple.Time
}

// add takes a row's versions, newest first.
func (a *archiver) add(position row.Position, versions []rankedVersion) error {
	if newest := &versions[0]; len(newest.Value) > 0 && (newest.Revision > a.oldest || !a.hasExpired(newest.Value)) {
		a.out.Add(position, newest.Value, newest.Revision)
	} else if !versions[len(versions)-1].isWritten { // Otherwise it came and went since the base.
		a.out.Drop(position)
	}
	return a.addOlder(position, versions)
}

// addOlder takes all but the first of a row's versions, which it has had.
func (a *archiver) addOlder(position row.Position, versions []rankedVersion) error {
	for i := 1; i < len(versions) && versions[i-1].Revision > a.oldest; i++ {
		if err := a.history(position, row.Version{Revision: versions[i].Revision, Until: versions[i-1].Revision, Value: versions[i].Value}); err != nil {
			return err
		}
	}
	return a.out.Err()
}

func (a *archiver) hasExpired(value []byte) bool {
	if a.oldestTime == 0 {
		return false
	}
	_, payload, err := row.DecodeValue(value)
	return err == nil && payload.ExpiredAt(a.oldestTime)
}

// historyFile writes a file of the history, which it begins with the first version.
type historyFile struct {
	store *Store
	use   use
	draft *draft
	out   *segment.HistoryWriter
}

func (h *historyFile) add(position row.Position, v row.Version) error {
	if err := h.cover(position, v); err != nil {
		return err
	}
	return h.out.Add(position, v)
}

// copy adds the version that a source of the history is at.
func (h *historyFile) copy(s *source) error {
	if err := h.cover(s.position, s.Version); err != nil {
		return err
	}
	return h.out.Copy(&s.rows)
}

// cover gives the file the slot and the revision of a version that is about to be added.
func (h *historyFile) cover(position row.Position, v row.Version) (err error) {
	if invariants.Enabled {
		invariants.Assert(v.Revision < v.Until, "a version of revision %d was replaced at %d", v.Revision, v.Until)
	}
	if h.draft == nil {
		if h.draft, err = h.store.beginFile(&layer{History: true, First: v.Until}, h.use); err != nil {
			return err
		}
		h.out = segment.NewHistoryWriter(h.draft.out, &h.store.layers.Load().cluster)
	}
	l := h.draft.layer
	l.Slots.Add(row.AnchorOf(position).Slot())
	l.First, l.Last = min(l.First, v.Until), max(l.Last, v.Until)
	return nil
}

// writeHistory durably writes the versions that fill adds, and opens them. It returns one file, or none if there are none.
func (s *Store) writeHistory(purpose use, fill func(*historyFile) error) ([]*layer, error) {
	h := historyFile{store: s, use: purpose}
	err := fill(&h)
	if h.draft == nil {
		return nil, err
	}
	if err == nil {
		err = h.out.Finish()
	}
	if err := h.draft.finish(err); err != nil {
		return nil, err
	}
	l := h.draft.layer
	l.SlotCount = l.Slots.Len()
	if err := s.openSegment(l, &s.layers.Load().cluster, false, nil); err != nil {
		return nil, s.failure.Check(err)
	}
	return []*layer{l}, nil
}

// written is a new layer, and the history that was written with it. Their files are durable and open.
type written struct {
	*layer
	history []*layer
}

func (w written) files() []*layer { return append(slices.Clip(w.history), w.layer) }

// writeWithHistory leaves the files of both a layer and its history, or of neither.
func (s *Store) writeWithHistory(purpose use, write func(versionSink) (*layer, error)) (w written, err error) {
	w.history, err = s.writeHistory(purpose, func(history *historyFile) (err error) {
		w.layer, err = write(history.add)
		return err
	})
	if err != nil && w.layer != nil {
		return written{}, errors.Join(err, s.discard(w.layer))
	}
	return w, err
}

// historyAfter returns the files that have a version which was replaced after a revision, cut to some slots.
func (v *Layers) historyAfter(revision tuple.Revision, slots ident.SlotSet) (files []*layer) {
	for _, l := range v.history {
		if shared := l.Slots.Intersect(slots); l.Last > revision && !shared.Empty() {
			files = append(files, new(*l))
			files[len(files)-1].Slots = shared
		}
	}
	return files
}

// CollectGarbage gives up the snapshots below a revision, and removes the files of the history that only those could
// see. Joins then take such versions out of the other files. Expired relationships go at the next merge.
func (s *Store) CollectGarbage(ctx context.Context, below tuple.Revision) error {
	if err := s.cutTimeline(below); err != nil {
		return err
	}
	err := s.install(func(v *Layers) []*layer {
		return withdraw(&v.history, allSlots, func(l *layer) bool { return l.Last <= below })
	})
	if err != nil || !s.Cramped() {
		return err
	}
	return s.compact(ctx, timelineStart, times.end())
}

func (s *Store) cutTimeline(below tuple.Revision) error {
	s.oldestMu.Lock()
	defer s.oldestMu.Unlock()
	if err := s.raiseOldest(below); err != nil {
		return err
	}
	schema, _, schemaErr := s.latest(schemas, below)
	placement, _, placementErr := s.latest(placements, below)
	if err := cmp.Or(schemaErr, placementErr); err != nil {
		return err
	}
	return s.write(pebble.NoSync, func(b *batch) {
		for of, first := range map[series]tuple.Revision{times: below, schemas: schema, placements: placement} {
			if first != 0 {
				b.deleteRange(of.key(0), of.key(uint64(first)))
			}
		}
	})
}
