package front

import (
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/methods"
)

// Headers that are too long must still be decoded, or the connection's table would be lost. This is where that stops.
const maxDecodedHeaderBytes = 16 * maxHeaderBytes

var unknownMethod = new(method)

func (s *Server) otherMethod(name string) *method {
	if s.config.Other == nil {
		return unknownMethod
	}
	m := &method{name: name, stream: s.config.Other}
	s.describe(m)
	return m
}

func (s *Server) describe(m *method) {
	m.kind, m.public = s.config.Describe(m.name)
	m.changes = methods.Of(m.name).Effect != methods.OnlyReads
}

// readHeaders takes a part of a header block, and opens a call with the last.
func (c *conn) readHeaders(block []byte, last bool) error {
	o := &c.opening
	o.continues = !last
	o.frames++
	if len(o.parts)+len(block)+o.frames > maxDecodedHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !last || o.parts != nil {
		o.parts = append(o.parts, block...)
		if !last {
			return nil
		}
		block, o.parts = o.parts, nil
	}
	if c.decoder.decode(block, o) != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	switch old := o.stream <= c.lastStream; {
	case o.stream%2 == 0 || (old && (!o.ended || o.pseudo != 0 || o.malformed)):
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case old: // Trailers say only that the request has ended.
		c.receive(o.stream, nil, 0, true)
		return nil
	}
	m, authorization := c.methodOf(o), o.authorization
	if m.web {
		authorization = Bearer(authorization)
	}
	c.backlog.calls++
	isCheck := m.inline != nil && m.kind == budget.Checks
	if origin := c.originOf(authorization); origin != c.identifiedFor {
		c.client, c.anonymous = c.server.config.Identify(authorization)
		c.identifiedFor, c.overloaded = origin, c.server.isOverloaded(c.client, c.backlog.late)
		c.sparesPatient = c.backlog.lateBelow > 0 && !c.server.isOverloaded(c.client, false)
		if isCheck {
			c.noteChecks(o)
		}
	}
	if c.overloaded && isCheck && c.keyed && !c.spares(o) && c.shed(o, m) {
		return nil
	}
	client, identified := c.client, c.anonymous == nil
	c.setHasCalls(true) // From here on another connection may ask.
	crowded, dismissed := c.server.requested(c.socket, identified)
	if dismissed { // The client is told that this stream was not served.
		return http2.ConnectionError(http2.ErrCodeNo)
	}
	if identified && !c.keyed {
		c.held.Use(c.server.config.Budget.Open(client, budget.Connections))
	}
	if identified && c.readAt.After(c.cutOffAt) {
		c.cutOffAt = c.readAt.Add(cutOffEvery)
		if holds(c.server.config.CutOff) {
			c.drain()
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	defer func() { c.setHasCalls(c.calls.count > 0) }()
	c.keyed = c.keyed || identified
	c.lastStream = o.stream
	switch {
	case o.stream > c.finalStream:
		c.resetStream(o.stream, http2.ErrCodeRefusedStream)
		return nil
	case o.bytes <= maxHeaderBytes && !o.wellFormed():
		c.resetStream(o.stream, http2.ErrCodeProtocol)
		return nil
	case c.calls.count-c.cancelled >= c.limit.most() || c.calls.count >= 2*wideStreams:
		c.server.refused(m, codes.Unavailable, 1)
		c.resetStream(o.stream, http2.ErrCodeRefusedStream)
		return nil
	}
	call := c.open(o, m)
	call.client, call.identified = client, identified
	if crowded != nil {
		call.refuse(crowded)
	} else {
		call.begin(o)
	}
	if o.keptBytes > spareBytes {
		o.extra = nil
	}
	return nil
}

// methodOf finds what a request calls. That is nearly always what the one before called.
func (c *conn) methodOf(o *opening) *method {
	if !o.isGRPC() {
		return c.server.webMethod(o.path)
	}
	if c.method == nil || c.method.name != o.path {
		if c.method = c.server.methods[o.path]; c.method == nil {
			return c.server.otherMethod(o.path)
		}
	}
	return c.method
}

// setHasCalls spares nearly every call an atomic write.
func (c *conn) setHasCalls(has bool) {
	if c.hasCalls.Load() != has {
		c.hasCalls.Store(has)
	}
}

func (c *conn) open(o *opening, m *method) *Call {
	var call *Call
	if last := len(c.spare) - 1; last >= 0 {
		call, c.spare = c.spare[last], c.spare[:last]
		c.trimPostponed = c.trimPostponed || c.calls.count >= max(last/4, idleSpareCalls) // Its spare calls are in proportion.
	} else {
		call = new(Call)
	}
	extra := append(call.extra[:0], o.extra...)
	*call = Call{
		conn: c, id: o.stream, method: m, request: o.request, readAt: c.readAt,
		window: c.newWindow, received: call.received[:0], requestEnded: o.ended, expectedBytes: o.contentLength,
	}
	call.extra = extra
	if m.changes {
		call.waited = c.arrival.waited(c.readAt)
		if sentAgo := c.server.config.SentAgo; sentAgo != nil {
			call.waited = max(call.waited, sentAgo(call))
		}
	} else {
		call.waited = -c.readTook
	}
	call.read = uint8(c.reads % uint64(len(c.openOfRead)))
	c.openOfRead[call.read]++
	c.calls.add(call)
	return call
}

// begin refuses a call, starts its handler, or leaves it to gather its request.
func (call *Call) begin(o *opening) {
	refuse := func(httpStatus int, s *status.Status) {
		call.refuseWith(appendStatus(appendField(nil, ":status", strconv.Itoa(httpStatus)), s))
	}
	switch c, m := call.conn, call.method; {
	case o.bytes > maxHeaderBytes && m.web:
		refuse(http.StatusRequestHeaderFieldsTooLarge, errLongHeaders)
	case o.bytes > maxHeaderBytes:
		call.refuse(errLongHeaders)
	case m.web:
		if r := o.webRequest(); r == nil {
			call.reset(http2.ErrCodeProtocol)
		} else {
			call.startHandler(func(s *stream) error { return s.serveWeb(r) })
		}
	case o.method != http.MethodPost:
		refuse(http.StatusMethodNotAllowed, status.Newf(codes.Internal, "a gRPC call is a POST, and this is %.16q", o.method))
	case m == unknownMethod:
		call.refuse(status.Newf(codes.Unimplemented, "unknown method %q", o.path))
	case !call.identified && !m.public:
		call.refuse(status.Convert(c.anonymous))
	case m.inline == nil || o.ended:
		call.startHandler((*stream).serveGRPC)
	default:
		if err := call.hold(openBytes + call.keptBytes); err != nil {
			call.refuse(status.Convert(err))
		} else {
			c.opened = append(c.opened, call)
		}
	}
}

var errLongHeaders = status.Newf(codes.ResourceExhausted, "the headers are over %d bytes", maxHeaderBytes)
