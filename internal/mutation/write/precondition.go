package write

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// concurrentPreconditions bounds how many of a request's preconditions are being read at once.
const concurrentPreconditions = 8

// Precondition must hold just before a change for the change to be made.
type Precondition struct {
	Filter tuple.Filter
	// MustMatch requires some relationship to match the filter. Otherwise none may.
	MustMatch bool
}

// require evaluates the preconditions and records what they rest on. One that must match rests on one
// relationship alone, so that writes to the filter's other matches do not conflict with it.
func (w *Writer) require(ctx context.Context, a *attempt, preconditions []Precondition) error {
	if len(preconditions) == 0 {
		return nil
	}
	for _, p := range preconditions {
		if err := a.snap.Schema.CheckFilter(p.Filter); err != nil {
			return err
		}
	}
	if err := w.judgeByTime(a); err != nil {
		return err
	}
	witnesses := make([]*tuple.Tuple, len(preconditions))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPreconditions)
	for i, p := range preconditions {
		group.Go(func() (err error) {
			defer fault.Contain(&err)
			err = w.each(reading, a.snap, p.Filter, 1, func(t tuple.Tuple) error {
				witnesses[i] = new(detached(t))
				return errStop
			})
			if err == nil && p.MustMatch && witnesses[i] != nil {
				*witnesses[i], err = w.lastingWitness(reading, a, p.Filter, *witnesses[i])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, p := range preconditions {
		switch witness := witnesses[i]; {
		case p.MustMatch != (witness != nil):
			return p.failure()
		case witness == nil:
			a.proposal.Absent = append(a.proposal.Absent, change.Absent{Filter: p.Filter})
		default:
			a.restOn(*witness)
		}
	}
	return nil
}

// lastingWitness returns the first match, from a given one on, that should outlast the attempt, or else the last to expire.
// Matches often expire in the order in which they are read, and the first would then be gone at every commit.
func (w *Writer) lastingWitness(ctx context.Context, a *attempt, f tuple.Filter, best tuple.Tuple) (tuple.Tuple, error) {
	if !best.ExpiredAt(a.lasting) {
		return best, nil
	}
	err := w.eachAfter(ctx, a.snap, f, w.graph.CursorAfter(f, best.Key), pageRows, func(t tuple.Tuple) error {
		if !t.ExpiredAt(best.Expires) {
			best = detached(t)
		}
		if !best.ExpiredAt(a.lasting) {
			return errStop
		}
		return nil
	})
	return best, err
}

// restOn has the attempt rejected unless a relationship still exists when it is committed.
func (a *attempt) restOn(witness tuple.Tuple) {
	a.proposal.Present = append(a.proposal.Present, witness.Key)
	a.proposal.CommitBefore(witness.Expires)
}

func (p Precondition) failure() error {
	operation, outcome := "OPERATION_MUST_NOT_MATCH", "a relationship matches"
	if p.MustMatch {
		operation, outcome = "OPERATION_MUST_MATCH", "no relationship matches"
	}
	return withFilter(fault.New(codes.FailedPrecondition, "WRITE_OR_DELETE_PRECONDITION_FAILURE",
		"unable to satisfy write precondition: %s %s", outcome, p.Filter), "precondition_", p.Filter).
		With("precondition_operation", operation)
}

// withFilter adds the fields that a filter sets to an error's metadata.
func withFilter(e *fault.Error, prefix string, f tuple.Filter) *fault.Error {
	for name, value := range map[string]string{
		"resource_type": f.ResourceType, "resource_id": f.ResourceID, "resource_id_prefix": f.ResourceIDPrefix,
		"relation": f.Relation, "subject_type": f.SubjectType, "subject_id": f.SubjectID,
	} {
		if value != "" {
			e = e.With(prefix+name, value)
		}
	}
	if f.HasSubjectRelation {
		e = e.With(prefix+"subject_relation", f.SubjectRelation)
	}
	return e
}
