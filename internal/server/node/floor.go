package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const floorTimeout, floorPause = 3 * time.Second, time.Second

// floor finds out the cluster's format for the mesh, which by that tells version 7's processes from
// version 6's. A disk of an earlier format proves nothing: it may be half-way through a refill, which
// only those very peers could finish. So the voters are asked then, as a command would ask them.
type floor struct {
	own    func() format.Level
	voters func() []string
	wanted chan struct{}

	// asked is set once the voters have been, and reached once one has shown a format that is served.
	asked, reached atomic.Bool
}

// tellFormat gives an endpoint the cluster's format, for as long as the process lives.
func (h Host) tellFormat(p *process, endpoint *mesh.Endpoint, own func() format.Level, voters func() []string) {
	f := &floor{own: own, voters: voters, wanted: make(chan struct{}, 1)}
	endpoint.SetFormat(f.inForce)
	p.run(func(ctx context.Context) error { return f.askWhenWanted(ctx, h) })
}

func (f *floor) inForce() (_ format.Level, known bool) {
	own, asked := f.own(), f.asked.Load()
	switch {
	case own == 0 || own >= format.Oldest:
		return own, true
	case f.reached.Load():
		return format.Oldest, true
	}
	pause.Wake(f.wanted)
	return own, asked
}

func (f *floor) askWhenWanted(ctx context.Context, h Host) error {
	for !f.reached.Load() {
		select {
		case <-ctx.Done():
			return nil
		case <-f.wanted:
		}
		if err := f.ask(ctx, h); err != nil {
			return err
		}
		f.asked.Store(true)
		pause.For(ctx, floorPause)
	}
	return nil
}

func (f *floor) ask(ctx context.Context, h Host) error {
	endpoint, err := mesh.Listen(h.Network, "", h.Credentials)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, floorTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, addr := range f.voters() {
		asking.Go(func() {
			reply, err := mesh.Call[message.Request, message.Reply](ctx, endpoint, addr, message.CheckpointMethod, message.Request{})
			if err == nil && reply.Checkpoint != nil && reply.Checkpoint.Format() >= format.Oldest {
				f.reached.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return nil
}
