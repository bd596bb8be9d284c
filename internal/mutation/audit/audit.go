// Package audit lists past changes, undoes them, and carries them into a backup and out of it.
//
// The trail is the log itself, which voters keep on disk for as long as the history. There is no index, so a
// write pays only for its author's name, and a search reads every record in its range.
package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/storage/replica"
)

// replayBytes is about what one read of the log holds, once it is decoded.
const replayBytes = 6 << 20

// Log is a node's end of the voters' archives. *feed.Client implements it.
type Log interface {
	Since(context.Context, tuple.Time) (after tuple.Revision, whole bool, _ error)
	Replay(ctx context.Context, after, through tuple.Revision, deliver func([]change.Record) error) error
	Keys(ctx context.Context, after, through tuple.Revision) ([]sequence.Keyed, error)
	KeptKeys(ctx context.Context, through tuple.Revision, deliver func([]change.KeptKey) error) error
	Commit(context.Context, change.Proposal) (change.Receipt, error)
}

// Trail reads and undoes the changes of one cluster.
type Trail struct {
	Log     Log
	Replica *replica.Replica
	Writer  *write.Writer
}

// Selection picks records, and updates within them. A zero field picks all, and each range includes its ends.
type Selection struct {
	First, Last tuple.Revision
	// FirstInherited and LastInherited stand for them if they are from before a restore. They count as tokens do.
	FirstInherited, LastInherited tuple.Revision
	Since, Until                  tuple.Time
	// AcceptTimes goes by the times that changes bear, even where those may be wrong.
	AcceptTimes bool
	Author      string
	Filter      tuple.Filter
	// Hides, if set, picks the deletions' filters that the caller may not learn of.
	Hides func(tuple.Filter) bool
}

func (s *Selection) picks(r *change.Record) bool {
	return r.Revision >= s.First && r.Time >= s.Since && !s.endsBefore(r) && (s.Author == "" || s.Author == r.Author)
}

func (s *Selection) endsBefore(r *change.Record) bool {
	return (s.Last != 0 && r.Revision > s.Last) || (s.Until != 0 && r.Time > s.Until)
}

// within reports whether every relationship that one filter matches is matched by a selection's too.
func within(f, selected tuple.Filter) bool {
	return selected.Matches(exampleOf(f, tuple.Filter{})) && (f.HasSubjectRelation || !selected.HasSubjectRelation)
}

// concerns reports whether a deletion's filter is about what a selection's is, whatever it found: it lies within
// that, or names the same object or subject and could have matched there.
func concerns(f, selected tuple.Filter) bool {
	both := exampleOf(f, selected)
	sameResource := f.ResourceID != "" && f.ResourceID == selected.ResourceID
	sameSubject := f.SubjectID != "" && f.SubjectID == selected.SubjectID
	overlaps := (sameResource || sameSubject) && f.Matches(both) && selected.Matches(both)
	return within(f, selected) || overlaps
}

// exampleOf returns a key with the fields that a filter sets, and otherwise with those of another.
func exampleOf(f, other tuple.Filter) tuple.Key {
	return tuple.Key{
		Resource: tuple.Object{Type: cmp.Or(f.ResourceType, other.ResourceType), ID: cmp.Or(f.ResourceID, other.ResourceID, f.ResourceIDPrefix)},
		Relation: cmp.Or(f.Relation, other.Relation),
		Subject: tuple.Subject{
			Object:   tuple.Object{Type: cmp.Or(f.SubjectType, other.SubjectType), ID: cmp.Or(f.SubjectID, other.SubjectID)},
			Relation: cmp.Or(f.SubjectRelation, other.SubjectRelation),
		},
	}
}

// Change is a record that a selection picks, or a part of one.
type Change struct {
	// Record has only the updates that the selection picks. An import has some only if the selection has a filter.
	change.Record
	// Gap marks the oldest record that is kept, if the selection begins before it, the start of a restore, or an import whose rows are gone.
	Gap bool
	// InheritedAt is the token of a change from before a restore. The record's revision is then not this log's.
	InheritedAt string
	// Difference is that of a change of the schema, if it is known.
	Difference *trail.Difference
}

var errDone = errors.New("the selection ends here")

