// Package paged has a sequence that grows without moving.
//
// Append copies a slice each time that it outgrows its array. At a few megabytes that keeps a thread from checks for tens of
// milliseconds, if the new array's memory has never been touched.
package paged

const pageLen = 512

// Slice is a sequence of values. The zero value is empty.
type Slice[T any] struct {
	// length <= pageLen*len(pages).
	pages  []*[pageLen]T
	length int
}

// Len returns the number of values.
func (s *Slice[T]) Len() int { return s.length }

// At returns the place of a value, whose index must be below Len.
func (s *Slice[T]) At(index int) *T { return &s.pages[uint(index)/pageLen][uint(index)%pageLen] }

// Append adds a value at the end.
func (s *Slice[T]) Append(value T) { *s.Extend() = value }

// Extend adds a place at the end, and returns it. It may hold a value from before a Reset.
func (s *Slice[T]) Extend() *T {
	if s.length == pageLen*len(s.pages) {
		s.pages = append(s.pages, new([pageLen]T))
	}
	s.length++
	return s.At(s.length - 1)
}

// Spare returns the places that the next values will take, as far as those are in the last one's page.
func (s *Slice[T]) Spare() []T {
	if s.length == pageLen*len(s.pages) {
		return nil
	}
	return s.pages[s.length/pageLen][s.length%pageLen:]
}

// Reset empties the sequence. It keeps the memory, and whatever the old values point to.
func (s *Slice[T]) Reset() { s.length = 0 }
