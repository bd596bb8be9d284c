package bulk

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/store"
)

var (
	errStalled   = errors.New("it made no progress")
	errStraggled = errors.New("it was far slower than the other nodes")
)

// fanOut sends one series of frames to several nodes, each cut to the slots of its order. The branches go in step.
// One that fails is left behind, and so is one that holds up the others for longer than its allowance.
type fanOut struct {
	branches []*branch
	// suffice reports whether the import could go on with only these branches. It is nil if all must be waited for.
	suffice func(ready []*branch) bool
	// began is moved on by each wait for stragglers, so the time since is what the others have taken.
	began time.Time
	// pace is called between the steps of cutting a frame.
	pace func()
	// index is that of the last frame, and cuts are made from it. Relays all take every slot, so one cut serves them.
	index store.SlotRuns
	cuts  map[ident.SlotSet]*cut
	// heard counts the times that a branch has said that it is working.
	heard atomic.Uint64
}

type cut struct {
	rows   []byte
	packed mesh.Packed
}

type branch struct {
	order  order
	cut    *cut
	stream *mesh.Stream
	// The stream is closed when ctx ends.
	ctx    context.Context
	giveUp context.CancelCauseFunc
	// stall gives the branch up, unless its present step ends first.
	stall *time.Timer
	// heldUp is how long it has kept the others waiting.
	heldUp time.Duration
	// receipt has a nil Staged until it has arrived.
	receipt receipt
	err     error
}

func (f *fanOut) open(ctx context.Context, endpoint *mesh.Endpoint, orders []order) {
	f.cuts = map[ident.SlotSet]*cut{}
	for _, o := range orders {
		slots := o.slots()
		if f.cuts[slots] == nil {
			f.cuts[slots] = new(cut)
		}
		b := newBranch(ctx, o)
		b.cut, f.branches = f.cuts[slots], append(f.branches, b)
	}
	f.step(func(b *branch) error { return b.open(endpoint, stageService, b.order) })
}

// send fails only for a malformed frame.
func (f *fanOut) send(frame []byte) (err error) {
	if f.index, err = store.IndexFrame(frame); err != nil {
		return err
	}
	for slots, c := range f.cuts {
		f.pace()
		c.rows = f.index.Select(c.rows[:0], &slots)
		f.pace()
		c.packed.Set(c.rows)
	}
	f.step(func(b *branch) error {
		_, err := b.stream.SendPacked(&b.cut.packed)
		return err
	})
	return nil
}

// finish waits until each branch has its receipt or its error.
func (f *fanOut) finish() []*branch {
	f.step(func(b *branch) error { return b.awaitReceipt(func() { f.heard.Add(1) }) })
	return f.branches
}

func (f *fanOut) close() {
	for _, b := range f.branches {
		b.giveUp(nil)
	}
}

// step does one thing on all the branches that have not failed, and returns once each has done it or failed.
func (f *fanOut) step(do func(*branch) error) {
	var busy, ready []*branch
	done := make(chan *branch)
	for _, b := range f.branches {
		if b.err == nil {
			busy = append(busy, b)
			go func() {
				b.step(do)
				done <- b
			}()
		}
	}
	for len(busy) > 0 {
		var b *branch
		if f.suffice != nil && f.suffice(ready) {
			b = f.awaitStraggler(busy, done)
		} else {
			b = <-done
		}
		busy = slices.DeleteFunc(busy, func(other *branch) bool { return other == b })
		if b.err == nil {
			ready = append(ready, b)
		}
	}
}

// awaitStraggler returns the next to be done, and charges them all for the wait.
func (f *fanOut) awaitStraggler(stragglers []*branch, done <-chan *branch) *branch {
	start := time.Now()
	for _, b := range stragglers {
		left := allowance(start.Sub(f.began), b.order.levels(), b.order.Targets[0].Late) - b.heldUp
		defer time.AfterFunc(left, func() { b.giveUp(errStraggled) }).Stop()
	}
	next := <-done
	waited := time.Since(start)
	f.began = f.began.Add(waited)
	for _, b := range stragglers {
		b.heldUp += waited
	}
	return next
}

func newBranch(ctx context.Context, o order) *branch {
	b := &branch{order: o}
	b.ctx, b.giveUp = context.WithCancelCause(ctx)
	return b
}

// open sends a request to the branch's first target.
func (b *branch) open(endpoint *mesh.Endpoint, service string, request any) (err error) {
	first := b.order.Targets[0]
	if b.stream, err = endpoint.OpenStream(b.ctx, mesh.Named(first.Name, first.Addr), service); err != nil {
		return err
	}
	context.AfterFunc(b.ctx, b.stream.Close)
	return b.stream.SendValue(request)
}

// awaitReceipt is a step that lasts for as long as the target says that it is working.
func (b *branch) awaitReceipt(working func()) error {
	for {
		var r receipt
		switch err := b.stream.RecvValue(&r); {
		case err != nil:
			return err
		case r.Failure != "":
			return errors.New(r.Failure)
		case !r.Working:
			b.receipt.add(r)
			return nil
		}
		b.stall.Reset(b.order.patience())
		working()
	}
}

func (b *branch) step(do func(*branch) error) {
	b.stall = time.AfterFunc(b.order.patience(), func() { b.giveUp(errStalled) })
	defer b.stall.Stop()
	if b.err = do(b); b.err != nil && b.ctx.Err() != nil {
		b.err = context.Cause(b.ctx)
	}
}
