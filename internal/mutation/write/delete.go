package write

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// One record names every relationship that a deletion removes, and every node applies it in one step.
// A larger one holds up other writes for seconds, and can cost a busy leader its place.
const (
	// MaxDeleteCount is the most relationships that one deletion removes.
	MaxDeleteCount = 100_000
	// MaxDeleteBytes bounds the total length of their names.
	MaxDeleteBytes = 8 << 20
)

// Deletion removes the relationships that match a filter.
type Deletion struct {
	Filter        tuple.Filter
	Preconditions []Precondition
	// Limit is the most that may be removed, or zero for as many as one record holds.
	Limit int
	// AllowPartial removes as many as the limit allows when more match. Otherwise that is an error.
	AllowPartial bool
	// After is the revision of the partial deletion that this one continues, or zero. It saves reading again
	// what that one passed over. The round that reaches the end starts over, so a complete one leaves no match.
	After tuple.Revision
	// AfterRound is that deletion's Round, if it is known. It then names the request in the place of After.
	AfterRound string
	// BeforeRestore is set if After is another cluster's, so that it only names the request.
	BeforeRestore  bool
	Metadata       []byte
	IdempotencyKey IdempotencyKey
	Admit          Admit
}

// Deleted is the outcome of a deletion.
type Deleted struct {
	Revision tuple.Revision
	Count    int
	// Partial says that more relationships matched than were removed.
	Partial bool
	// Round names a keyed deletion. Unlike its revision, that is the same for a repeat after a restore.
	Round string
}

// partialFlag joins the count in the result that the log keeps of a deletion.
const partialFlag = 1 << 31

// narrowLosses is how often a partial deletion may lose while it claims only its own rows. Its reservation then guards only
// those, and each attempt may take in newer ones. After that it claims its filter, so that all writes to that wait for it.
// A loss to a rival round does not count: many workers would each hold those writes back in turn.
const narrowLosses = 3

// Delete makes a deletion atomically.
func (w *Writer) Delete(ctx context.Context, d Deletion) (Deleted, error) {
	m := matches{filter: d.Filter, limit: d.Limit, held: budget.Part{Grant: budget.FromContext(ctx)}}
	if m.limit == 0 {
		m.limit = MaxDeleteCount
	}
	if d.After != 0 && !d.BeforeRestore {
		m.after = w.endOf(ctx, d.After, d.Filter)
	} else if d.AllowPartial {
		m.after = w.bookmarks.of(d.Filter)
	}
	last, losses := new(change.Proposal), 0
	prepare := func(a *attempt) error {
		if err := cmp.Or(d.Admit.check(a.snap.Schema), a.snap.Schema.CheckFilter(d.Filter)); err != nil {
			return err
		}
		if err := w.require(ctx, a, d.Preconditions); err != nil {
			return err
		}
		if err := m.find(ctx, &recap{Writer: w, to: a.snap, filters: []tuple.Filter{d.Filter}}); err != nil {
			return err
		}
		switch {
		case !m.more:
			a.proposal.Reads = append(a.proposal.Reads, d.Filter)
		case !d.AllowPartial:
			return withFilter(fault.New(codes.InvalidArgument, "TOO_MANY_RELATIONSHIPS_FOR_TRANSACTIONAL_DELETE",
				"nothing was deleted: more than %d relationships match %s; allow partial deletions and repeat the call until it is complete",
				len(m.found), d.Filter), "filter_", d.Filter).
				With("limit", strconv.Itoa(len(m.found))).With("filter_resource_type", d.Filter.ResourceType)
		default:
			// A partial deletion promises only that it removed these and left one, so new matches are no conflict.
			left, err := w.lastingWitness(ctx, a, d.Filter, m.next)
			if err != nil {
				return err
			}
			a.restOn(left)
			a.proposal.Result = partialFlag
			if m.hasMostOf(last.Updates) {
				losses++
			}
			if losses >= narrowLosses {
				a.proposal.Reads = append(a.proposal.Reads, d.Filter)
			}
		}
		updates := make([]tuple.Update, len(m.found))
		for i, t := range m.found {
			updates[i] = tuple.Update{Tuple: tuple.Tuple{Key: t.Key}, Delete: true}
			a.countMatch(t, m.more)
		}
		a.proposal.Body = change.Body{Kind: change.Write, Updates: updates, Metadata: d.Metadata, Filter: &d.Filter}
		if d.AllowPartial {
			a.proposal.RoundLimit = uint32(m.limit)
		}
		last = &a.proposal
		return nil
	}
	d.IdempotencyKey.hasCursor = d.After != 0
	receipt, err := w.commit(ctx, d.IdempotencyKey, d.describe, prepare)
	if errors.Is(err, change.ErrKeyReused) && d.AfterRound != "" { // Its first try may have had a cursor from before format.Level5.
		d.AfterRound = ""
		receipt, err = w.commit(ctx, d.IdempotencyKey, d.describe, prepare)
	}
	if err == nil && !last.Keyed() && len(last.Expiries) > 0 {
		receipt.Result, err = w.resultAt(ctx, last, receipt.Revision)
	}
	if err != nil {
		return Deleted{}, err
	}
	w.markEnd(&m)
	return Deleted{Revision: receipt.Revision, Count: int(receipt.Result &^ partialFlag), Partial: receipt.Result&partialFlag != 0, Round: d.IdempotencyKey.round()}, nil
}

