package list

import (
	"cmp"
	"fmt"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxObjectBytes is the size past which writes and imports may not take a resource's list: about 16 million plain relationships.
	maxObjectBytes = 256 << 20
	// MaxBytes is the most of a list that is kept of the runs which checks walk. Those that they search may take a quarter as much again.
	MaxBytes = maxObjectBytes * 3 / 2
)

// ErrTooLong is what a read of a longer list gives.
var ErrTooLong = fmt.Errorf("its subgroups, parents and groups take over %d MiB; delete some, or divide them among several objects", MaxBytes>>20)

// MaxObjectBytes returns the size past which writes and imports may not take a resource's list.
func (l Limits) MaxObjectBytes() int { return cmp.Or(l.ObjectBytes, maxObjectBytes) }

// Grows reports whether a change adds so much to an object that a few hundred like it would fill that. That is so from 256 KiB.
func Grows(addedBytes, limitBytes int) bool {
	const leastShare = 1024
	return addedBytes >= limitBytes/leastShare
}

// Crowds reports whether a change adds so much to an object that it must heed the others in flight, which it cannot see.
// That is so if it Grows the object, unless that has room for so many like it.
func Crowds(storedBytes, addedBytes, limitBytes, rivals int) bool {
	return Grows(addedBytes, limitBytes) && storedBytes+rivals*addedBytes > limitBytes
}

// Overfull returns the refusal of a write or an import that would take an object past that limit.
func Overfull(object tuple.Object, limitBytes int) *fault.Error {
	return fault.New(codes.FailedPrecondition, "", "the subgroups, parents and groups of %s:%s would take over %d MiB with their conditions; "+
		"divide them among several objects, or delete some and allow a moment for that to be merged", object.Type, object.ID, limitBytes>>20)
}

// WalkedBytes returns what a relationship adds to its resource's list, or zero if checks do not walk its kind.
func WalkedBytes(kind *plan.Kind, p tuple.Payload) int {
	if kind == nil || !kind.Walked {
		return 0
	}
	return EntryBytes(p)
}

// EntryBytes returns what an entry adds to a list.
func EntryBytes(p tuple.Payload) int {
	if p == (tuple.Payload{}) {
		return idBytes
	}
	return idBytes + offsetBytes + payloadBytes(p)
}

func payloadBytes(p tuple.Payload) int {
	if p == (tuple.Payload{}) {
		return 0
	}
	return payloadHeadBytes + len(p.Caveat) + len(p.Context)
}
