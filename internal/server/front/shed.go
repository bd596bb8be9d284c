package front

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/wire"
)

var floodRefusal = slices.Clip(appendStatus([]byte(okHeaders), status.New(codes.Unavailable, "this node is overloaded; try another")))

// refusals counts the calls of one method that were shed and have not been reported.
type refusals struct {
	method *method
	calls  int
}

func (s *Server) isOverloaded(client string, late bool) bool {
	if s.config.Overloaded == nil {
		return late
	}
	return s.config.Overloaded(client, late)
}

// spares reports whether a call has time to wait in a queue that is too long for others.
func (c *conn) spares(o *opening) bool {
	if !c.sparesPatient {
		return false
	}
	timeout, _ := wire.ParseTimeout(o.timeout.String()) // A handler refuses a malformed one.
	return c.backlog.spares(timeout)
}

// shed refuses a call on its headers alone, unless it is past the last stream that will be served. Each
// refusal is time taken from the answers, so there is no Call, and no copy of the message.
func (c *conn) shed(o *opening, m *method) bool {
	if m != c.refusals.method {
		c.reportRefusals()
		c.refusals.method = m
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finalStream != math.MaxInt32 {
		return false
	}
	c.lastStream, c.lastReset, c.lastShed = o.stream, o.stream, o.stream // Its data is then ignored.
	c.headers(o.stream, o.echo(floodRefusal), true)
	c.refusals.calls++
	c.inlined.add(arrivals{messages: 1, calls: 1})
	return true
}

func (c *conn) reportRefusals() {
	if c.refusals.calls > 0 {
		c.server.refused(c.refusals.method, codes.Unavailable, c.refusals.calls)
		c.refusals.calls = 0
	}
}
