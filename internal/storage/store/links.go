package store

import (
	"bytes"
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// ScanRuns is Scan for a filter that selects whole runs: it has both types and both relations, and no resource's id.
// It allocates nothing for a row, and gives an edge only its side, ids and payload. It stops by itself once it has
// examined about maxRows, and returns the position to go on after: nil at the end.
func (s *Store) ScanRuns(
	ctx context.Context, f tuple.Filter, slots ident.SlotSet, at tuple.Revision, after row.Position, maxRows int, visit func(*row.Edge) (more bool),
) (next row.Position, examined int, _ error) {
	var skim func(*cursor) (int, row.Position)
	if f.SubjectID == "" {
		skim = runSkimmer(ctx, f, at, visit)
	}
	err := s.examine(ctx, f, selection{at: at, slots: &slots}, after, func(c *cursor, e *row.Edge) bool {
		examined++
		selected := mayMatch(e, &f)
		if isLast := selected && !visit(e); isLast || examined >= maxRows {
			next = bytes.Clone(c.position)
			return false
		}
		if !selected {
			c.passMismatches(e, &f)
		}
		if skim != nil {
			var passed int
			passed, next = skim(c)
			examined += passed
		}
		return next == nil
	})
	return next, examined, err
}

// runSkimmer returns what takes a cursor of resources over the rows that only one layer has.
func runSkimmer(ctx context.Context, f tuple.Filter, at tuple.Revision, visit func(*row.Edge) bool) func(*cursor) (passed int, stoppedAt row.Position) {
	var e row.Edge
	wildcards, step := f, pace.Pacer(ctx)
	wildcards.SubjectID = tuple.Wildcard
	k := edgeSkimmer{kinds: []tuple.Filter{f, wildcards}, last: at}
	return func(c *cursor) (int, row.Position) {
		step()
		k.cursor = c
		return k.skimWith(func(_ int, rows *segment.Cursor) (bool, error) {
			err := rows.Names(&e)
			return err == nil && visit(&e), err
		})
	}
}
