package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Allows implements Budget. A check that has used up its own links takes half of those that the batch has to spare.
func (c *checking) Allows(links int) bool {
	if c.budget -= links; c.budget < 0 {
		e := c.conditions.evaluator
		more := min(e.spareLinks/2, descentLinks-unsharedLinks)
		c.budget, e.spareLinks = c.budget+more, e.spareLinks-more
	}
	return c.budget >= 0
}

// Affords implements Budget. The links that a check may follow bound its memory.
func (*checking) Affords(int) bool { return true }

// readNarrowed returns those of a long record's links that may put the subject in a union, until another check is narrowed.
// If those are not few, it leaves the check undecided.
func (e *Evaluator) readNarrowed(c *checking, o *opened, u *union) skeleton.Links {
	mayNarrow := slices.ContainsFunc(u.actions(), func(a action) bool { return a&bounded != 0 })
	isQuick := c.subject.Count <= longRecord && c.Allows(1+c.subject.Count)
	if !mayNarrow || !isQuick || !e.climbFromSubject(c) {
		c.done = true
		return skeleton.Links{}
	}
	r := &e.narrower
	s, g := r.Scratch(), e.Graph
	chain, isOpen := s.OpenChain(o.words, o.at, descentLinks/2)
	if !isOpen || !c.Allows(chain.Walked()) {
		c.done = true
		return skeleton.Links{}
	}
	all, chosen := s.Stored(o.words, chain.Record), g.NoLinks()
	for i, a := range u.actions() {
		if a == 0 {
			continue
		}
		var links skeleton.Links
		var edits []skeleton.Edit
		l := skeleton.Lane(i)
		if run := all.Run(g, l); a&bounded != 0 {
			links, edits = s.Select(g, run, l, r.Reachable()), s.SelectEdits(g, chain, e.Revision, l, r.Reachable())
		} else if c.done = c.done || run.Len() > longRecord || !c.Allows(chain.RunLen(g, l)); !c.done {
			links, edits = s.Decode(run), s.RunEdits(g, chain, e.Revision, l)
		}
		links = s.Merge(links, edits)
		if clear(edits); links.Len() > 0 && c.spend(links.Len()) {
			chosen = s.Overlay(chosen, links)
		}
	}
	return chosen
}

// climbFromSubject reports whether the narrower has soon found all the sets that a check's subject may be in.
func (e *Evaluator) climbFromSubject(c *checking) bool {
	if e.narrowed == c { // What it has returned may still be in use.
		return e.narrower.HasClimbed()
	}
	c.subject.MergeEdits(&e.kept)
	e.narrowed = c
	e.narrower.Reset(e.View, c)
	e.narrower.SeekSubject(c.SubjectType, c.Subject, c.subject)
	return e.narrower.ClimbGroups(longRecord)
}
