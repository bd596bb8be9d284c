package check

import (
	"quillhouse.example/pemba/internal/model/ident"
)

// impairment says how much a node lacks of what makes checks cheap, and is on its way. What has
// no room, or has been failing to come, does not count: waiting for it would gain nobody anything.
// It is computed whenever it is asked for, so a node can be impaired any number of times.
type impairment uint8

const (
	whole impairment = iota
	// partial is a lack of subjects, of an import's or a new schema's links, of a part of the halo,
	// or of slots. All nodes follow one log, so they often have it together.
	partial
	// bare is a lack of the skeleton, or of the first halo.
	bare
	// unloaded is a lack of the node's own lists, as just after its start.
	unloaded
)

func (e *Engine) impairment() impairment {
	// The lists that a saved skeleton will stand in for are not loaded at all.
	if !e.Replica.Store().IsLoaded() || (!e.standing.hasServed.Load() && e.skeleton.Prospect() != nil) {
		return unloaded
	}
	state, newest, halo := e.skeleton.State(), e.skeleton.Newest(), e.halo.State()
	isFarBehind := state.Behind && newest != nil && !e.Replica.IsFresh(newest)
	switch awaitsRoom := e.awaitsRoom(state.Subjects); {
	case state.Bare || e.awaitsHalo(halo):
		return bare
	case state.Lacking, isFarBehind, halo.Lacking, e.Replica.AwaitsOwnSlots():
		return partial
	case awaitsRoom, !state.Subjects && state.AwaitsSubjects:
		return partial
	}
	return whole
}

// Impaired reports whether checks are dearer for want of something that the node is reading or
// copying. The node's health, its port, its status and its peers all go by this.
func (e *Engine) Impaired() bool { return e.impairment() != whole }

// Cold returns the slots that the node has on disk, while it is impaired.
func (e *Engine) Cold() ident.SlotSet {
	if e.Impaired() {
		return e.Replica.Routes().Served()
	}
	return ident.SlotSet{}
}

// awaitsRoom reports whether the subjects' numbers have yet to make what room they can for lists.
// Later merges may move a few lists in and out, which does not count.
func (e *Engine) awaitsRoom(hasSubjects bool) bool {
	if !hasSubjects || !e.Replica.Store().MayGainLists(e.skeleton.Numbering()) {
		e.hasMadeRoom.Store(hasSubjects)
	}
	return hasSubjects && !e.hasMadeRoom.Load()
}
