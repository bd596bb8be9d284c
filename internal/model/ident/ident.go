// Package ident gives each object a fixed-size identity, and with it a slot.
//
// An ID is a 128-bit SipHash of the object's name under the cluster's secret, so clients
// cannot make two names collide. Its slot comes from a second hash, whose key a router may be given.
package ident

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/model/tuple"
)

const slotBits = 12

// Slots is the fixed number of slots that IDs are spread over.
const Slots = 1 << slotBits

// Slot is the unit of placement: the IDs that share their top bits.
type Slot uint16

// ID identifies an object within one cluster. IDs order by Hi, then Lo, so a slot is one range.
type ID struct{ Hi, Lo uint64 }

// Slot returns the slot that holds the object.
func (id ID) Slot() Slot { return Slot(id.Hi >> (64 - slotBits)) }

// Cluster is what the log's first record fixes for the life of a cluster.
type Cluster struct {
	// Name is public: tokens carry it.
	Name [8]byte
	// HashKey keys IDs.
	HashKey [16]byte
	// TokenKey authenticates tokens and cursors.
	TokenKey [16]byte
	// SlotKey keys the slots of IDs in place of HashKey. It is zero in a cluster that was founded before format.Level5.
	SlotKey [16]byte
}

// HasSlotKey reports whether slots have a key of their own.
func (c *Cluster) HasSlotKey() bool { return c.SlotKey != [16]byte{} }

// KeyOfSlots returns a key that, as the HashKey of a cluster with no other, gives each object the slot that it has here.
func (c *Cluster) KeyOfSlots() []byte {
	if c.HasSlotKey() {
		return c.SlotKey[:]
	}
	return c.HashKey[:]
}

// Of returns the ID of an object.
func (c *Cluster) Of(o tuple.Object) ID { return Of(c, o.Type, o.ID) }

// Of returns the ID of the object with the given type and id.
func Of[T, I ~string | ~[]byte](c *Cluster, objectType T, objectID I) ID {
	var stack [128]byte
	name := append(append(append(stack[:0], objectType...), ':'), objectID...)
	hi, lo := hash(&c.HashKey, name)
	if c.HasSlotKey() {
		const belowSlot = 1<<(64-slotBits) - 1
		slot, _ := hash(&c.SlotKey, name)
		hi = slot&^belowSlot | hi&belowSlot
	}
	return ID{Hi: hi, Lo: lo}
}

func hash(key *[16]byte, name []byte) (hi, lo uint64) {
	return siphash.Hash128(binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:]), name)
}
