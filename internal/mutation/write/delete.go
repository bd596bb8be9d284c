package write

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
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
	After          tuple.Revision
	Metadata       []byte
	IdempotencyKey IdempotencyKey
}

// Deleted is the outcome of a deletion.
type Deleted struct {
	Revision tuple.Revision
	Count    int
	// Partial says that more relationships matched than were removed.
	Partial bool
}

// Flags join the count in the result that the log keeps of a deletion.
const (
	partialFlag = 1 << 31
	// expiringFlag says that some of the relationships might have expired between the read and the commit. It needs format.Level3.
	expiringFlag = 1 << 30
)

// Portable returns a deletion's result as another cluster can answer with it, which lacks the record to count again.
func Portable(result uint32) uint32 { return result &^ expiringFlag }

// Delete makes a deletion atomically.
func (w *Writer) Delete(ctx context.Context, d Deletion) (Deleted, error) {
	m := matches{filter: d.Filter, limit: d.Limit, held: budget.Part{Grant: budget.FromContext(ctx)}}
	if m.limit == 0 {
		m.limit = MaxDeleteCount
	}
	if d.After != 0 {
		m.after = w.endOf(ctx, d.After, d.Filter)
	}
	receipt, err := w.commit(ctx, d.IdempotencyKey.of(d.describe), func(a *attempt) error {
		if err := a.snap.Schema.CheckFilter(d.Filter); err != nil {
			return err
		}
		if d.Filter == (tuple.Filter{SubjectType: d.Filter.SubjectType, SubjectRelation: d.Filter.SubjectRelation, HasSubjectRelation: d.Filter.HasSubjectRelation}) {
			return withFilter(fault.New(codes.InvalidArgument, "INVALID_FILTER", "nothing was deleted: the filter has no subject id, so it matches "+
				"every subject of type %q; if that is meant, name a resource type too", d.Filter.SubjectType), "filter_", d.Filter)
		}
		if err := w.require(ctx, a, d.Preconditions); err != nil {
			return err
		}
		if err := m.find(ctx, w, a.snap); err != nil {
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
			// A partial deletion promises only that it removed these, and left one, so new matches are no conflict.
			a.restOn(m.next)
			for _, t := range m.found {
				a.proposal.Present = append(a.proposal.Present, t.Key)
			}
		}
		updates := make([]tuple.Update, len(m.found))
		for i, t := range m.found {
			updates[i] = tuple.Update{Tuple: tuple.Tuple{Key: t.Key}, Delete: true}
		}
		a.proposal.Body = change.Body{Kind: change.Write, Updates: updates, Metadata: d.Metadata, Filter: &d.Filter}
		a.proposal.Result = uint32(len(m.found))
		if m.more {
			a.proposal.Result |= partialFlag
		}
		if a.snap.Format >= format.Level3 && slices.ContainsFunc(m.found, func(t tuple.Tuple) bool { return t.Expires != 0 }) {
			a.proposal.Result |= expiringFlag
		}
		return nil
	})
	if err != nil {
		return Deleted{}, err
	}
	deleted := Deleted{Revision: receipt.Revision, Count: int(receipt.Result &^ (partialFlag | expiringFlag)), Partial: receipt.Result&partialFlag != 0}
	if receipt.Result&expiringFlag == 0 {
		return deleted, nil
	}
	switch count, err := w.recount(ctx, receipt.Revision); {
	case err == nil:
		deleted.Count = count
	case fault.From(err).Code != codes.OutOfRange: // A repeat may outlast the history.
		return Deleted{}, fault.Unavailable("the deletion was saved, but what it removed could not be counted: %v", err)
	}
	return deleted, nil
}

// recount returns how many of a deletion's relationships had not expired when it was committed.
//
// Rejecting the deletion instead would starve one whose matches expire all the time.
func (w *Writer) recount(ctx context.Context, revision tuple.Revision) (count int, _ error) {
	record, err := w.recordAt(ctx, revision)
	if err != nil {
		return 0, err
	}
	defer w.graph.Pin(revision - 1)()
	before, err := w.graph.At(ctx, revision-1)
	if err != nil {
		return 0, err
	}
	for page := range slices.Chunk(record.Updates, pageRows) {
		keys := make([]tuple.Key, len(page))
		for i := range page {
			keys[i] = page[i].Key
		}
		states, err := w.graph.Get(ctx, before, keys)
		if err != nil {
			return 0, err
		}
		for _, state := range states {
			if state.Exists && !state.Payload.ExpiredAt(record.Time) {
				count++
			}
		}
	}
	return count, nil
}

func (w *Writer) recordAt(ctx context.Context, revision tuple.Revision) (record change.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	first := func(records []change.Record) error {
		record = records[0]
		return errStop
	}
	err := w.log.Follow(ctx, revision-1, first)
	if errors.Is(err, change.ErrTrimmed) {
		err = w.log.Replay(ctx, revision-1, revision, first)
	}
	if errors.Is(err, errStop) {
		return record, nil
	}
	return record, err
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
func (m *matches) find(ctx context.Context, w *Writer, snap *replica.Snapshot) error {
	if m.follow(ctx, w, snap) && !m.more {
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

// follow applies the records since allAt, and reports whether it could.
func (m *matches) follow(ctx context.Context, w *Writer, snap *replica.Snapshot) bool {
	changed := map[tuple.Key]tuple.Update{}
	note := func(u tuple.Update) bool {
		if m.filter.Matches(u.Key) {
			changed[u.Key] = u
		}
		return len(changed) <= MaxDeleteCount
	}
	if !w.replay(ctx, m.allAt, snap, note) {
		return false
	}
	now := slices.DeleteFunc(m.found, func(t tuple.Tuple) bool { _, ok := changed[t.Key]; return ok })
	for _, u := range changed {
		if !u.Delete {
			now = append(now, u.Tuple)
		}
	}
	m.reset()
	for _, t := range now {
		if !t.ExpiredAt(snap.Time) && m.add(t) != nil {
			break
		}
	}
	return true
}

func (m *matches) add(t tuple.Tuple) error {
	m.sizeBytes += t.SizeBytes()
	if len(m.found) == m.limit || m.sizeBytes > MaxDeleteBytes {
		m.more, m.next = true, t
		return errStop
	}
	t.Context = "" // It may be large, and is not needed.
	m.found = append(m.found, t)
	return nil
}
