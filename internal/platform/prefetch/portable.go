//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func lines(_, _ unsafe.Pointer) {}

func span(unsafe.Pointer, int) {}

func each(*uintptr, int) {}
