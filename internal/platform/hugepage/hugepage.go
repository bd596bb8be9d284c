// Package hugepage allocates memory that is read at random. Huge pages spare most such reads a walk of the page
// tables, which in a virtual machine costs as much as the read.
package hugepage

import (
	"strings"
	"unsafe"
)

const pageBytes = 2 << 20

// leastBytes is the size below which a block is not worth a system call.
const leastBytes = 256 << 10

// Make is make, for a type without pointers, with the memory backed by huge pages where it can be.
func Make[T any](n int) []T { return MakePaced[T](n, func() {}) }

// MakePaced is Make, and calls pace between pages.
func MakePaced[T any](n int, pace func()) []T {
	block := make([]T, n)
	if size := uintptr(n) * unsafe.Sizeof(*new(T)); size >= leastBytes {
		back(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(block))), size), pace)
	}
	return block
}

// Room returns an empty slice of a type without pointers, with room for n. Make clears all of a block in one step, which takes
// milliseconds if it is large. This does not clear it, so the caller may only append.
func Room[T any](n int) []T {
	var uncleared strings.Builder
	uncleared.Grow((n+1)*int(unsafe.Sizeof(*new(T))) + 16) // Smaller blocks may not be aligned.
	uncleared.WriteByte(0)
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.StringData(uncleared.String()))), n)[:0]
}

// RoomPaced is Room for bytes, with huge pages as in MakePaced.
func RoomPaced(n int, pace func()) []byte {
	block := Room[byte](n)
	if n >= leastBytes {
		back(block[:n], pace)
	}
	return block
}