// endOf returns where the partial deletion at a revision stopped, or the start if the log cannot say.
//
// A cursor names the deletion and not the place, because the answer to a repeat must be made from its receipt alone.
func (w *Writer) endOf(ctx context.Context, revision tuple.Revision, f tuple.Filter) replica.Cursor {
	record, err := w.recordAt(ctx, revision)
	if err != nil || len(record.Updates) == 0 {
		return ""
	}
	return w.graph.CursorAfter(f, record.Updates[len(record.Updates)-1].Key)
}

// A match takes matchBytes beyond its names, as a row, an update and a key. They are charged chargeRows at a time.
const matchBytes, chargeRows = 400, 32

// matches holds as many of a filter's matches as one deletion may remove.
type matches struct {
	filter tuple.Filter
	limit  int
	held   budget.Part
	// kept holds the relationships that are not to be removed, and so are no matches.
	kept map[tuple.Key]bool
	// after is where to look first.
	after replica.Cursor

	found     []tuple.Tuple
	sizeBytes int
	// more says that a further match did not fit, and next is that one.
	more bool
	next tuple.Tuple
	// allAt is the snapshot at which found was every match, or nil.
	allAt *replica.Snapshot
}

// find brings the matches to a snapshot: from the log if an earlier attempt found them all, else by a scan.
func (m *matches) find(ctx context.Context, r *recap) error {
	w, snap := r.Writer, r.to
	if m.follow(ctx, r) && !m.more {
		m.allAt = snap
		return nil
	}
	if m.after != "" {
		if err := m.scan(ctx, w, snap, m.after); err != nil || m.more {
			return err
		}
	}
	err := m.scan(ctx, w, snap, "")
	if err == nil && !m.more {
		m.allAt = snap
	}
	return err
}

// hasMostOf reports whether over half of an earlier attempt's rows are still among the matches.
func (m *matches) hasMostOf(earlier []tuple.Update) bool {
	gone := make(map[tuple.Key]bool, len(earlier))
	for _, u := range earlier {
		gone[u.Key] = true
	}
	for _, t := range m.found {
		delete(gone, t.Key)
	}
	return 2*len(gone) < len(earlier)
}

func (m *matches) reset() { m.found, m.sizeBytes, m.more, m.allAt = nil, 0, false, nil }

func (m *matches) scan(ctx context.Context, w *Writer, snap *replica.Snapshot, after replica.Cursor) error {
	m.reset()
	return w.eachAfter(ctx, snap, m.filter, after, min(m.limit+1, pageRows), func(t tuple.Tuple) error {
		if len(m.found)%chargeRows == chargeRows-1 {
			if err := m.held.Resize(ctx, len(m.found)*matchBytes+budget.Copies*m.sizeBytes); err != nil {
				return err
			}
		}
		return m.add(t)
	})
}

// recap reads the log between two attempts once, for all of a request's filters.
type recap struct {
	*Writer
	filters  []tuple.Filter
	from, to *replica.Snapshot
	// changed holds the last update of each relationship that a filter matches, or is nil if the log cannot say.
	changed map[tuple.Key]tuple.Update
}

func (r *recap) since(ctx context.Context, from *replica.Snapshot) map[tuple.Key]tuple.Update {
	if from == r.from {
		return r.changed
	}
	r.from, r.changed = from, map[tuple.Key]tuple.Update{}
	wanted := tuple.NewFilterSet(r.filters)
	note := func(u tuple.Update) bool {
		if wanted.Matches(&u.Key) {
			u.Tuple = detached(u.Tuple)
			r.changed[u.Key] = u
		}
		return len(r.changed) <= MaxDeleteCount
	}
	if !r.replay(ctx, from, r.to, r.filters, note) {
		r.changed = nil
	}
	return r.changed
}

// follow applies the records since allAt, and reports whether it could.
func (m *matches) follow(ctx context.Context, r *recap) bool {
	changed := r.since(ctx, m.allAt)
	if changed == nil {
		return false
	}
	now := slices.DeleteFunc(m.found, func(t tuple.Tuple) bool { _, ok := changed[t.Key]; return ok })
	for _, u := range changed {
		if !u.Delete && m.filter.Matches(u.Key) {
			now = append(now, u.Tuple)
		}
	}
	m.reset()
	for _, t := range now {
		if !t.ExpiredAt(r.to.Time) && m.add(t) != nil {
			break
		}
	}
	return true
}

func (m *matches) add(t tuple.Tuple) error {
	if m.kept[t.Key] {
		return nil
	}
	m.sizeBytes += t.SizeBytes()
	if len(m.found) == m.limit || m.sizeBytes > MaxDeleteBytes {
		m.more, m.next = true, detached(t)
		return errStop
	}
	m.found = append(m.found, detached(t))
	return nil
}

// detached copies what a write needs of a match, whose strings are parts of a page or a record with all its contexts.
func detached(t tuple.Tuple) tuple.Tuple {
	copied := tuple.NewDecoder(string(tuple.AppendKey(nil, t.Key)))
	return tuple.Tuple{Key: copied.Key(), Payload: tuple.Payload{Expires: t.Expires}}
}