// List visits the selected changes in order, up to a snapshot. A new schema can change anybody's access, so no filter leaves it out.
func (t *Trail) List(ctx context.Context, head *replica.Snapshot, s Selection, visit func(Change) error) error {
	after, whole, err := t.start(ctx, s)
	if err == nil {
		err = t.checkPeriod(ctx, head, &s)
	}
	if err != nil {
		return err
	}
	lastInherited, err := t.listInherited(ctx, after, head, &s, visit)
	if err != nil || s.LastInherited != 0 {
		return err
	}
	if lastInherited != 0 {
		after, whole = lastInherited, true
	}
	filtered := s.Filter != tuple.Filter{}
	schemas := schemaHistory{Trail: t}
	err = t.replay(ctx, after, head.Revision, func(r *change.Record) error {
		if !whole || (change.BeginsRestore(r) && !s.endsBefore(r)) {
			whole = true
			if err := visit(Change{Record: change.Record{Time: r.Time}, Gap: true}); err != nil {
				return err
			}
		}
		switch {
		case s.endsBefore(r):
			return errDone
		case r.Kind == change.Schema && s.picks(r):
			difference, err := schemas.compare(ctx, r)
			if err != nil {
				return err
			}
			return visit(Change{Record: *r, Difference: difference})
		case r.Kind == change.Schema:
			schemas.skip(r)
			return nil
		case !s.picks(r), isInherited(r):
			return nil
		case !filtered && (r.Kind == change.Write || r.Kind == change.Import):
			return visit(Change{Record: *r})
		}
		part := *r
		part.Updates = nil
		err := t.updates(ctx, r, s.Filter, func(updates []tuple.Update) error {
			part.Updates = updates
			return visit(Change{Record: part})
		})
		switch {
		case err != nil && fault.From(err).Code == codes.OutOfRange:
			return visit(Change{Record: *r, Gap: true})
		case part.Updates == nil && s.isConcernedBy(r):
			return visit(Change{Record: part})
		}
		return err
	})
	if errors.Is(err, errDone) {
		return nil
	}
	return err
}

// FiltersOf returns those of a record's filters that the caller may see.
func (s *Selection) FiltersOf(r *change.Record) []tuple.Filter {
	if s.Hides == nil {
		return r.Filters()
	}
	return slices.DeleteFunc(slices.Clone(r.Filters()), s.Hides)
}

// isConcernedBy reports whether a record has deleted by a filter that names the selected object or subject.
func (s *Selection) isConcernedBy(r *change.Record) bool {
	return slices.ContainsFunc(s.FiltersOf(r), func(f tuple.Filter) bool { return concerns(f, s.Filter) })
}

// start returns the revision to read after, and whether nothing that the selection picks is lost before it.
func (t *Trail) start(ctx context.Context, s Selection) (after tuple.Revision, whole bool, _ error) {
	if err := budget.FromContext(ctx).Await(ctx, replayBytes); err != nil {
		return 0, false, err
	}
	if s.First != 0 {
		return s.First - 1, true, nil
	}
	return t.Log.Since(ctx, s.Since)
}

func (t *Trail) replay(ctx context.Context, after, through tuple.Revision, visit func(*change.Record) error) error {
	step := pace.Pacer(ctx)
	err := t.Log.Replay(ctx, after, through, func(records []change.Record) (err error) {
		for i := 0; err == nil && i < len(records); i++ {
			step()
			err = visit(&records[i])
		}
		return err
	})
	if errors.Is(err, change.ErrTrimmed) {
		return errForgotten()
	}
	return err
}

func errForgotten() error {
	return fault.New(codes.OutOfRange, "", "the audit trail does not reach back that far; pemba audit shows where it begins")
}

// updates visits a record's updates that match a filter, in pages that are not empty. An import's are read from the nodes.
func (t *Trail) updates(ctx context.Context, r *change.Record, f tuple.Filter, visit func([]tuple.Update) error) error {
	matching := func(page []tuple.Update) error {
		var found []tuple.Update
		for _, u := range page {
			if f.Matches(u.Key) {
				found = append(found, u)
			}
		}
		if len(found) == 0 {
			return nil
		}
		return visit(found)
	}
	if r.Kind == change.Import {
		return t.Replica.EachImported(ctx, r.Revision, []tuple.Filter{f}, matching)
	}
	return matching(r.Updates)
}
