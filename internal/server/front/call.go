package front

import (
	"container/list"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	// A message starts with a byte that says whether it is compressed, and its length.
	prefixBytes = 5
	// maxInlineBytes bounds the work of an inline handler. Larger requests go to the ordinary one.
	maxInlineBytes = 128 << 10
	// anonymousBytes is all that is kept of what an unidentified client sends on a call.
	anonymousBytes = 1 << 10
	// spareBytes bounds the buffer that a call keeps for its next use.
	spareBytes = 1 << 10
	// openBytes is a Call and its place in the connection.
	openBytes = 256
)

type stage uint8

const (
	// awaitingRequest calls wait for their whole request, to offer it to an inline handler.
	awaitingRequest stage = iota
	inlined
	// replying calls have an inline handler's reply, and wait for room to send it.
	replying
	ordinary
)

// Call is one call. An inline handler must not use it after ending it.
type Call struct {
	conn   *conn
	id     uint32
	method *method
	request
	client     string
	identified bool
	readAt     time.Time
	// read is its place in the connection's openOfRead.
	read uint8
	// waited is how long a change may have been on its way, or in the socket, before that. See arrival.go.
	// For any other call it is negative: that may have been sent during the read, and its timeout
	// must not end before its caller's.
	waited time.Duration

	// These are guarded by the connection's lock.
	stage    stage
	window   int
	received []byte
	// expectedBytes is what is left of a stated content-length, or -1.
	expectedBytes int64
	// unsent is the rest of the message that is being sent.
	unsent []byte
	// heldBytes is the call's share of the connection's tally.
	heldBytes int
	// reserved is what Reserve has taken.
	reserved budget.Reservation
	// sentBytes counts the data sent. The watch runs while the call waits for the client, as it has for stalled.
	sentBytes int
	watch     *time.Timer
	watching  bool
	stalled   time.Duration
	// requestEnded and closed say that the client will send no more, and that it wants no more.
	requestEnded, closed bool
	cancelled            bool // It is counted in the connection's.
	context              inlineContext
	stream               *stream       // Set in the ordinary stage.
	queued               *list.Element // Set in the replying stage.
}

// Client returns the name that Identify gave the caller.
func (call *Call) Client() string { return call.client }

// Authorization returns that header.
func (call *Call) Authorization() string { return call.authorization }

// Cancelled reports whether the client has given up on the call, or has gone.
func (call *Call) Cancelled() bool {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	return call.closed || call.conn.failed
}

// ReadAt returns when the call was read from its socket.
func (call *Call) ReadAt() time.Time { return call.readAt }

// Batch returns the worker's batch, for use until the inline handler returns.
func (call *Call) Batch() Batch { return call.conn.batch }

// Header returns the first value of a header of the application's own, or nothing.
func (call *Call) Header(name string) string {
	for _, f := range call.extra {
		if f.name == name {
			return f.value
		}
	}
	return ""
}

// HasHeader reports whether the request has such a header, even an empty one.
func (call *Call) HasHeader(name string) bool {
	return slices.ContainsFunc(call.extra, func(f field) bool { return f.name == name })
}

// HasOnlyHeaders reports whether each header of the application's own is one that a function accepts.
func (call *Call) HasOnlyHeaders(accepts func(name, value string) bool) bool {
	return !slices.ContainsFunc(call.extra, func(f field) bool { return !accepts(f.name, f.value) })
}

func appendPrefix(b []byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(b, 0), uint32(length))
}

// end sends the call's last header block, if it has one, and closes the stream.
func (call *Call) end(block []byte) {
	if c := call.conn; !call.closed && !c.failed {
		if block == nil {
			c.header(http2.FrameData, http2.FlagDataEndStream, call.id, 0)
		} else {
			c.headers(call.id, block, true)
		}
		if !call.requestEnded {
			c.resetStream(call.id, http2.ErrCodeNo)
		}
		c.flushSoon()
	}
	call.closed = true
}

// release forgets a call that has ended. Until then it counts against the connection's limit, even
// if it was cancelled, so cancelling calls is no way to have more of them running.
func (call *Call) release() {
	c := call.conn
	before := c.calls.count
	c.calls.remove(call)
	c.openOfRead[call.read] -= int32(before - c.calls.count)
	if c.calls.count == 0 {
		c.socket.noteUse()
		c.hasCalls.Store(false)
	}
	if call.cancelled {
		c.cancelled--
	}
	call.leaveInline()
	c.held.Return(call.heldBytes)
	c.server.config.Budget.Free(&call.reserved)
	if call.queued != nil {
		c.replies.Remove(call.queued)
	}
	if call.watch != nil {
		call.watch.Stop()
	} else if call.stage <= inlined && cap(call.received) <= spareBytes && call.keptBytes <= spareBytes && len(c.spare) < maxStreams/4 {
		if c.spare = append(c.spare, call); len(c.spare) > idleSpareCalls {
			c.trimSoon()
		}
	}
}

// hold charges the connection for memory that the call has until it is released.
func (call *Call) hold(sizeBytes int) error {
	err := call.conn.held.Take(sizeBytes)
	if err == nil {
		call.heldBytes += sizeBytes
	}
	return err
}

