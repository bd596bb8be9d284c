//go:build !linux

package hugepage

import "context"

func back([]byte, func()) {}

// KeepCollapsing does nothing on this system.
func KeepCollapsing(context.Context, func() bool) {}
