package front

import (
	"container/list"
	"encoding/binary"
	"net/http"
	"strconv"
	"time"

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
	// strangerBytes is all that is kept of what an unidentified client sends on a call.
	strangerBytes = 1 << 10
	// spareBytes bounds the buffer that a call keeps for its next use.
	spareBytes = 1 << 10
	// openBytes is a Call and its place in the connection.
	openBytes = 256
)

type stage uint8

const (
	// gathering calls wait for their whole request, to offer it to an inline handler.
	gathering stage = iota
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

	// These are guarded by the connection's lock.
	stage    stage
	readAt   time.Time
	window   int
	received []byte
	// unsent is the rest of the message that is being sent.
	unsent []byte
	// heldBytes is the call's share of the connection's tally.
	heldBytes int
	// stalled is how long the call has waited for the client.
	stalled time.Duration
	// requestEnded and closed say that the client will send no more, and that it wants no more.
	requestEnded, closed bool
	context              inlineContext
	stream               *stream       // Set in the ordinary stage.
	queued               *list.Element // Set in the replying stage.
}

// Client returns the name that Identify gave the caller.
func (call *Call) Client() string { return call.client }

// Batch returns the connection's batch, for use until the inline handler returns.
func (call *Call) Batch() Batch { return call.conn.batch }

// HasHeader reports whether the request has a header of the application's own with this name.
func (call *Call) HasHeader(name string) bool {
	for _, f := range call.extra {
		if f.Name == name {
			return true
		}
	}
	return false
}

func appendPrefix(b []byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(b, 0), uint32(length))
}

// end sends the call's last header block.
func (call *Call) end(block []byte) {
	if c := call.conn; !call.closed && !c.failed {
		c.headers(call.id, block, true)
		if !call.requestEnded {
			_ = c.framer.WriteRSTStream(call.id, http2.ErrCodeNo)
		}
		c.wakeWriter()
	}
	call.closed = true
}

// release forgets a call that has ended. Until then it counts against the connection's limit, even
// if it was cancelled, so cancelling calls is no way to have more of them running.
func (call *Call) release() {
	c := call.conn
	delete(c.calls, call.id)
	call.leaveInline()
	c.held.Return(call.heldBytes)
	if call.queued != nil {
		c.replies.Remove(call.queued)
	}
	if call.stage <= inlined && cap(call.received) <= spareBytes && call.keptBytes <= spareBytes && len(c.spare) < maxStreams/4 {
		c.spare = append(c.spare, call)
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

func (call *Call) leaveInline() {
	if call.stage == inlined {
		call.conn.inlined--
		call.context.end()
	}
}

// cancel notes that the client has given up.
func (call *Call) cancel() {
	call.closed = true
	switch call.stage {
	case gathering, replying:
		call.release()
	case ordinary:
		call.stream.cancel()
		call.conn.changed.Broadcast()
	case inlined:
		call.context.end()
	}
}

func (c *conn) readHeaders(fragment []byte, last bool) error {
	o := &c.opening
	if o.encodedBytes += len(fragment) + 1; o.encodedBytes > 2*maxHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if _, err := c.decoder.Write(fragment); err != nil || last && c.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !last {
		return nil
	}
	client, identified := c.server.config.Identify(o.authorization)
	c.client = client
	crowded := c.server.requested(c.socket, identified)
	if identified && !c.keyed {
		c.held.Use(c.server.config.Budget.Open(client, budget.Connections))
	}
	c.backlog.calls++

	c.mu.Lock()
	defer c.mu.Unlock()
	c.keyed = c.keyed || identified
	if o.stream%2 == 0 || o.stream <= c.lastStream {
		return http2.ConnectionError(http2.ErrCodeProtocol) // gRPC clients send no trailers.
	}
	if c.lastStream = o.stream; o.stream > c.finalStream || len(c.calls) >= 2*wideStreams {
		return c.framer.WriteRSTStream(o.stream, http2.ErrCodeRefusedStream)
	}
	call := c.open(o)
	call.client, call.identified = client, identified
	switch {
	case crowded != nil:
		call.refuse(statusBlock(crowded))
	case o.bytes > maxHeaderBytes:
		call.refuse(statusBlock(status.Newf(codes.ResourceExhausted, "the headers are over %d bytes", maxHeaderBytes)))
	case !o.grpc:
		call.refuse(appendField(nil, ":status", strconv.Itoa(http.StatusUnsupportedMediaType)))
	case call.method == nil:
		call.refuse(statusBlock(status.Newf(codes.Unimplemented, "unknown method %q", o.path)))
	case !identified && !call.method.public:
		call.refuse(statusBlock(c.server.config.Refuse(o.path, o.authorization)))
	case call.method.inline == nil || o.ended:
		call.startHandler()
	default:
		if err := call.hold(openBytes + call.keptBytes); err != nil {
			call.refuse(statusBlock(status.Convert(err)))
		}
	}
	if o.keptBytes > spareBytes {
		o.extra = nil
	}
	return nil
}

func (c *conn) open(o *opening) *Call {
	var call *Call
	if last := len(c.spare) - 1; last >= 0 {
		call, c.spare = c.spare[last], c.spare[:last]
	} else {
		call = new(Call)
	}
	extra := append(call.extra[:0], o.extra...)
	*call = Call{
		conn: c, id: o.stream, method: c.server.methods[o.path], request: o.request,
		window: c.newWindow, received: call.received[:0], requestEnded: o.ended,
	}
	call.extra, c.calls[call.id] = extra, call
	c.sweepSoon()
	return call
}

func (call *Call) refuse(block []byte) {
	call.end(block)
	call.release()
}

// receive takes a frame of data, which counts for length bytes with its padding.
func (c *conn) receive(id uint32, data []byte, length int, ended bool) {
	c.mu.Lock()
	if c.unacked += length; c.unacked >= connWindow/4 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.unacked))
		c.unacked = 0
	}
	call := c.calls[id]
	if call == nil || call.closed || call.requestEnded {
		c.mu.Unlock()
		return
	}
	if padding := length - len(data); padding > 0 {
		_ = c.framer.WriteWindowUpdate(id, uint32(padding))
	}
	if call.requestEnded = ended; len(data) > 0 {
		call.stalled = 0
	}
	if call.stage == ordinary {
		call.stream.receive(data)
		c.mu.Unlock()
		return
	}
	// An inline handler holds the message, and what it has made of it.
	if err := call.hold(2 * len(data)); err != nil {
		call.refuse(statusBlock(status.Convert(err)))
		c.mu.Unlock()
		return
	}
	if len(call.received) > 0 || !ended {
		call.received = append(call.received, data...)
		data = call.received
	}
	whole := ended && len(data) >= prefixBytes && (call.identified || len(data) <= strangerBytes) &&
		data[0] == 0 && int(binary.BigEndian.Uint32(data[1:])) == len(data)-prefixBytes
	if whole {
		call.stage, call.readAt = inlined, c.readAt
		c.inlined++
		c.limit.inlined++
		c.mu.Unlock()
		if call.method.inline(call, string(data[prefixBytes:])) {
			return
		}
		c.mu.Lock()
	}
	if ended || len(data) > maxInlineBytes {
		call.received = append(call.received[:0], data...)
		call.startHandler()
	}
	c.mu.Unlock()
}
