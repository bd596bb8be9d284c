package store

import (
	"bytes"
	"cmp"
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// EdgeVisitor is given a relationship as the index of the filter that selects it, its two IDs and its payload.
type EdgeVisitor func(filter int, resource, subject ident.ID, payload tuple.Payload) (more bool)

// ScanEdges visits the relationships of some kinds in the slots, whether or not they have expired. Each kind is a
// plan.Kind's filter, and all have one type of resource. It may stop early by itself, and returns the position to go on
// after: nil at the end. The context says whether it heals.
func (s *Store) ScanEdges(
	ctx context.Context, kinds []tuple.Filter, slots ident.SlotSet, at tuple.Revision, after row.Position, visit EdgeVisitor,
) (next row.Position, _ error) {
	c, err := s.open(selection{at: at, slots: &slots, prefix: edgeTable(kinds), snapshot: true})
	if err != nil {
		return nil, err
	}
	return s.scanEdges(ctx, &edgeSkimmer{cursor: c, kinds: kinds, last: at, visit: visit}, after, s.pacerOf(ctx), func(e *row.Edge) (found, more bool) {
		more = c.next() && !c.stop(e.Decode(c.position, c.value))
		return more, more
	})
}

// ScanImportedEdges is ScanEdges for what the import at a revision wrote. A row that it removed is visited as expired.
func (s *Store) ScanImportedEdges(
	ctx context.Context, kinds []tuple.Filter, slots ident.SlotSet, revision tuple.Revision, after row.Position, visit EdgeVisitor,
) (next row.Position, _ error) {
	c, err := s.openImports(revision, revision, &slots, edgeTable(kinds))
	if err != nil {
		return nil, err
	}
	return s.scanEdges(ctx, &edgeSkimmer{cursor: c.cursor, kinds: kinds, first: revision, last: revision, visit: visit}, after, s.pacerOf(ctx), func(e *row.Edge) (found, more bool) {
		if !c.step() {
			return false, false
		}
		value, deleted := c.writtenAt(revision)
		if len(value) == 0 {
			return false, true
		}
		more = !c.stop(e.Decode(c.position, value))
		if deleted {
			e.Payload = tuple.Payload{Expires: 1}
		}
		return more, more
	})
}

// ScanStagedEdges is ScanEdges for what the commit of some staged partitions would write.
func (s *Store) ScanStagedEdges(
	ctx context.Context, kinds []tuple.Filter, slots ident.SlotSet, ids []ImportID, after row.Position, visit EdgeVisitor,
) (next row.Position, _ error) {
	layers, err := s.stagedLayers(ids, slots)
	if err != nil {
		return nil, err
	}
	c, err := s.open(selection{slots: &slots, prefix: edgeTable(kinds), layers: func(*Layers) []*layer { return layers }})
	if err != nil {
		return nil, err
	}
	return s.scanEdges(ctx, &edgeSkimmer{cursor: c, kinds: kinds, visit: visit}, after, s.ImportPacer(), func(e *row.Edge) (found, more bool) {
		more = c.gather() && !c.stop(e.Decode(c.position, c.versions[0].Value)) // Staged rows have no revision, so the last partition's counts.
		return more, more
	})
}

func edgeTable(kinds []tuple.Filter) []byte {
	return row.AppendTable(nil, row.ByResource, kinds[0].ResourceType)
}

// scanEdges closes the cursor. Step moves that to a row, and decodes the row if it counts.
func (s *Store) scanEdges(
	ctx context.Context, skimmer *edgeSkimmer, after row.Position, pace func(), step func(*row.Edge) (found, more bool),
) (next row.Position, _ error) {
	c, kinds, visit := skimmer.cursor, skimmer.kinds, skimmer.visit
	if c.pace = pace; len(after) > 0 {
		c.seek(row.Past(bytes.Clone(after)))
	} else {
		c.seek(edgeTable(kinds))
	}
	var e row.Edge
	var run []byte
	for n, paced := 1, 0; next == nil; n++ {
		skimmed, stoppedAt := skimmer.skim()
		if n += skimmed; stoppedAt != nil {
			next = stoppedAt
			break
		}
		found, more := step(&e)
		if !more {
			break
		}
		more = n < rowsPerImportScan
		if found {
			switch kind, inRun := kindOf(&e, kinds); {
			case kind >= 0:
				more = visit(kind, row.AnchorOf(c.position), ident.Of(&c.layers.cluster, e.PeerType, e.PeerID), e.Payload) && more
			case !inRun:
				run = append(run[:0], c.position[:len(c.position)-len(e.PeerID)-1]...)
				c.skip(run) // Such as a group's own members.
			}
		}
		if !more {
			next = bytes.Clone(c.position)
		}
		if n-paced >= rowsPerPace {
			paced = n
			if pace(); ctx.Err() != nil {
				break
			}
		}
	}
	return next, cmp.Or(c.close(), ctx.Err())
}

// edgeSkimmer reads the anchors that only one layer has, as nearly all are, without merging or spelling their rows.
type edgeSkimmer struct {
	cursor *cursor
	kinds  []tuple.Filter
	// The rows of the revisions from first to last count.
	first, last tuple.Revision
	visit       EdgeVisitor
	// runKinds gives each run of a source's table its kind, or -1.
	runKinds map[*source][]int
}

// rowsPerSkim is about 20 µs of skimming.
const rowsPerSkim = 512

// skim passes some rows, if it can. If a visit ends the scan, it returns that row's position.
func (k *edgeSkimmer) skim() (passed int, stoppedAt row.Position) {
	return k.skimWith(func(kind int, rows *segment.Cursor) (bool, error) {
		peer, payload, err := rows.Edge()
		return err == nil && k.visit(kind, rows.Anchor(), peer, payload), err
	})
}

func (k *edgeSkimmer) skimWith(visit func(kind int, rows *segment.Cursor) (more bool, _ error)) (passed int, stoppedAt row.Position) {
	c := k.cursor
	s := c.first(c.prefix)
	if s == nil || s.layer == nil || s.layer.History {
		return 0, nil
	}
	runKinds, more := k.kindsOfRuns(s), true
	var failure error
	passed = s.rows.Skim(c.endOfFirst(), rowsPerSkim, func(run int) bool {
		revision := cmp.Or(s.rows.Revision(), s.layer.Last)
		if runKinds[run] < 0 || revision < k.first || revision > k.last {
			return true
		}
		more, failure = visit(runKinds[run], &s.rows)
		return more
	})
	if c.stop(failure) || !more {
		return passed, bytes.Clone(s.rows.Position())
	}
	if passed > 0 {
		s.settleLayer(s.rows.Valid())
		c.moved()
	}
	return passed, nil
}

func (k *edgeSkimmer) kindsOfRuns(s *source) []int {
	if k.runKinds == nil {
		k.runKinds = map[*source][]int{}
	}
	if k.runKinds[s] == nil {
		for _, e := range s.rows.RunEdges() {
			kind, _ := kindOf(&e, k.kinds)
			k.runKinds[s] = append(k.runKinds[s], kind)
		}
	}
	return k.runKinds[s]
}

// kindOf returns the index of a row's kind, or -1. It also reports whether a later row of its run may have one.
func kindOf(e *row.Edge, kinds []tuple.Filter) (kind int, inRun bool) {
	for i := range kinds {
		f := &kinds[i]
		if f.Relation != string(e.Relation) || f.SubjectType != string(e.PeerType) || f.SubjectRelation != string(e.SubjectRelation) {
			continue
		}
		if (f.SubjectID == tuple.Wildcard) == (string(e.PeerID) == tuple.Wildcard) {
			return i, true
		}
		inRun = inRun || f.SubjectID == ""
	}
	return -1, inRun
}
