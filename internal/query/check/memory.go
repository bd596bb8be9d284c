package check

import (
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// The skeleton takes a while to read an import of largeImportRows, and checks need the spared lists meanwhile.
	// So those are in memory, if they fit, from when it is staged until keepSparedTime later.
	largeImportRows = 200_000
	keepSparedTime  = time.Minute
)

// subjectRoom implements skeleton.Config.SubjectRoom. Subjects may push all but a quarter of the node's own resource lists
// out of memory: a cold list read from its own disk costs far less than a round (journal/five-regions.md).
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
	var imported time.Time
	for pause.For(e.ctx, time.Second/2) {
		s, at := e.Replica.Store(), e.skeleton.Newest()
		if s.StagedRows()*ident.Slots > largeImportRows*e.Replica.Routes().Served().Len() {
			imported = time.Now()
		}
		if at == nil {
			s.Spare(store.Spared{})
			continue
		}
		view := e.skeleton.View(at)
		s.Spare(store.Spared{Tables: view.Spares(at.Plan), SchemaRevision: at.SchemaRevision, Unloaded: time.Since(imported) > keepSparedTime})
	}
}
