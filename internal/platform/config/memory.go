package config

import "github.com/KimMachineGun/automemlimit/memlimit"

// DefaultMemory returns the budget for the caches of one of the nodes that share this machine. Together they
// take half of its memory, which leaves room for requests, for Go's collector and for the page cache.
func DefaultMemory(nodes int) Bytes {
	const least = 64 << 20
	return max(least, MachineMemory()/2/Bytes(nodes)>>20<<20)
}

// MachineMemory returns the memory of the machine, or the lowest limit of this process's cgroup and its ancestors.
func MachineMemory() Bytes {
	total, _ := memlimit.FromSystem()                    // Zero, on failure, gives the least budget.
	if limit, err := memlimit.FromCgroup(); err == nil { // Having no limit is an error.
		total = min(total, limit)
	}
	return Bytes(total)
}
