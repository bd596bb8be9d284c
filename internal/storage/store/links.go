package store

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// ScanRuns is Scan for a filter that selects whole runs: it has both types and both relations, and no resource's id.
// It allocates nothing for a row. Of a run that is not selected it visits only the first row, so that the caller can count its work.
func (s *Store) ScanRuns(
	ctx context.Context, f tuple.Filter, slots ident.SlotSet, at tuple.Revision, after row.Position, visit func(_ row.Position, _ *row.Edge, selected bool) bool,
) error {
	return s.examine(ctx, f, selection{at: at, slots: &slots}, after, func(c *cursor, e *row.Edge) bool {
		selected := mayMatch(e, &f)
		more := visit(c.position, e, selected)
		if more && !selected {
			c.passMismatches(e, &f)
		}
		return more
	})
}
