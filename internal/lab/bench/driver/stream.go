package driver

import (
	"cmp"
	"context"
	"time"
	"unsafe"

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
	_, err = c.Check(ctx, s.check(new(flight)))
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

// check returns a flight's check, whose ids are in the flight.
func (s *streamChannel) check(k *flight) client.Check {
	q := s.query(&k.call, 0)
	resource, room := s.name(k.ids[:0], q.Resource)
	subject, _ := s.name(room, q.Subject)
	return client.Check{
		Resource: resource, Permission: s.traffic.Permission(q), Subject: subject, Context: s.contexts[q.Context],
		Token: client.Token(k.token.Token), FullyConsistent: k.class == history.FullyConsistent,
	}
}

// name writes an object's id to some room, and returns what is left of that.
func (s *streamChannel) name(room []byte, o workload.Object) (_ client.Object, rest []byte) {
	id := s.traffic.AppendID(room, o)
	return client.Object{Type: s.traffic.Type(o), ID: unsafe.String(unsafe.SliceData(id), len(id))}, id[len(id):]
}

// Start leaves a late check to the client's own time limit, which spares a timer for each, and counts it as overdue.
func (s *streamChannel) Start(c call, _ time.Duration) {
	k := s.flights.begin(&c)
	s.client.Start(context.Background(), s.check(k), k.done)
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
