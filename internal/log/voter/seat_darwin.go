package voter

import "golang.org/x/sys/unix"

func bootName() string {
	boot, _ := unix.Sysctl("kern.bootsessionuuid")
	return boot
}

func networkName() (string, error) { return "", nil }
