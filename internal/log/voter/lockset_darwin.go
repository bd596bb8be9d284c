package voter

import "golang.org/x/sys/unix"

func bootName() string {
	boot, _ := unix.Sysctl("kern.bootsessionuuid")
	return boot
}

func networkName() (string, error) { return "", nil }

func fileBirth(path string) uint64 {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return 0
	}
	return uint64(max(s.Btim.Nano(), 0))
}
