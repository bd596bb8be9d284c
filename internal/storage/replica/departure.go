package replica

import (
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
)

// departureGrace is how long, by the log's time, a node that has left may still make changes. It outlasts the time for
// which a live one goes on answering.
const departureGrace = tuple.Time(15 * time.Second / time.Microsecond)

// lists reports whether the placement has a node, at its present address.
func (r *Routes) lists(self placement.Member) bool {
	if r.Placement == nil {
		return false
	}
	m := r.Placement.Member(self.Name)
	return m != nil && m.Addr == self.Addr
}

// DeparturesEnd returns the log's time after which no node that had left by this placement reads a snapshot for a change.
func (r *Routes) DeparturesEnd() tuple.Time { return r.Time + departureGrace }

// CheckNotDeparted refuses a change through a node that left a while ago, as one that has just woken may have. Nobody
// keeps the keys of such a node up to date, or asks it about them. Call it after choosing the change's snapshot.
func (r *Replica) CheckNotDeparted() error {
	if listedAt := r.Routes().listedAt; listedAt != 0 && r.Head().Time > listedAt+departureGrace {
		return fault.Unavailable("this try was not saved, since this node has left the cluster; try another")
	}
	return nil
}
