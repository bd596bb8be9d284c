package voter

import "os"

// bootName names the running kernel, or is "" if that cannot be done.
func bootName() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(boot)
}

// networkName names the kernel's set of sockets of which only one can listen at an address.
func networkName() (string, error) { return os.Readlink("/proc/self/ns/net") }
