package write

import (
	"context"
	"errors"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// expiryHorizon is longer than any attempt lasts, short of an outage.
const expiryHorizon = 2 * time.Minute

// countMatch keeps a deletion from counting a match that expires before its commit. If that is unlikely, the log is to
// reject it. Otherwise the count is corrected by the record's time, since a deletion whose matches expire all the time
// would never commit. For a request with a key the leader does that, so the log has the true count for every repeat.
//
// The count rests on the match as it was read. A complete deletion claims as much by its filter, and a partial one here.
func (a *attempt) countMatch(t tuple.Tuple, partial bool) {
	p := &a.proposal
	p.Result++
	soon := t.ExpiredAt(a.snap.Time + tuple.Time(expiryHorizon.Microseconds()))
	if soon {
		p.Expiries = append(p.Expiries, t.Expires)
	} else {
		a.proposal.CommitBefore(t.Expires)
	}
	switch {
	case partial && soon:
		p.Reads = append(p.Reads, t.Filter()) // Present would allow a write that takes its expiry away.
	case partial:
		p.Present = append(p.Present, t.Key)
	}
}

// resultAt returns the result of a proposal without a key, which was committed at a revision.
func (w *Writer) resultAt(ctx context.Context, p *change.Proposal, revision tuple.Revision) (uint32, error) {
	record, err := w.recordAt(ctx, revision)
	if err != nil {
		return 0, fault.Unavailable("the deletion was saved, but what it removed could not be counted: %v", err)
	}
	return p.ResultAt(record.Time), nil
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
