package driver

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sys/cpu"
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
	contexts []map[string]any
	// The sender writes the rest, and should not take the fields above out of other cores' caches.
	_       cpu.CacheLinePad
	ids     texts
	flights flights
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
	s.flights.ended = s.count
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
func (s *streamChannel) Idle() bool   { return s.flights.idle() }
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
func (s *streamChannel) Start(c call, _ time.Duration) {
	s.client.Start(context.Background(), s.check(&c), s.flights.begin(&c).done)
}

func (s *streamChannel) count(c *call, result client.Result, err error) {
	now, answer := s.now(), history.Denied
	switch {
	case err != nil:
		s.failed(c, status.Code(err), 1)
		return
	case now > c.due+s.Timeout:
		s.failed(c, codes.DeadlineExceeded, 1)
		return
	case result.Allowed:
		answer = history.Allowed
	case len(result.Missing) > 0:
		answer = history.Conditional
	}
	s.repliedAt(now, c, target.RevisionOf(result.Token), []outcome{{answer: answer}})
}
