package api

import (
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/api/proved"
	"quillhouse.example/pemba/internal/server/front"
)

// portBatch is a front.Batch. It holds the calls and the streams' messages that a worker of the port has read, and runs
// their checks together. None starts before Flush, since until then the worker keeps others from reading their connections.
type portBatch struct {
	proved   proved.Source
	checks   *check.Batch
	calls    []*inlineCall
	messages []*streamBatch
	// group is that of the last call's origin.
	group  group
	origin front.Origin
	query  streamCall
}

func (s *evaluator) newPortBatch() *portBatch {
	return &portBatch{proved: s.proved, checks: s.Checker.NewBatch()}
}

// groupOf returns the group that a call is admitted in.
func groupOf(port *front.Call) *group {
	p := port.Batch().(*portBatch)
	if origin := port.Origin(); origin != p.origin {
		p.group.flush()
		p.origin, p.group = origin, group{}
	}
	return &p.group
}

// Flush runs the checks, and sends the answers of those that need not wait.
func (p *portBatch) Flush() {
	if len(p.calls)+len(p.messages) > 0 {
		p.proved.Recheck()
	}
	for _, call := range p.calls {
		if p.proved.StillProved(call.snapshot) {
			call.startChecks(p.checks)
		} else {
			call.goCheck()
		}
	}
	for _, message := range p.messages {
		message.startChecks(p.checks, &p.query)
	}
	p.checks.Flush()
	p.group.flush()
	for _, message := range p.messages {
		message.sendReady()
	}
	clear(p.calls)
	clear(p.messages)
	p.calls, p.messages, p.group, p.origin = p.calls[:0], p.messages[:0], group{}, front.Origin{}
}
