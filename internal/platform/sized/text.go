package sized

import (
	"unsafe"

	"quillhouse.example/pemba/internal/model/invariants"
)

// Text is the memory of one string at a time, for a value in a pool. The zero value is ready.
type Text struct{ bytes []byte }

// Hold returns a copy of a string. The copy, and every part of it, is valid only until Release.
func (t *Text) Hold(s string) string {
	t.bytes = append(t.bytes[:0], s...)
	return unsafe.String(unsafe.SliceData(t.bytes), len(t.bytes))
}

// Len returns the length of the last string.
func (t *Text) Len() int { return len(t.bytes) }

// Release ends the string's life. A build with invariants overwrites it at once, so that tests notice a part that was kept.
func (t *Text) Release() { invariants.Poison(t.bytes) }
