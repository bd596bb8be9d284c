package reserve

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm wakes one waiting thread each time that it rings. It is an epoll set, which does that for an edge-triggered
// member. All its system calls are raw, so the runtime never takes the caller's processor away.
type alarm struct{ epoll, timer, bell int }

func openAlarm() (*alarm, error) {
	a := new(alarm)
	var errs [5]error
	a.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	a.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	a.bell, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	for i, fd := range []int{a.timer, a.bell} {
		errs[3+i] = unix.EpollCtl(a.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})
	}
	if err := errors.Join(errs[:]...); err != nil {
		_ = a.close() // Some of them were never opened.
		return nil, fmt.Errorf("open a timer: %w", err)
	}
	return a, nil
}

// set replaces the times at which it rings: after a delay, and then after each gap.
func (a *alarm) set(delay, gap time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay)), Interval: unix.NsecToTimespec(int64(gap))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // Its arguments are valid.
}

func (a *alarm) ringOnce() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(a.bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // The count cannot overflow.
}

// wait blocks the thread until it is woken by a ring, or reports false if a signal came first.
// It also does that after a while, for a runtime that has been told to send none.
func (a *alarm) wait() (rang bool) {
	var event unix.EpollEvent
	const timeoutMillis = 100
	events, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(a.epoll), uintptr(unsafe.Pointer(&event)), 1, timeoutMillis, 0, 0)
	if events == 0 || errno == unix.EINTR {
		return false
	}
	var rings uint64
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(a.timer), uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings)) // The timer repeats only once it is read.
	return true
}

func (a *alarm) close() error {
	return errors.Join(unix.Close(a.epoll), unix.Close(a.timer), unix.Close(a.bell))
}

// sleepUntold sleeps without telling the runtime, and so keeps the caller's processor. A signal ends it early.
func sleepUntold(d time.Duration) {
	if spec := unix.NsecToTimespec(int64(d)); d > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&spec)), 0, 0)
	}
}
