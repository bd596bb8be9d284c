package home

import (
	"context"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/subproblem"
)

const (
	// A home declines a search of over mostLinks.
	mostLinks = 1 << 22
	// After quickLinks, which take about one slice, a search is long: it gives way to checks, and its key is charged.
	quickLinks = 1 << 14
)

// searchers holds those that are idle. A long search keeps its searcher while it gives way, so some are for quick ones alone.
type searchers struct{ any, quick chan *subproblem.Searcher }

func newSearchers(each int) searchers {
	s := searchers{make(chan *subproblem.Searcher, each), make(chan *subproblem.Searcher, each)}
	for range each {
		s.any <- new(subproblem.Searcher)
		s.quick <- new(subproblem.Searcher)
	}
	return s
}

// run calls search with a searcher, unless the budget's context ends first. If that was for quick searches and this one
// has proved long, it calls search again with another.
func (s searchers) run(budget *searchBudget, search func(*subproblem.Searcher)) {
	using := func(idle chan *subproblem.Searcher) {
		select {
		case searcher := <-idle:
			defer func() { idle <- searcher }()
			search(searcher)
		case <-budget.ctx.Done():
		}
	}
	if budget.mustBeQuick = len(s.any) == 0; budget.mustBeQuick {
		if using(s.quick); budget.links <= quickLinks {
			return
		}
		budget.mustBeQuick, budget.links = false, 0
	}
	using(s.any)
}

type searchBudget struct {
	ctx         context.Context
	governor    *pace.Governor
	key         string
	mustBeQuick bool

	links int
	step  func()
}

func (b *searchBudget) Allows(links int) bool {
	if b.links += links; b.links <= quickLinks || b.mustBeQuick {
		return b.links <= quickLinks
	}
	if b.step == nil {
		b.step = pace.Pacer(b.governor.Context(b.ctx, pace.Owner{Class: pace.LongChecks, Key: b.key}))
	}
	b.step()
	return b.links <= mostLinks && b.ctx.Err() == nil
}
