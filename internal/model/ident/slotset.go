package ident

import (
	"iter"
	"math/bits"
)

// SlotSet is a set of slots. It is a value: the zero value is empty, and == compares contents.
type SlotSet [Slots / 64]uint64

// AllSlots returns the set of every slot.
func AllSlots() (s SlotSet) {
	for i := range s {
		s[i] = ^uint64(0)
	}
	return s
}

// Add puts a slot in the set.
func (s *SlotSet) Add(slot Slot) { s[slot/64] |= 1 << (slot % 64) }

// Has reports whether a slot is in the set.
func (s *SlotSet) Has(slot Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }

// Len returns the number of slots in the set.
func (s SlotSet) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Union returns the slots that are in either set.
func (s SlotSet) Union(other SlotSet) SlotSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

// Intersect returns the slots that are in both sets.
func (s SlotSet) Intersect(other SlotSet) SlotSet {
	for i := range s {
		s[i] &= other[i]
	}
	return s
}

// Minus returns the slots that are in s but not in other.
func (s SlotSet) Minus(other SlotSet) SlotSet {
	for i := range s {
		s[i] &^= other[i]
	}
	return s
}

// All yields the slots in increasing order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Slot(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// FirstID returns the least ID in the slot.
func (s Slot) FirstID() ID { return ID{Hi: uint64(s) << (64 - slotBits)} }

// Empty reports whether the set has no slots.
func (s SlotSet) Empty() bool { return s == SlotSet{} }
