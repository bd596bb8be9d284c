package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// rowBytes is what an undo holds for each relationship beyond its text: as a row, in the indexes, and as an update.
	rowBytes = 1000
	// getRows is how many relationships are looked up at once. They are charged only afterwards, and may have large contexts.
	getRows = 512
	// maxGroundsBytes bounds the names of the rows that a write depends on and does not update. The rest go by their lists.
	maxGroundsBytes = 1 << 20
)

// Undoing is what an undo has written at a revision or, if that is zero, what it would write.
type Undoing struct {
	Revision tuple.Revision
	Updates  []tuple.Update
	Skipped  []Skip
}

// Skip is a relationship that an undo leaves as it is.
type Skip struct {
	tuple.Key
	// Superseded is the revision that has decided about it since or, if Related is set, about a relationship that it
	// goes with. Unfit is any other reason.
	Superseded tuple.Revision
	Related    bool
	Unfit      error
}

// Undo puts each relationship that the selected writes changed back as it was before the first of them.
//
// Whatever has happened since, outside the selection, is a decision too, and undoing a deletion must not undo a
// revocation. So it leaves a relationship that is contested, which is so if a later change
//   - names it, even if that changed nothing;
//   - is a deletion whose filter matches it, or is unknown, unless that is the next round of the one that removed it;
//   - changes the same relation of the same object, and an arrow follows that relation, which says where the object is;
//   - removes one that the selected writes put in its place, with another object, relation or subject.
type Undo struct {
	*Trail
	selection Selection
	// metadata marks the undo's own writes.
	metadata []byte
	// First and Last are the revisions of the first and the last selected write, or zero if there is none.
	First, Last tuple.Revision
	// Schemas lists the selected changes of the schema, which stay.
	Schemas []change.Record
	// seen is the last revision that has been read.
	seen tuple.Revision
	// rows lists the relationships that may need a write. byID has them under their resource's id and their subject's.
	rows  []*row
	byKey map[tuple.Key]*row
	byID  map[string][]*row
	// listChanged has each row's list, with the last revision that changed it outside the selection, or zero.
	listChanged map[list]tuple.Revision
	// withdrawn has the stems of the rows that the selected writes set, with the revision that has since removed them.
	withdrawn map[tuple.Key]tuple.Revision
	// deletions holds the selected ones that may yet have another round.
	deletions map[request]*deletion

	held      budget.Part
	sizeBytes int
}

type row struct {
	tuple.Key
	// before is its state at revision base, and left what the selected writes made of it, at leftAt.
	before, left replica.Found
	base, leftAt tuple.Revision
	// deletion is the one that removed it, if that had a filter.
	deletion   *deletion
	superseded tuple.Revision
}

// Prepare reads the selected writes, what they replaced, and what has happened up to a snapshot.
// The metadata must be the same whenever the selection is.
func (t *Trail) Prepare(ctx context.Context, head *replica.Snapshot, s Selection, metadata []byte) (*Undo, error) {
	after, whole, err := t.start(ctx, s)
	if err == nil && !whole {
		err = errForgotten()
	}
	if err != nil {
		return nil, err
	}
	if s.Last == 0 || s.Last > head.Revision {
		s.Last = head.Revision
	}
	u := &Undo{
		Trail: t, selection: s, metadata: metadata, seen: after, held: budget.Part{Grant: budget.FromContext(ctx)},
		byKey: map[tuple.Key]*row{}, byID: map[string][]*row{},
		listChanged: map[list]tuple.Revision{}, withdrawn: map[tuple.Key]tuple.Revision{}, deletions: map[request]*deletion{},
	}
	if err := u.follow(ctx, head); err != nil {
		return nil, err
	}
	if err := u.recall(ctx); err != nil {
		return nil, err
	}
	// An object's grants and bans then come back together, even in parts.
	slices.SortStableFunc(u.rows, func(a, b *row) int {
		return cmp.Or(strings.Compare(a.Resource.Type, b.Resource.Type), strings.Compare(a.Resource.ID, b.Resource.ID))
	})
	return u, nil
}

func (u *Undo) states(ctx context.Context, at *replica.Snapshot, rows []*row, visit func(*row, replica.Found)) error {
	defer u.Replica.Pin(at.Revision)()
	for page := range slices.Chunk(rows, getRows) {
		keys := make([]tuple.Key, len(page))
		for i, r := range page {
			keys[i] = r.Key
		}
		found, err := u.Replica.Get(ctx, at, keys)
		if err != nil {
			return err
		}
		for i, r := range page {
			visit(r, found[i])
		}
		if err := u.held.Resize(ctx, u.sizeBytes); err != nil {
			return err
		}
	}
	return nil
}

