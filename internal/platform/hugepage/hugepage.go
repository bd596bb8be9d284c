// Package hugepage allocates memory that is read at random. Huge pages spare most such reads a walk of the page
// tables, which in a virtual machine costs as much as the read.
package hugepage

import "unsafe"

// leastBytes is the size below which a block is not worth a system call.
const leastBytes = 256 << 10

// Make is make, with the advice to back the memory by huge pages.
func Make[T any](n int) []T {
	block := make([]T, n)
	if size := uintptr(n) * unsafe.Sizeof(*new(T)); size >= leastBytes {
		advise(uintptr(unsafe.Pointer(unsafe.SliceData(block))), size)
	}
	return block
}
