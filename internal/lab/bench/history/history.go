// Package history holds what a load generator sent and got back, and what earlier runs left in the data.
package history

import (
	"time"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// MaxStaleness is how old a write may be before every check must reflect it.
const MaxStaleness = 5 * time.Second

// Record is one generator's account of one run. Its times are from that generator's monotonic
// clock, counted from just after it read Start, and are never compared with another record's.
type Record struct {
	Spec workload.Spec
	// Opaque is set if the server's tokens carry no revision. Writes are then numbered in the order of
	// their acknowledgements, and answers name no snapshot.
	Opaque bool
	// Start and End are the newest snapshot before the first write and after the last.
	Start, End Snapshot
	Writes     Writes
	// Checks holds a random sample of the answers, and any that came from a snapshot that was too old.
	Checks []Check
	// Reads holds written tuples as they were read back at End.
	Reads []Read
	// Watched is set if Watch was read from before the first unacknowledged write to End. Seen then holds
	// every change in it, other than the acknowledged writes, that touched a tuple of an unacknowledged write.
	Watched bool
	Seen    []Change
	// Unclaimed holds the other changes between Start and End that no record of the run has acknowledged. It is
	// read just before the run is verified.
	Unclaimed []Change `cbor:"-"`
}

// Snapshot is a token and the revision in it.
type Snapshot struct {
	Token    string         `json:"token"`
	Revision tuple.Revision `json:"revision"`
}

// Write is one request to write. One that failed may have been applied all the same.
type Write struct {
	Edit       workload.Edit
	Sent, Done time.Duration
	// Revision is zero unless the write was acknowledged.
	Revision tuple.Revision
}

// Class is the consistency that a check asked for.
type Class uint8

// The classes of check.
const (
	NoToken Class = iota
	OldToken
	FreshToken
	// Enemy is the check that ends a new-enemy sequence, with the token of its last write.
	Enemy
	FullyConsistent
	Classes
)

func (c Class) String() string {
	return [...]string{"no token", "old token", "fresh token", "new enemy", "fully consistent"}[c]
}

// Lookup is a way to ask for a list.
type Lookup uint8

// The kinds of lookup. A first page has 100 results, and the others 1,000.
const (
	FirstResources Lookup = iota
	AllResources
	PagedResources
	FirstSubjects
	AllSubjects
	Lookups
)

// OfResources reports whether the call is LookupResources.
func (l Lookup) OfResources() bool { return l < FirstSubjects }

func (l Lookup) String() string {
	return [...]string{"first resources", "all resources", "all resources in pages", "first subjects", "all subjects"}[l]
}

// Answer is a check's permissionship, numbered as in the API.
type Answer uint8

// The answers.
const (
	Denied Answer = iota + 1
	Allowed
	Conditional
)

func (a Answer) String() string {
	if a < Denied || a > Conditional {
		return "unspecified"
	}
	return [...]string{"denied", "allowed", "conditional"}[a-Denied]
}

// Check is one answered check.
type Check struct {
	Query workload.Query
	Class Class
	// Listed marks an answer that a lookup gave or implied.
	Listed bool
	Node   string
	// Sent is no later than the request left, and Done no earlier than the answer came.
	Sent, Done time.Duration
	// AtLeast is the revision of the token sent, and Revision that of the snapshot in the answer.
	AtLeast, Revision tuple.Revision
	Answer            Answer
}

// Read says whether a tuple was there.
type Read struct {
	Tuple   workload.Tuple
	Present bool
}

// Change is one revision's updates, as Watch reported them.
type Change struct {
	Revision tuple.Revision
	Updates  []workload.Update
}
