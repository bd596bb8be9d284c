// Package check answers "may this subject do this to this object?" at one snapshot.
//
// It works as the Zanzibar paper describes. A subproblem is one relation or permission of one object,
// for one subject at one snapshot. It is sent to the owner of the object's slot, which reads the
// object's relationships, rewrites it into a formula over further subproblems (formula.go), and sends
// those on in turn (dispatch.go). Both ends cache results and merge identical work in flight (cache.go).
//
// That recursion cannot finish on a cycle. When it meets one, the node that took the check gathers
// the formulas itself and solves them together (solve.go).
package check

import "quillhouse.example/pemba/internal/tuple"

// Request is one check. The caller has validated it against the snapshot's schema.
type Request struct {
	Resource   tuple.Object
	Permission string
	Subject    tuple.Subject
	// Context holds the request's arguments for conditions.
	Context map[string]any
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
