package api

import (
	"context"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Headers are those of a call on a fast path.
type Headers map[string]string

func (h Headers) Header(name string) string { return h[name] }

func (h Headers) HasHeader(name string) bool { return h[name] != "" }

// FastCall returns a function that admits and releases a scanned request, as a fast path does.
func (s *Server) FastCall(method string, h Headers, checks *wire.Checks, updates []tuple.Update) func() error {
	m, c := s.gate.methodNamed(method), new(call)
	return func() error {
		var g group
		defer g.flush()
		*c = call{
			caller:  caller{method: m, authorization: h["authorization"], checks: checks, updates: updates},
			headers: h, began: time.Now(), hasHandler: true,
		}
		return c.release(c.admit(&g), nil).Err()
	}
}

// Greeting returns the headers with which this node greets a client.
func (s *Server) Greeting() map[string][]string {
	return s.gate.node.greeting(s.gate.node.succession(), true, "")
}

// StreamServer returns a function that serves one message of a check stream which has no port, and counts its replies.
func (s *Server) StreamServer(ctx context.Context, authorization string) (func(message string) (replies int), error) {
	c := &checkStream{checkService: s.permissions.checkService, ctx: ctx, batch: *s.gate.newPortBatch(), takeTurn: func() func() { return func() {} }}
	c.caller = &caller{method: s.gate.methodNamed(checkstream.Method), authorization: authorization}
	c.checks, c.replies = s.gate.methodNamed(v1.PermissionsService_CheckPermission_FullMethodName), newStreamReplies(nil, nil, nil, false)
	return func(message string) (replies int) {
		if c.serve(message) == nil && len(c.replies.backlog) == 1 {
			replies, c.replies.backlog = c.replies.backlog[0].replies, c.replies.backlog[:0]
		}
		return replies
	}, c.caller.check()
}

// MakeWatchedChecksCostly has a watched check of a resource such as doc:costly300ms take one of two processors for that long.
// One of doc:slight takes 10 ms, and can be hurried.
// No work takes any time on a simulated clock.
func (s *Server) MakeWatchedChecksCostly() {
	checkAll, processors := s.watched.checkAll, make(chan struct{}, 2)
	s.watched.checkAll = func(ctx context.Context, at *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
		outcomes, err := checkAll(ctx, at, requests)
		for i := range outcomes {
			cost, isCostly := strings.CutPrefix(requests[i].Resource.ID, "costly")
			isSlight := requests[i].Resource.ID == "slight"
			if isSlight {
				cost, isCostly = "10ms", true
			}
			switch {
			case isCostly && requests[i].Hurried && !isSlight:
				outcomes[i] = check.Outcome{Err: check.ErrCostly}
			case isCostly:
				took, _ := time.ParseDuration(cost)
				processors <- struct{}{}
				const slice = 10 * time.Millisecond
				for ; took > 0 && pause.For(ctx, slice); took -= slice {
					check.WorkMeterOf(ctx).Add(slice)
				}
				<-processors
			}
		}
		return outcomes, err
	}
}
