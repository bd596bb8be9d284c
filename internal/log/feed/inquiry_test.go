package feed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestASearchHasOneConnectionToALateVoterAndOneCallOfEachKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}}
		var mu sync.Mutex
		open, most, connections := map[string]int{}, map[string]int{}, map[mesh.Peer]bool{}
		note := func(ctx context.Context, method string, change int) {
			mu.Lock()
			defer mu.Unlock()
			open[method] += change
			most[method], connections[mesh.PeerOf(ctx)] = max(most[method], open[method]), true
		}
		regions := netem.Regions()[:2]
		late := c.listen(regions[1], regions[1])
		defer late.Close()
		methods := []string{message.ProbeMethod, message.PingMethod, message.MembersMethod}
		for _, method := range methods {
			mesh.Handle(late, method, func(ctx context.Context, _ any) (struct{}, error) {
				note(ctx, method, 1)
				defer note(ctx, method, -1)
				<-ctx.Done()
				return struct{}{}, ctx.Err()
			})
		}
		endpoint := c.listen("node", regions[0])
		defer endpoint.Close()
		defer Connect(Config{Endpoint: endpoint, RegionNodes: largeRegion, Voters: regions, Logger: slog.New(slog.DiscardHandler)}).Close()
		time.Sleep(20 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		if len(connections) != 1 || slices.ContainsFunc(methods, func(method string) bool { return most[method] != 1 }) {
			t.Errorf("the voter had %d connections, and at most these calls at once: %v", len(connections), most)
		}
	})
}

func TestANodeOfALargeRegionThatHasJustMovedProbesNoOtherVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{RegionNodes: largeRegion, Voters: []string{"a", "b", "c"}, Logger: slog.New(slog.DiscardHandler)}
		v := newVoters(t.Context(), config, func() bool { return false })
		v.note("a", healthy, false)
		v.note("b", healthy, true)
		v.measure(func(lags *lag.Judge, now time.Time) { lags.Asked(now, "b") }) // It lags from now on.
		for moved := time.Now(); time.Since(moved) < unsettledTime; v.note("b", healthy, true) {
			if addrs := v.toProbe().addrs; !slices.Equal(addrs, []string{"b"}) {
				t.Fatalf("%v after its move, the node probes %v", time.Since(moved), addrs)
			}
			time.Sleep(probeInterval)
		}
		if addrs := v.toProbe().addrs; !slices.Equal(addrs, config.Voters) {
			t.Errorf("once it has settled, the node probes only %v", addrs)
		}
	})
}
