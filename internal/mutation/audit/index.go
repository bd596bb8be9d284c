package audit

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

// index finds rows by their keys, and by the filters of deletions.
//
// Each attempt at an undo first reads the deletions that were made during the last. If each of them took a pass over
// all the rows, then under steady deletions each attempt would be longer than the last, and none would commit.
type index struct {
	rows  []*row
	byKey map[tuple.Key]*row
	// byID has the rows under their resource's id and their subject's.
	byID map[string][]*row
	// sorted has the rows in order of their resource's id, once there are no more to add.
	sorted []*row
	// swept holds the filters without any id that have contested all the rows that they match.
	swept map[tuple.Filter]bool
}

func newIndex() index {
	return index{byKey: map[tuple.Key]*row{}, byID: map[string][]*row{}, swept: map[tuple.Filter]bool{}}
}

func (x *index) add(r *row) {
	x.rows, x.byKey[r.Key] = append(x.rows, r), r
	for _, id := range []string{r.Resource.ID, r.Subject.ID} {
		x.byID[id] = append(x.byID[id], r)
	}
	clear(x.swept)
}

// seal says that no more rows will be added.
func (x *index) seal() {
	x.sorted = slices.SortedFunc(slices.Values(x.rows), func(a, b *row) int { return strings.Compare(a.Resource.ID, b.Resource.ID) })
}

// contestMatches marks the rows that a deletion's filter matches, but for those that the deletion itself removed.
func (x *index) contestMatches(revision tuple.Revision, f tuple.Filter, round *deletion) {
	candidates := x.rows
	switch id, prefix := cmp.Or(f.ResourceID, f.SubjectID), f.ResourceIDPrefix; {
	case id != "":
		candidates = x.byID[id]
	case prefix != "" && x.sorted != nil:
		from := x.sorted[sort.Search(len(x.sorted), func(i int) bool { return x.sorted[i].Resource.ID >= prefix }):]
		candidates = from[:sort.Search(len(from), func(i int) bool { return !strings.HasPrefix(from[i].Resource.ID, prefix) })]
	case x.swept[f]:
		return
	case prefix == "" && round == nil && f != tuple.Filter{}:
		x.swept[copyOfFilter(f)] = true
	}
	for _, c := range candidates {
		if !c.leftBy(revision, round) && f.Matches(c.Key) {
			c.superseded = revision
		}
	}
}

// demote marks the rows with a key's object and subject.
func (x *index) demote(revision tuple.Revision, k tuple.Key) {
	candidates := x.byID[k.Resource.ID]
	if others := x.byID[k.Subject.ID]; len(others) < len(candidates) {
		candidates = others
	}
	for _, c := range candidates {
		if c.Resource == k.Resource && c.Subject == k.Subject {
			c.demoted = revision
		}
	}
}

// copyOfFilter returns a filter that does not hold a whole read of the log.
func copyOfFilter(f tuple.Filter) tuple.Filter {
	d := tuple.NewDecoder(string(tuple.AppendFilter(nil, f)))
	return d.Filter()
}
