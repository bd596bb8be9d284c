package saved

import (
	"math/bits"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Period spaces the saves that only the number of changes calls for.
//
// All nodes follow one log, so by that number alone they would all save in the same minutes.
// Instead the log is cut into equal periods, and each node saves at its own phase of those.
// That takes no messages and no state, so nodes that have saved together soon part again.
type Period struct {
	// Changes is the most that a period has. It has at least half as many.
	Changes int
	// Phase is from zero up to one.
	Phase float64
}

// A node puts off its turn until it has a leastShare of a period's changes, and ManyRevisions.
const leastShare = 4

// HasTurned reports whether a save is due, after so many changes between two revisions.
func (p Period) HasTurned(changes int, saved, head tuple.Revision) bool {
	if changes >= p.Changes || changes < max(p.Changes/leastShare, ManyRevisions) {
		return changes >= p.Changes
	}
	// Each node measures the changes in a revision by itself. A power of two makes them agree.
	revisions := uint64(float64(head-saved) * float64(p.Changes) / float64(changes))
	period := tuple.Revision(1) << (bits.Len64(revisions|1) - 1)
	offset := period - tuple.Revision(p.Phase*float64(period))
	return (saved+offset)/period != (head+offset)/period
}
