package driver

import (
	"context"
	"maps"
	"slices"
	"time"
)

// channel is one connection of a client. Only its sender calls it, and no method but Close blocks.
type channel interface {
	// Start begins a call. The channel reports its end to its endpoint, by the deadline.
	Start(c call, deadline time.Duration)
	// Flush sends the calls started and ends those overdue. It reports whether any is still unsent.
	Flush() bool
	// Usable reports whether the channel takes new calls. One that does not is replaced.
	Usable() bool
	// Idle reports whether every call has ended.
	Idle() bool
	Close()
}

// dialer opens a channel that has up to capacity calls outstanding.
type dialer func(ctx context.Context, e endpoint, capacity int) (channel, error)

// The clients.
const (
	// Lean is the generator's own HTTP/2 client, which needs plaintext.
	Lean = "lean"
	// Standard is grpc-go with the generated stubs, as an application would use.
	Standard = "grpc-go"
	// Stream is Pemba's Go client, which batches checks and routes them itself. Its "connections" are whole
	// clients, and are counted for each region.
	Stream = "stream"
)

func clients() map[string]dialer {
	return map[string]dialer{Lean: dialLean, Standard: dialStandard, Stream: dialStream}
}

// Clients lists the clients.
func Clients() []string { return slices.Sorted(maps.Keys(clients())) }
