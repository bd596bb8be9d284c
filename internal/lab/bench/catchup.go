package bench

import (
	"cmp"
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

// readUnclaimed gives the first record the commits during the run that no record has acknowledged.
func (s *Session) readUnclaimed(ctx context.Context, records []*history.Record) error {
	first := slices.MinFunc(records, func(a, b *history.Record) int { return cmp.Compare(a.Start.Revision, b.Start.Revision) })
	last := slices.MaxFunc(records, func(a, b *history.Record) int { return cmp.Compare(a.End.Revision, b.End.Revision) })
	if err := s.catchUp(ctx, first.Start); err != nil {
		return err
	}
	var acknowledged []tuple.Revision
	for _, r := range records {
		for _, w := range r.Writes {
			acknowledged = append(acknowledged, w.Revision)
		}
	}
	slices.Sort(acknowledged)
	err := s.Target.Changes(ctx, s.World, first.Start, last.End, func(c history.Change) {
		if _, claimed := slices.BinarySearch(acknowledged, c.Revision); !claimed {
			records[0].Unclaimed = append(records[0].Unclaimed, c)
		}
	})
	if status.Code(err) == codes.OutOfRange {
		s.unread, err = true, nil
	}
	return err
}

// verified judges the records of a run, after reading the commits that they lack if there is a target to ask.
func (s *Session) verified(ctx context.Context, m *report.Measurement, records ...*history.Record) (*report.Report, error) {
	if s.Target == nil || records[0].Opaque {
		s.unread = true
	} else if err := s.readUnclaimed(ctx, records); err != nil {
		return nil, fmt.Errorf("read the run's commits: %w", err)
	}
	verification, err := verify.Run(s.World, s.state, records...)
	if err != nil {
		return nil, err
	}
	verification.Adopted += s.adopted
	verification.Unread, s.adopted, s.unread = s.unread, 0, false
	return report.New(m, verification), s.save()
}
