// Tunnel joins two new network devices, near and far, as a bad network between virtual machines would.
//
// Each direction is one queue for all connections, with a rate. It pauses briefly all the time, which gives round trips a
// jitter of some milliseconds, and now and then it stalls. It needs root. scripts/measure/refill-link.sh uses it.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A direction drops what would make its queue longer than queuedPackets.
const packetBytes, queuedPackets = 1 << 16, 2048

// conditions are those of one direction.
type conditions struct {
	megabytesPerSecond, stallsPerSecond float64
	jitter, stall                       time.Duration
}

func main() {
	var c conditions
	flag.Float64Var(&c.megabytesPerSecond, "rate", 300, "`MB` a second in each direction, between pauses")
	flag.DurationVar(&c.jitter, "jitter", time.Millisecond, "median length of the pauses, which come four times that apart")
	flag.Float64Var(&c.stallsPerSecond, "stalls", 4, "stalls a second in each direction")
	flag.DurationVar(&c.stall, "stall", 10*time.Millisecond, "least length of a stall; the longest is three times that")
	flag.Parse()
	near, far := mustOpen("near"), mustOpen("far")
	go func() { log.Fatal(c.carry(near, far)) }()
	log.Fatal(c.carry(far, near))
}

func mustOpen(name string) *os.File {
	request, err := unix.NewIfreq(name)
	if err != nil {
		log.Fatal(err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err == nil {
		err = unix.IoctlIfreq(device, unix.TUNSETIFF, request)
	}
	if err != nil {
		log.Fatal(fmt.Errorf("make the device %s: %w", name, err))
	}
	return os.NewFile(uintptr(device), name)
}

// carry returns only if reading fails.
func (c conditions) carry(from, to *os.File) error {
	queue := make(chan []byte, queuedPackets)
	go c.deliver(queue, to)
	for buffer := make([]byte, packetBytes); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return err
		}
		select {
		case queue <- append([]byte(nil), buffer[:n]...):
		default:
		}
	}
}

func (c conditions) deliver(queue <-chan []byte, to *os.File) {
	brief := pauses{meanGap: 4 * c.jitter, length: func() time.Duration { return scale(c.jitter, math.Exp(0.64*rand.NormFloat64())) }}
	long := pauses{length: func() time.Duration { return scale(c.stall, 1+2*rand.Float64()) }}
	if c.stallsPerSecond > 0 {
		long.meanGap = scale(time.Second, 1/c.stallsPerSecond)
	}
	freeAt := time.Now()
	for packet := range queue {
		// The wire makes up for a late timer, but not for idleness.
		if idle := time.Now().Add(-time.Millisecond); freeAt.Before(idle) {
			freeAt = idle
		}
		freeAt = long.after(brief.after(freeAt)).Add(scale(time.Microsecond, float64(len(packet))/c.megabytesPerSecond))
		if wait := time.Until(freeAt); wait > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // Go's timers take a millisecond.
		}
		_, _ = to.Write(packet) // A device that is down loses it.
	}
}

// pauses come at random, unless meanGap is zero.
type pauses struct {
	meanGap    time.Duration
	length     func() time.Duration
	start, end time.Time
}

// after returns a time, or the end of the pause that it falls in. Times must not decrease.
func (p *pauses) after(t time.Time) time.Time {
	if p.meanGap == 0 {
		return t
	}
	if p.end.IsZero() {
		p.end = t
	}
	for !p.end.After(t) {
		p.start = p.end.Add(scale(p.meanGap, rand.ExpFloat64()))
		p.end = p.start.Add(p.length())
	}
	if t.Before(p.start) {
		return t
	}
	return p.end
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
