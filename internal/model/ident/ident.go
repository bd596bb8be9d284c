// Package ident gives each object a fixed-size identity, and with it a slot.
//
// An ID is a 128-bit SipHash of the object's name under the cluster's secret, so clients can
// neither make two names collide nor aim names at one slot.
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
}

// Of returns the ID of an object.
func (c *Cluster) Of(o tuple.Object) ID { return Of(c, o.Type, o.ID) }

// Of returns the ID of the object with the given type and id.
func Of[T, I ~string | ~[]byte](c *Cluster, objectType T, objectID I) ID {
	var stack [128]byte
	name := append(append(append(stack[:0], objectType...), ':'), objectID...)
	hi, lo := siphash.Hash128(binary.LittleEndian.Uint64(c.HashKey[:8]), binary.LittleEndian.Uint64(c.HashKey[8:]), name)
	return ID{Hi: hi, Lo: lo}
}
