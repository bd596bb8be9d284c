package check

import (
	"context"
	"math"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

// subjectRoom implements skeleton.Config.SubjectRoom. Subjects may push all but a quarter of the node's own resource lists
// out of memory: a cold list read from its own disk costs far less than a round. Their numbers about halve those lists.
func (e *Engine) subjectRoom() (neededBytes, maxBytes int) {
	if e.Thresholds.NoSubjects {
		return 1, 0
	}
	const membershipBytes, subjectBytes = 5, 32 // The first allows for the sets that only members need numbers for.
	own, slots := e.Replica.Store().Layers().Census(e.Replica.Head().Time), max(e.Replica.Routes().Served().Len(), 1)
	// One subject may have most of the node's payloads, and nothing says that others like it exist.
	typicalBytes := own.Memberships*membershipBytes + own.Subjects*subjectBytes + own.PayloadBytes - own.MostPayloadBytes
	neededBytes, maxBytes = typicalBytes*ident.Slots/slots+own.MostPayloadBytes, e.Replica.Store().ListBytes()
	if neededBytes <= own.SubjectBytes { // In a narrow cell they all take less than the lists of its own, which they replace.
		return neededBytes, maxBytes
	}
	return neededBytes, min(maxBytes, e.Replica.Store().StretchedListBytes()-own.ResourceBytes/2/4)
}

// keepSparing tells the store which lists the skeleton stands in for, until the engine stops.
// It also notices that the node has become impaired, since waking costs more than looking.
func (e *Engine) keepSparing() {
	var numbers segment.Numbers
	for prospect := (*skeleton.Prospect)(nil); e.awaitSparing(prospect); {
		var spared store.Spared
		if prospect = e.skeleton.Prospect(); prospect != nil {
			spared, numbers = e.sparedAt(prospect.At, prospect.Spares), segment.Numbers{}
			if prospect.Numbering != nil { // The replay may add objects, so every later edition is higher.
				numbers = segment.Numbers{Numbering: prospect.Numbering, Edition: 1}
			}
		} else {
			if at := e.skeleton.Newest(); at != nil {
				view := e.skeleton.View(at)
				spared = e.sparedAt(at, view.Spares(at.Plan))
			}
			numbers = e.nextNumbers(numbers)
		}
		spared.Numbers = numbers
		e.cache.Number(numbers.Numbering)
		e.Replica.Store().Spare(spared)
		if e.Impaired() {
			pause.Wake(e.standing.impaired)
		}
	}
}

// awaitSparing waits for a second, or until a skeleton that is being restored has come further. It reports false once the engine stops.
func (e *Engine) awaitSparing(known *skeleton.Prospect) bool {
	ctx, cancel := context.WithTimeout(e.ctx, time.Second)
	defer cancel()
	e.skeleton.AwaitProspect(ctx, known)
	return e.ctx.Err() == nil
}

func (e *Engine) sparedAt(at *replica.Snapshot, tables []bool) store.Spared {
	return store.Spared{Tables: tables, SchemaRevision: at.SchemaRevision, Plan: at.Plan, Solved: e.halo.Types()}
}

// editionsPerDoubling is how often lists may be numbered again while the skeleton's objects double.
const editionsPerDoubling = 16

// nextNumbers returns what the store is to number its lists by. That waits until a skeleton has been read with its
// subjects, since nearly every list names one.
func (e *Engine) nextNumbers(last segment.Numbers) segment.Numbers {
	by, state := e.skeleton.Numbering(), e.skeleton.State()
	isWhole := state.Subjects && !state.Reading && !state.Behind
	switch {
	case by != nil && isWhole:
		return segment.Numbers{Numbering: by, Edition: 1 + int(editionsPerDoubling*math.Log2(float64(1+state.Objects)))}
	case by == last.Numbering:
		return last
	}
	return segment.Numbers{}
}
