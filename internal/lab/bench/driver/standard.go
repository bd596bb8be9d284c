package driver

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// standardChannel makes each call as an application would: on its own goroutine, through the generated client.
type standardChannel struct {
	endpoint
	conn *grpc.ClientConn
	// slots holds a value for each call outstanding.
	slots chan struct{}
	calls sync.WaitGroup
}

func dialStandard(ctx context.Context, e endpoint, capacity int) (channel, error) {
	conn, err := e.node.Dial()
	if err != nil {
		return nil, err
	}
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		conn.Connect() // It is idle again if the server has ended the connection already.
		// The state may also change and come back before the wait begins, so the wait is short.
		brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		conn.WaitForStateChange(brief, state)
		if cancel(); state == connectivity.TransientFailure || ctx.Err() != nil {
			conn.Close()
			return nil, fmt.Errorf("%s cannot be reached", e.node.Addr)
		}
	}
	return &standardChannel{endpoint: e, conn: conn, slots: make(chan struct{}, capacity)}, nil
}

func (s *standardChannel) Flush() bool  { return false }
func (s *standardChannel) Usable() bool { return s.conn.GetState() == connectivity.Ready }
func (s *standardChannel) Idle() bool   { return len(s.slots) == 0 }

func (s *standardChannel) Close() {
	s.conn.Close()
	s.calls.Wait()
}

func (s *standardChannel) Start(c call, deadline time.Duration) {
	if deadline <= s.now() {
		s.failed(&c, codes.DeadlineExceeded, s.items)
		return
	}
	select {
	case s.slots <- struct{}{}:
	default:
		s.failed(&c, codes.DeadlineExceeded, s.items)
		return
	}
	s.calls.Go(func() {
		defer func() { <-s.slots }()
		ctx, cancel := context.WithDeadline(context.Background(), s.origin.Add(deadline))
		defer cancel()
		if s.Bulk > 0 {
			s.checkBulk(ctx, s.conn, &c)
		} else {
			s.check(ctx, s.conn, &c)
		}
	})
}

func consistencyOf(c *call) *v1.Consistency {
	switch {
	case c.hasToken():
		return wire.AtLeast(&v1.ZedToken{Token: c.token.Token})
	case c.class == history.FullyConsistent:
		return wire.Latest()
	}
	return &v1.Consistency{Requirement: &v1.Consistency_MinimizeLatency{MinimizeLatency: true}}
}

func (r *run) item(c *call, i int) *v1.CheckBulkPermissionsRequestItem {
	q := r.query(c, i)
	return &v1.CheckBulkPermissionsRequestItem{
		Resource: wire.Object(r.traffic.Name(q.Resource)), Permission: r.traffic.Permission(q),
		Subject: &v1.SubjectReference{Object: wire.Object(r.traffic.Name(q.Subject))}, Context: r.contexts[q.Context],
	}
}

func (e *endpoint) check(ctx context.Context, conn *grpc.ClientConn, c *call) {
	item := e.item(c, 0)
	reply, err := v1.NewPermissionsServiceClient(conn).CheckPermission(ctx, &v1.CheckPermissionRequest{
		Consistency: consistencyOf(c), Resource: item.Resource, Permission: item.Permission, Subject: item.Subject, Context: item.Context,
	})
	if err != nil {
		e.failed(c, status.Code(err), 1)
		return
	}
	e.replied(c, target.SnapshotOf(reply.GetCheckedAt()).Revision, []outcome{{answer: history.Answer(reply.GetPermissionship())}})
}

func (e *endpoint) checkBulk(ctx context.Context, conn *grpc.ClientConn, c *call) {
	request := &v1.CheckBulkPermissionsRequest{Consistency: consistencyOf(c)}
	for i := range e.Bulk {
		request.Items = append(request.Items, e.item(c, i))
	}
	reply, err := v1.NewPermissionsServiceClient(conn).CheckBulkPermissions(ctx, request)
	if err != nil || len(reply.GetPairs()) != e.Bulk {
		e.failed(c, cmp.Or(status.Code(err), codes.Internal), e.Bulk)
		return
	}
	var outcomes []outcome
	for _, pair := range reply.GetPairs() {
		outcomes = append(outcomes, outcome{history.Answer(pair.GetItem().GetPermissionship()), codes.Code(pair.GetError().GetCode())})
	}
	e.replied(c, target.SnapshotOf(reply.GetCheckedAt()).Revision, outcomes)
}
