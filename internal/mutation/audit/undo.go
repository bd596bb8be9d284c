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
	rowBytes = 900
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
	// Superseded is the revision that has changed it since, if that is known and is the reason. Unfit is any other reason.
	Superseded tuple.Revision
	Unfit      error
}

// Undo puts each relationship that the selected writes changed back as it was before the first of them.
//
// It leaves one that any other write has named since, even if that changed nothing, and one that a later deletion's
// filter matches: those are decisions too, and undoing a deletion must not undo a revocation.
type Undo struct {
	*Trail
	selection Selection
	// Schemas lists the selected changes of the schema, which stay.
	Schemas []change.Record
	// seen is the last revision that has been read.
	seen tuple.Revision
	// rows lists the relationships that may need a write. byID has them under their resource's id and their subject's.
	rows  []*row
	byKey map[tuple.Key]*row
	byID  map[string][]*row

	held      budget.Part
	sizeBytes int
}

type row struct {
	tuple.Key
	// before is its state at revision base, and left what the selected writes made of it.
	before, left replica.Found
	base         tuple.Revision
	// deletion is the one that removed it, if that had a filter.
	deletion   *deletion
	superseded tuple.Revision
}

// deletion is the same for all the rounds of a partial one.
type deletion struct {
	author string
	filter tuple.Filter
}

// Prepare reads the selected writes, what they replaced, and what has happened up to a snapshot.
func (t *Trail) Prepare(ctx context.Context, head *replica.Snapshot, s Selection) (*Undo, error) {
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
	u := &Undo{Trail: t, selection: s, seen: after, byKey: map[tuple.Key]*row{}, byID: map[string][]*row{}, held: budget.Part{Grant: budget.FromContext(ctx)}}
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

// follow reads the records up to a snapshot.
func (u *Undo) follow(ctx context.Context, to *replica.Snapshot) error {
	return u.replay(ctx, u.seen, to.Revision, func(r *change.Record) error {
		switch u.seen = r.Revision; {
		case !u.selection.picks(r):
			u.supersede(r)
		case r.Kind == change.Schema:
			u.Schemas = append(u.Schemas, change.Record{Revision: r.Revision, Time: r.Time, Body: change.Body{Kind: r.Kind, Author: strings.Clone(r.Author)}})
		default:
			return u.updates(ctx, r, u.selection.Filter, func(updates []tuple.Update) error { return u.note(ctx, r, updates) })
		}
		return nil
	})
}

func (u *Undo) note(ctx context.Context, r *change.Record, updates []tuple.Update) error {
	var by *deletion
	if r.Filter != nil {
		d := tuple.NewDecoder(string(tuple.AppendFilter(nil, *r.Filter)))
		by = &deletion{strings.Clone(r.Author), d.Filter()}
	}
	for _, update := range updates {
		d := tuple.NewDecoder(string(tuple.AppendUpdate(nil, update))) // A copy, which does not hold a whole read of the log.
		update = d.Update()
		noted := u.byKey[update.Key]
		if noted == nil {
			noted = &row{Key: update.Key, base: r.Revision - 1}
			if len(u.rows) > 0 && u.selection.Author == "" {
				noted.base = u.rows[0].base // Nothing in between has named it.
			}
			u.rows, u.byKey[noted.Key] = append(u.rows, noted), noted
			for _, id := range []string{noted.Resource.ID, noted.Subject.ID} {
				u.byID[id] = append(u.byID[id], noted)
			}
			u.sizeBytes += rowBytes + budget.Copies*(update.SizeBytes()+len(update.Context))
		}
		if noted.left, noted.deletion = (replica.Found{}), by; !update.Delete {
			noted.left = replica.Found{Exists: true, Payload: update.Payload}
		}
	}
	return u.held.Resize(ctx, u.sizeBytes)
}

// supersede marks the rows that another record names. An import lists none, so its rows show only as a change of state.
func (u *Undo) supersede(r *change.Record) {
	for i := range r.Updates {
		if named := u.byKey[r.Updates[i].Key]; named != nil {
			named.superseded = r.Revision
		}
	}
	if r.Filter == nil {
		return
	}
	candidates, later := u.rows, deletion{r.Author, *r.Filter}
	if id := cmp.Or(r.Filter.ResourceID, r.Filter.SubjectID); id != "" {
		candidates = u.byID[id]
	}
	for _, c := range candidates {
		if (c.deletion == nil || *c.deletion != later) && r.Filter.Matches(c.Key) {
			c.superseded = r.Revision
		}
	}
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
	err := u.states(ctx, at, rows, func(r *row, now replica.Found) {
		wanted := unexpired(r.before)
		update := tuple.Update{Tuple: tuple.Tuple{Key: r.Key, Payload: wanted.Payload}, Delete: !wanted.Exists}
		switch unfit := at.Schema.CheckUpdate(update); {
		case now == wanted:
		case r.superseded != 0 || now != unexpired(r.left):
			todo.Skipped = append(todo.Skipped, Skip{Key: r.Key, Superseded: r.superseded})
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
		revision, err := u.Writer.Replace(ctx, metadata, func(at *replica.Snapshot) (_ []tuple.Update, err error) {
			if done, err = u.decide(ctx, at, part); err != nil {
				return nil, err
			}
			switch {
			case len(done.Skipped) > 0 && !allowed.Skips:
				return nil, errSkips
			case len(done.Updates) == 0:
				return nil, errNothingLeft
			}
			return done.Updates, nil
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
	return visit(Undoing{Skipped: preview.Skipped})
}
