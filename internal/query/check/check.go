// Package check answers "may this subject do this to this object?" at one snapshot.
//
// A check is evaluated where it arrives. The node's skeleton has all that lies between the resource and the subject,
// and all subjects too if they fit. So the check needs at most their two lists, and gets both in one round.
// The packages below this one:
//
//	skeleton  groups, folders and the like, on every node, and the batches that read them
//	arena     the table that holds copies of lists
//	resident  lists in memory, kept exact by the log
//	halo, subproblem  what stands in for a type that the skeleton has no room for
//	fetch     lists and results from disk and from other nodes
//	eval      one pass over the skeleton and the lists at hand
//
// Nearly all checks are decided in a batch. For the rest, this package alternates passes with rounds of fetching until
// there is an answer. Where the skeleton cannot serve, a second round asks the owners of the objects that the check
// has come to to go on from there.
package check

import (
	"context"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/subproblem"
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
	// Traced asks for Result.Solved.
	Traced bool
	// Lenient asks instead whether the subject would be in the set if nothing were excluded and every condition held.
	Lenient bool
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
	Solved []Solved
}

// Solved is a subproblem that a check had, and where its result came from: a peer, the node's cache, or else its own halo.
type Solved struct {
	subproblem.Set
	Peer   string
	Cached bool
	// The result is known to be exact from one revision through the other.
	From, Through tuple.Revision
}

// Outcome is a result, or why there is none.
type Outcome struct {
	Result
	Err error
}

// Receiver is told of checks that were started.
type Receiver interface {
	// Checked is called once for each Batch.Start, perhaps before it returns. It must not block.
	Checked(tag int, o Outcome)
	// Context ends when the outcome is no longer wanted. It is called only for a check that takes long, before Checked.
	Context() context.Context
}
