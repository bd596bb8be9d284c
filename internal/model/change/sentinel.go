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

// sentinel returns the filter of a relationship that nobody can write. It stands for a claim that has no field of its own.
func sentinel(name string) tuple.Filter {
	nothing := tuple.Object{Type: "no such type", ID: "none"}
	return tuple.Key{Resource: nothing, Relation: name, Subject: tuple.Subject{Object: nothing}}.Filter()
}

// crowding is the name of no caveat.
const crowding = "\x00crowds"

// Crowds returns the claim of a write that adds so much to an object that a few like it would fill that. Among writes,
// only another with this claim falsifies it, so it holds up no small ones.
func Crowds(object tuple.Object) Absent {
	return Absent{Filter: tuple.Filter{ResourceType: object.Type, ResourceID: object.ID}, Variant: &Variant{Caveat: crowding}}
}

// IsCrowding reports whether a claim is one that Crowds returns.
func (a Absent) IsCrowding() bool { return a.Variant != nil && a.Variant.Caveat == crowding }
