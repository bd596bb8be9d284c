package lookup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// ResourcesQuery asks for the resources of a type on which a subject has a permission.
type ResourcesQuery struct {
	Type, Permission string
	Subject          tuple.Subject
	Context          map[string]any
}

func (q ResourcesQuery) request(set tuple.Subject) check.Request {
	return check.Request{Resource: set.Object, Permission: set.Relation, Subject: q.Subject, Context: q.Context}
}

// setOf returns the userset of those who have the permission on one resource.
func (q ResourcesQuery) setOf(id string) tuple.Subject {
	return tuple.Subject{Object: tuple.Object{Type: q.Type, ID: id}, Relation: q.Permission}
}

// spareChecks is how many candidates beyond a limit are checked, in case some are refused.
const spareChecks = 8

// Resources emits each resource in the page once, nearest to the subject first until the walk has to hurry. Unless it fails,
// it has emitted Limit ids or all that are left. The query must be valid under the snapshot's schema.
//
// The order is that of a walk, and a write would shift it. So every page walks the first page's snapshot,
// and a page at another snapshot decides each candidate again at its own.
func (e *Engine) Resources(ctx context.Context, at *replica.Snapshot, q ResourcesQuery, page Page, emit func(Found) error) error {
	c := &call{Engine: e, snapshot: cmp.Or(page.First, at)}
	order, position, err := decodePosition(orderAt(c.snapshot), page.After)
	if err != nil {
		return err
	}
	key := walkKey{c.snapshot.Revision, fmt.Sprintf("%#v", q), e.assumed, order}
	a := e.unpark(key, position)
	if a == nil {
		if a, err = c.beginAscent(ctx, q); err != nil {
			return err
		}
	}
	a.order, a.resumesAt = order, position
	if err := c.charge(ctx, a.sizeBytes()); err != nil {
		return err
	}
	confirm := func(ctx context.Context, some []candidate) ([]check.Result, error) { return a.confirm(ctx, c, some) }
	if at.Revision != c.snapshot.Revision {
		confirm = newRetrace(c, a, at).confirm
	}
	var encoded []byte
	for emitted := 0; !page.full(emitted); {
		if err := a.advance(ctx, c); err != nil || len(a.pending) == 0 {
			return err
		}
		if a.position < position {
			a.take(int(min(position-a.position, uint64(len(a.pending)))))
			continue
		}
		candidates := a.pending[:min(len(a.pending), c.sizes.chunk)]
		if allowed := slices.IndexFunc(candidates, func(next candidate) bool { return next.denied }); allowed == 0 {
			a.take(1)
			continue
		} else if allowed > 0 {
			candidates = candidates[:allowed]
		}
		if page.Limit > 0 {
			candidates = candidates[:min(len(candidates), page.Limit-emitted+spareChecks)]
		}
		err := c.page(ctx, func() error {
			results, err := confirm(ctx, candidates)
			for i := 0; err == nil && i < len(results) && !page.full(emitted); i++ {
				if a.take(1); results[i].Answer != check.No {
					encoded, emitted = appendPosition(encoded[:0], a.order, a.position, at.Revision-c.snapshot.Revision), emitted+1
					err = emit(Found{ID: candidates[i].id, Result: results[i], Position: encoded})
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	key.order = a.order
	c.park(ctx, key, a)
	return nil
}

// confirm returns the candidates' results at the walk's snapshot.
func (a *ascent) confirm(ctx context.Context, c *call, candidates []candidate) ([]check.Result, error) {
	results := make([]check.Result, len(candidates))
	var questions []question
	var doubtful []*check.Result
	for i, candidate := range candidates {
		if candidate.role&sufficient != 0 {
			results[i].Answer = check.Yes
		} else {
			questions, doubtful = append(questions, question{a.query.setOf(candidate.id), candidate.held}), append(doubtful, &results[i])
		}
	}
	outcomes, err := a.answer(ctx, c, questions)
	return results, storeResults(outcomes, err, doubtful)
}
