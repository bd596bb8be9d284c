package config

import "golang.org/x/sys/unix"

func physicalMemory() Bytes {
	size, _ := unix.SysctlUint64("hw.memsize") // Zero, on failure, gives the least budget.
	return Bytes(size)
}
