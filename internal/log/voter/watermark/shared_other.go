//go:build !linux

package watermark

import (
	"errors"
	"io"
)

// Shared is a Memory that only Linux has.
type Shared struct {
	Memory
	io.Closer
}

// Removed is never true on this system.
func (*Shared) Removed() bool { return false }

// OpenShared fails on this system.
func OpenShared(string) (*Shared, error) { return nil, errors.ErrUnsupported }
