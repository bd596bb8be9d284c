package list

import (
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// Resolved is a record of the log whose names have been hashed. A node does that once, for all its parts.
type Resolved struct {
	*change.Record
	// Changes has one for each update, in order, whoever holds its ends.
	Changes []Change
}

// Room is memory for resolving one step of a change.RecordDecoder, again and again.
type Room struct {
	resolved [change.StepRecords]Resolved
	changes  []Change
}

// Take returns room for some records and their changes, in place of what it last returned.
func (r *Room) Take(records, changes int) ([]Resolved, []Change) {
	if records > len(r.resolved) || changes > change.ReusedUpdates {
		return make([]Resolved, records), make([]Change, changes)
	}
	r.changes = slices.Grow(r.changes[:0], changes)
	return r.resolved[:records], r.changes[:changes]
}

// Resolve resolves a record under the plan that was in force before it. It puts the changes in room, if they fit.
func Resolve(record *change.Record, p *plan.Plan, cluster *ident.Cluster, room []Change) Resolved {
	changes := slices.Grow(room[:0], len(record.Updates))[:len(record.Updates)]
	for i := range changes {
		c, u := &changes[i], &record.Updates[i]
		c.Update, c.Kind = u, KindOfKey(p, &u.Key)
		c.ResourceID, c.SubjectID = cluster.OfBoth(&u.Resource, &u.Subject.Object)
	}
	return Resolved{Record: record, Changes: changes}
}
