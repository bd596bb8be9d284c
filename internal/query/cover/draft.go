package cover

import (
	"context"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/query/lookup"
)

// draft is a cover in the making. A resource is *named* if it is in the set of a listed leaf, and otherwise *ordinary*.
type draft struct {
	*call
	formula *formula
	// listed holds each leaf's resources, or nil. So a leaf that is listed is false on every ordinary resource.
	listed []*set
	// parents holds, for each leaf that goes through one of the application's relations, what it can come from.
	parents [][]parents
	cover   Cover
}

// parents are the objects by which a leaf holds on the resources that name them.
type parents struct {
	column
	// set is nil if they could not be listed.
	*set
	// suffices is set if the leaf surely holds on any resource that the application has under a true one.
	suffices bool
}

// column is one of the application's relations, for one type of subject.
type column struct{ relation, objectType string }

func newDraft(c *call) *draft {
	f := compile(&c.publicity, c.Type, &schema.Expr{Op: schema.OpRef, Name: c.Permission}, c.Through)
	return &draft{call: c, formula: f, listed: make([]*set, len(f.leaves)), parents: make([][]parents, len(f.leaves)), cover: Cover{Exact: true}}
}

func (d *draft) goesThrough(l leaf) bool { return slices.Contains(d.Through, l.name) }

// listGrants lists the covering leaves, or their parents.
func (d *draft) listGrants(ctx context.Context) (err error) {
	whole := func(o operand) (*set, error) {
		return d.list(ctx, o, allowance{links: math.MaxInt, ownLinks: math.MaxInt})
	}
	for i, l := range d.formula.leaves {
		switch {
		case err != nil || !l.covering:
		case d.goesThrough(l):
			d.parents[i], err = d.parentsOf(l, whole)
		default:
			d.listed[i], err = whole(l.operand)
		}
	}
	return err
}

