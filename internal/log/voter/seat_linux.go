package voter

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// folderName tells a folder from any copy of its files, and outlasts a reboot and a move of its device. It is "" if the
// file system keeps no times of birth, since the numbers alone repeat from one to the next.
func folderName(path string) string {
	const wanted = unix.STATX_INO | unix.STATX_BTIME
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, wanted, &s) != nil || s.Mask&wanted != wanted {
		return ""
	}
	return fmt.Sprint(s.Ino, s.Btime.Sec, s.Btime.Nsec)
}

// networkName names the set of sockets of which only one can listen at an address. Without /proc it is "".
func networkName() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return string(boot) + namespace
}
