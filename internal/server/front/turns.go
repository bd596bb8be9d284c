package front

import (
	"context"
	"os"
	"runtime"
	"sync"

	"google.golang.org/grpc"
)

// turns keeps a client that floods from starving other clients, and the log.
//
// Go looks for ready sockets only when a processor has nothing else to run, or every 10 ms. A
// connection that always has more to read would never let that happen, and runtime.Gosched does not
// help. So such a connection must take a turn before each slice of work, and a turn begins by
// waiting in the network poller, behind every socket that is ready. A client has one turn for each
// processor, however many connections it opens.
type turns struct {
	mu      sync.Mutex // Guards clients.
	clients map[string]chan *turn
}

// turn is a pipe to wait on. Its ends are nil until it is first used.
type turn struct {
	home           chan *turn
	reader, writer *os.File
}

// Turns returns the way to wait for a turn, for a stream's handler that does much work for little
// input. The context is the stream's. Under any other server than this one, there is no waiting.
func Turns(ctx context.Context) (take func() (end func())) {
	t, ok := grpc.ServerTransportStreamFromContext(ctx).(transport)
	if !ok {
		return func() func() { return func() {} }
	}
	turns, client := &t.call.conn.server.turns, t.call.Client()
	return func() func() { return turns.take(client).end }
}

// take waits for one of the client's turns.
func (t *turns) take(client string) *turn {
	t.mu.Lock()
	free := t.clients[client]
	if free == nil {
		free = make(chan *turn, runtime.GOMAXPROCS(0))
		for range cap(free) {
			free <- &turn{home: free}
		}
		if t.clients == nil {
			t.clients = map[string]chan *turn{}
		}
		t.clients[client] = free
	}
	t.mu.Unlock()
	next := <-free
	_ = next.wait() // Only fairness depends on it.
	return next
}

func (t *turn) wait() (err error) {
	if t.reader == nil {
		if t.reader, t.writer, err = os.Pipe(); err != nil {
			return err
		}
	}
	raw, err := t.reader.SyscallConn()
	if err != nil {
		return err
	}
	var token [1]byte
	written := false
	// Returning false parks the goroutine until the poller reports the byte that it has just written.
	pollErr := raw.Read(func(uintptr) bool {
		if written {
			return true
		}
		_, err = t.writer.Write(token[:])
		written = true
		return err != nil
	})
	if err == nil && pollErr == nil {
		_, err = t.reader.Read(token[:])
	}
	return err
}

func (t *turn) end() { t.home <- t }

// close frees the pipes, once no connection is left.
func (t *turns) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, free := range t.clients {
		for range cap(free) {
			next := <-free
			if next.reader != nil {
				_, _ = next.reader.Close(), next.writer.Close()
			}
			defer next.end() // A stream's goroutine may still be waiting.
		}
	}
}
