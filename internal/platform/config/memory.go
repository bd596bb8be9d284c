package config

import (
	"os"
	"strconv"
	"strings"
)

// DefaultMemory returns the budget for the caches of one of the nodes that share this machine. Together they
// take a quarter of its memory, which leaves room for Go's collector and for the page cache.
func DefaultMemory(nodes int) Bytes {
	const least = 64 << 20
	return max(least, machineMemory()/4/Bytes(nodes)>>20<<20)
}

// machineMemory returns the memory of the machine, or the limit of this process's container if that is lower.
func machineMemory() Bytes {
	total := physicalMemory()
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path) // A missing file, like "max", means no limit.
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			total = min(total, Bytes(limit))
		}
	}
	return total
}
