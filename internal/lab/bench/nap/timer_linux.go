package nap

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/platform/pause"
)

// Timer lets one goroutine sleep in Go's poller, so that its thread runs other goroutines meanwhile.
type Timer struct {
	// file is nil if the system had no timer to give.
	file *os.File
	raw  syscall.RawConn
	// unset is the sleep that the kernel has yet to be told of, or zero.
	unset time.Duration
	// rang is made once, since a closure would be allocated for each sleep.
	rang func(fd uintptr) bool
	// If the process has one thread, limit ends a sleep while the collector's sweeper keeps that from the poller.
	isAlone bool
	limit   pause.Limit
}

// NewTimer takes a file descriptor, if there is one.
func NewTimer() *Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return &Timer{}
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer"), isAlone: runtime.GOMAXPROCS(0) == 1}
	t.raw, _ = t.file.SyscallConn() // It fails only for a nil file.
	t.rang = t.setOnce
	return t
}

// setOnce sets the timer when it is first called, and reports true when the poller calls it again.
// Setting a timer clears its last ring, so that need not be read.
func (t *Timer) setOnce(fd uintptr) bool {
	if t.unset == 0 {
		return true
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(t.unset))}
	t.unset = 0
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return errno != 0
}

// Sleep may end early. Even with no time to spare it goes through the poller, or a process with one thread would read no socket.
func (t *Timer) Sleep(d time.Duration) {
	if t.file == nil {
		InKernel(d)
		return
	}
	t.unset = max(d, 1)
	if t.isAlone {
		t.limit.Begin(t.file, t.unset+2*pause.PollDelay)
	}
	err := t.raw.Read(t.rang)
	if t.isAlone {
		t.limit.End(t.file, err)
	}
	if err != nil && !os.IsTimeout(err) {
		InKernel(d)
	}
}

// Close frees the descriptor.
func (t *Timer) Close() { _ = t.file.Close() }
