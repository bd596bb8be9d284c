//go:build !linux

package hugepage

import "context"

func back([]byte) {}

// KeepCollapsing does nothing on this system.
func KeepCollapsing(context.Context, func() bool) {}
