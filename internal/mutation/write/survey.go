package write

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// pageRows is the most relationships that a long scan asks for at a time. It begins with
// firstPageRows, which is enough for most, and shows how long the rows are.
const pageRows, firstPageRows = 4096, 32

// errStop ends a scan or a replay early, without failing it.
var errStop = errors.New("stop")

// each visits the relationships that match a filter, reading up to page of them at a time.
func (w *Writer) each(ctx context.Context, snap *replica.Snapshot, f tuple.Filter, page int, visit func(tuple.Tuple) error) error {
	return w.eachAfter(ctx, snap, f, "", page, visit)
}

// eachAfter pays beforehand for a page of rows like the last. If one is larger, and there is no
// room for it, it drops that page while it waits. Whatever visit keeps must be detached.
func (w *Writer) eachAfter(ctx context.Context, snap *replica.Snapshot, f tuple.Filter, after replica.Cursor, page int, visit func(tuple.Tuple) error) error {
	defer w.graph.Pin(snap.Revision)()
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	for rows, expectedBytes := min(page, firstPageRows), 0; ; {
		held.Release() // Scans that each held a page and waited for the next could fill the account.
		if err := held.Resize(ctx, expectedBytes); err != nil {
			return err
		}
		tuples, next, err := w.graph.Scan(ctx, snap, f, after, rows)
		if err != nil {
			return err
		}
		textBytes := 0
		for i := range tuples {
			textBytes += tuples[i].SizeBytes() + len(tuples[i].Caveat) + len(tuples[i].Context)
		}
		if textBytes > expectedBytes && !held.TryGrow(textBytes) {
			expectedBytes = textBytes
			continue
		}
		// Each holder of some slots may send a full page, so ask for only as many such rows as fill one.
		meanBytes := textBytes/max(len(tuples), 1) + 1
		rows = min(page, max(replica.MaxPageBytes/meanBytes, firstPageRows))
		expectedBytes = rows * meanBytes
		for _, t := range tuples {
			if err := visit(t); errors.Is(err, errStop) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if after = next; after == "" {
			return nil
		}
	}
}

// replay visits the updates made after one snapshot, up to another, or at least those that match any of some filters.
// It reports whether they were the whole difference between the two and visit accepted them all. If not, the caller scans again.
//
// A scan of a large graph takes longer than the log remembers conflicts for, and under steady writes
// no repeat of it would do better. Replay carries its result to a new snapshot in the time that it takes
// to read the records in between, so each attempt starts closer to the head than the last.
func (w *Writer) replay(ctx context.Context, from, to *replica.Snapshot, filters []tuple.Filter, visit func(tuple.Update) bool) (complete bool) {
	if from == nil {
		return false
	}
	if from.Revision == to.Revision {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	visitAll := func(updates []tuple.Update) error {
		for _, u := range updates {
			if !visit(u) {
				return errStop
			}
		}
		return nil
	}
	_ = w.log.Follow(ctx, from.Revision, func(records []change.Record) error { // Any failure leaves complete false.
		for _, record := range records {
			err := visitAll(record.Updates)
			if record.Kind == change.Import {
				err = w.graph.EachImported(ctx, record.Revision, filters, visitAll)
			}
			if err != nil {
				return errStop
			}
			if complete = record.Revision == to.Revision; complete {
				return errStop
			}
		}
		return nil
	})
	return complete
}
