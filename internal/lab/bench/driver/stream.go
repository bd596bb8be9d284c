package driver

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
)

// streamChannel is one Pemba client, which is given one node and finds the rest of its region by itself.
type streamChannel struct {
	endpoint
	client *client.Client
	// contexts holds each of the workload's caveat contexts.
	contexts    []map[string]any
	outstanding atomic.Int64
	ids         texts
	// spare holds the streamCalls that have ended.
	spare sync.Pool
}

// streamCall is a check in flight.
type streamCall struct {
	call
	deadline time.Duration
	// done is made once, since a closure for each check would be an allocation.
	done func(client.Result, error)
}

func dialStream(ctx context.Context, e endpoint, _ int) (channel, error) {
	seed := e.node
	if e.Failover {
		seed = e.askable(e.target.In(seed.Region))[0]
	}
	c, err := client.New(client.Config{
		Endpoints: []string{seed.Addr}, Key: e.target.Key, RoutingKey: e.target.RoutingKey,
		TLS: seed.TLS, Plaintext: seed.TLS == nil, DialOptions: seed.Options,
	})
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
		Resource: s.name(q.Resource), Permission: s.traffic.Permission(q),
		Subject: s.name(q.Subject), Context: s.contexts[q.Context],
		FullyConsistent: c.class == history.FullyConsistent,
	}
	if c.token != nil {
		check.Token = client.Token(c.token.Token)
	}
	return check
}

func (s *streamChannel) name(o workload.Object) client.Object {
	return client.Object{Type: s.traffic.Type(o), ID: s.ids.add(s.traffic.AppendID(make([]byte, 0, 64), o))}
}

// Start leaves a late check to the client's own time limit, which spares a timer for each, and counts it as overdue.
func (s *streamChannel) Start(c call, deadline time.Duration) {
	k, _ := s.spare.Get().(*streamCall)
	if k == nil {
		k = s.newCall()
	}
	k.call, k.deadline = c, deadline
	s.outstanding.Add(1)
	s.client.Start(context.Background(), s.check(&k.call), k.done)
}

func (s *streamChannel) newCall() *streamCall {
	k := &streamCall{}
	k.done = func(result client.Result, err error) {
		s.count(k, result, err)
		s.spare.Put(k)
		s.outstanding.Add(-1)
	}
	return k
}

func (s *streamChannel) count(k *streamCall, result client.Result, err error) {
	now, answer := s.now(), history.Denied
	switch {
	case err != nil:
		s.failed(&k.call, status.Code(err), 1)
		return
	case now > k.deadline:
		s.failed(&k.call, codes.DeadlineExceeded, 1)
		return
	case result.Allowed:
		answer = history.Allowed
	case len(result.Missing) > 0:
		answer = history.Conditional
	}
	s.repliedAt(now, &k.call, target.RevisionOf(result.Token), []outcome{{answer: answer}})
}
