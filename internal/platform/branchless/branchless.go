// Package branchless helps hot loops avoid branches: those that the processor could not predict, and checks of bounds.
package branchless

import (
	"unsafe"

	"quillhouse.example/pemba/internal/model/invariants"
)

// Bit returns 1 for true and 0 for false. It compiles to no branch.
func Bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// At is &s[i], for an index that the caller's own code keeps in range, whatever the data. Only a build that checks
// invariants checks it. A loop then needs no register for the length, and one that runs out of registers takes twice the instructions.
func At[T any, I ~int | ~int32 | ~uint32 | ~uint64](s []T, i I) *T {
	if invariants.Enabled {
		return &s[i]
	}
	return (*T)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(i)*unsafe.Sizeof(s[0])))
}
