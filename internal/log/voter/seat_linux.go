package voter

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// folderName tells a folder from any copy of its files, and outlasts a reboot and a move of its device. Where no times of
// birth are kept, a copy on another device may have the same name. That is better than taking each reboot for a stranger.
func folderName(path string) string {
	var plain unix.Stat_t
	if unix.Stat(path, &plain) != nil {
		return ""
	}
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		s = unix.Statx_t{}
	}
	return fmt.Sprint(plain.Ino, s.Btime.Sec, s.Btime.Nsec)
}

// networkName names the set of sockets of which only one can listen at an address. Without /proc it is "".
func networkName() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return string(boot) + namespace
}
