package write

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Change is a Request that also deletes by filters, or depends on permissions.
type Change struct {
	Request
	// Clears are filters whose matches are deleted, but for those that the request updates.
	Clears []tuple.Filter
	// Required describes the permissions that it depends on, for its idempotency key. Each Context is its check's.
	Required []tuple.Tuple
	// Require, unless it is nil, refuses a snapshot at which those do not hold. Otherwise it returns what they rest on:
	// they must go on holding until an update matches one of the grounds, or until a time unless that is zero.
	Require func(*replica.Snapshot) (grounds []tuple.Filter, until tuple.Time, _ error)
}

func (c *Change) describe(d *digest) {
	digestField(d, "change", tuple.AppendString)
	c.Request.describe(d)
	digestList(d, c.Clears, tuple.AppendFilter)
	digestList(d, c.Required, func(b []byte, t tuple.Tuple) []byte { return tuple.AppendString(tuple.AppendKey(b, t.Key), t.Context) })
}

// Changed is the outcome of a change.
type Changed struct {
	Revision tuple.Revision
	// IsRepeat says that another call has saved it, under the same idempotency key, so what this call
	// has judged has decided nothing. It is set only for a change with Require.
	IsRepeat bool
}

// Change applies all of a change or none of it.
func (w *Writer) Change(ctx context.Context, c *Change) (Changed, error) {
	if err := distinct(c.Updates); err != nil {
		return Changed{}, err
	}
	// The log gives every try the Result of the one that it has committed, so a random one tells them apart.
	var mark uint32
	if c.Require != nil && c.IdempotencyKey.Key != "" {
		mark = rand.Uint32() | 1
	}
	cleared, kept := make([]matches, len(c.Clears)), map[tuple.Key]bool{}
	for i := range c.Updates {
		kept[c.Updates[i].Key] = true
	}
	for i, f := range c.Clears {
		cleared[i] = matches{filter: f, limit: MaxDeleteCount, kept: kept, held: budget.Part{Grant: budget.FromContext(ctx)}}
	}
	request, guards := c.Request, map[tuple.Filter][]Precondition{}
	request.Preconditions = nil
	for _, p := range c.Preconditions {
		if subject, isGuard := c.Guarded(p); isGuard {
			guards[subject] = append(guards[subject], p)
		} else {
			request.Preconditions = append(request.Preconditions, p)
		}
	}
	receipt, err := w.commit(ctx, c.IdempotencyKey, c.describe, func(a *attempt) error {
		defer w.graph.Pin(a.snap.Revision)()
		a.proposal.Result = mark
		if err := w.admit(a, c); err != nil {
			return err
		}
		if err := w.prepare(ctx, a, &request); err != nil {
			return err
		}
		a.proposal.Reads, a.proposal.Cleared = append(a.proposal.Reads, c.Clears...), c.Clears
		if err := w.clear(ctx, a, cleared); err != nil {
			return err
		}
		return w.guard(a, cleared, guards)
	})
	return Changed{Revision: receipt.Revision, IsRepeat: err == nil && receipt.Result != mark}, err
}

// Guarded reports whether a precondition is a guard, and of which clear. A guard forbids some kinds of
// the relationships of a subject that is cleared. The change finds all of those, and rests on them,
// so a guard needs no read and adds nothing to the proposal.
func (c *Change) Guarded(p Precondition) (subject tuple.Filter, isGuard bool) {
	f := p.Filter
	subject = tuple.Filter{SubjectType: f.SubjectType, SubjectID: f.SubjectID}
	return subject, !p.MustMatch && f.ResourceID == "" && f.ResourceIDPrefix == "" && slices.Contains(c.Clears, subject)
}

// guard refuses an attempt that would clear what a guard forbids.
func (w *Writer) guard(a *attempt, cleared []matches, guards map[tuple.Filter][]Precondition) error {
	if len(guards) == 0 {
		return nil
	}
	if err := w.judgeByTime(a); err != nil {
		return err
	}
	for i := range cleared {
		if len(guards[cleared[i].filter]) == 0 {
			continue
		}
		kinds := map[tuple.Key]bool{}
		for _, t := range cleared[i].found {
			t.Resource.ID = ""
			kinds[t.Key] = true
		}
		for _, p := range guards[cleared[i].filter] {
			if err := a.snap.Schema.CheckFilter(p.Filter); err != nil {
				return err
			}
			for kind := range kinds {
				if p.Filter.Matches(kind) {
					return p.failure()
				}
			}
		}
	}
	return nil
}

// admit judges the permissions before the preconditions, so that whoever lacks one learns nothing of the relationships.
func (w *Writer) admit(a *attempt, c *Change) error {
	if err := c.Admit.check(a.snap.Schema); err != nil {
		return err
	}
	for _, f := range c.Clears {
		if err := a.snap.Schema.CheckFilter(f); err != nil {
			return err
		}
	}
	if c.Require == nil {
		return nil
	}
	if err := w.judgeByTime(a); err != nil {
		return err
	}
	grounds, until, err := c.Require(a.snap)
	a.proposal.Reads = grounds
	a.proposal.CommitBefore(until)
	return err
}

// clear adds to an attempt the deletion of each match that it does not update.
func (w *Writer) clear(ctx context.Context, a *attempt, cleared []matches) error {
	updates, removed, sizeBytes := slices.Clip(a.proposal.Updates), map[tuple.Key]bool{}, 0
	since := &recap{Writer: w, to: a.snap, filters: a.proposal.Cleared}
	for i := range cleared {
		m := &cleared[i]
		if err := m.find(ctx, since); err != nil {
			return err
		}
		for _, t := range m.found {
			if !removed[t.Key] {
				removed[t.Key], updates = true, append(updates, tuple.Update{Tuple: tuple.Tuple{Key: t.Key}, Delete: true})
				sizeBytes += t.SizeBytes()
			}
		}
		if m.more || len(removed) > MaxDeleteCount || sizeBytes > MaxDeleteBytes {
			count := min(len(removed), MaxDeleteCount)
			return withFilter(fault.New(codes.InvalidArgument, "TOO_MANY_RELATIONSHIPS_FOR_TRANSACTIONAL_DELETE",
				"nothing was changed: with the matches of %s, it would remove more than %d relationships; remove those first, by partial deletions",
				m.filter, count), "filter_", m.filter).With("limit", strconv.Itoa(count))
		}
	}
	a.proposal.Updates = updates
	return nil
}
