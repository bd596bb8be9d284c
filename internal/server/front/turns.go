package front

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/platform/pause"
)

// turns keeps a client that floods from starving other clients, and the log.
//
// Go looks for ready sockets only when a processor has nothing else to run, or every 10 ms. A
// worker or a stream that always has more to do would never let that happen, and runtime.Gosched does not
// help. So the worker yields once a tick, and the stream takes a turn before each slice of work. A client has one turn for each
// processor, however many connections it opens. The pipes that are waited on are shared, since each takes two descriptors.
type turns struct {
	pipes chan *pause.Pipe

	mu      sync.Mutex // Guards clients.
	clients map[string]turn
}

// turn has an element for each of a client's turns that is taken.
type turn chan struct{}

func newTurns() *turns {
	t := &turns{pipes: make(chan *pause.Pipe, runtime.GOMAXPROCS(0)), clients: map[string]turn{}}
	for range cap(t.pipes) {
		t.pipes <- new(pause.Pipe)
	}
	return t
}

// Turns returns the way to wait for a turn, for a stream's handler that does much work for little
// input. The context is the stream's. Under any other server than this one, there is no waiting.
func Turns(ctx context.Context) (take func() (end func())) {
	t, ok := grpc.ServerTransportStreamFromContext(ctx).(transport)
	if !ok {
		return func() func() { return func() {} }
	}
	turns, client := t.call.conn.server.turns, t.call.Client()
	return func() func() { return turns.take(client).end }
}

// take waits for one of the client's turns.
func (t *turns) take(client string) turn {
	t.mu.Lock()
	taken := t.clients[client]
	if taken == nil {
		taken = make(turn, cap(t.pipes))
		t.clients[client] = taken
	}
	t.mu.Unlock()
	taken <- struct{}{}
	t.yield()
	return taken
}

// yield waits in the network poller, behind every socket that is ready.
func (t *turns) yield() {
	p := <-t.pipes
	_ = p.Yield() // Only fairness depends on it.
	t.pipes <- p
}

func (t turn) end() { <-t }

// close frees the pipes, once no connection is left.
func (t *turns) close() {
	for range cap(t.pipes) {
		p := <-t.pipes
		p.Close()
		defer func() { t.pipes <- p }() // A stream's goroutine may still be waiting.
	}
}
