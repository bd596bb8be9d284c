package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/model/tuple"
)

// catchUp reads through Watch any writes that the state lacks. It does not rely on knowing of them: a run from another
// directory, or a write that was held up in the network, leaves no mark.
func (s *Session) catchUp(ctx context.Context, through history.Snapshot) error {
	switch {
	case through.Revision < s.state.At.Revision:
		return fmt.Errorf("the server is at revision %d, and %s is at %d: it is another server's state, or writes were lost", through.Revision, s.dir, s.state.At.Revision)
	case through.Revision == 0 && s.state.Behind:
		return errors.New("an earlier run was interrupted or not verified, and this server's tokens cannot order its writes; load the data again")
	}
	var changes []history.Change
	err := s.Target.Changes(ctx, s.World, s.state.At, through, func(c history.Change) { changes = append(changes, c) })
	if status.Code(err) == codes.OutOfRange && !s.state.Behind { // The server has been left alone for longer than its log's tail.
		s.unread, err = true, nil
	}
	if err != nil {
		return fmt.Errorf("read the writes that earlier runs left unverified: %w", err)
	}
	verify.Adopt(s.World, s.state, changes, through)
	s.adopted += len(changes)
	return nil
}

// readUnclaimed gives the first record the commits that no record has acknowledged, from the state's snapshot to the run's end.
func (s *Session) readUnclaimed(ctx context.Context, log *follower, records []*history.Record) error {
	last := slices.MaxFunc(records, func(a, b *history.Record) int { return bySnapshot(a.End, b.End) })
	unclaimed := map[tuple.Revision]bool{}
	var changes []history.Change
	err := log.changes(ctx, s.World, s.state.At, last.End, func(c history.Change) {
		changes, unclaimed[c.Revision] = append(changes, c), true
	})
	for _, r := range records { // An acknowledgement may have come after its revision was read.
		for _, w := range r.Writes {
			delete(unclaimed, w.Revision)
		}
	}
	records[0].Unclaimed = slices.DeleteFunc(changes, func(c history.Change) bool { return !unclaimed[c.Revision] })
	if status.Code(err) == codes.OutOfRange {
		s.unread, err = true, nil
	}
	return err
}

// verified judges the records of a run, after reading the commits that they lack if there is a log to read.
func (s *Session) verified(ctx context.Context, m *report.Measurement, log *follower, records []*history.Record) (*report.Report, error) {
	if log == nil || records[0].Opaque {
		s.unread = true
	} else if err := s.readUnclaimed(ctx, log, records); err != nil {
		return unverified(m, fmt.Errorf("read the run's commits: %w", err)), nil
	}
	verification, err := verify.Run(s.World, s.state, records...)
	if err != nil {
		return nil, err
	}
	verification.Adopted += s.adopted
	verification.Unread, s.adopted, s.unread = s.unread, 0, false
	return report.New(m, verification), s.save()
}

// unverified returns the latencies of a run whose verification could not be finished.
func unverified(m *report.Measurement, cause error) *report.Report {
	r := report.New(m, nil)
	r.Unverified = cause.Error()
	return r
}
