//go:build !linux

package front

import "time"

// unreadInKernel reports nothing, since only Linux tells of a close that follows unread bytes.
func (*socket) unreadInKernel() (sizeBytes int, hungUp bool) { return 0, false }

// unacknowledged cannot tell either.
func (*socket) unacknowledged() bool { return false }

// Nor can sinceLastArrival.
func (*socket) sinceLastArrival() time.Duration { return 0 }
