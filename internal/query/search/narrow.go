package search

import (
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// Short runs credit a climb only once they add up to climbPiece links, so that short checks make none.
	climbPiece = 64
	// A climb beyond groups earns one link for each climbShare of the descent. It is often in vain, as in a deep tree of pages.
	climbShare = 4
	// A check that has descended costlyDescent links which cannot be climbed asks the skeleton for the way up.
	costlyDescent = 1024
	// A check has at most maxScopes climbs beyond groups.
	maxScopes = 4
)

// narrowing is the subject's side of a check. Most subjects are in few sets, so thousands of links are better tested
// against those than followed, and a way that leads to none of them need not be taken.
type narrowing struct {
	groups climb
	// The first so many scopes are in use. None lies within an earlier one.
	scopes     [maxScopes]climb
	scopeCount int
	// unclimbable counts the links that have been descended to sets with no Scope, since the skeleton was last asked.
	unclimbable int
	// waysToGroups counts those that all searches have left.
	waysToGroups int
	// climbed holds the links of one vertex.
	climbed skeleton.Scratch
}

func (n *narrowing) forgetClimbs() {
	n.groups.reset(groupScope)
	for i := range n.scopeCount {
		n.scopes[i].reset(groupScope)
	}
	n.scopeCount, n.unclimbable, n.waysToGroups = 0, 0, 0
}

// scoped returns the climb that serves a scope, or nil.
func (n *narrowing) scoped(scope skeleton.Scope) *climb {
	for i := range n.scopeCount {
		if c := &n.scopes[i]; scope != 0 && scope&^c.scope == 0 {
			return c
		}
	}
	return nil
}

// rulesOut reports whether the subject is known not to be in a set.
func (r *Reader) rulesOut(s skeleton.Userset) bool {
	set, c := &r.Layout.Sets[s.Set], &r.groups
	if !set.Nested || !c.complete {
		c = r.scoped(set.Scope)
	}
	return c != nil && c.complete && c.lacks(r.Graph, s)
}

// RulesOut reports whether the subject is known not to be in a relation of an object. It needs Seek first.
func (r *Reader) RulesOut(v skeleton.Vertex, relation *plan.Relation) bool {
	return (r.groups.complete || r.scopeCount > 0) && r.Knows(relation) && r.rulesOut(skeleton.Userset{Vertex: v, Set: skeleton.SetIndex(relation.Index)})
}

// ClimbGroups goes on with the climb through groups for so many more links, and reports whether it is complete.
func (r *Reader) ClimbGroups(links int) bool { return r.goOn(&r.groups, links) }

// HasClimbed reports whether the climb through groups is complete.
func (r *Reader) HasClimbed() bool { return r.groups.complete }

// Reachable returns, in order, the objects of all the groups that the subject may be in. The climb must be complete.
func (r *Reader) Reachable() []skeleton.Vertex { return r.groups.objects() }

// boundOf is told of a run of links that each lead to some sets. It returns a complete climb that has reached every
// object where those may hold the subject, if that is shorter than the run.
func (r *Reader) boundOf(links int, targets ...skeleton.SetIndex) *climb {
	c := &r.groups
	isBounded := !slices.ContainsFunc(targets, func(to skeleton.SetIndex) bool { return !r.Layout.Sets[to].Bounded })
	if !isBounded || links <= r.firstEffort() || !r.goOn(c, links) || len(c.sets) >= links {
		c = r.payForClimb(links, targets...)
	}
	if c == nil || len(c.sets) >= links {
		return nil
	}
	r.Counts.Narrowings++
	return c
}

// payForClimb is told of links that the descent is to follow to some sets, or from them. That earns their climb
// some credit. It returns the climb once that is complete.
func (r *Reader) payForClimb(links int, sets ...skeleton.SetIndex) *climb {
	scope, areGroups := skeleton.Scope(0), true
	for _, index := range sets {
		set := &r.Layout.Sets[index]
		if set.Scope == 0 && !set.Nested {
			if r.unclimbable += links; r.unclimbable >= costlyDescent {
				r.unclimbable = 0
				r.AskToClimb(index)
			}
			return nil
		}
		scope, areGroups = scope|set.Scope, areGroups && set.Nested
	}
	c := &r.groups
	if !areGroups {
		if c = r.climbFor(scope); c == nil {
			return nil
		}
	}
	c.unpaid += links
	earned := c.unpaid
	if !areGroups {
		earned /= climbShare
	}
	if !c.complete && c.unpaid >= climbPiece && (c.begun || earned > r.subject.Count) {
		if r.goOn(c, earned) && !areGroups {
			r.Counts.Climbs++
		}
		c.unpaid = 0
	}
	if !c.complete {
		return nil
	}
	return c
}

