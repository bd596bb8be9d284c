//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func lines(p, q unsafe.Pointer)

//go:noescape
func span(p unsafe.Pointer, sizeBytes int)

//go:noescape
func each(addresses *uintptr, count int)
