package check

import "quillhouse.example/pemba/internal/model/plan"

// Plan returns the plan at the node's head.
func (e *Engine) Plan() *plan.Plan { return e.cache.View(e.Replica.Head()).Plan }

// LongSteps returns the work of all long passes so far.
func (e *Engine) LongSteps() int { return int(e.longSteps.Load()) }

// OccupyLongPasses leaves a client no room for another.
func (e *Engine) OccupyLongPasses(client string) {
	for _, l := range []*lane{e.laneOf(client), e.laneIn(&e.lookupLanes, client)} {
		for range cap(l.begun) {
			l.begun <- struct{}{}
		}
	}
}

// WalkSteps returns those that a quick pass ahead of the skeleton may take now.
func (e *Engine) WalkSteps() int { return e.walkSteps() }

// VacateLongPasses undoes OccupyLongPasses for a client's checks, but not for its lookups.
func (e *Engine) VacateLongPasses(client string) {
	l := e.laneOf(client)
	for range cap(l.begun) {
		<-l.begun
	}
}
