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
//   - is a deletion whose filter matches it, or is unknown, unless that is a selected round of the one that removed it;
//   - changes the same relation of the same object, and an arrow follows that relation, which says where the object is.
//
// Nor does it put one back if what the subject had in its place may have been lost, which is so if
//   - a selected change set another with the same object or subject, and that is contested in one of the first two
//     ways, or has expired, or was replaced in turn by such a one;
//   - a later change removes another relation of that subject on that object, or gives it a condition or an expiry;
//   - such a relation has expired.
//
// Nor does it if a later change does that to a ban on that object which may have covered the subject.
//
// A selection may also have only a part of a change, for which see FindRest.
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
	// index has the relationships that may need a write.
	index
	// listChanged has each row's list, with the last revision that changed it outside the selection, or zero.
	listChanged map[list]tuple.Revision
	// lifted has each row's object.
	lifted map[tuple.Object]*lifts
	// prepared is the bearing of the schema when the undo was prepared. The other adds every schema since the first row was changed.
	prepared bearing
	bearing
	// vacated has the ends of the rows that the selected writes removed or altered, and replacements the rows with
	// such an end that they set. outside indexes those of them that the selection's filter does not match.
	vacated      map[end]bool
	replacements []*row
	outside      index
	// deletions holds the last selected one of each request, and firstDeletion is the time of the first of all.
	deletions     map[request]*deletion
	firstDeletion tuple.Time

	held      budget.Part
	sizeBytes int
}

// Matched reports whether the selected writes named any relationship that the selection's filter matches.
func (u *Undo) Matched() bool { return len(u.rows) > 0 }

type row struct {
	tuple.Key
	// before is its state at revision base, and left what the selected writes made of it, at leftAt.
	before, left replica.Found
	base, leftAt tuple.Revision
	// earlier holds the payloads that selected changes gave it before the last.
	earlier []tuple.Payload
	// now is its state at the last revision that has been read, if current is set. Any record that names it clears that.
	now     replica.Found
	current bool
	// set says that a selected change set it, even if another then removed it.
	set bool
	// deletion is the one that removed it, if that had a filter.
	deletion *deletion
	// superseded is a revision that has since decided about it, and demoted one that has removed or limited another role of its subject on its object.
	superseded, demoted tuple.Revision
	// roles are those that it had at namedAt, the time of the first selected change to it, whose revision is firstAt.
	roles   []role
	firstAt tuple.Revision
	namedAt tuple.Time
}

func (r *row) key() tuple.Key { return r.Key }

// leftBy reports whether a record is the selected one that last named the row, or a round of the same deletion.
func (r *row) leftBy(revision tuple.Revision, round *deletion) bool {
	return r.leftAt == revision || (round != nil && r.deletion == round)
}

// Prepare reads the selected writes, what they replaced, and what has happened up to a snapshot.
// The metadata must be the same whenever the selection is.
func (t *Trail) Prepare(ctx context.Context, head *replica.Snapshot, s Selection, metadata []byte) (*Undo, error) {
	if s.namesInherited() {
		return nil, errInherited()
	}
	after, whole, err := t.start(ctx, s)
	if err == nil && !whole {
		err = errForgotten()
	}
	if err == nil {
		err = t.checkPeriod(ctx, head, &s)
	}
	if err != nil {
		return nil, err
	}
	if s.Last == 0 || s.Last > head.Revision {
		s.Last = head.Revision
	}
	u := &Undo{
		Trail: t, selection: s, metadata: metadata, seen: after, held: budget.Part{Grant: budget.FromContext(ctx)},
		index: newIndex(), outside: newIndex(), lifted: map[tuple.Object]*lifts{}, prepared: bearingIn(head.Schema), bearing: bearingIn(head.Schema),
		listChanged: map[list]tuple.Revision{}, vacated: map[end]bool{}, deletions: map[request]*deletion{},
	}
	if err := u.follow(ctx, head); err != nil {
		return nil, err
	}
	if err := u.recall(ctx); err != nil {
		return nil, err
	}
	u.seal()
	if err := u.findReplacements(ctx, after); err != nil {
		return nil, err
	}
	if err := u.findRoles(ctx); err != nil {
		return nil, err
	}
	// An object's grants and bans then come back together, even in parts.
	slices.SortStableFunc(u.rows, func(a, b *row) int {
		return cmp.Or(strings.Compare(a.Resource.Type, b.Resource.Type), strings.Compare(a.Resource.ID, b.Resource.ID))
	})
	return u, nil
}

func eachState[Row interface{ key() tuple.Key }](ctx context.Context, u *Undo, at *replica.Snapshot, rows []Row, visit func(Row, replica.Found)) error {
	defer u.Replica.Pin(at.Revision)()
	for page := range slices.Chunk(rows, getRows) {
		keys := make([]tuple.Key, len(page))
		for i, r := range page {
			keys[i] = r.key()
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

// refresh reads the rows that have been named since they were last read. An attempt that read all of them could
// outlast its reservation, and then none would commit.
func (u *Undo) refresh(ctx context.Context, at *replica.Snapshot, rows []*row) error {
	outdated := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.current })
	return eachState(ctx, u, at, outdated, func(r *row, now replica.Found) {
		r.current = true
		switch now { // An equal state shares the text that is held already.
		case r.left:
			r.now = r.left
		case r.before:
			r.now = r.before
		default:
			r.now = now
			u.sizeBytes += budget.Copies * len(now.Payload.Context)
		}
	})
}

// decide returns what to do about some rows at a snapshot.
func (u *Undo) decide(ctx context.Context, at *replica.Snapshot, rows []*row) (todo Undoing, _ error) {
	if !u.prepared.judgesBansAs(bearingIn(at.Schema)) {
		return todo, fault.New(codes.Aborted, "", "the undo stopped, since the schema's bans or arrows changed while it ran; run it again")
	}
	if err := u.follow(ctx, at); err != nil {
		return todo, err
	}
	if err := u.refresh(ctx, at, rows); err != nil {
		return todo, err
	}
	unexpired := func(state replica.Found) replica.Found {
		if state.Payload.ExpiredAt(at.Time) {
			return replica.Found{}
		}
		return state
	}
	lapsed, err := u.withLapsedRoles(ctx, at, rows)
	if err != nil {
		return todo, err
	}
	lost := u.lossesAt(at.Time)
	for _, r := range rows {
		now, wanted := unexpired(r.now), unexpired(r.before)
		update := tuple.Update{Tuple: tuple.Tuple{Key: r.Key, Payload: wanted.Payload}, Delete: !wanted.Exists}
		related, unfit := u.relatedChange(r, wanted.Exists, u.followed, lost), at.Schema.CheckUpdate(update)
		if wanted.Exists && lapsed[r] {
			related = max(related, r.leftAt)
		}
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
	}
	return todo, nil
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
			return done.Updates, u.groundsOf(part, done.Updates, at.Schema), nil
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
