package proxy_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var ana = tuple.Object{Type: "user", ID: "ana"}

func document(id int) tuple.Object { return tuple.Object{Type: "doc", ID: fmt.Sprint(id)} }

// missedOwners checks each document once, and returns how many of those checks went to a node that does not own it.
func (w *world) missedOwners() (missed int) {
	for doc := range docs {
		before := w.AnsweredByOwnersOf(document(doc))
		w.check(doc)
		if w.AnsweredByOwnersOf(document(doc)) == before {
			missed++
		}
	}
	return missed
}

func TestWithARoutingKeyEveryCheckGoesToAnOwner(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 6, Cells: 2}, "router", func(w *world) {
		if missed := w.missedOwners(); missed > 0 || w.metric("knows_owners") != 1 {
			w.Errorf("%d first checks missed their owners", missed)
		}
		w.Nodes[0].Stop()
		time.Sleep(time.Second)
		if missed := w.missedOwners(); missed > 0 {
			w.Errorf("with a node down, %d checks missed the other owner", missed)
		}
	})
}

func TestACheckGoesToTheCellWhereOneNodeOwnsItsSubjectToo(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, "router", func(w *world) {
		for _, p := range w.Nodes {
			for doc := 0; doc < docs && p.Owns(ana); doc++ {
				if !p.Owns(document(doc)) {
					continue
				}
				before := w.AnsweredByOwnersOf(ana)
				w.check(doc)
				if w.AnsweredByOwnersOf(ana) == before {
					w.Errorf("%s owns both doc %d and ana, and the check went to a node that does not", p.Name, doc)
				}
			}
		}
	})
}

func TestEveryProxySendsASubjectToTheSameCell(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, "router", func(w *world) {
		const proxies = 12
		for i := range proxies {
			w.client = w.StartProxy(fmt.Sprint("proxy", i), w.Nodes[0], "router").Client(testcluster.Key)
			w.client.MustWriteSchema(schema) // It opens the key's streams.
			time.Sleep(100 * time.Millisecond)
			w.check(0)
		}
		for _, p := range w.Nodes {
			if checks := p.Answered(); checks != 0 && checks != proxies {
				w.Errorf("%s got %d of %d checks", p.Name, checks, proxies)
			}
		}
	})
}

func TestAReadWriteKeyIsNotToldTheHashKeyAndHintsRemain(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 1}, testcluster.Key, func(w *world) {
		if first, second := w.missedOwners(), w.missedOwners(); first == 0 || second > 0 || w.metric("knows_owners") != 0 {
			w.Errorf("%d first checks missed their owners, and %d second ones", first, second)
		}
	})
}

// load starts checks at a steady rate for a time, and returns the longest that one took.
func (w *world) load(gap, length time.Duration) (longest time.Duration) {
	var checks sync.WaitGroup
	took := make([]time.Duration, length/gap)
	for i := range took {
		checks.Go(func() { took[i] = w.check(i % docs) })
		time.Sleep(gap)
	}
	checks.Wait()
	return slices.Max(took)
}

func TestChecksShareMessagesUnderLoadAndALoneOneDoesNotWait(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const trip = 500 * time.Microsecond
		w.Network.Delay(w.proxy.Name, w.Nodes[0].Name, trip)
		for doc := range docs {
			if took := w.check(doc); took > trip {
				w.Fatalf("a lone check took %v of simulated time", took)
			}
		}
		before := w.metric("sent_messages_total")
		w.load(20*time.Microsecond, 50*time.Millisecond)
		if messages := w.metric("sent_messages_total") - before; messages > 75 {
			w.Errorf("%v messages in 50 ms", messages)
		}
	})
}

func TestCallersThatEachWaitForAnAnswerAreNotHeldBack(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const callers, trip = 16, 100 * time.Microsecond
		w.Network.Delay(w.proxy.Name, w.Nodes[0].Name, trip)
		var calling sync.WaitGroup
		defer calling.Wait()
		for i := range callers {
			calling.Go(func() {
				took := make([]time.Duration, 300)
				for n := range took {
					took[n] = w.check(i)
				}
				// The router needs a window to see that the callers wait, and now and then the port tries its ticks on a few calls.
				last := slices.Sorted(slices.Values(took[200:]))
				if usual := last[len(last)*3/4]; usual > 3*trip {
					w.Errorf("a quarter of a caller's last checks took %v of simulated time, or more", usual)
				}
			})
		}
	})
}

func TestASilentRegionsNodesAreFoundOutTogetherAndItsChecksGoToOwnersElsewhere(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 4, Cells: 2}, "router", func(w *world) {
		for _, p := range w.Nodes[:4] {
			w.Network.Cut(p.Name, w.proxy.Name)
			defer w.Network.Heal(p.Name, w.proxy.Name)
		}
		if took := w.check(0); took > 500*time.Millisecond {
			w.Errorf("a lone check took %v of simulated time", took)
		}
		if missed := w.missedOwners(); missed > 0 {
			w.Errorf("%d checks missed their owners", missed)
		}
	})
}