// climbFor returns the climb that serves a scope, or a new one. It returns nil if the check can have no more.
func (r *Reader) climbFor(scope skeleton.Scope) *climb {
	c := r.scoped(scope)
	if c == nil && r.Climbs() && r.scopeCount < maxScopes {
		c, r.scopeCount = &r.scopes[r.scopeCount], r.scopeCount+1
		c.reset(scope)
	}
	return c
}

// readRun returns the links of one lane of a long record. If they lead to some targets, it may leave out those where
// the subject is in none of them.
func (r *Reader) readRun(into *skeleton.Scratch, record loaded, l skeleton.Lane, targets []skeleton.SetIndex) skeleton.Links {
	g := r.Graph
	chain, _ := into.OpenChain(record.words, record.at, math.MaxInt)
	run := into.Stored(record.words, chain.Record).Run(g, l)
	r.spend(chain.Walked() / skeleton.CopiedPerLink)
	links := run.Len() + chain.RunLen(g, l)
	if targets != nil && links > 0 {
		if c := r.boundOf(links, targets...); c != nil {
			r.spend(len(c.objects()))
			edits := into.SelectEdits(g, chain, r.Revision, l, c.objects())
			defer clear(edits)
			return into.Merge(into.Select(g, run, l, c.objects()), edits)
		}
	}
	r.spend(links / skeleton.CopiedPerLink)
	if edits := links - run.Len(); !r.affords(skeleton.GatheredBytes(edits) + run.ReadBytes(edits)) {
		return g.NoLinks()
	}
	edits := into.RunEdits(g, chain, r.Revision, l)
	defer clear(edits)
	return into.Merge(into.Decode(run), edits)
}

// LongRun returns the relationships of one kind of an object whose links are not Few. They last until the reader is reset.
// Unless the target is nil, it may leave out those whose far ends cannot have the subject in that. It then needs Seek first.
func (r *Reader) LongRun(v skeleton.Vertex, kind *plan.Kind, target *plan.Relation) skeleton.Links {
	var targets []skeleton.SetIndex
	if target != nil {
		targets = []skeleton.SetIndex{skeleton.SetIndex(target.Index)}
	}
	words, at := r.Entry(v, skeleton.Down)
	return r.readRun(&r.walked, loaded{words, at}, r.Layout.Kinds[kind.Index].Along[skeleton.Down], targets)
}

// Foresee is told of a few links that a walk is about to follow to a relation. It needs Seek first.
func (r *Reader) Foresee(run skeleton.Links, target *plan.Relation) {
	r.payForClimb(run.Len(), skeleton.SetIndex(target.Index))
	if run.Plain.Len() < 2 {
		return
	}
	// The walk would wait for the memory of each far end in turn.
	var some [skeleton.Overlap]skeleton.Userset
	count := min(run.Plain.Len(), skeleton.Overlap)
	for i := range count {
		some[i].Vertex = r.Graph.Target(run.Plain.At(i))
		prefetch.One(r.Graph.IDPlace(some[i].Vertex))
	}
	r.load(&r.loaded, some[:count], skeleton.Down)
}

// NarrowList returns the indices of those entries of a list's run whose far ends may have the subject in a relation, or
// false if all are to be followed. It needs Seek first.
func (r *Reader) NarrowList(run list.Run, target *plan.Relation) ([]int, bool) {
	return r.narrowList(run, r.boundOf(run.Len(), skeleton.SetIndex(target.Index)))
}

// NarrowListToGroups is NarrowList for any relations that are Bounded.
func (r *Reader) NarrowListToGroups(run list.Run) ([]int, bool) {
	if run.Len() <= r.firstEffort() || !r.ClimbGroups(run.Len()) || len(r.groups.sets) >= run.Len() {
		return nil, false
	}
	return r.narrowList(run, &r.groups)
}

func (r *Reader) narrowList(run list.Run, c *climb) ([]int, bool) {
	if c == nil {
		return nil, false
	}
	start := len(r.chosen)
	choose := func(id ident.ID) {
		if i, listed := run.Search(id); listed {
			r.chosen = append(r.chosen, i)
		}
	}
	for _, s := range c.sets {
		choose(r.Graph.ID(s.Vertex))
	}
	for _, id := range c.unnumbered {
		choose(id)
	}
	r.spend(len(c.sets) + len(c.unnumbered))
	slices.Sort(r.chosen[start:])
	return slices.Compact(r.chosen[start:]), true
}
