package change

import "quillhouse.example/pemba/internal/model/tuple"

// GrowingRivals is how many imports that grow an object may commit while another such is on its way. Each takes at
// most a sixteenth of the room that it saw, so however they overlap, an object passes its limit by under a third.
const GrowingRivals = 11

// Grows returns the claim of an import that adds much to one object, but has left room for others like it. It is
// falsified by more than GrowingRivals of those, and by any import that claims NoImport, which may have filled the object.
func Grows() Absent { return Absent{Filter: sentinel("grows")} }

// NoDeletion returns a read that the filter of any deletion overrules, whatever that matches or finds.
func NoDeletion() tuple.Filter { return sentinel("deletes") }

// sentinel returns the filter of a relationship that nobody can write. A leader of the fifth release sees no more in it.
func sentinel(name string) tuple.Filter {
	nothing := tuple.Object{Type: "no such type", ID: "none"}
	return tuple.Key{Resource: nothing, Relation: name, Subject: tuple.Subject{Object: nothing}}.Filter()
}
