package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// The region can spare a node if one in coverShare of up to coverAsked others is warm and busy.
	coverAsked = 8
	coverShare = 4
	// coverEvery is how often the node asks. It goes on holding back for coverLasts after the last yes.
	coverEvery = time.Second
	coverLasts = 5 * time.Second
	// rehearsalTime is how long it then runs other nodes' checks.
	rehearsalTime = 5 * time.Second
	// rehearsalClient names the lane of those checks.
	rehearsalClient = "pemba rehearsal"
)

// Starting reports whether the node had better be spared its share of the clients and of its peers' requests. It can answer meanwhile.
func (e *Engine) Starting() bool { return !e.fetcher.Debuted() }

// debut decides when the node stops Starting.
//
// A node without its lists, or without the copies and closures that traffic earns, cannot keep up with its share
// of a heavy load. So while others carry the load, it waits for its lists, and then rehearses. If the region is
// quiet, or nearly all its nodes are new too, waiting would gain nothing.
func (e *Engine) debut() {
	select {
	case <-e.Replica.Store().Loaded():
	case <-e.ctx.Done():
		return
	}
	// While the node replays the log, its placement is one of the past.
	for wait := time.Millisecond; !e.Replica.Ready(); wait = min(2*wait, 50*time.Millisecond) {
		if !pause.For(e.ctx, wait) {
			return
		}
	}
	for coveredAt := (time.Time{}); ; {
		var cover []*placement.Member
		if e.Starting() {
			cover = e.findCover()
		}
		if e.hasItsSlots() {
			e.rehearse(cover)
			e.warmed.Store(true)
			e.fetcher.Debut()
			return
		}
		if cover != nil && coveredAt.IsZero() {
			e.Logger.Info("the region is busy, so this node will report itself healthy once it is warm")
		}
		if cover != nil {
			coveredAt = time.Now()
		} else if time.Since(coveredAt) > coverLasts {
			e.fetcher.Debut()
		}
		if !pause.For(e.ctx, coverEvery) {
			return
		}
	}
}

func (e *Engine) hasItsSlots() bool {
	routes := e.Replica.Routes()
	return routes.Placement.Slots(routes.Self.Name).Minus(routes.Served()).Empty()
}

// findCover returns some nodes that carry the region's load, or nil if too few do.
func (e *Engine) findCover() []*placement.Member {
	routes := e.Replica.Routes()
	peers := slices.DeleteFunc(slices.Clone(routes.Region()), func(m *placement.Member) bool {
		return m.Name == routes.Self.Name || m.State != placement.Active && m.State != placement.Leaving
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), coverAsked)]
	asked := len(peers)
	var asking sync.WaitGroup
	for i := range peers {
		asking.Go(func() {
			if !e.sampleFrom(e.ctx, peers[i], 0).Covers {
				peers[i] = nil
			}
		})
	}
	asking.Wait()
	cover := slices.DeleteFunc(peers, func(m *placement.Member) bool { return m == nil })
	if len(cover) == 0 || len(cover)*coverShare < asked {
		return nil
	}
	return cover
}

// rehearse runs checks that the peers are being asked, and discards the answers.
func (e *Engine) rehearse(peers []*placement.Member) {
	ctx, cancel := context.WithTimeout(e.ctx, rehearsalTime)
	defer cancel()
	rehearsed := 0
	for turn := 0; len(peers) > 0 && ctx.Err() == nil; turn++ {
		i := turn % len(peers)
		checks := e.sampleFrom(ctx, peers[i], sampleChecks).Checks
		if len(checks) == 0 {
			peers = slices.Delete(peers, i, i+1)
		}
		for j := range checks {
			checks[j].Client = rehearsalClient
		}
		outcomes, _ := e.CheckAll(ctx, e.Replica.Head(), checks) // It fails only when time is up.
		rehearsed += len(outcomes)
	}
	if rehearsed > 0 {
		e.Logger.Info("rehearsed other nodes' checks", "checks", rehearsed)
	}
}

// sampleFrom asks a peer for up to n checks. The sample is empty if the peer does not answer.
func (e *Engine) sampleFrom(ctx context.Context, peer *placement.Member, n int) sample {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	s, err := mesh.Call[int, sample](ctx, e.Endpoint, peer.Addr, sampleMethod, n)
	if err != nil {
		return sample{}
	}
	return s
}
