package proxy_test

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// isolate cuts some processes off from everything, which is how a pause or a lost machine looks from outside.
func (w *world) isolate(lost ...*testcluster.Process) (mend func()) {
	each := func(act func(a, b string)) {
		for _, p := range lost {
			for _, other := range append(testcluster.Names(w.Processes()...), w.proxy.Name) {
				if other != p.Name {
					act(p.Name, other)
				}
			}
		}
	}
	each(w.Network.Cut)
	return func() { each(w.Network.Heal) }
}

func TestAPausedNodeDelaysNoCheckAfterASecond(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, "router", func(w *world) {
		mend := w.isolate(w.Nodes[0])
		w.load(5*time.Millisecond, time.Second)
		during := w.load(10*time.Millisecond, 6*time.Second)
		mend()
		if after := w.load(10*time.Millisecond, 3*time.Second); max(during, after) > 10*time.Millisecond {
			w.Errorf("a check took %v of simulated time in the pause, and one %v after it", during, after)
		}
	})
}

func TestOtherReadsLeaveAPausedNode(t *testing.T) {
	for name, read := range map[string]func(*world) bool{
		"JSON": func(w *world) bool {
			code, _ := w.fetch(w.proxy.Dial, "/v1/schema/read", testcluster.Key, "{}")
			return code == http.StatusOK
		},
		"a unary call": func(w *world) bool {
			_, err := w.client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{})
			return err == nil
		},
		"a stream": func(w *world) bool {
			rows, err := w.client.ReadRelationships(w.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
			if err == nil {
				_, err = rows.Recv()
			}
			return err == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, "", func(w *world) {
				defer w.isolate(w.Nodes[0])()
				began := time.Now()
				for range 30 { // Each goes to either node.
					if !read(w) || time.Since(began) > time.Second {
						w.Fatalf("a read failed, or they took %v of simulated time", time.Since(began))
					}
				}
			})
		})
	}
}

func TestALostRegionsChecksMoveFailNoneAndComeHome(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 4, Cells: 2}, "router", func(w *world) {
		const away = 100 * time.Millisecond
		for _, far := range w.Nodes[4:] {
			w.Network.Delay(far.Name, w.proxy.Name, away)
		}
		mend := w.isolate(slices.Concat(w.Voters[:1], w.Nodes[:4])...)
		if moving := w.load(5*time.Millisecond, 2*time.Second); moving > time.Second {
			w.Errorf("while the checks moved, one took %v of simulated time", moving)
		}
		if moved := w.load(20*time.Millisecond, 30*time.Second); moved > away+10*time.Millisecond {
			w.Errorf("once they had moved, one took %v", moved)
		}
		mend()
		w.load(20*time.Millisecond, 10*time.Second)
		if home := w.load(10*time.Millisecond, time.Second); home > 10*time.Millisecond {
			w.Errorf("after the repair, one took %v", home)
		}
	})
}

func TestNodesThatAllStutterGetFewHedges(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, "", func(w *world) {
		for _, p := range w.Nodes { // Each runs while the other is stopped.
			stutter := netem.Stutter{Running: 6 * time.Millisecond, Stopped: 6 * time.Millisecond}
			defer w.SlowLinks(testcluster.Names(p), []string{w.proxy.Name}, netem.Slowness{Stutter: stutter})()
			time.Sleep(stutter.Running)
		}
		const checks, gap, firstHedges = 20_000, 100 * time.Microsecond, 2 * 1024
		w.load(gap, checks*gap)
		if hedged, sent := w.metric("hedged_checks_total"), w.metric("sent_checks_total"); hedged < firstHedges || hedged > firstHedges+sent/8 {
			w.Errorf("%v of %d checks were hedged", hedged, checks)
		}
	})
}

func TestOfferedTwiceWhatItsNodesTakeItRefusesTheRestAtOnceAndRecovers(t *testing.T) {
	offerTwiceTheCapacity(t, docs)
}

// All of these checks prefer the same node.
func TestOfferedTwiceWhatItsNodesTakeOfOneDocumentItDoesTheSame(t *testing.T) {
	offerTwiceTheCapacity(t, 1)
}

func offerTwiceTheCapacity(t *testing.T, documents int) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, "", func(w *world) {
		const checkBytes, capacity, length = 26, 1000, 6 * time.Second
		var mends []func()
		for _, p := range w.Nodes {
			mends = append(mends, w.SlowLinks([]string{w.proxy.Name}, testcluster.Names(p), netem.Slowness{BytesPerSecond: checkBytes * capacity / 2}))
		}
		var inTime, slow atomic.Int64
		var checks sync.WaitGroup
		for range length / (20 * time.Millisecond) {
			for doc := range 2 * capacity / 50 {
				checks.Go(func() {
					began := time.Now()
					_, err := w.client.CheckPermission(w.Context(), view(doc%documents))
					switch took := time.Since(began); {
					case err == nil && took < time.Second:
						inTime.Add(1)
					case status.Code(err) != codes.Unavailable || took > 10*time.Millisecond:
						slow.Add(1)
					}
				})
			}
			time.Sleep(20 * time.Millisecond)
		}
		checks.Wait()
		if rate := float64(inTime.Load()) / length.Seconds(); rate < 0.9*capacity || rate > 1.1*capacity || slow.Load() > 0 {
			w.Errorf("%v checks a second were answered in time, and %d were neither that nor refused at once", rate, slow.Load())
		}
		w.load(20*time.Millisecond, time.Second)
		for _, mend := range mends {
			mend()
		}
	})
}

func TestWithItsOnlyNodeSilentItSoonRefuses(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		defer w.isolate(w.Nodes[0])()
		for _, limit := range []time.Duration{2500 * time.Millisecond, 0} {
			began := time.Now()
			if _, err := w.client.CheckPermission(w.Context(), view(0)); status.Code(err) != codes.Unavailable || time.Since(began) > limit {
				w.Errorf("after %v of simulated time: %v", time.Since(began), err)
			}
		}
	})
}
