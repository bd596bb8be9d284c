package voter

import (
	"os"

	"golang.org/x/sys/unix"
)

// bootName names the running kernel, or is "" if that cannot be done.
func bootName() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(boot)
}

// networkName names the kernel's set of sockets of which only one can listen at an address.
func networkName() (string, error) { return os.Readlink("/proc/self/ns/net") }

// fileBirth returns the nanosecond at which a file was made, or zero if its filesystem does not say.
func fileBirth(path string) uint64 {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec)
}
