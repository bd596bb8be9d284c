// Package check answers "may this subject do this to this object?" at one snapshot.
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