// Reserve charges the client's key for memory that an inline call holds until it ends. It reports false if that
// would have to wait. It may be called once.
func (call *Call) Reserve(sizeBytes int) bool {
	c := call.conn
	reserved, ok := c.server.config.Budget.Reserve(call.client, call.method.kind, sizeBytes)
	c.mu.Lock()
	call.reserved = reserved
	c.mu.Unlock()
	return ok
}

func (call *Call) leaveInline() {
	if call.stage == inlined {
		call.context.end()
	}
}

// cancel notes that the client has given up.
func (call *Call) cancel() {
	if call.cancelled {
		return
	}
	call.closed, call.cancelled = true, true
	call.conn.cancelled++
	switch call.stage {
	case awaitingRequest, replying:
		call.release()
	case ordinary:
		call.stream.cancel()
		call.conn.changed.Broadcast()
	case inlined:
		call.context.end()
	}
}

// reset ends a call that cannot be given a status.
func (call *Call) reset(code http2.ErrCode) {
	if c := call.conn; !call.closed {
		c.resetStream(call.id, code)
		c.flushSoon()
		call.cancel()
	}
}

// refuse ends a call that has had no response yet.
func (call *Call) refuse(s *status.Status) {
	call.conn.server.refused(call.method, s.Code(), 1)
	call.refuseWith(call.refusal(s))
}

func (s *Server) refused(m *method, code codes.Code, calls int) {
	if s.config.Refused != nil && s.methods[m.name] == m {
		s.config.Refused(m.name, code, calls)
	}
}

// refusal returns the headers of a response that has only a status, in the call's own protocol.
func (call *Call) refusal(s *status.Status) []byte {
	if call.method.web {
		return appendField(nil, ":status", strconv.Itoa(http.StatusServiceUnavailable))
	}
	return statusBlock(s)
}

func (call *Call) refuseWith(block []byte) {
	call.end(call.echo(slices.Clip(block)))
	call.release()
}

func (c *conn) resetStream(id uint32, code http2.ErrCode) {
	c.lastReset = max(c.lastReset, id)
	_ = c.framer.WriteRSTStream(id, code)
}

// receiver returns the call that a frame of data is for. If the frame breaks the protocol, it resets the stream instead.
func (c *conn) receiver(id uint32, sizeBytes int, ended bool) *Call {
	switch call, size := c.calls.get(id), int64(sizeBytes); {
	case call == nil || call.closed:
		if id > c.lastReset { // Otherwise the client may have sent it before it heard of our reset.
			c.resetStream(id, http2.ErrCodeStreamClosed)
		}
	case call.requestEnded:
		call.reset(http2.ErrCodeStreamClosed)
	case call.expectedBytes < 0:
		return call
	case size > call.expectedBytes || (ended && size < call.expectedBytes):
		call.reset(http2.ErrCodeProtocol)
	default:
		call.expectedBytes -= size
		return call
	}
	return nil
}

// receive takes a frame of data, which counts for length bytes with its padding.
func (c *conn) receive(id uint32, data []byte, length int, ended bool) {
	if c.unacked += length; id == c.lastShed && c.unacked < connWindow/4 {
		return
	}
	c.mu.Lock()
	if c.unacked >= connWindow/4 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.unacked))
		c.unacked = 0
	}
	call := c.receiver(id, len(data), ended)
	if call == nil {
		c.mu.Unlock()
		return
	}
	if padding := length - len(data); padding > 0 {
		_ = c.framer.WriteWindowUpdate(id, uint32(padding))
	}
	if len(data) > 0 {
		call.stalled = 0
	}
	if call.stage == ordinary {
		call.stream.receive(data, ended)
		c.mu.Unlock()
		return
	}
	call.requestEnded = ended
	// An inline handler holds the message, and what it has made of it.
	if err := call.hold(2 * len(data)); err != nil {
		call.refuse(status.Convert(err))
		c.mu.Unlock()
		return
	}
	if len(call.received) > 0 || !ended {
		call.received = append(call.received, data...)
		data = call.received
	}
	whole := ended && len(data) >= prefixBytes && (call.identified || len(data) <= anonymousBytes) &&
		data[0] == 0 && int(binary.BigEndian.Uint32(data[1:])) == len(data)-prefixBytes
	switch {
	case whole && call.method.kind == budget.Writes:
		c.holdWrite(id, data)
	case whole:
		if call.offerInline(data) {
			return // It has let go of the lock.
		}
	case ended || len(data) > maxInlineBytes:
		call.leaveToHandler(data)
	}
	c.mu.Unlock()
}

// offerInline gives a whole request to the inline handler, or to the ordinary one if that declines. The caller holds
// the connection's lock, and has lost it if the inline handler took the call.
func (call *Call) offerInline(request []byte) (taken bool) {
	c := call.conn
	call.stage = inlined
	c.inlined.add(arrivals{messages: 1, calls: 1})
	c.mu.Unlock()
	if call.method.inline(call, messageIn(request)) {
		return true
	}
	if call.method.kind == budget.Checks {
		c.declinedChecks++
	}
	c.mu.Lock()
	call.leaveToHandler(request)
	return false
}

// messageIn returns what follows a message's prefix, without a copy.
func messageIn(data []byte) string {
	return unsafe.String(unsafe.SliceData(data), len(data))[prefixBytes:]
}

// leaveToHandler starts the ordinary handler with what has arrived of the request.
func (call *Call) leaveToHandler(request []byte) {
	call.received = append(call.received[:0], request...)
	call.startHandler((*stream).serveGRPC)
}
