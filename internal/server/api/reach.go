package api

import (
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A key that is limited to types may name only the subjects that the schema leads to from those types. Any other
// is refused as unknown, so that the key cannot tell which names exist. That depends on the snapshot's schema, so
// the guard cannot do it: each call does, before it asks that schema anything else about the subject.

// reachOf returns the part of a schema that a call may name.
func reachOf(ctx context.Context, s *schema.Schema) *schema.Reach {
	return callerOf(ctx).lastKey().Reach(s)
}

// checkFilter refuses a filter that is out of the call's reach, or does not fit the schema.
func checkFilter(ctx context.Context, s *schema.Schema, f tuple.Filter) error {
	return cmp.Or(reachOf(ctx, s).CheckSubject(f.SubjectType, f.SubjectRelation), s.CheckFilter(f))
}

func inReach(reach *schema.Reach, subject tuple.Subject) bool {
	return reach.CheckSubject(subject.Type, subject.Relation) == nil
}

// checkSubjects refuses the first of the items whose subject is out of reach.
func checkSubjects[T any](reach *schema.Reach, items []T, subjectOf func(*T) (typeName, relation string)) error {
	for i := 0; reach != nil && i < len(items); i++ {
		if err := reach.CheckSubject(subjectOf(&items[i])); err != nil {
			return err
		}
	}
	return nil
}

func tupleSubject(t *tuple.Tuple) (typeName, relation string) {
	return t.Subject.Type, t.Subject.Relation
}

func updateSubject(u *tuple.Update) (typeName, relation string) { return tupleSubject(&u.Tuple) }

func requestSubject(r *check.Request) (typeName, relation string) {
	return r.Subject.Type, r.Subject.Relation
}

func preconditionSubject(p *write.Precondition) (typeName, relation string) {
	return p.Filter.SubjectType, p.Filter.SubjectRelation
}

// checkImported refuses rows that are out of the call's reach. Like a write, it refuses only by the newest schema.
func (s *snapshots) checkImported(ctx context.Context, rows []tuple.Tuple) error {
	return s.proved.Judge(ctx, func(at *replica.Snapshot) error { return checkSubjects(reachOf(ctx, at.Schema), rows, tupleSubject) })
}

// checkInReach evaluates the checks that are in the call's reach, and gives each of the others its refusal.
func (s *evaluator) checkInReach(ctx context.Context, snap *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	reach := reachOf(ctx, snap.Schema)
	if checkSubjects(reach, requests, requestSubject) == nil {
		return s.checkerOf(ctx).CheckAll(ctx, snap, requests)
	}
	reached := slices.DeleteFunc(slices.Clone(requests), func(r check.Request) bool { return !inReach(reach, r.Subject) })
	answers, err := s.checkerOf(ctx).CheckAll(ctx, snap, reached)
	if err != nil {
		return nil, err
	}
	outcomes := make([]check.Outcome, len(requests))
	for i := range requests {
		if outcomes[i].Err = reach.CheckSubject(requestSubject(&requests[i])); outcomes[i].Err == nil {
			outcomes[i], answers = answers[0], answers[1:]
		}
	}
	return outcomes, nil
}
