// Package tuple defines relationships, the changes made to them and the filters that select them.
package tuple

// Wildcard is the subject id that stands for every object of its type.
const Wildcard = "*"

// Object names one thing, such as doc:plan.
type Object struct {
	Type string
	ID   string
}

// Subject is an object or, when Relation is set, the userset of that relation on the object.
type Subject struct {
	Object
	Relation string
}

// Key is the identity of a relationship.
type Key struct {
	Resource Object
	Relation string
	Subject  Subject
}

// Payload is what a relationship carries besides its identity. The zero value is unconditional.
type Payload struct {
	// Caveat names the condition under which the relationship holds.
	Caveat string
	// Context holds the caveat's stored arguments as a deterministically marshalled google.protobuf.Struct.
	Context string
	// Expires is the log time from which the relationship no longer exists, or zero for never.
	Expires Time
}

// IsPlain reports whether the payload is zero. A comparison would call a function.
func (p *Payload) IsPlain() bool { return p.Caveat == "" && p.Context == "" && p.Expires == 0 }

// ClonePayload returns a copy whose strings are part of nothing larger, and so keep no message or batch in memory.
func (p Payload) ClonePayload() Payload {
	text := p.Caveat + "\x00" + p.Context
	return Payload{Caveat: text[:len(p.Caveat)], Context: text[len(p.Caveat)+1:], Expires: p.Expires}
}

// Tuple is one relationship.
type Tuple struct {
	Key
	Payload
}

// Update sets a relationship, or removes it.
type Update struct {
	Tuple
	Delete bool
}

// Revision numbers the records of the log from 1. Snapshot R holds exactly the records at or below R.
type Revision uint64

// Time is an instant in microseconds since the Unix epoch.
type Time int64

// ExpiredAt reports whether the relationship has ceased to exist by the given log time.
func (p Payload) ExpiredAt(now Time) bool { return p.Expires != 0 && p.Expires <= now }

// SizeBytes returns the total length of the key's names.
func (k Key) SizeBytes() int {
	return len(k.Resource.Type) + len(k.Resource.ID) + len(k.Relation) + len(k.Subject.Type) + len(k.Subject.ID) + len(k.Subject.Relation)
}
