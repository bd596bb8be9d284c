package skeleton

import (
	"slices"
	"sync/atomic"
	"time"
)

// This file says which of a follower's work heals (pace.Healing). The rest has the time that checks leave.

// Edits pile up once those that a read holds up take a pileShare of the budget, or half of the room that is left.
const pileShare = 16

// arrears is what a part had left undone at the last tick.
type arrears struct {
	// lacksLinks is set if checks must do without some that it should have.
	lacksLinks atomic.Bool
	// isLittered is set if its records have twice the garbage that calls for a sweep.
	isLittered atomic.Bool
}

// pacer returns one for work that heals whenever heals says so.
func (f *follower) pacer(heals func() bool) func() {
	config := &f.keeper.config
	giveWay, heal := config.Pacer(), func() {}
	if config.Healer != nil {
		heal = config.Healer()
	}
	return func() {
		if heals() {
			heal()
		} else {
			giveWay()
		}
	}
}

// weighArrears is the writer's.
func (f *follower) weighArrears() {
	var hasLost [parts]bool
	for name, t := range f.tracks.named {
		hasLost[partOf(name.direction)] = hasLost[partOf(name.direction)] || t.lost
	}
	for p := range parts {
		records, share := &f.graph.records[p], f.graph.garbageShare()
		f.arrears[p].isLittered.Store((records.used-records.live)*share > 2*(records.used+share*leastSlabWords))
		f.arrears[p].lacksLinks.Store(hasLost[p] || (p == subjectPart && !f.hasSubjects()))
		f.weighReads(p)
	}
}

// weighReads is the writer's. A part's reads are made in order, so all heal if one does.
//
// The successor of a graph that has all its links is missed by no check, and neither are overlays while they are few.
// But no later edit is folded meanwhile, and those would in the end take the room of all subjects.
func (f *follower) weighReads(p part) {
	maxBytes, serving := f.keeper.config.MaxBytes, f.keeper.serving.Load()
	pileBytes := min(maxBytes/pileShare, withSlack(maxBytes)-int(f.keeper.sizeBytes.Load()))
	isSaturated := f.keeper.config.Saturated == nil || f.keeper.config.Saturated()
	isMissed := func(r *read) bool {
		if r.forSchema && !isSaturated { // Until checks use what is new, its half would only make them wait.
			return false
		}
		return r.isAwaited() && !r.forScopes && (serving == nil || serving == f || r.imported || serving.arrears[p].lacksLinks.Load())
	}
	heals := slices.ContainsFunc(f.reads[p], isMissed) || len(f.reads[p]) > manyImports || f.graph.edits[p].used*wordBytes > pileBytes
	for _, r := range f.reads[p] {
		r.heals.Store(heals)
	}
}

// foldingPacer is the writer's. A fold heals if checks are slow already or room is short, and once it has held up the next.
// Folds that fall behind the log would leave ever longer chains, and checks would then leave them ever less time.
func (f *follower) foldingPacer() func() {
	isUrgent, began := f.graph.isCluttered() || f.isCrowded(), time.Now()
	return f.pacer(func() bool { return isUrgent || time.Since(began) > tick })
}

// missesLabels reports whether searches are costly for want of new labels.
func (f *follower) missesLabels() bool {
	const fewMarks = 16 * BlockSize // They take about as long as one step of a relabelling.
	return f.blurred.Load() || f.graph.relabelDemand.credit.Load() >= fewMarks
}
