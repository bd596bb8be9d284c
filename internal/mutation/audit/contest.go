package audit

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// maxRoundGap is the longest that a partial deletion may pause between two rounds, and still be one decision.
	maxRoundGap = 5 * time.Minute
	// maxNarrowLists is how many lists are named one by one to an import or to the log. Past it, whole relations are.
	maxNarrowLists = 64
)

// contest lets all of a record that is not being undone contest the rows that have been noted.
func (u *Undo) contest(ctx context.Context, r *change.Record, picked bool, round *deletion) error {
	if len(u.rows) == 0 {
		return nil
	}
	for _, f := range filtersOf(r) {
		if !picked || !within(f, u.selection.Filter) {
			u.contestMatches(r.Revision, f, round)
		}
	}
	if picked && u.selection.Filter == (tuple.Filter{}) {
		return nil
	}
	contestNamed := func(updates []tuple.Update) error {
		u.outdate(updates) // An import's are not in its record.
		for i := range updates {
			if !picked || !u.selection.Filter.Matches(updates[i].Key) {
				u.contestNamed(r.Revision, &updates[i])
			}
		}
		return nil
	}
	if r.Kind == change.Import {
		objects := map[end]bool{}
		for l := range u.listChanged {
			objects[end{Object: l.resource}] = true
		}
		return u.Replica.EachImported(ctx, r.Revision, coveringEnds(objects), contestNamed)
	}
	return contestNamed(r.Updates)
}

// filtersOf returns the filters of a record that may be a deletion. One with no author does not say, so if it sets
// nothing it may have had any filter.
func filtersOf(r *change.Record) []tuple.Filter {
	if r.Kind == change.Write && r.Author == "" && !slices.ContainsFunc(r.Updates, func(u tuple.Update) bool { return !u.Delete }) {
		return []tuple.Filter{{}}
	}
	return r.Filters()
}

func (u *Undo) contestNamed(revision tuple.Revision, update *tuple.Update) {
	if _, noted := u.listChanged[listOf(update.Key)]; noted {
		u.listChanged[listOf(update.Key)] = revision
	}
	if named := u.byKey[update.Key]; named != nil {
		named.superseded = revision
	}
	if update.Delete || update.Payload != (tuple.Payload{}) {
		u.demote(revision, update.Key)
		u.lift(revision, update.Key)
	}
}

// relatedChange returns the revision of a change to another relationship that contests an update of a row, or zero.
func (u *Undo) relatedChange(r *row, putsBack bool, followed map[list]bool, lost losses) (revision tuple.Revision) {
	if l := listOf(r.Key); followed[l.onAnyObject()] {
		revision = u.listChanged[l]
	}
	if putsBack {
		revision = max(revision, r.demoted, u.liftedFrom(r.Key), lost.against(r))
	}
	return revision
}

// list is one relation of one object, or of any object of a type if the id is empty.
type list struct {
	resource tuple.Object
	relation string
}

func listOf(k tuple.Key) list { return list{k.Resource, k.Relation} }

func (l list) onAnyObject() list { return list{tuple.Object{Type: l.resource.Type}, l.relation} }

// covering returns a few filters that match all of the lists.
func covering(lists map[list]bool) []tuple.Filter {
	filters := map[tuple.Filter]bool{}
	for l := range lists {
		if len(lists) > maxNarrowLists {
			l = l.onAnyObject()
		}
		filters[tuple.Filter{ResourceType: l.resource.Type, ResourceID: l.resource.ID, Relation: l.relation}] = true
	}
	return inOrder(maps.Keys(filters))
}

func inOrder(filters iter.Seq[tuple.Filter]) []tuple.Filter {
	return slices.SortedFunc(filters, func(a, b tuple.Filter) int { return strings.Compare(a.String(), b.String()) })
}

// followedIn returns the relations that an arrow follows.
func followedIn(s *schema.Schema) map[list]bool {
	followed := map[list]bool{}
	if s == nil {
		return followed
	}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			r.Expr.Walk(func(e *schema.Expr) {
				if e.Op == schema.OpArrow || e.Op == schema.OpArrowAll {
					followed[list{tuple.Object{Type: d.Name}, e.Name}] = true
				}
			})
		}
	}
	return followed
}

// request is what the rounds of a partial deletion have in common.
type request struct {
	author, metadata string
	filter           tuple.Filter
	limit            uint32
}

// deletion is a selected one, as of its latest round.
type deletion struct {
	revision tuple.Revision
	time     tuple.Time
}

// roundOf returns the deletion that a selected record is a round of, if any. A round outside the selection is a
// decision like any other.
func (u *Undo) roundOf(ctx context.Context, r *change.Record, picked bool) (*deletion, error) {
	if r.Filter == nil || !picked {
		return nil, nil
	}
	u.firstDeletion = cmp.Or(u.firstDeletion, r.Time)
	asked := request{strings.Clone(r.Author), string(r.Metadata), copyOfFilter(*r.Filter), r.RoundLimit}
	round := u.deletions[asked]
	if round != nil {
		continues, err := u.continues(ctx, r, round)
		if err != nil {
			return nil, err
		}
		if !continues {
			round = nil
		}
	}
	if round == nil {
		round = new(deletion)
		u.deletions[asked] = round
		u.sizeBytes += rowBytes + len(asked.metadata)
	}
	round.revision, round.time = r.Revision, r.Time
	return round, nil
}

// justBefore returns the snapshot after a deletion's last round, or nil if a record comes too late to be its next.
func (u *Undo) justBefore(ctx context.Context, r *change.Record, last *deletion) (*replica.Snapshot, error) {
	if r.Time.UTC().Sub(last.time.UTC()) > maxRoundGap {
		return nil, nil
	}
	return u.Replica.At(ctx, last.revision)
}

// continues reports whether a record is a deletion's next round: it soon removes something that the last round left.
// Any other with the same request is a new decision, such as an offboarding that is meant this time.
func (u *Undo) continues(ctx context.Context, r *change.Record, last *deletion) (bool, error) {
	then, err := u.justBefore(ctx, r, last)
	if then == nil || err != nil {
		return false, err
	}
	for page := range slices.Chunk(r.Updates, getRows) {
		keys := make([]tuple.Key, len(page))
		for i := range page {
			keys[i] = page[i].Key
		}
		states, err := u.Replica.Probe(ctx, then, keys)
		if err != nil || slices.ContainsFunc(states, func(state replica.Found) bool { return state.Exists }) {
			return err == nil, err
		}
	}
	return false, nil
}
