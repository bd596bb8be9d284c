// Package prefetch starts to bring memory into the processor's cache, and does not wait for it. A load that misses
// costs as much as a thousand instructions, and dozens that are under way together cost little more than one.
//
// It reads nothing, so any address will do.
package prefetch

import "unsafe"

// One prefetches the start of a value.
func One[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Pointer(p)) }

// Whole prefetches all of a value.
func Whole[T any](p *T) { span(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// Slice prefetches the first elements of a slice, up to so many bytes.
func Slice[T any](s []T, maxBytes int) {
	span(unsafe.Pointer(unsafe.SliceData(s)), min(len(s)*int(unsafe.Sizeof(*new(T))), maxBytes))
}

// String prefetches the start and the end of a string.
func String(s string) {
	start := unsafe.Pointer(unsafe.StringData(s))
	lines(start, unsafe.Add(start, max(len(s)-1, 0)))
}
