package write

import (
	"context"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// expiryHorizon is longer than any attempt lasts, short of an outage.
const expiryHorizon = 2 * time.Minute

// allowForExpiry keeps a deletion from counting what expires before its commit. If that is unlikely, the log is to
// reject it. Otherwise it is counted again afterwards, since one whose matches expire all the time would never commit.
func (a *attempt) allowForExpiry(matches []tuple.Tuple) {
	horizon := a.snap.Time + tuple.Time(expiryHorizon.Microseconds())
	for _, t := range matches {
		switch {
		case !t.ExpiredAt(horizon):
			a.commitBefore(t.Expires)
		case a.snap.Format >= format.Level3:
			a.proposal.Result |= recountFlag
		}
	}
}

// recount returns how many of a deletion's relationships had not expired when it was committed.
// It uses only the log and the history, since a repeat of the request must be answered alike.
func (w *Writer) recount(ctx context.Context, revision tuple.Revision) (count int, _ error) {
	defer w.graph.Pin(revision - 1)()
	record, err := w.recordAt(ctx, revision)
	if err != nil {
		return 0, err
	}
	before, err := w.graph.At(ctx, revision-1)
	if err != nil {
		return 0, err
	}
	for page := range slices.Chunk(record.Updates, pageRows) {
		keys := make([]tuple.Key, len(page))
		for i := range page {
			keys[i] = page[i].Key
		}
		states, err := w.graph.Probe(ctx, before, keys)
		if err != nil {
			return 0, err
		}
		for _, state := range states {
			if state.Exists && !state.Payload.ExpiredAt(record.Time) {
				count++
			}
		}
	}
	return count, nil
}

// recordAt returns a committed record, from the audit trail if the log has been trimmed past it.
func (w *Writer) recordAt(ctx context.Context, revision tuple.Revision) (record change.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	first := func(records []change.Record) error {
		record = records[0]
		return errStop
	}
	err := w.log.Follow(ctx, revision-1, first)
	if errors.Is(err, change.ErrTrimmed) {
		err = w.log.Replay(ctx, revision-1, revision, first)
	}
	if errors.Is(err, errStop) {
		return record, nil
	}
	return record, err
}
