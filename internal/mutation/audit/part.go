package audit

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// reachBytes is what gifts hold for each reach.
const reachBytes = 150

// FindRest returns a record with a part of a change that some updates of the undo must not be made without, or zero.
//
// To undo a part of a change makes a state that there never was, such as a grant without its ban. That is safe
// unless one check can read both an update of the undo and one that stays, and each may give access: otherwise no
// check allows more than it would with the whole change, or with none of it.
//
// A deletion's rounds from before the selection may go back any distance, so they count whatever they removed.
// Those after it have contested all its rows.
func (u *Undo) FindRest(ctx context.Context, updates []tuple.Update) (rest tuple.Revision, _ error) {
	if len(u.deletions) == 0 && u.selection.Filter == (tuple.Filter{}) {
		return 0, nil
	}
	given, err := u.giftsOf(ctx, updates)
	if err != nil || len(given.rows) == 0 {
		return 0, err
	}
	after, err := u.beforeRounds(ctx)
	if err != nil {
		return 0, err
	}
	// Rounds go by their filter alone here, since it is the cautious mistake to take two deletions for one.
	deletions := map[tuple.Filter]*division{}
	for asked := range u.deletions {
		deletions[asked.filter] = nil
	}
	err = u.replay(ctx, after, u.Last, func(r *change.Record) error {
		d, err := u.divisionOf(ctx, r, deletions)
		if err == nil {
			err = u.divide(ctx, r, d, given)
		}
		if err == nil && d.undone && d.rest != 0 {
			rest, err = d.rest, errDone
		}
		return err
	})
	if errors.Is(err, errDone) {
		err = nil
	}
	return rest, err
}

// beforeRounds returns a revision before the selected writes, and before the previous round of any of them.
func (u *Undo) beforeRounds(ctx context.Context) (tuple.Revision, error) {
	if len(u.deletions) == 0 {
		return u.First - 1, nil
	}
	after, whole, err := u.Log.Since(ctx, tuple.TimeOf(u.firstDeletion.UTC().Add(-maxRoundGap)))
	if err == nil && !whole {
		err = fault.New(codes.OutOfRange, "", "the audit trail begins too soon before the deletion to show whether it had earlier rounds; "+
			"to undo it all the same, pass --in-parts")
	}
	return min(after, u.First-1), err
}

// division is what a selection makes of one change, which is a record or the rounds of a deletion.
type division struct {
	deletion
	// undone says that the undo may give access by one of its rows, and rest is a record whose other rows may too.
	undone bool
	rest   tuple.Revision
}

// divisionOf returns the change that a record belongs to. Deletions has the latest for each selected filter.
func (u *Undo) divisionOf(ctx context.Context, r *change.Record, deletions map[tuple.Filter]*division) (_ *division, err error) {
	if r.Filter == nil {
		return new(division), nil
	}
	d, selected := deletions[*r.Filter]
	continues := false
	if d != nil && u.selection.picks(r) {
		continues, err = u.mayContinue(ctx, r, &d.deletion)
	}
	if !continues {
		d = new(division)
	}
	if selected {
		deletions[copyOfFilter(*r.Filter)] = d
	}
	d.revision, d.time = r.Revision, r.Time
	return d, err
}

// mayContinue reports whether a record soon follows a round that left any match. It need not remove that match:
// it may take only rows that were written since, and leave the older ones to a later round.
func (u *Undo) mayContinue(ctx context.Context, r *change.Record, last *deletion) (bool, error) {
	if continues, err := u.continues(ctx, r, last); continues || err != nil {
		return continues, err // A scan for every round would pass over all that the earlier ones removed.
	}
	then, err := u.justBefore(ctx, r, last)
	if then == nil || err != nil {
		return false, err
	}
	left, _, err := u.Replica.Scan(ctx, then, *r.Filter, "", 1)
	return len(left) > 0, err
}

// divide adds a record to its change.
func (u *Undo) divide(ctx context.Context, r *change.Record, d *division, given gifts) error {
	if !u.selection.picks(r) {
		d.rest = r.Revision
		return nil
	}
	err := u.updates(ctx, r, u.selection.Filter, func(updates []tuple.Update) error {
		d.undone = d.undone || slices.ContainsFunc(updates, func(update tuple.Update) bool { return given.rows[u.byKey[update.Key]] })
		return nil
	})
	if err != nil || u.selection.Filter == (tuple.Filter{}) || (!d.undone && r.Filter == nil) {
		return err
	}
	return u.updates(ctx, r, tuple.Filter{}, func(updates []tuple.Update) error {
		if slices.ContainsFunc(updates, func(update tuple.Update) bool { return !u.selection.Filter.Matches(update.Key) && given.meet(update) }) {
			d.rest = r.Revision
		}
		return nil
	})
}

// gifts are those updates of an undo that may give access.
type gifts struct {
	rows map[*row]bool
	// reaches has the reach of each, and that with whichever in place of either end or both, if the selection has a filter.
	reaches map[reach]bool
	bearing
}

// reach is the object and the subject of the checks that can read a row. A zero one stands for all.
// No check reads the rows of two users, or of two objects whose types are never subjects. But a wildcard, a group or
// a parent may stand for any user.
type reach struct{ object, subject tuple.Object }

// whichever is no object, and stands for there being one.
var whichever = tuple.Object{ID: "?"}

func (u *Undo) giftsOf(ctx context.Context, updates []tuple.Update) (gifts, error) {
	g := gifts{map[*row]bool{}, map[reach]bool{}, u.prepared}
	for _, update := range updates {
		if !g.mayGive(update) {
			continue
		}
		g.rows[u.byKey[update.Key]] = true
		if u.selection.Filter != (tuple.Filter{}) {
			r := g.reachOf(update.Key)
			for _, known := range []reach{r, {r.object, whichever}, {whichever, r.subject}, {whichever, whichever}} {
				g.reaches[known] = true
			}
		}
	}
	return g, u.held.Resize(ctx, u.sizeBytes+reachBytes*len(g.reaches))
}

func (g gifts) mayGive(update tuple.Update) bool {
	return !update.Delete || g.isBan(update.Key)
}

func (g gifts) reachOf(k tuple.Key) (r reach) {
	if !g.shared[k.Resource.Type] {
		r.object = k.Resource
	}
	if !g.isBroad(k) {
		r.subject = k.Subject.Object
	}
	return r
}

// meet reports whether another update may give access too, in a check that can read one of the gifts.
func (g gifts) meet(update tuple.Update) bool {
	if !g.mayGive(update) {
		return false
	}
	overlapping := func(o tuple.Object) [2]tuple.Object {
		if o == (tuple.Object{}) {
			return [2]tuple.Object{whichever, whichever}
		}
		return [2]tuple.Object{o, {}}
	}
	r := g.reachOf(update.Key)
	for _, object := range overlapping(r.object) {
		for _, subject := range overlapping(r.subject) {
			if g.reaches[reach{object, subject}] {
				return true
			}
		}
	}
	return false
}
