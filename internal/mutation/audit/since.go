package audit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// maxRoundGap is the longest that a partial deletion may pause between two rounds, and still be one decision.
	maxRoundGap = 5 * time.Minute
	// maxNarrowFilters is how many objects are named one by one to an import or to the log. Past it, whole relations are.
	maxNarrowFilters = 64
)

// list is one relation of one object.
type list struct {
	resource tuple.Object
	relation string
}

func listOf(k tuple.Key) list { return list{k.Resource, k.Relation} }

// covering returns a few filters that match all of the lists.
func covering(lists []list) []tuple.Filter {
	filters := map[tuple.Filter]bool{}
	for _, l := range lists {
		f := tuple.Filter{ResourceType: l.resource.Type, Relation: l.relation}
		if len(lists) <= maxNarrowFilters {
			f.ResourceID = l.resource.ID
		}
		filters[f] = true
	}
	return slices.SortedFunc(maps.Keys(filters), func(a, b tuple.Filter) int { return strings.Compare(a.String(), b.String()) })
}

// request is what the rounds of a partial deletion have in common.
type request struct {
	author, metadata string
	filter           tuple.Filter
}

func requestOf(r *change.Record) request {
	d := tuple.NewDecoder(string(tuple.AppendFilter(nil, *r.Filter))) // A copy, which does not hold a whole read of the log.
	return request{strings.Clone(r.Author), string(r.Metadata), d.Filter()}
}

// deletion is a selected one, as of its latest round.
type deletion struct {
	revision tuple.Revision
	time     tuple.Time
}

// follow reads the records up to a snapshot.
func (u *Undo) follow(ctx context.Context, to *replica.Snapshot) error {
	return u.replay(ctx, u.seen, to.Revision, func(r *change.Record) error {
		u.seen = r.Revision
		picked := u.selection.picks(r)
		switch {
		case isInherited(r), r.Kind == change.Schema && change.BeginsRestore(r.Text):
			return errInherited()
		case r.Kind == change.Schema && picked:
			u.Schemas = append(u.Schemas, change.Record{Revision: r.Revision, Time: r.Time, Body: change.Body{Kind: r.Kind, Author: strings.Clone(r.Author)}})
		case r.Kind != change.Write && r.Kind != change.Import, slices.Contains(u.written, r.Revision):
			return nil
		default:
			if err := u.read(ctx, r, picked); err != nil {
				return err
			}
		}
		if picked {
			u.First, u.Last = cmp.Or(u.First, r.Revision), r.Revision
		}
		return nil
	})
}

// read notes what a record changed within the selection, and lets the rest of it supersede what has been noted.
func (u *Undo) read(ctx context.Context, r *change.Record, picked bool) error {
	by, err := u.weigh(ctx, r, picked)
	if err == nil && picked {
		err = u.updates(ctx, r, u.selection.Filter, func(updates []tuple.Update) error { return u.note(ctx, r.Revision, by, updates) })
	}
	if err != nil || len(u.rows) == 0 || picked && u.selection.Filter == (tuple.Filter{}) {
		return err
	}
	supersede := func(updates []tuple.Update) error {
		for i := range updates {
			key := updates[i].Key
			if _, noted := u.listChanged[listOf(key)]; !noted || picked && u.selection.Filter.Matches(key) {
				continue
			}
			u.listChanged[listOf(key)] = r.Revision
			if named := u.byKey[key]; named != nil {
				named.superseded = r.Revision
			}
		}
		return nil
	}
	if r.Kind == change.Import {
		return u.Replica.EachImported(ctx, r.Revision, covering(slices.Collect(maps.Keys(u.listChanged))), supersede)
	}
	return supersede(r.Updates)
}

// weigh lets a deletion's filter supersede the rows that it would have removed, had they been there. It returns the
// selected deletion that the record is a round of, if any.
func (u *Undo) weigh(ctx context.Context, r *change.Record, picked bool) (*deletion, error) {
	if r.Filter == nil {
		return nil, nil
	}
	asked := requestOf(r)
	// A selection of some relationships undoes a wider deletion only in what it removed there. The decision stands.
	by, undone := u.deletions[asked], picked && within(*r.Filter, u.selection.Filter)
	if by != nil && !undone {
		continues, err := u.continues(ctx, r, by)
		if err != nil {
			return nil, err
		}
		if !continues {
			delete(u.deletions, asked)
			by = nil
		}
	}
	if by == nil && picked {
		by = new(deletion)
		u.deletions[asked] = by
		u.sizeBytes += rowBytes + len(asked.metadata)
	}
	if by != nil {
		by.revision, by.time = r.Revision, r.Time
	}
	if undone {
		return by, nil
	}
	candidates := u.rows
	if id := cmp.Or(r.Filter.ResourceID, r.Filter.SubjectID); id != "" {
		candidates = u.byID[id]
	}
	for _, c := range candidates {
		if (by == nil || c.deletion != by) && (!picked || !c.left.Exists) && r.Filter.Matches(c.Key) {
			c.superseded = r.Revision
		}
	}
	return by, nil
}

// continues reports whether a record is a deletion's next round: it soon removes something that the last round left.
// Any other with the same request is a new decision, such as an offboarding that is meant this time.
func (u *Undo) continues(ctx context.Context, r *change.Record, last *deletion) (bool, error) {
	if r.Time.UTC().Sub(last.time.UTC()) > maxRoundGap {
		return false, nil
	}
	then, err := u.Replica.At(ctx, last.revision)
	if err != nil {
		return false, err
	}
	for page := range slices.Chunk(r.Updates, getRows) {
		keys := make([]tuple.Key, len(page))
		for i := range page {
			keys[i] = page[i].Key
		}
		states, err := u.Replica.Get(ctx, then, keys)
		if err != nil || slices.ContainsFunc(states, func(state replica.Found) bool { return state.Exists }) {
			return err == nil, err
		}
	}
	return false, nil
}

func (u *Undo) note(ctx context.Context, revision tuple.Revision, by *deletion, updates []tuple.Update) error {
	for _, update := range updates {
		d := tuple.NewDecoder(string(tuple.AppendUpdate(nil, update))) // A copy, as in requestOf.
		update = d.Update()
		noted := u.byKey[update.Key]
		if noted == nil {
			noted = &row{Key: update.Key, first: revision, base: revision - 1}
			if len(u.rows) > 0 && u.selection.Author == "" {
				noted.base = u.rows[0].base // Nothing in between has named it.
			}
			u.rows, u.byKey[noted.Key] = append(u.rows, noted), noted
			for _, id := range []string{noted.Resource.ID, noted.Subject.ID} {
				u.byID[id] = append(u.byID[id], noted)
			}
			if _, known := u.listChanged[listOf(noted.Key)]; !known {
				u.listChanged[listOf(noted.Key)] = 0
			}
			u.sizeBytes += rowBytes + budget.Copies*(update.SizeBytes()+len(update.Context))
		}
		noted.left, noted.deletion = replica.Found{}, by
		if !update.Delete {
			noted.left = replica.Found{Exists: true, Payload: update.Payload}
		}
	}
	return u.held.Resize(ctx, u.sizeBytes)
}
