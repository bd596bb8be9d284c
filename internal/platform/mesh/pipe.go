package mesh

import (
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// pipeBytes is how much a pipe holds before its writer waits.
const pipeBytes = 1 << 20

// spareBytes is the most that an empty pipe keeps.
const spareBytes = 32 << 10

// pipe is one direction of a connection in a Memory network, whose mutex guards it.
type pipe struct {
	link                        *link
	changed                     sync.Cond
	segments                    []segment
	queuedBytes                 int
	readDeadline, writeDeadline time.Time
	readerGone, writerGone      bool
	// The link's obstacle lets admittedBytes of the first segment be read from admittedAt on.
	admittedBytes int
	admittedAt    time.Time
	// spare is the memory of a segment that has been read.
	spare  []byte
	window congestionWindow
}

// segment is bytes in flight or, with no data, the end of the pipe.
type segment struct {
	// data is what is left to read of written.
	data, written []byte
	arrives       time.Time
}

func newPipe(mu *sync.Mutex, l *link) *pipe {
	p := &pipe{link: l}
	p.changed.L = mu
	l.pipes[p] = struct{}{}
	return p
}

func (p *pipe) push(data []byte) {
	p.queuedBytes += len(data)
	for more := true; more; more = len(data) > 0 {
		sizeBytes, leaves := len(data), time.Now()
		if p.link.imitatesTCP {
			sizeBytes, leaves = p.window.send(sizeBytes, leaves, 2*p.link.delay)
		}
		part := data
		if sizeBytes < len(data) {
			part = data[:sizeBytes:sizeBytes]
		}
		p.segments, data = append(p.segments, segment{part, part, leaves.Add(p.link.trip())}), data[sizeBytes:]
	}
	p.changed.Broadcast()
}

// wait returns after the pipe changes or, unless it is zero, at the given time.
func (p *pipe) wait(until time.Time) {
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), func() { p.update(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func (p *pipe) update(edit func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	edit()
	p.changed.Broadcast()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// sooner returns a moment, or the deadline if there is one and it comes first.
func sooner(deadline, moment time.Time) time.Time {
	if deadline.IsZero() || moment.Before(deadline) {
		return moment
	}
	return deadline
}

type memoryConn struct {
	in, out       *pipe
	local, remote memoryAddr
}

func (c *memoryConn) Read(into []byte) (int, error) {
	p := c.in
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		until := p.readDeadline
		switch {
		case p.readerGone:
			return 0, net.ErrClosed
		case passed(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(p.segments) == 0 || p.link.cut:
		case !passed(p.segments[0].arrives):
			until = sooner(until, p.segments[0].arrives)
		case !p.passObstacle():
			until = sooner(until, p.admittedAt)
		default:
			return p.take(into)
		}
		p.wait(until)
	}
}

func (p *pipe) take(into []byte) (int, error) {
	first := &p.segments[0]
	if first.data == nil {
		return 0, io.EOF
	}
	n := copy(into, first.data[:p.admittedBytes])
	p.admittedBytes -= n
	if first.data = first.data[n:]; len(first.data) == 0 {
		if size := cap(first.written); size > cap(p.spare) && size <= spareBytes {
			p.spare = first.written[:0]
		}
		*first, p.segments = segment{}, p.segments[1:]
	}
	p.queuedBytes -= n
	p.changed.Broadcast()
	return n, nil
}

func (c *memoryConn) Write(data []byte) (int, error) {
	p := c.out
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for written := 0; ; {
		switch {
		case p.writerGone:
			return written, net.ErrClosed
		case written == len(data):
			return written, nil
		case passed(p.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case p.readerGone && !c.in.link.cut && !c.in.resetIsOnItsWay():
			return written, io.ErrClosedPipe
		case p.queuedBytes < pipeBytes:
			n := min(len(data)-written, pipeBytes)
			p.push(append(p.spare, data[written:written+n]...))
			p.spare = nil
			written += n
		default:
			p.wait(p.writeDeadline)
		}
	}
}

func (c *memoryConn) Close() error {
	c.in.update(c.shut)
	return nil
}

func (c *memoryConn) shut() {
	if c.in.readerGone {
		return
	}
	c.in.readerGone, c.out.writerGone = true, true
	delete(c.in.link.pipes, c.in)
	c.in.changed.Broadcast()
	c.out.push(nil)
}

func (c *memoryConn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *memoryConn) SetReadDeadline(t time.Time) error {
	c.in.update(func() { c.in.readDeadline = t })
	return nil
}

func (c *memoryConn) SetWriteDeadline(t time.Time) error {
	c.out.update(func() { c.out.writeDeadline = t })
	return nil
}

func (c *memoryConn) LocalAddr() net.Addr  { return c.local }
func (c *memoryConn) RemoteAddr() net.Addr { return c.remote }
