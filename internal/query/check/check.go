// Package check answers "may this subject do this to this object?" at one snapshot.
//
// A check is evaluated where it arrives. The node's skeleton has all that lies between the resource and the subject,
// and all subjects too if they fit. So the check needs at most their two lists, and gets both in one round.
// The packages below this one:
//
//	skeleton  groups, folders and the like, on every node, and the batches that read them
//	arena     the table that holds copies of lists
//	resident  lists in memory, kept exact by the log
//	halo, subproblem, home  what stands in for a type that the skeleton has no room for
//	fetch     lists and results from disk and from other nodes
//	eval      one pass over the skeleton and the lists at hand
//
// Nearly all checks are decided in a batch. For the rest, this package alternates passes with rounds of fetching until
// there is an answer. Where the skeleton cannot serve, a round asks the owners of the objects that the check has come to
// to go on from there.
package check

import (
	"context"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
)

// Request is one check. The caller has validated its syntax.
type Request struct {
	Resource   tuple.Object
	Permission string
	Subject    tuple.Subject
	// Context holds the request's arguments for conditions.
	Context map[string]any
	// Client names who asks, so that one client's flood or costly checks leave room for others.
	Client string
	// Lenient asks what the answer would be if no ban applied and every condition held. It is for explanations, never for access.
	Lenient bool
	// Hurried has CheckAll give the check up, with ErrCostly or ErrWaits, rather than let it hold up
	// others. The checks of one call are all hurried, or none is.
	Hurried bool
	// InBulk says that the check's call has others, so it is no part of a Backlog. CheckAll knows that by itself.
	InBulk bool
	// MaxSteps, unless it is zero, lowers the limit on a long pass. A check that would take more fails with eval.ErrTooLong.
	MaxSteps int32
	// Known, unless it is nil, holds outcomes for this subject and context at the check's snapshot.
	// A check may go on reading it after a CheckAll that has failed.
	Known *eval.Known
	// Assumed, unless it is nil, holds relationships that the check takes as stored, under the plan of its snapshot.
	Assumed *eval.Assumed
}

// Answer is the outcome of a check.
type Answer uint8

// The outcomes of a check.
const (
	No Answer = iota
	Yes
	// Conditional means that the answer depends on context that the request left out.
	Conditional
)

// Result is an answer and how it was reached.
type Result struct {
	Answer Answer
	// Missing names, in order, the context that a Conditional answer needs.
	Missing []string
	// Rounds counts the network round trips that the check made one after another.
	Rounds int
}

// Outcome is a result, or why there is none.
type Outcome struct {
	Result
	Err error
	// Steps counts those of the check's last pass, if it took any.
	Steps int32
	// Prompt marks a plain yes or no that a Batch gives from its own Start or Flush. Its receiver needs no lock.
	Prompt bool
	// crowded is set if the check was refused memory.
	crowded bool
}

// Receiver is told of checks that were started.
type Receiver interface {
	// Checked is called once for each Batch.Start, perhaps before it returns. It must not block.
	Checked(tag int, o Outcome)
	// Context ends when an outcome is no longer wanted. It is called only for a check that takes long, before Checked.
	Context(tag int) context.Context
}
