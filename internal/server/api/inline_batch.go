package api

import (
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/storage/replica"
)

// portBatch is a front.Batch. It holds the calls and the streams' messages that a worker of the port has read, and runs
// their checks together. None starts before Flush, since until then the worker keeps others from reading their connections.
type portBatch struct {
	checks   *check.Batch
	calls    []*inlineCall
	messages []*streamBatch
	latest   admission
	answered answeredCalls
}

// answeredCalls gathers the counts of calls that were read together, since every core adds to the same counters.
type answeredCalls struct {
	method        *inlineMethod
	key           *auth.Key
	started       time.Time
	took          time.Duration // by the last
	calls, checks int
}

func (a *answeredCalls) add(c *inlineCall, took time.Duration) {
	if c.inlineMethod != a.method || c.key != a.key || !c.started.Equal(a.started) {
		a.flush()
		a.method, a.key, a.started = c.inlineMethod, c.key, c.started
	}
	a.took = took
	a.calls++
	a.checks += len(c.outcomes)
}

func (a *answeredCalls) flush() {
	if a.calls > 0 {
		a.method.meter.ObserveAll(codes.OK, a.took, a.calls)
		a.method.server.Meter.Checked(0, a.checks)
		a.key.Account.Count(a.method.class, a.checks)
	}
	*a = answeredCalls{}
}

// admission is what the calls of one origin have in common.
type admission struct {
	origin front.Origin
	// key is nil unless it may check, and head unless it is proved. The ordinary handler then says why.
	key  *auth.Key
	head *replica.Snapshot
}

func (p *portBatch) admit(s *Server, call *front.Call) *admission {
	a := &p.latest
	if origin := call.Origin(); origin != a.origin {
		*a = admission{origin: origin}
		if key, err := s.Keys.Authorize(call.Authorization(), ""); err == nil && key.May(auth.Check) {
			a.key = key
		}
		a.head = s.proved.Now()
	}
	return a
}

func (s *Server) newPortBatch() *portBatch { return &portBatch{checks: s.Checker.NewBatch()} }

// Flush runs the checks, and sends the answers of those that need not wait.
func (p *portBatch) Flush() {
	for _, call := range p.calls {
		call.startChecks(p.checks)
	}
	for _, message := range p.messages {
		message.startChecks(p.checks)
	}
	p.checks.Flush()
	p.answered.flush()
	for _, message := range p.messages {
		message.sendReady()
	}
	clear(p.calls)
	clear(p.messages)
	p.calls, p.messages, p.latest = p.calls[:0], p.messages[:0], admission{}
}
