package skeleton

import (
	"context"
	"errors"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// serve tends a graph that has been filled, until the skeleton has to be given up, and returns its last follower.
//
// A schema may need links that the graph lacks. Walking every group meanwhile would overload the node. So the graph
// goes on answering for all the sets that do without those links, while a successor is filled beside it.
func (k *Keeper) serve(ctx context.Context, f *follower, fillTime time.Duration) (*follower, error) {
	for {
		tending, stop := context.WithCancel(ctx)
		var next *follower
		var filling sync.WaitGroup
		filling.Go(func() {
			next = k.awaitSuccessor(tending, f)
			stop()
		})
		err := k.tend(tending, f, fillTime)
		stop()
		filling.Wait()
		if next == nil {
			return f, err
		}
		k.reserve(f, 0)
		f = next
	}
}

// awaitSuccessor returns the follower that has taken the old one's place, or nil if the old one is to be given up.
func (k *Keeper) awaitSuccessor(ctx context.Context, old *follower) *follower {
	select {
	case <-old.outdated:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		began := time.Now()
		next, err := k.succeed(ctx, old)
		switch {
		case err == nil:
			k.config.Logger.Info("read the skeleton again, for a new schema", "took", time.Since(began))
			return next
		case errors.Is(err, errFull):
			old.end(errSchema)
		default:
			pause.For(ctx, max(tick/4, time.Since(began)))
		}
	}
	return nil
}

// succeed fills a graph in the memory that the old one leaves. It takes the old one's place as it catches up.
func (k *Keeper) succeed(ctx context.Context, old *follower) (*follower, error) {
	k.mu.Lock()
	next, roomBytes := newFollower(k.head, old.end), k.config.MaxBytes-old.usage.Bytes
	serving := k.published.Load()
	k.successor = next
	k.mu.Unlock()

	err := errFull
	if serving != nil && roomBytes >= k.config.MaxBytes/2 {
		_, err = k.fill(ctx, next, serving.layout.omitted, roomBytes)
	}
	if err == nil {
		err = k.catchUp(ctx, next)
	}
	if err != nil {
		k.mu.Lock()
		k.successor = nil
		k.mu.Unlock()
		k.reserve(next, 0)
	}
	return next, err
}

// reserve tells the node how much memory the graphs take, now that one of them takes so much.
func (k *Keeper) reserve(f *follower, sizeBytes int) {
	grown := int64(sizeBytes) - f.reserved.Swap(int64(sizeBytes))
	k.config.Reserve(int(k.reserved.Add(grown)))
}
