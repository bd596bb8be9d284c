package front

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/platform/pause"
)

// epoll watches sockets in a set of its own, and waits in Go's poller, so that a waiting worker holds no thread.
//
// Go's poller watches only the gate, a second set that holds a timer and the set of sockets. The latter is muted
// while the loop sleeps for a tick. No system call here can block, so they are made raw: an ordinary one wakes the
// runtime's monitor thread, which costs more than a tick's reads.
type epoll struct {
	sockets, timer, gate int
	gateFile             *os.File
	gateConn             syscall.RawConn
	// atGate is step, made into a function only once.
	atGate func(uintptr) bool

	// These belong to poll.
	delay        time.Duration
	limit        pause.Limit
	muted, slept bool
	reported     [256]unix.EpollEvent
	found        []readiness
	// lookedAt is when the last collect began, and timerAt when the timer expires.
	lookedAt, timerAt time.Time

	mu    sync.Mutex // Guards conns.
	conns map[int32]*conn
}

func newPoller() (poller, error) {
	p := &epoll{conns: map[int32]*conn{}, lookedAt: time.Now()}
	p.atGate = p.step
	var errs [7]error
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.gate, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	errs[3] = control(p.gate, unix.EPOLL_CTL_ADD, p.sockets, unix.EPOLLIN)
	errs[4] = control(p.gate, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN)
	errs[5] = unix.SetNonblock(p.gate, true) // NewFile gives such a descriptor to Go's poller.
	p.gateFile = os.NewFile(uintptr(p.gate), "gate")
	p.gateConn, errs[6] = p.gateFile.SyscallConn()
	if err := errors.Join(append(errs[:], p.gateFile.SetReadDeadline(time.Time{}))...); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func control(set, operation, fd int, events uint32) error {
	return unix.EpollCtl(set, operation, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

func (p *epoll) watch(original uintptr, c *conn) (watched, error) {
	fd, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	d := descriptor{p, fd}
	p.mu.Lock()
	p.conns[int32(fd)] = c
	p.mu.Unlock()
	if err := control(p.sockets, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (p *epoll) poll(delay, limit time.Duration) (_ []readiness, slept bool) {
	if delay == 0 {
		p.collect()
		return p.found, false
	}
	p.mute(delay > 0)
	p.delay, p.slept, p.found = delay, false, p.found[:0]
	if limit > 0 {
		p.limit.Begin(p.gateFile, limit) // It may replace an interruption, which is then that late.
	}
	err := p.gateConn.Read(p.atGate)
	if limit > 0 {
		p.limit.End(p.gateFile, err)
	} else if err != nil {
		_ = p.gateFile.SetReadDeadline(time.Time{})
	}
	if err != nil { // It was interrupted, or has reached its limit.
		p.collect()
	}
	return p.found, p.slept
}

// step is called by Go, which parks until the gate has an event each time that it returns false, and then calls it again.
func (p *epoll) step(uintptr) (done bool) {
	if p.delay > 0 && !p.slept {
		p.setTimer(p.delay)
	} else {
		p.collect()
		done = p.delay > 0 || len(p.found) > 0
	}
	if !done && p.delay == untilReady && !time.Now().Before(p.timerAt) {
		p.setTimer(lookEvery)
	}
	p.slept = p.slept || !done
	return done
}

func (p *epoll) setTimer(delay time.Duration) {
	p.timerAt = time.Now().Add(delay)
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // Its arguments are valid.
}

func (p *epoll) mute(muted bool) {
	if muted == p.muted {
		return
	}
	events := uint32(unix.EPOLLIN)
	p.muted = muted
	if muted {
		events = 0
	}
	_ = control(p.gate, unix.EPOLL_CTL_MOD, p.sockets, events) // Changing a member cannot fail.
}

func (p *epoll) collect() {
	quietAt := p.lookedAt
	p.found, p.lookedAt = p.found[:0], time.Now()
	for n := len(p.reported); n == len(p.reported); {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.reported)), uintptr(len(p.reported)), 0, 0, 0)
		if errno != 0 {
			return
		}
		n = int(count)
		p.mu.Lock()
		for _, event := range p.reported[:n] {
			if c := p.conns[event.Fd]; c != nil {
				p.found = append(p.found, readiness{c, eventsOf(event.Events), quietAt})
			}
		}
		p.mu.Unlock()
	}
}

func eventsOf(bits uint32) events {
	switch {
	case bits&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0:
		return hungUp
	case bits&unix.EPOLLIN != 0:
		return readable
	default:
		return writable
	}
}

func (p *epoll) interrupt() { _ = p.gateFile.SetReadDeadline(time.Unix(1, 0)) } // It fails only once closed.

func (p *epoll) close() {
	if p.gateFile != nil && p.gateFile.Close() != nil {
		return // It was closed before.
	}
	_, _ = unix.Close(p.sockets), unix.Close(p.timer)
}

// descriptor is a socket that an epoll watches.
type descriptor struct {
	poller *epoll
	fd     int
}

func (d descriptor) number() int { return d.fd }

func (d descriptor) Read(p []byte) (int, error) { return d.receive(p, 0) }

func (d descriptor) peek(p []byte) (int, error) { return d.receive(p, unix.MSG_PEEK) }

// discard drops bytes that are there, so it can fail only as the next read will too.
func (d descriptor) discard(p []byte) { _, _ = d.receive(p, unix.MSG_TRUNC) }

func (d descriptor) receive(p []byte, flags uintptr) (int, error) {
	n, errno := d.transfer(unix.SYS_RECVFROM, p, flags)
	if n == 0 && errno == 0 {
		return 0, io.EOF
	}
	return n, failureOf(errno)
}

func (d descriptor) Write(p []byte) (int, error) {
	n, errno := d.transfer(unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	return n, failureOf(errno)
}

func (d descriptor) transfer(call uintptr, p []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(d.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	return max(int(n), 0), errno
}

func failureOf(errno unix.Errno) error {
	if errno == 0 || errno == unix.EAGAIN {
		return nil
	}
	return errno
}

func (d descriptor) Close() error {
	d.poller.mu.Lock()
	delete(d.poller.conns, int32(d.fd))
	d.poller.mu.Unlock()
	return unix.Close(d.fd)
}
