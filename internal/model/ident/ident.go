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
	var room padded
	if blocks := pad(&room, objectType, objectID); blocks > 0 && c.HasSlotKey() {
		var hashes lanes
		hashLanes(&hashes, &c.HashKey, &c.SlotKey, &room, &room, blocks, blocks)
		return hashes.id(0)
	}
	name := append(append(append(room[:0], objectType...), ':'), objectID...)
	hi, lo := hash(&c.HashKey, name)
	slot := hi
	if c.HasSlotKey() {
		slot, _ = hash(&c.SlotKey, name)
	}
	return join(slot, hi, lo)
}

// OfBoth is Of for two objects, in about the time of one.
func (c *Cluster) OfBoth(a, b *tuple.Object) (ID, ID) {
	var first, second padded
	var hashes lanes
	firstBlocks, secondBlocks := pad(&first, a.Type, a.ID), pad(&second, b.Type, b.ID)
	switch slotKey := (*[16]byte)(c.KeyOfSlots()); {
	case min(firstBlocks, secondBlocks) == 0:
		return c.Of(*a), c.Of(*b)
	case firstBlocks < secondBlocks:
		hashLanes(&hashes, &c.HashKey, slotKey, &second, &first, secondBlocks, firstBlocks)
		return hashes.id(1), hashes.id(0)
	default:
		hashLanes(&hashes, &c.HashKey, slotKey, &first, &second, firstBlocks, secondBlocks)
		return hashes.id(0), hashes.id(1)
	}
}

// padded is a name in SipHash's blocks of eight bytes. The last block ends with the name's length, after zeros.
type padded [128]byte

// pad writes a name over zeros, and returns its number of blocks. That is zero if hashLanes cannot take it.
func pad[T, I ~string | ~[]byte](to *padded, objectType T, objectID I) (blocks int) {
	length := len(objectType) + 1 + len(objectID)
	if !hasLanes || length >= len(to) {
		return 0
	}
	to[copy(to[:], objectType)] = ':'
	copy(to[len(objectType)+1:], objectID)
	to[length|7] = byte(length)
	return length/8 + 1
}

// lanes holds the hashes of two names.
type lanes struct {
	hi, lo [2]struct{ ofKey, ofSlotKey uint64 }
}

func (l *lanes) id(name int) ID {
	return join(l.hi[name].ofSlotKey, l.hi[name].ofKey, l.lo[name].ofKey)
}

// join takes the first bits of an ID from one hash, and the rest from another.
func join(slot, hi, lo uint64) ID {
	const belowSlot = 1<<(64-slotBits) - 1
	return ID{Hi: slot&^belowSlot | hi&belowSlot, Lo: lo}
}

func hash(key *[16]byte, name []byte) (hi, lo uint64) {
	return siphash.Hash128(binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:]), name)
}
