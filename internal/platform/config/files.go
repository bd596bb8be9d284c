package config

import (
	"math"
	"syscall"
)

// MaxOpenFiles returns how many descriptors the process may have. Clients may take half, peers that
// have yet to show their credentials an eighth, and the rest is for the store and the links.
func MaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, math.MaxInt32))
}
