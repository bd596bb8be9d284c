//go:build amd64 || arm64

package disk

import (
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directFile is a second descriptor of a file, for reads that go round the page cache. The first of those opens it.
type directFile struct {
	opening sync.Once
	fd      int
	isOpen  bool
}

// descriptor reports false if the file system has no direct reads.
func (d *directFile) descriptor(original uintptr) (int, bool) {
	d.opening.Do(func() {
		var err error
		d.fd, err = unix.Open("/proc/self/fd/"+strconv.Itoa(int(original)), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		d.isOpen = err == nil
	})
	return d.fd, d.isOpen
}

func (d *directFile) close() {
	if d.opening.Do(func() {}); d.isOpen {
		_, d.isOpen = unix.Close(d.fd), false // It was only read.
	}
}

// directQueue makes direct reads with Linux's io_submit. That costs what io_uring does, which containers commonly forbid.
type directQueue struct {
	// context is zero until the first read. isRefused is set if the kernel would give none, or it has failed.
	context   uintptr
	isRefused bool
	*submission
}

// submission is on the heap, so that it stays where the kernel was told that it is.
type submission struct {
	requests [MostGathered]ioRequest
	pointers [MostGathered]*ioRequest
	events   [MostGathered]ioEvent
}

// ioRequest is the kernel's struct iocb. Its zero command is a read.
type ioRequest struct {
	tag    uint64
	_      [12]byte
	fd     uint32
	buffer *byte
	size   uint64
	offset int64
	_      [16]byte
}

// ioEvent is the kernel's struct io_event.
type ioEvent struct {
	tag, _    uint64
	result, _ int64
}

// read marks the reads that it has made as done.
func (q *directQueue) read(reads []gathered) {
	count := 0
	for i, r := range reads {
		file, isLocal := r.file.(yieldingFile)
		if !isLocal || !q.open() {
			continue
		}
		if fd, ok := file.direct.descriptor(file.Fd()); ok {
			q.requests[count] = ioRequest{tag: uint64(i), fd: uint32(fd), buffer: &r.pages[0], size: uint64(len(r.pages)), offset: r.offset}
			q.pointers[count] = &q.requests[count]
			count++
		}
	}
	if count == 0 {
		return
	}
	ended, ok := submitAndWait(q.context, uintptr(count), &q.pointers[0], &q.events[0])
	if !ok {
		q.close() // That waits for the reads, whose memory is about to be used again.
		return
	}
	for _, e := range q.events[:ended] {
		reads[e.tag].isDone = e.result >= int64(reads[e.tag].end)
	}
	runtime.KeepAlive(q.submission)
}

func (q *directQueue) open() bool {
	if q.context == 0 && !q.isRefused {
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, MostGathered, uintptr(unsafe.Pointer(&q.context)), 0)
		q.isRefused, q.submission = errno != 0, new(submission)
	}
	return !q.isRefused
}

func (q *directQueue) close() {
	if q.context != 0 {
		_, _ = callBlocking(unix.SYS_IO_DESTROY, q.context, 0, 0, 0) // It fails only for a context that does not exist.
	}
	q.context, q.isRefused = 0, true
}

// submitAndWait gives up the processor once for both steps. The kernel may take only the first of the requests.
// It reports false if any may still be under way.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func submitAndWait(context, count uintptr, requests **ioRequest, events *ioEvent) (ended uintptr, ok bool) {
	entersyscallblock()
	begun, _, errno := syscall.RawSyscall6(unix.SYS_IO_SUBMIT, context, count, uintptr(unsafe.Pointer(requests)), 0, 0, 0)
	if errno != 0 {
		begun, errno = 0, 0
	}
	for ended < begun && (errno == 0 || errno == unix.EINTR) {
		var more uintptr
		next := uintptr(unsafe.Pointer(events)) + ended*unsafe.Sizeof(*events)
		if more, _, errno = syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, context, begun-ended, begun-ended, next, 0, 0); errno == 0 {
			ended += more
		}
	}
	exitsyscall()
	return ended, ended == begun
}
