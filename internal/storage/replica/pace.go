package replica

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
)

// echoMethod does nothing. A node that copies rows to another times it, to learn whether they queue on the way.
const echoMethod = "replica.echo"

func serveEcho(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil }

// links has one for each node that this one has copied rows to.
type links struct {
	mu     sync.Mutex // guards byAddr
	byAddr map[string]*pace.Link
}

func (r *Replica) linkTo(addr string) *pace.Link {
	r.links.mu.Lock()
	defer r.links.mu.Unlock()
	if r.links.byAddr == nil {
		r.links.byAddr = map[string]*pace.Link{}
	}
	if r.links.byAddr[addr] == nil {
		r.links.byAddr[addr] = pace.NewLink(func(ctx context.Context) error {
			_, err := mesh.Call[struct{}, struct{}](ctx, r.config.Endpoint, addr, echoMethod, struct{}{})
			return err
		})
	}
	return r.links.byAddr[addr]
}

// recipient is the part of a request for rows that says who asks.
type recipient struct {
	Addr string
	// Busy says that it is answering checks.
	Busy bool
	// Heals says that checks are dearer until it has the rows.
	Heals bool `cbor:",omitempty"`
}

func (r *Replica) asRecipient(ctx context.Context) recipient {
	return recipient{Addr: r.config.Self.Addr, Busy: r.store.Governor().Busy(), Heals: pace.Heals(ctx)}
}

// upkeepFor paces the work of a context as the node's own, in the class that a recipient asks for.
func (r *Replica) upkeepFor(ctx context.Context, to recipient) context.Context {
	return r.store.Governor().Upkeep(pace.HealIf(ctx, to.Heals))
}

// charged paces what a peer asks for as the work of the key that it names, if it does.
func (r *Replica) charged(ctx context.Context, owner pace.Owner) context.Context {
	return r.store.Governor().Context(ctx, owner)
}

// frameSender returns what sends a transfer's frames, for as long as its slots are intact. The last frame completes
// the copy, so none may follow a break in serving.
//
// It gives way to checks on the network only while either end has some, so an idle region is restored at full speed.
// It is the sender that waits, since a receiver that did would get its rows in bursts as large as its buffers.
func (r *Replica) frameSender(ctx context.Context, stream *mesh.Stream, to recipient, intact func() bool) func([]byte) error {
	link, step := r.linkTo(to.Addr), pace.Pacer(ctx)
	var packed mesh.Packed
	return func(frame []byte) error {
		step()
		if !intact() {
			return ErrNotServed
		}
		packed.Set(frame)
		defer pace.Waiting(ctx)()
		sentBytes, err := stream.SendPacked(&packed)
		if err != nil || (!to.Busy && !r.store.Governor().Busy()) {
			return err
		}
		return link.Sent(ctx, sentBytes)
	}
}
