// Package hugepage allocates memory that is read at random. Huge pages spare most such reads a walk of the page
// tables, which in a virtual machine costs as much as the read.
package hugepage

import "unsafe"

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
