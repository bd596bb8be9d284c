package write

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A long scan asks for pageRows relationships at a time, or for as many as fill pageBytes.
const pageRows, pageBytes = 4096, 512 << 10

// errStop ends a scan or a replay early, without failing it.
var errStop = errors.New("stop")

// each visits the relationships that match a filter, reading up to page of them at a time.
func (w *Writer) each(ctx context.Context, snap *replica.Snapshot, f tuple.Filter, page int, visit func(tuple.Tuple) error) error {
	return w.eachAfter(ctx, snap, f, "", page, visit)
}

// eachAfter pays for each page once it has read it. If there is no room, it drops that page while
// it waits. Whatever visit keeps must be detached.
func (w *Writer) eachAfter(ctx context.Context, snap *replica.Snapshot, f tuple.Filter, after replica.Cursor, page int, visit func(tuple.Tuple) error) error {
	defer w.graph.Pin(snap.Revision)()
	held, reading := budget.Part{Grant: budget.FromContext(ctx)}, replica.WithPageBytes(ctx, pageBytes)
	defer held.Release()
	for {
		tuples, next, err := w.graph.Scan(reading, snap, f, after, page)
		if err != nil {
			return err
		}
		textBytes := 0
		for i := range tuples {
			textBytes += tuples[i].SizeBytes() + len(tuples[i].Caveat) + len(tuples[i].Context)
		}
		if !held.TryGrow(textBytes) {
			held.Release() // Scans that each held a page and waited for the next could fill the account.
			if err := held.Resize(ctx, textBytes); err != nil {
				return err
			}
			continue
		}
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
		held.Release()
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
