package pause

import (
	"cmp"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

// Pipe lets one goroutine at a time wait in Go's network poller. The zero value is ready, and takes two descriptors once it is used.
type Pipe struct {
	reader, writer *os.File
	raw            syscall.RawConn
	// These are the files' descriptors.
	readEnd, writeEnd uintptr
	limit             Limit
	// await is step, made into a function only once.
	await func(uintptr) bool

	token    byte
	written  bool
	writeErr error
}

// Yield waits behind every socket that is ready. After runtime.Gosched, the same goroutine would run again before Go looked at those.
// If other goroutines keep the only processor from its poller, it returns at their first pause after PollDelay.
func (p *Pipe) Yield() error {
	if err := p.Open(); err != nil {
		return err
	}
	if runtime.GOMAXPROCS(0) > 1 {
		return p.pass()
	}
	p.limit.Begin(p.reader, PollDelay)
	err := p.pass()
	if p.limit.End(p.reader, err); os.IsTimeout(err) {
		return nil
	}
	return err
}

// Await waits as the reader of a socket would for a byte that arrived now, and reports whether that came within a limit.
// The pipe must be open, and is then of no use to Yield.
func (p *Pipe) Await(limit time.Duration) bool {
	return p.reader.SetReadDeadline(time.Now().Add(limit)) == nil && p.pass() == nil
}

// pass sends the token through the poller, and takes it out of the pipe however the wait ends.
func (p *Pipe) pass() error {
	p.written, p.writeErr = false, nil
	err := p.raw.Read(p.await)
	if p.written && p.writeErr == nil {
		return cmp.Or(p.move(syscall.SYS_READ, p.readEnd), err)
	}
	return cmp.Or(p.writeErr, err)
}

// Open takes the descriptors, unless the pipe has them.
func (p *Pipe) Open() (err error) {
	if p.reader != nil {
		return nil
	}
	if p.reader, p.writer, err = os.Pipe(); err != nil {
		return err
	}
	p.raw, _ = p.reader.SyscallConn() // It fails only for a nil file.
	p.writeEnd, p.await = p.writer.Fd(), p.step
	return p.raw.Control(func(fd uintptr) { p.readEnd = fd })
}

// move reads or writes the token. That cannot block, and an ordinary system call would wake the runtime's monitor thread.
func (p *Pipe) move(call, fd uintptr) error {
	if _, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p.token)), 1); errno != 0 {
		return errno
	}
	return nil
}

// step returns false to park the goroutine until the poller reports the byte that it has just written.
func (p *Pipe) step(uintptr) (done bool) {
	if p.written {
		return true
	}
	p.writeErr = p.move(syscall.SYS_WRITE, p.writeEnd)
	p.written = true
	return p.writeErr != nil
}

// Close frees the descriptors.
func (p *Pipe) Close() {
	if p.reader != nil {
		_, _ = p.reader.Close(), p.writer.Close()
	}
}
