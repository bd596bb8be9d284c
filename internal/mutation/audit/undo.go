package audit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// rowBytes is what an undo holds for each relationship beyond its text: as a row, in the indexes, and as an update.
	rowBytes = 1000
	// getRows is how many relationships are looked up at once.
	getRows = 4096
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
	// Superseded is the revision that has decided about it since: about it alone or, if Sibling is set, about another
	// relationship of the same object and relation. Unfit is any other reason.
	Superseded tuple.Revision
	Sibling    bool
	Unfit      error
}

// Undo puts each relationship that the selected writes changed back as it was before the first of them.
//
// It leaves one that any other write has named since, even if that changed nothing, and one that a later deletion's
// filter matches: those are decisions too, and undoing a deletion must not undo a revocation. A relation that an arrow
// follows says where an object is, so any later change to it on that object is a decision about all its relationships.
type Undo struct {
	*Trail
	selection Selection
	// First and Last are the revisions of the first and the last selected change, or zero if there is none.
	First, Last tuple.Revision
	// Schemas lists the selected changes of the schema, which stay.
	Schemas []change.Record
	// seen is the last revision that has been read.
	seen tuple.Revision
	// written lists the undo's own records.
	written []tuple.Revision
	// rows lists the relationships that may need a write. byID has them under their resource's id and their subject's.
	rows  []*row
	byKey map[tuple.Key]*row
	byID  map[string][]*row
	// listChanged has each row's list, with the last revision that changed it outside the selection, or zero.
	listChanged map[list]tuple.Revision
	// deletions holds the selected ones that may yet have another round.
	deletions map[request]*deletion

	held      budget.Part
	sizeBytes int
}

type row struct {
	tuple.Key
	// before is its state at revision base, and left what the selected writes made of it.
	before, left replica.Found
	base         tuple.Revision
	// first is the first selected write that named it.
	first tuple.Revision
	// deletion is the one that removed it, if that had a filter.
	deletion   *deletion
	superseded tuple.Revision
}

// Prepare reads the selected writes, what they replaced, and what has happened up to a snapshot.
func (t *Trail) Prepare(ctx context.Context, head *replica.Snapshot, s Selection) (*Undo, error) {
	if s.FirstInherited != 0 || s.LastInherited != 0 {
		return nil, errInherited()
	}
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
		Trail: t, selection: s, seen: after, held: budget.Part{Grant: budget.FromContext(ctx)},
		byKey: map[tuple.Key]*row{}, byID: map[string][]*row{}, listChanged: map[list]tuple.Revision{}, deletions: map[request]*deletion{},
	}
	if err := u.follow(ctx, head); err != nil {
		return nil, err
	}
	for rest := u.rows; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].base == rest[0].base {
			n++
		}
		if err := u.recall(ctx, rest[:n]); err != nil {
			return nil, err
		}
		rest = rest[n:]
	}
	// An object's grants and bans then come back together, even in parts.
	slices.SortStableFunc(u.rows, func(a, b *row) int {
		return cmp.Or(strings.Compare(a.Resource.Type, b.Resource.Type), strings.Compare(a.Resource.ID, b.Resource.ID))
	})
	return u, nil
}

// recall reads what rows with the same base were.
func (u *Undo) recall(ctx context.Context, rows []*row) error {
	base, err := u.Replica.At(ctx, rows[0].base)
	if err != nil {
		return err
	}
	return u.states(ctx, base, rows, func(r *row, state replica.Found) {
		r.before = state
		u.sizeBytes += budget.Copies * len(state.Payload.Context)
	})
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
		switch unfit := at.Schema.CheckUpdate(update); {
		case now == wanted:
		case r.superseded != 0 || now != unexpired(r.left):
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Superseded: r.superseded})
		case followed.has(r.Key) && u.listChanged[listOf(r.Key)] >= r.first:
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Superseded: u.listChanged[listOf(r.Key)], Sibling: true})
		case unfit != nil:
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Unfit: unfit})
		default:
			todo.Updates = append(todo.Updates, update)
		}
	})
	return todo, err
}

// relations is a set of types and their relations.
type relations map[[2]string]bool

func (rs relations) has(k tuple.Key) bool { return rs[[2]string{k.Resource.Type, k.Relation}] }

// followedIn returns the relations that an arrow follows.
func followedIn(s *schema.Schema) relations {
	followed := relations{}
	if s == nil {
		return followed
	}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			r.Expr.Walk(func(e *schema.Expr) {
				if e.Op == schema.OpArrow || e.Op == schema.OpArrowAll {
					followed[[2]string{d.Name, e.Name}] = true
				}
			})
		}
	}
	return followed
}

// siblingsOf returns filters for the other relationships on which updates depend.
func siblingsOf(updates []tuple.Update, s *schema.Schema) []tuple.Filter {
	followed, lists := followedIn(s), map[list]bool{}
	for i := range updates {
		if followed.has(updates[i].Key) {
			lists[listOf(updates[i].Key)] = true
		}
	}
	return covering(slices.Collect(maps.Keys(lists)))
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
func (u *Undo) Apply(ctx context.Context, preview Undoing, allowed Allowed, metadata []byte, visit func(Undoing) error) error {
	refuse := func(skipped []Skip) error {
		return cmp.Or(visit(Undoing{Skipped: skipped}), error(fault.New(codes.FailedPrecondition, "",
			"the undo stopped at %d relationships that it cannot put back. If one is a ban, grants would return without it; "+
				"allow that with --allow-skips", len(skipped))))
	}
	if len(preview.Skipped) > 0 && !allowed.Skips {
		return refuse(preview.Skipped)
	}
	var parts [][]*row
	sizeBytes := 0
	for _, update := range preview.Updates {
		size := update.SizeBytes() + len(update.Context)
		if sizeBytes += size; len(parts) == 0 || len(parts[len(parts)-1]) == write.MaxDeleteCount || sizeBytes > write.MaxDeleteBytes {
			parts, sizeBytes = append(parts, nil), size
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], u.byKey[update.Key])
	}
	if len(parts) > 1 && !allowed.Parts {
		return fault.New(codes.InvalidArgument, "", "nothing was undone: %d relationships need %d writes, and checks would see each as it is made; "+
			"allow that with --in-parts", len(preview.Updates), len(parts))
	}
	for _, part := range parts {
		var done Undoing
		revision, err := u.Writer.Replace(ctx, metadata, func(at *replica.Snapshot) (_ []tuple.Update, _ []tuple.Filter, err error) {
			if done, err = u.decide(ctx, at, part); err != nil {
				return nil, nil, err
			}
			switch {
			case len(done.Skipped) > 0 && !allowed.Skips:
				return nil, nil, errSkips
			case len(done.Updates) == 0:
				return nil, nil, errNothingLeft
			}
			return done.Updates, siblingsOf(done.Updates, at.Schema), nil
		})
		if errors.Is(err, errSkips) {
			return refuse(done.Skipped)
		}
		if err != nil && !errors.Is(err, errNothingLeft) {
			return err
		}
		done.Revision, u.written = revision, append(u.written, revision)
		if err := visit(done); err != nil {
			return err
		}
	}
	return visit(Undoing{Skipped: preview.Skipped})
}
