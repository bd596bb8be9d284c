package audit

import (
	"context"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// end is a row's object or its subject. The log does not say which grant took the place of which, so a replacement
// of a row is any other that a selected change set, and that shares an end with it.
// A write that only extends two grants replaces neither. A write that shortens one and extends the other may.
type end struct {
	tuple.Object
	subject bool
}

func endsOf(k tuple.Key) [2]end { return [2]end{{k.Resource, false}, {k.Subject.Object, true}} }

// altered reports whether the selected writes left the row in place, with another condition or expiry.
func (r *row) altered() bool { return r.before.Exists && r.left.Exists && r.before != r.left }

// mayExceed reports whether a relationship with one payload may hold at some time, or for some request, where it would not with another.
func mayExceed(p, other tuple.Payload) bool {
	otherCondition := other.Caveat != "" && (p.Caveat != other.Caveat || p.Context != other.Context)
	outlasts := other.Expires != 0 && (p.Expires == 0 || p.Expires > other.Expires)
	return otherCondition || outlasts
}

// gained reports whether any of the selected changes may have let the row hold where it did not before them.
func (r *row) gained() bool {
	exceeds := func(p tuple.Payload) bool { return mayExceed(p, r.before.Payload) }
	return exceeds(r.left.Payload) || slices.ContainsFunc(r.earlier, exceeds)
}

// findReplacements lists the rows that may have taken the place of those which the selected writes removed or altered.
// If the selection has a filter they may lie outside it, so it reads the records after a revision again.
func (u *Undo) findReplacements(ctx context.Context, after tuple.Revision) error {
	for _, r := range u.rows {
		if !r.left.Exists || r.altered() {
			for _, e := range endsOf(r.Key) {
				u.vacated[e] = true
			}
		}
	}
	if u.selection.Filter != (tuple.Filter{}) && len(u.vacated) > 0 {
		err := u.replay(ctx, after, u.seen, func(r *change.Record) error {
			picked := u.selection.picks(r)
			if !u.decides(r, picked) {
				return nil
			}
			return u.followOutside(ctx, r, picked)
		})
		if err != nil {
			return err
		}
	}
	u.outside.seal()
	u.replacements = slices.DeleteFunc(slices.Concat(u.rows, u.outside.rows), func(r *row) bool { return !r.set || !u.fillsVacancy(r.Key) })
	return nil
}

func (u *Undo) fillsVacancy(k tuple.Key) bool {
	ends := endsOf(k)
	return u.vacated[ends[0]] || u.vacated[ends[1]]
}

// followOutside lets a record contest the replacements that lie outside the selection's filter, and add to them.
func (u *Undo) followOutside(ctx context.Context, r *change.Record, picked bool) error {
	if len(u.vacated) == 0 || (!picked && len(u.outside.rows) == 0) {
		return nil
	}
	for _, f := range filtersOf(r) {
		u.outside.contestMatches(r.Revision, f, nil)
	}
	visit := func(updates []tuple.Update) error {
		for _, update := range updates {
			if known := u.outside.byKey[update.Key]; known != nil {
				known.superseded = r.Revision
			} else if picked && grants(r, &update) && !u.selection.Filter.Matches(update.Key) && u.fillsVacancy(update.Key) {
				update.Payload = tuple.Payload{Expires: update.Expires}
				update = copyOf(update)
				u.outside.add(&row{Key: update.Key, set: true, left: replica.Found{Exists: true, Payload: update.Payload}, leftAt: r.Revision})
				u.sizeBytes += rowBytes + budget.Copies*update.SizeBytes()
			}
		}
		return u.held.Resize(ctx, u.sizeBytes)
	}
	if r.Kind == change.Import {
		return u.Replica.EachImported(ctx, r.Revision, coveringEnds(u.vacated), visit)
	}
	return visit(r.Updates)
}

// coveringEnds returns a few filters that match all the rows with one of the ends.
func coveringEnds(ends map[end]bool) []tuple.Filter {
	filters := map[tuple.Filter]bool{}
	for e := range ends {
		if len(ends) > maxNarrowLists {
			e.ID = ""
		}
		if e.subject {
			filters[tuple.Filter{SubjectType: e.Type, SubjectID: e.ID}] = true
		} else {
			filters[tuple.Filter{ResourceType: e.Type, ResourceID: e.ID}] = true
		}
	}
	return inOrder(maps.Keys(filters))
}

// losses has the ends of the replacements that no longer stand as the selected writes left them, each with a
// revision that shows it.
type losses struct {
	// Those of altered rows are apart, since one altered row replaces another only if it gained and the other lost.
	ofLimited, ofOthers map[end]tuple.Revision
	// ofWidened has up to two for each end, since no row replaces itself.
	ofWidened map[end][]loss
}

type loss struct {
	row      *row
	revision tuple.Revision
}

// lossesAt returns the replacements that have been contested or have expired, and those that the selected writes
// replaced in turn by such a one.
func (u *Undo) lossesAt(now tuple.Time) losses {
	l := losses{map[end]tuple.Revision{}, map[end]tuple.Revision{}, map[end][]loss{}}
	var news []end
	lose := func(r *row, revision tuple.Revision) {
		for _, e := range endsOf(r.Key) {
			news = append(news, e)
			switch {
			case !r.altered():
				l.ofOthers[e] = revision
			case !r.gained():
				l.ofLimited[e] = revision
			case len(l.ofWidened[e]) < 2:
				l.ofWidened[e] = append(l.ofWidened[e], loss{r, revision})
			}
		}
	}
	passing := map[end][]*row{}
	for _, r := range u.replacements {
		switch {
		case r.superseded != 0:
			lose(r, r.superseded)
		case r.left.Payload.ExpiredAt(now):
			lose(r, r.leftAt)
		case !r.left.Exists:
			for _, e := range endsOf(r.Key) {
				passing[e] = append(passing[e], r)
			}
		}
	}
	for ; len(news) > 0; news = news[1:] {
		for _, r := range passing[news[0]] {
			lose(r, l.against(r))
		}
		delete(passing, news[0])
	}
	return l
}

// against returns the revision of a loss that stands against putting a row back, or zero.
func (l losses) against(r *row) (revision tuple.Revision) {
	for _, e := range endsOf(r.Key) {
		revision = max(revision, l.ofOthers[e])
		if !r.left.Exists {
			revision = max(revision, l.ofLimited[e])
		}
		for _, widened := range l.ofWidened[e] {
			if widened.row != r && (!r.left.Exists || mayExceed(r.before.Payload, r.left.Payload)) {
				revision = max(revision, widened.revision)
			}
		}
	}
	return revision
}
