//go:build !linux

package front

// hungUp reports false, since only Linux tells of a close that follows unread bytes.
func (*socket) hungUp() bool { return false }

// unacknowledged cannot tell either.
func (*socket) unacknowledged() bool { return false }
