package change

import "quillhouse.example/pemba/internal/model/tuple"

// GrowingRivals is how many imports that grow an object may commit while another such is on its way. Each takes at
// most a sixteenth of the room that it saw, so however they overlap, an object passes its limit by under a third.
const GrowingRivals = 11

// Grows returns the claim of an import that adds much to one object, but has left room for others like it. It is
// falsified by more than GrowingRivals of those, and by any import that claims NoImport, which may have filled the object.
// A leader of the fifth release takes it for a relationship that nobody writes.
func Grows() Absent {
	nothing := tuple.Object{Type: "no such type", ID: "none"}
	return Absent{Filter: tuple.Key{Resource: nothing, Relation: "grows", Subject: tuple.Subject{Object: nothing}}.Filter()}
}