func TestNoCheckFailsOrWaitsLongWhileANodeStopsCrashesOrFallsSilent(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, "router", func(w *world) {
		for _, p := range w.Nodes[:2] {
			silence := func() { w.Network.Cut(p.Name, w.proxy.Name) }
			for name, fault := range map[string]func(){"stop": p.Stop, "crash": p.Crash, "silence": silence} {
				var striking sync.WaitGroup
				striking.Go(func() {
					time.Sleep(50 * time.Millisecond)
					fault()
				})
				if longest := w.load(2*time.Millisecond, 500*time.Millisecond); longest > 10*time.Millisecond {
					w.Errorf("after a %s of %s, a check took %v of simulated time", name, p.Name, longest)
				}
				striking.Wait()
				w.Network.Heal(p.Name, w.proxy.Name)
				p.Start()
				w.AwaitServing()
				time.Sleep(3 * time.Second)
			}
		}
	})
}

func TestChecksLeaveASilentRegionAndReturn(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, "router", func(w *world) {
		const away = 100 * time.Millisecond
		for _, far := range w.Nodes[1:] {
			w.Network.Delay(far.Name, w.proxy.Name, away)
		}
		w.Network.Cut(w.Nodes[0].Name, w.proxy.Name)
		if longest := w.load(10*time.Millisecond, time.Second); longest < away || longest > time.Second {
			w.Errorf("a check took %v of simulated time", longest)
		}
		// A key that is new to the proxy needs no endpoint.
		if _, err := w.proxy.Client("writer").Write(w.Context(), testcluster.Touch("doc:new#viewer@user:ana")); err != nil {
			w.Error(err)
		}
		w.Network.Heal(w.Nodes[0].Name, w.proxy.Name)
		time.Sleep(2 * time.Second)
		if longest := w.load(10*time.Millisecond, time.Second); longest >= away {
			w.Error("checks still leave the region")
		}
	})
}

func TestWithNoNodeItRefusesAndIsUnhealthy(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		w.Nodes[0].Stop()
		time.Sleep(3 * time.Second)
		began := time.Now()
		_, checkErr := w.client.CheckPermission(w.Context(), view(0))
		_, writeErr := w.client.Write(w.Context(), testcluster.Touch("doc:new#viewer@user:ana"))
		if status.Code(checkErr) != codes.Unavailable || status.Code(writeErr) != codes.Unavailable || time.Since(began) > 0 {
			w.Errorf("after %v of simulated time: %v; %v", time.Since(began), checkErr, writeErr)
		}
		if code, _ := w.fetch(w.proxy.Dial, "/healthz", "", ""); code != http.StatusServiceUnavailable {
			w.Errorf("its health is %d", code)
		}
		w.Nodes[0].Start()
		w.AwaitServing()
		time.Sleep(3 * time.Second)
		w.check(0)
		if code, _ := w.fetch(w.proxy.Dial, "/healthz", "", ""); code != http.StatusOK {
			w.Errorf("with the node back, its health is %d", code)
		}
	})
}

func TestChecksThatWaitForATokenHoldUpNoOthers(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, MemoryBytes: 1 << 30}, "", func(w *world) {
		const lag, ahead = 2 * time.Second, 5000 // That is more than a stream lets be in progress.
		for _, v := range w.Voters {
			w.Network.Delay(v.Name, w.Nodes[0].Name, lag)
		}
		revoked := wire.AtLeast(w.Nodes[1].Client().MustWrite(testcluster.Delete("doc:rota#viewer@user:ana")))
		var checks sync.WaitGroup
		defer checks.Wait()
		for _, conn := range []*testcluster.Client{w.proxy.Client(testcluster.Key), w.proxy.Client(testcluster.Key)} {
			for range ahead / 2 {
				checks.Go(func() {
					request := view("rota")
					request.Consistency = revoked
					if reply, err := conn.CheckPermission(w.Context(), request); reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION {
						w.Errorf("with the token: %v, %v", reply, err)
					}
				})
			}
		}
		if longest := w.load(10*time.Millisecond, lag/4); longest > 5*time.Millisecond {
			w.Errorf("a check without one took %v of simulated time", longest)
		}
	})
}

func TestARoutingKeyThatIsAddedLaterServesTheKeysAlreadyInUse(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 1}, "later", func(w *world) {
		w.saveKeys(keyFile + "later route later\n")
		time.Sleep(3 * time.Second)
		if missed := w.missedOwners(); missed > 0 || w.metric("knows_owners") != 1 {
			w.Errorf("%d first checks missed their owners", missed)
		}
	})
}
