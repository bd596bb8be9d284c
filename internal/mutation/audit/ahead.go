package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
)

// The log has no rows of a staged import, and once the nodes have merged one they find its rows only by a pass over
// all the data. So an export that is behind looks ahead for the next imports, and has one pass gather them all.
const (
	aheadBytes   = 16 << 20
	aheadImports = 4096
	// aheadPageRows is how many gathered rows are decoded at once.
	aheadPageRows = 1024
)

// ahead has what is known of the imports that an export has yet to reach.
type ahead struct {
	rows map[tuple.Revision][]byte
	// alone are those that need a pass of their own.
	alone []tuple.Revision
	held  budget.Part
}

// eachImported is the replica's EachImported, for imports in ascending order.
func (e *exporter) eachImported(ctx context.Context, revision tuple.Revision, visit func([]tuple.Update) error) error {
	if len(e.ahead.rows) == 0 && !slices.Contains(e.ahead.alone, revision) {
		if err := e.gatherFrom(ctx, revision, func() error { return visit(nil) }); err != nil {
			return err
		}
	}
	rows, gathered := e.ahead.rows[revision]
	if !gathered {
		return e.Replica.EachImported(ctx, revision, nil, visit)
	}
	delete(e.ahead.rows, revision)
	decoder := tuple.NewDecoder(string(rows))
	for page := make([]tuple.Update, 0, aheadPageRows); decoder.Len() > 0 && decoder.Err() == nil; page = page[:0] {
		for len(page) < cap(page) && decoder.Len() > 0 {
			page = append(page, decoder.Update())
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return decoder.Finish()
}

// gatherFrom gathers an import with the next ones, if there are any. It fails only if onward does: where a shared pass
// cannot be made, each import has its own, which says why if it fails too.
func (e *exporter) gatherFrom(ctx context.Context, first tuple.Revision, onward func() error) (failure error) {
	// The rows take twice their size while they grow.
	if !e.ahead.held.TryGrow(replayBytes + 2*aheadBytes) {
		return nil
	}
	goOn := func() error {
		failure = onward()
		return failure
	}
	revisions, began := []tuple.Revision{first}, time.Now()
	err := e.Log.Replay(ctx, first, e.head.Revision, func(records []change.Record) error {
		for i := range records {
			if r := &records[i]; r.Kind == change.Import && !slices.Contains(e.ahead.alone, r.Revision) {
				revisions = append(revisions, r.Revision)
			}
		}
		if len(revisions) >= aheadImports || time.Since(began) > exportTime {
			return errDone
		}
		return goOn()
	})
	if (err != nil && !errors.Is(err, errDone)) || len(revisions) == 1 {
		e.ahead.held.Release()
		return failure
	}
	revisions = revisions[:min(len(revisions), aheadImports)]
	gathered, err := e.Replica.GatherImported(ctx, revisions, aheadBytes, goOn)
	if err != nil {
		e.ahead.alone = append(e.ahead.alone, revisions...)
		return failure
	}
	e.ahead.rows, e.ahead.alone = gathered.Rows, append(e.ahead.alone, gathered.Large...)
	return nil
}
