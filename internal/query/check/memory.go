package check

import (
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

// subjectRoom implements skeleton.Config.SubjectRoom. Subjects may push all but a quarter of the node's own resource lists
// out of memory: a cold list read from its own disk costs far less than a round.
func (e *Engine) subjectRoom() (neededBytes, maxBytes int) {
	if e.Thresholds.NoSubjects {
		return 1, 0
	}
	const membershipBytes, subjectBytes = 6, 48 // The first allows for the sets that only members need numbers for.
	own, slots := e.Replica.Store().Layers().Census(), max(e.Replica.Routes().Served().Len(), 1)
	neededBytes, maxBytes = (own.Memberships*membershipBytes+own.Subjects*subjectBytes)*ident.Slots/slots, e.Replica.Store().ListBytes()
	if neededBytes <= own.SubjectBytes { // In a narrow cell they all take less than the lists of its own, which they replace.
		return neededBytes, maxBytes
	}
	return neededBytes, maxBytes - own.ResourceBytes/4
}

// keepSparing tells the store which lists the skeleton stands in for, until the engine stops.
func (e *Engine) keepSparing() {
	for pause.For(e.ctx, time.Second) {
		var spared store.Spared
		if at := e.skeleton.Newest(); at != nil {
			view := e.skeleton.View(at)
			spared = store.Spared{Tables: view.Spares(at.Plan), SchemaRevision: at.SchemaRevision, Solved: e.halo.Types()}
		}
		e.Replica.Store().Spare(spared)
	}
}
