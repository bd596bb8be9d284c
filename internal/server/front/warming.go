package front

import (
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A gRPC client sends no call on a new connection until it has the server's settings, and meanwhile uses its other
// connections. So a server that withholds those is passed over even by clients that make no health checks.
// HTTP's clients, and so probes, send their request without waiting, which ends the withholding.

// warmingPoll is how often such a connection asks whether it is still unwanted.
const warmingPoll = 20 * time.Millisecond

// withholdWhileWarming must come before the connection is served.
func (c *conn) withholdWhileWarming() {
	if !c.server.shuns(c) {
		return
	}
	c.mu.Lock() // The socket's loop may flush it already.
	c.withheld = true
	c.mu.Unlock()
	c.handlers.Go(func() {
		for c.server.shuns(c) {
			if !pause.For(c.ctx, warmingPoll) {
				return
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.withheld = false
		c.flushSoon()
	})
}
