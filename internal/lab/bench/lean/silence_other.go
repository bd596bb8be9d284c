//go:build !linux

package lean

import "time"

// limitSilence does nothing, as in grpc-go.
func limitSilence(uintptr, time.Duration) error { return nil }
