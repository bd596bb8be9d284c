// Package reference is the definition of what a check means: a single-node evaluator that tests and
// verifiers compare the service with. It has no cache and no shortcut, and shares no evaluation
// code with the service.
//
// A check is answered in two steps. ground.go turns every userset that the check can reach into a
// gate of a boolean circuit, which may have cycles. circuit.go finds the circuit's well-founded model.
package reference

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Source holds the relationships of one snapshot.
type Source interface {
	// Subjects yields the relationships of resource#relation, expired or not. So that a huge group
	// need not be read, it may leave out plain subjects other than subject and its type's wildcard.
	// It leaves out nothing if subject is the zero value.
	Subjects(resource tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple]
}

// Evaluator answers checks at one snapshot. It is safe for concurrent use if its Source is.
type Evaluator struct {
	Schema *schema.Schema
	Source Source
	// Now is the snapshot's time, by which expiry is judged.
	Now tuple.Time
}

// Query is one check.
type Query struct {
	Resource   tuple.Object
	Permission string
	Subject    tuple.Subject
	Context    map[string]any
}

func (q Query) String() string {
	text := tuple.Key{Resource: q.Resource, Relation: q.Permission, Subject: q.Subject}.String()
	if len(q.Context) == 0 {
		return text
	}
	return fmt.Sprint(text, " with ", q.Context)
}

// Answer is the outcome of a check.
type Answer uint8

// The outcomes of a check.
const (
	No Answer = iota
	Yes
	// Conditional means that the answer depends on context that the query left out.
	Conditional
)

func (a Answer) String() string { return [...]string{"no", "yes", "conditional"}[a] }

// Result is an answer and, for Conditional, the sorted names of the context that it lacks.
type Result struct {
	Answer  Answer
	Missing []string
}

// Check answers the query.
//
// A condition that fails or lacks context, and a userset that depends on its own negation, are
// unknown. They matter only if they leave the answer unknown. Then the check reports, of those that
// the answer still depends on: a failed condition; or else the missing context; or else the cycle.
func (e Evaluator) Check(q Query) (Result, error) {
	if err := e.Schema.CheckQuery(q.Resource.Type, q.Permission, q.Subject.Type, q.Subject.Relation); err != nil {
		return Result{}, err
	}
	g := ground(e, q)
	defer g.release()
	surely, possibly := g.solve()
	switch {
	case surely[root]:
		return Result{Answer: Yes}, nil
	case !possibly[root]:
		return Result{Answer: No}, nil
	}
	open := func(i gateID) bool { return possibly[i] && !surely[i] }
	causes := g.reach(root, open)
	var missing []string
	for _, i := range causes {
		if err := g.doubts[i].err; err != nil {
			return Result{}, err
		}
		missing = append(missing, g.doubts[i].missing...)
	}
	if len(missing) > 0 {
		slices.Sort(missing)
		return Result{Answer: Conditional, Missing: slices.Compact(missing)}, nil
	}
	return Result{}, fault.New(codes.FailedPrecondition, "",
		"the answer depends on its own negation, through a cycle of %v", g.paradox(causes, open))
}

// Grants returns the relationships that name the subject, or its wildcard, and count towards its
// having the permission. The query must be valid under the schema.
func (e Evaluator) Grants(q Query) []tuple.Key {
	g := ground(e, q)
	defer g.release()
	_, possibly := g.solve()
	if !possibly[root] {
		return nil
	}
	var grants []tuple.Key
	for _, i := range g.reach(root, func(i gateID) bool { return possibly[i] && g.gates[i].kind != not }) {
		if key, found := g.namings[i]; found {
			grants = append(grants, key)
		}
	}
	return grants
}
