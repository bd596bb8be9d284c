// Package invariants lets tests pay for self-checks that the shipped program leaves out.
//
// The build tag "pemba_invariants" turns them on, and so does the race detector. A check goes inside
// "if invariants.Enabled", so that the compiler drops all of it from other builds:
//
//	if invariants.Enabled {
//		invariants.Assert(applied <= committed, "applied %d is past committed %d", applied, committed)
//	}
//
// A check must change nothing. It is for mistakes in the code: what bad input, a bad disk or a
// peer can bring about needs an error, in every build.
package invariants

import "fmt"

// Assert panics with the message unless the invariant holds.
func Assert(holds bool, format string, args ...any) {
	if !holds {
		panic("broken invariant: " + fmt.Sprintf(format, args...))
	}
}

// Recovered is told of a panic that the shipped program survives. A build that checks invariants does not, since the
// test that met it might pass. Unlike Assert, it needs no guard.
func Recovered(cause any) {
	if Enabled {
		panic(cause)
	}
}

// Poison overwrites memory that is about to be reused, so that a test notices whoever still reads it. It needs no guard.
func Poison[T ~uint8 | ~uint32 | ~uint64](memory []T) {
	for i := 0; Enabled && i < len(memory); i++ {
		memory[i] = ^T(0) / 0xff * 0xdb
	}
}
