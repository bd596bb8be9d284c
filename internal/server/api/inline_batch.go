package api

import "quillhouse.example/pemba/internal/query/check"

// portBatch is a front.Batch. It holds the calls and the streams' messages that a worker of the port has read, and runs
// their checks together. None starts before Flush, since until then the worker keeps others from reading their connections.
type portBatch struct {
	checks   *check.Batch
	calls    []*inlineCall
	messages []*streamBatch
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
	for _, message := range p.messages {
		message.sendReady()
	}
	clear(p.calls)
	clear(p.messages)
	p.calls, p.messages = p.calls[:0], p.messages[:0]
}
