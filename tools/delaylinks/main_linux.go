// Delaylinks joins network namespaces with the delays of the five regions, and passes packets between them.
// So the kernel's own TCP meets those delays, as it does not in `pemba local`.
//
//	delaylinks PID...
//
// The nth process's namespace gets a device tun0, for an address that ends in n. The sixth and later
// are no distance from any. It needs root. scripts/measure/failover.sh uses it.
package main

import (
	"bytes"
	"errors"
	"log"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/netem"
)

// lastAddressByte is that of the destination, in a packet of IPv4.
const lastAddressByte = 19

type packet struct {
	due  time.Time
	data []byte
}

func main() {
	runtime.LockOSThread() // A namespace belongs to a thread.
	var devices []*os.File
	for _, pid := range os.Args[1:] {
		device, err := openDevice(pid)
		if err != nil {
			log.Fatal(err)
		}
		devices = append(devices, device)
	}
	for from := range devices {
		go route(devices, from)
	}
	select {}
}

func openDevice(pid string) (*os.File, error) {
	namespace, err := os.Open("/proc/" + pid + "/ns/net")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET), namespace.Close()); err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq("tun0") // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	return os.NewFile(uintptr(fd), "tun0"), err
}

// route passes on what one namespace sends.
func route(devices []*os.File, from int) {
	regions, lines := netem.Regions(), make([]chan packet, len(devices))
	for to, device := range devices {
		lines[to] = make(chan packet, 1<<16)
		go func() {
			for p := range lines[to] {
				time.Sleep(time.Until(p.due))
				_, _ = device.Write(p.data) // It is lost while the device is down.
			}
		}()
	}
	for buffer := make([]byte, 1<<16); ; {
		n, err := devices[from].Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		to, due := int(buffer[lastAddressByte])-1, time.Now()
		if buffer[0]>>4 != 4 || to < 0 || to >= len(devices) {
			continue
		}
		if max(from, to) < len(regions) {
			due = due.Add(netem.RoundTrip(regions[from], regions[to]) / 2)
		}
		lines[to] <- packet{due, bytes.Clone(buffer[:n])}
	}
}