// decide returns what to do about some rows at a snapshot.
func (u *Undo) decide(ctx context.Context, at *replica.Snapshot, rows []*row) (todo Undoing, _ error) {
	if err := u.follow(ctx, at); err != nil {
		return todo, err
	}
	unexpired := func(state replica.Found) replica.Found {
		if state.Payload.ExpiredAt(at.Time) {
			return replica.Found{}
		}
		return state
	}
	followed := followedIn(at.Schema)
	err := u.states(ctx, at, rows, func(r *row, now replica.Found) {
		wanted := unexpired(r.before)
		update := tuple.Update{Tuple: tuple.Tuple{Key: r.Key, Payload: wanted.Payload}, Delete: !wanted.Exists}
		related, unfit := u.relatedChange(r, followed), at.Schema.CheckUpdate(update)
		switch {
		case now == wanted:
		case r.superseded != 0 || now != unexpired(r.left):
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Superseded: r.superseded})
		case related != 0:
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Superseded: related, Related: true})
		case unfit != nil:
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Unfit: unfit})
		default:
			todo.Updates = append(todo.Updates, update)
		}
	})
	return todo, err
}

// Preview returns what the undo would do at the snapshot that it was prepared at.
func (u *Undo) Preview(ctx context.Context, head *replica.Snapshot) (Undoing, error) {
	return u.decide(ctx, head, u.rows)
}

var (
	errNothingLeft = errors.New("there is nothing left to undo")
	errSkips       = errors.New("a relationship has been superseded since the preview")
)

// Allowed says in which ways an undo may be less than whole. Either can bring back a grant without its ban.
type Allowed struct{ Parts, Skips bool }

// Apply makes the updates of a preview, unless they have been superseded since, and visits each write and what it skips.
func (u *Undo) Apply(ctx context.Context, preview Undoing, allowed Allowed, visit func(Undoing) error) error {
	refuse := func(skipped []Skip) error {
		return cmp.Or(visit(Undoing{Skipped: skipped}), error(fault.New(codes.FailedPrecondition, "",
			"the undo stopped at %d relationships that it cannot put back. If one is a ban, grants would return without it; "+
				"allow that with --allow-skips", len(skipped))))
	}
	if len(preview.Skipped) > 0 && !allowed.Skips {
		return refuse(preview.Skipped)
	}
	parts := u.partsOf(preview.Updates)
	if len(parts) > 1 && !allowed.Parts {
		return fault.New(codes.InvalidArgument, "", "nothing was undone: %d relationships need %d writes, and checks would see each as it is made; "+
			"allow that with --in-parts", len(preview.Updates), len(parts))
	}
	for _, part := range parts {
		var done Undoing
		revision, err := u.Writer.Replace(ctx, u.metadata, func(at *replica.Snapshot) (_ []tuple.Update, _ []tuple.Filter, err error) {
			if done, err = u.decide(ctx, at, part); err != nil {
				return nil, nil, err
			}
			switch {
			case len(done.Skipped) > 0 && !allowed.Skips:
				return nil, nil, errSkips
			case len(done.Updates) == 0:
				return nil, nil, errNothingLeft
			}
			return done.Updates, groundsOf(part, done.Updates, followedIn(at.Schema)), nil
		})
		if errors.Is(err, errSkips) {
			return refuse(done.Skipped)
		}
		if err != nil && !errors.Is(err, errNothingLeft) {
			return err
		}
		done.Revision = revision
		if err := visit(done); err != nil {
			return err
		}
	}
	if len(parts) == 0 {
		return visit(Undoing{Skipped: preview.Skipped})
	}
	return nil
}

// partsOf divides all the rows so that each part's updates fit a write. There is no part if there is no update.
func (u *Undo) partsOf(updates []tuple.Update) (parts [][]*row) {
	if len(updates) == 0 {
		return nil
	}
	start, count, sizeBytes := 0, 0, 0
	for i, r := range u.rows {
		if len(updates) == 0 || updates[0].Key != r.Key {
			continue
		}
		size := updates[0].SizeBytes() + len(updates[0].Context)
		if count == write.MaxDeleteCount || sizeBytes+size > write.MaxDeleteBytes {
			parts = append(parts, u.rows[start:i])
			start, count, sizeBytes = i, 0, 0
		}
		updates, count, sizeBytes = updates[1:], count+1, sizeBytes+size
	}
	return append(parts, u.rows[start:])
}

// groundsOf returns filters for all that the updates of some rows depend on: those rows, even the ones that need no
// update, and the lists that arrows follow.
func groundsOf(rows []*row, updates []tuple.Update, followed map[list]bool) (grounds []tuple.Filter) {
	lists, sizeBytes := map[list]bool{}, 0
	for _, r := range rows {
		l, updated := listOf(r.Key), len(updates) > 0 && updates[0].Key == r.Key
		if updated {
			updates = updates[1:]
		} else {
			sizeBytes += tuple.Tuple{Key: r.Key}.SizeBytes()
		}
		exact := updated || sizeBytes <= maxGroundsBytes
		if exact {
			grounds = append(grounds, r.Filter())
		}
		if !exact || updated && followed[l.onAnyObject()] {
			lists[l] = true
		}
	}
	return append(grounds, covering(lists)...)
}
