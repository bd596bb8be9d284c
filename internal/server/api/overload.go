package api

import (
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/methods"
)

var errOverloaded error = fault.Overload("this node is overloaded; try another")

// overloaded is the one verdict on whether the node should take on no more of a key's checks. It comes before any work
// is spent on them, and each way in acts on it where that costs least: the port refuses a call on its headers, a stream
// is left unread so that its client refuses, and admit refuses whatever is left.
//
// The node has no time for a key's checks if they queue in front of it, which the port reports as late. Nor has it if
// single ones queue inside it, for a disk or a peer, while every processor is in use. Beginning those costs little, so the port
// would keep up while their queue grew. With a processor to spare, the fault is that disk's or that peer's, and checks
// that need neither must go on.
func (s *gate) overloaded(client string, late bool) bool {
	if late || !s.Replica.Store().Governor().Saturated() {
		return late
	}
	crowds, _ := s.Checker.Backlog(client)
	return crowds
}

// portRefuses is the verdict as the port acts on it. The port writes no line in a decision log. So on a node that has one,
// it refuses only the calls that there is no time to read, and leaves the rest to admit.
func (s *gate) portRefuses(client string, late bool) bool {
	return (late || s.Decisions == nil) && s.overloaded(client, late)
}

// awaitsVerdict reports whether a call is of checks on which the port or their stream has not acted already.
func (c *call) awaitsVerdict() bool {
	isLeftToAdmit := c.ctx != nil || (c.hasHandler && c.Decisions != nil)
	return isLeftToAdmit && c.Memory == budget.Checks && !c.Has(methods.Endless) && !c.handedOver
}
