package api

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	// trafficMethod returns a node's report. A release that lacks it fails at once, and so has no room.
	trafficMethod = "api.traffic"
	// A node that is behind asks up to maxAsked peers, at most once in askEvery, and waits as long for them.
	maxAsked = 7
	askEvery = 100 * time.Millisecond
	// awayTime is how long it then keeps clients away before it tries them again. A client that a balancer has
	// sent straight back waits for that long.
	awayTime = 2 * time.Second
	// A peer does as much work as this node if it gets this share of its calls, which allows for chance.
	asMuchShare = 0.75
)

// report is what a node tells a peer that is behind.
type report struct {
	front.Traffic
	// KeepsUp is set if it is ready for checks, and has lately had time for them.
	KeepsUp bool
}

// relief sends ordinary clients away from a node that cannot keep up with them while its peers can, as when its host
// starves it. Unlike a router, such a client sends the node its share of checks however they fare.
//
// The node compares itself with its alternatives, so load that slows all nodes moves nothing, and nor does a flood
// that is aimed at this one. A client that calls no other node stays, since it may know of none.
type relief struct {
	*Server
	port *front.Server
	// behindAt is when the port was last behind, and running is set from then until clients are welcome again.
	behindAt atomic.Pointer[time.Time]
	running  atomic.Bool
	logged   rate.Sometimes
}

// noteBehind is front.Config.Behind.
func (r *relief) noteBehind() {
	r.behindAt.Store(new(time.Now()))
	if r.running.CompareAndSwap(false, true) {
		go func() {
			defer r.running.Store(false)
			r.run(r.gate.node.draining)
		}()
	}
}

func (r *relief) report(context.Context, struct{}) (report, error) {
	hasTime := !r.running.Load() && !within(&r.behindAt, awayTime) && !r.Replica.Store().Governor().Saturated()
	return report{r.port.Traffic(), hasTime && r.Serving() && !r.shunsClients()}, nil
}

func (r *relief) run(ctx context.Context) {
	reports, others := r.askPeers(ctx)
	sources := sourcesToMove(r.port.Traffic(), reports, others)
	if len(sources) == 0 {
		pause.For(ctx, askEvery)
		return
	}
	sent, welcome := r.port.SendAway(sources)
	defer welcome()
	r.logged.Do(func() {
		r.Logger.Warn("this node cannot keep up with checks that its peers have room for, so it is sending gRPC clients to them",
			slog.Int("connections", sent))
	})
	for until := time.Now().Add(awayTime); pause.For(ctx, askEvery) && time.Now().Before(until); {
		// A peer that has not answered may only seem so to a node that is being stopped.
		if reports, _ = r.askPeers(ctx); 2*count(reports, func(p *report) bool { return p != nil && !p.KeepsUp }) > len(reports) {
			return
		}
	}
}

// askPeers returns the reports of some other nodes of the region, with nil for each that gave none, and counts all the others.
func (r *relief) askPeers(ctx context.Context) (reports []*report, others int) {
	routes := r.Replica.Routes()
	peers := slices.DeleteFunc(slices.Clone(routes.Region()), func(m *placement.Member) bool { return m.Name == routes.Self.Name })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ctx, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	reports = make([]*report, min(len(peers), maxAsked))
	var calls sync.WaitGroup
	for i, m := range peers[:len(reports)] {
		calls.Go(func() {
			if answer, err := mesh.Call[struct{}, report](ctx, r.Endpoint, mesh.Named(m.Name, m.Addr), trafficMethod, struct{}{}); err == nil {
				reports[i] = &answer
			}
		})
	}
	calls.Wait()
	return reports, len(peers)
}

// sourcesToMove returns those of a node's sources that also call a better node, provided that most of its peers are better.
// A better node keeps up with as many calls, and has time for its part of this one's, which some others would share.
func sourcesToMove(own front.Traffic, reports []*report, others int) map[front.Source]bool {
	isBetter := func(p *report) bool {
		return p != nil && p.KeepsUp && p.PerSecond >= asMuchShare*own.PerSecond && p.Load*(1+1/float64(others)) < 1
	}
	if 2*count(reports, isBetter) <= len(reports) {
		return nil
	}
	elsewhere, moved := map[front.Source]bool{}, map[front.Source]bool{}
	for _, p := range reports {
		if isBetter(p) {
			for _, source := range p.Sources {
				elsewhere[source] = true
			}
		}
	}
	for _, source := range own.Sources {
		if elsewhere[source] {
			moved[source] = true
		}
	}
	return moved
}

func count(reports []*report, holds func(*report) bool) (n int) {
	for _, p := range reports {
		if holds(p) {
			n++
		}
	}
	return n
}
