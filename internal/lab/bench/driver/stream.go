package driver

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
)

// streamChannel is one Pemba client, which is given one node and finds the rest of its region by itself.
type streamChannel struct {
	endpoint
	client *client.Client
	// contexts holds each of the workload's caveat contexts.
	contexts    []map[string]any
	outstanding atomic.Int64
}

func dialStream(ctx context.Context, e endpoint, _ int) (channel, error) {
	seed := e.node
	if e.Failover {
		seed = e.askable(e.target.In(seed.Region))[0]
	}
	c, err := client.New(client.Config{Endpoints: []string{seed.Addr}, Key: e.target.Key, RoutingKey: e.target.RoutingKey, DialOptions: e.node.Options})
	if err != nil {
		return nil, err
	}
	s := &streamChannel{endpoint: e, client: c}
	for _, arguments := range e.contexts {
		s.contexts = append(s.contexts, arguments.AsMap())
	}
	_, err = c.Check(ctx, s.check(&call{}))
	if err := cmp.Or(err, c.RoutingKeyRefusal()); err != nil {
		c.Close()
		return nil, err
	}
	return s, nil
}

func (s *streamChannel) Flush() bool  { return false }
func (s *streamChannel) Usable() bool { return true }
func (s *streamChannel) Idle() bool   { return s.outstanding.Load() == 0 }
func (s *streamChannel) Close()       { s.client.Close() }

func (s *streamChannel) check(c *call) client.Check {
	q := s.query(c, 0)
	check := client.Check{
		Resource: client.Object(s.traffic.Name(q.Resource)), Permission: s.traffic.Permission(q),
		Subject: client.Object(s.traffic.Name(q.Subject)), Context: s.contexts[q.Context],
		FullyConsistent: c.class == history.FullyConsistent,
	}
	if c.token != nil {
		check.Token = client.Token(c.token.Token)
	}
	return check
}

// Start leaves a late check to the client's own time limit, which spares a timer for each, and counts it as overdue.
func (s *streamChannel) Start(c call, deadline time.Duration) {
	s.outstanding.Add(1)
	s.client.Start(context.Background(), s.check(&c), func(result client.Result, err error) {
		defer s.outstanding.Add(-1)
		answer := history.Denied
		switch {
		case err != nil:
			s.failed(&c, status.Code(err), 1)
			return
		case s.now() > deadline:
			s.failed(&c, codes.DeadlineExceeded, 1)
			return
		case result.Allowed:
			answer = history.Allowed
		case len(result.Missing) > 0:
			answer = history.Conditional
		}
		s.replied(&c, target.RevisionOf([]byte(result.Token)), []outcome{{answer: answer}})
	})
}