// listOthers lists what may keep the permission from a resource under one of those parents.
//
// A ban on a parent is listed down to its resources. Leaving that parent out would not do, since one of them may have a second.
// The other operand of an intersection is not, since it probably holds on most of what is covered.
func (d *draft) listOthers(ctx context.Context) (err error) {
	count := 0
	for _, p := range slices.Concat(d.parents...) {
		count += len(p.ids)
	}
	links := max(d.sizes.maxBans, count*d.sizes.linksPerCheck)
	for i, l := range d.formula.leaves {
		if count == 0 || l.covering {
			continue
		}
		if d.goesThrough(l) {
			allowed := allowance{links: links, ownLinks: links}
			if l.hinders { // Its parents only narrow the cover. Those of an intersection make it exact.
				allowed.ownLinks = d.sizes.maxBans
			}
			d.parents[i], err = d.parentsOf(l, func(o operand) (*set, error) { return d.tryList(ctx, o, allowed) })
		}
		isWayTooLong := false
		if l.hinders && err == nil {
			d.listed[i], isWayTooLong, err = d.listFew(ctx, l.operand, d.sizes.maxBans)
		}
		if isWayTooLong && err == nil {
			count, err = d.nameAll(ctx, count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nameAll does without so many parents if the resources under them are few, since each of those can be decided by itself.
// It returns how many parents are left.
func (d *draft) nameAll(ctx context.Context, count int) (_ int, err error) {
	listed := slices.Clone(d.listed)
	for i, l := range d.formula.leaves {
		if l.covering && listed[i] == nil {
			if listed[i], _, err = d.listFew(ctx, l.operand, fewLinks); listed[i] == nil {
				return count, err
			}
		}
	}
	d.listed = listed
	clear(d.parents)
	return 0, nil
}

func (d *draft) parentsOf(l leaf, list func(operand) (*set, error)) (all []parents, err error) {
	for _, p := range probesOf(d.at.Schema, l.operand, d.Subject) {
		found := new(set)
		for _, id := range p.ids {
			found.raise(id, lookup.True)
		}
		if p.ids == nil {
			if found, err = list(p.from); err != nil {
				return nil, err
			}
		}
		all = append(all, parents{column{l.name, p.filter.SubjectType}, found, l.op != schema.OpArrowAll && isCopiedWhole(d.at.Schema, l.operand, p)})
	}
	return all, nil
}

// chooseParents covers the ordinary resources. It takes each parent of a covering leaf under which the permission may hold.
func (d *draft) chooseParents(ctx context.Context) error {
	var columns []column
	sources := map[column][]*set{}
	for i, l := range d.formula.leaves {
		for _, p := range d.parents[i] {
			if !l.covering || slices.Contains(sources[p.column], p.set) {
				continue
			}
			if sources[p.column] == nil {
				columns = append(columns, p.column)
			}
			sources[p.column] = append(sources[p.column], p.set)
		}
	}
	for _, col := range columns {
		ids := d.chooseIn(col, sources[col])
		if len(ids) > 0 {
			d.cover.Through = append(d.cover.Through, Through{col.relation, col.objectType, ids})
		}
		if err := d.charge(ctx, cap(ids)*stringBytes); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) chooseIn(col column, sources []*set) (ids []string) {
	anywhere, values := d.ordinaryTruths(), make([]lookup.Truth, len(d.listed))
	for n, source := range sources {
		ids = slices.Grow(ids, len(source.ids))
		for j, id := range source.ids {
			mayHold := func(s *set) bool { return s.of(id) != lookup.False }
			if source.truths[j] == lookup.False || slices.ContainsFunc(sources[:n], mayHold) {
				continue
			}
			for i := range values {
				d.tick()
				if values[i] = anywhere[i]; d.holdsUnder(i, col, source, j) {
					values[i] = lookup.True
				}
			}
			if d.admit(d.formula.root.evaluate(values)) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// ordinaryTruths returns the truth of each leaf on an ordinary resource, whatever its parents are.
func (d *draft) ordinaryTruths() []lookup.Truth {
	truths := make([]lookup.Truth, len(d.listed))
	for i, l := range d.formula.leaves {
		hasNoParents := d.goesThrough(l) && !slices.ContainsFunc(d.parents[i], func(p parents) bool { return !p.isEmpty() })
		if truths[i] = lookup.Unknown; d.listed[i] != nil || hasNoParents {
			truths[i] = lookup.False
		}
	}
	return truths
}

// holdsUnder reports whether a leaf surely holds on the resources under one parent, which has an index in a set.
func (d *draft) holdsUnder(leaf int, col column, source *set, index int) bool {
	for i := range d.parents[leaf] {
		p := &d.parents[leaf][i]
		if !p.suffices || p.column != col {
			continue
		}
		truth := source.truths[index]
		if p.set != source {
			truth = p.of(source.ids[index])
		}
		if truth == lookup.True {
			return true
		}
	}
	return false
}

// admit reports whether the cover must hold something of that truth, and notes if that makes it inexact.
func (d *draft) admit(truth lookup.Truth) bool {
	if truth == lookup.Unknown {
		d.cover.Exact = false
	}
	return truth != lookup.False
}

// decideNamed makes each named resource one of the ids, or an exception.
func (d *draft) decideNamed(ctx context.Context) (err error) {
	var named set
	for _, s := range d.listed {
		for j := 0; s != nil && j < len(s.ids); j++ {
			if d.tick(); s.truths[j] != lookup.False {
				named.add(s.ids[j])
			}
		}
	}
	for _, k := range d.assumed {
		if k.Resource.Type == d.Type && slices.Contains(d.Through, k.Relation) { // The application's copy lacks it.
			named.add(k.Resource.ID)
		}
	}
	sets, values := slices.Clone(d.listed), make([]lookup.Truth, len(d.listed))
	for i, l := range d.formula.leaves {
		if l.hinders && sets[i] == nil {
			if sets[i], err = d.listForDoubts(ctx, l.operand, len(named.ids)); err != nil {
				return err
			}
		}
	}
	for j, id := range named.ids {
		for i := range values {
			d.tick()
			values[i] = sets[i].of(id)
		}
		named.truths[j] = d.formula.root.evaluate(values)
	}
	if d.Subject.Type == d.Type && d.Subject.Relation != "" { // A userset is in itself, which the formula does not show.
		own, _ := named.add(d.Subject.ID)
		named.truths[own] = lookup.Unknown
	}
	if err := d.settle(ctx, schema.Member{Type: d.Type, Name: d.Permission}, named.ids, named.truths); err != nil {
		return err
	}
	for j, id := range named.ids {
		if d.admit(named.truths[j]) {
			d.cover.IDs = append(d.cover.IDs, id)
		} else if len(d.cover.Through) > 0 {
			d.cover.ExceptIDs = append(d.cover.ExceptIDs, id)
		}
	}
	return d.charge(ctx, len(named.ids)*(entryBytes+stringBytes))
}
