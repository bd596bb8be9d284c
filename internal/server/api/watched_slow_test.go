package api_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// follower reads a stream of watched checks as its messages come, and fails the test if their tokens go back.
type follower struct {
	*watched
	t        *testing.T
	messages chan *watching.WatchChecksResponse
	at       tuple.Revision
	// atCheckpoint, if set, is called for each.
	atCheckpoint func()
	checkpoints  int
}

func follow(t *testing.T, w *watched) *follower {
	f := &follower{watched: w, t: t, messages: make(chan *watching.WatchChecksResponse, 10_000)}
	go func() {
		defer close(f.messages)
		for response, err := w.Recv(); err == nil; response, err = w.Recv() {
			f.messages <- response
		}
	}()
	return f
}

// listen applies messages for some time.
func (f *follower) listen(span time.Duration) {
	f.t.Helper()
	for end := time.After(span); ; {
		select {
		case <-end:
			return
		case response, open := <-f.messages:
			at := testcluster.Revision(response.GetCheckedAt())
			if !open || at < f.at {
				f.t.Fatalf("after revision %d the stream has ended or gone back: %v", f.at, response)
			}
			f.at = at
			for _, c := range response.GetChanges() {
				f.answers[c.GetIndex()] = c
			}
			if len(response.GetChanges()) > 0 {
				continue
			}
			if f.checkpoints++; f.atCheckpoint != nil {
				f.atCheckpoint()
			}
		}
	}
}

func (f *follower) answer(index uint32) string {
	if f.answers[index] == nil {
		return "none"
	}
	return []string{"error", "no", "yes", "maybe"}[f.answers[index].GetPermissionship()]
}

// toggle grants and revokes a watched relationship. Each change must be heard of
// within a second, and each checkpoint must be right about it.
func (f *follower) toggle(c *testcluster.Client, index uint32, text string, times int) {
	f.t.Helper()
	var written []tuple.Revision
	f.atCheckpoint = func() {
		writes, _ := slices.BinarySearch(written, f.at+1)
		if want := []string{"no", "yes"}[writes%2]; f.answer(index) != want {
			f.t.Errorf("at the checkpoint %d the answer is %s, with writes at %v", f.at, f.answer(index), written)
		}
	}
	for i := range times {
		updates, want := testcluster.Touch(text), "yes"
		if i%2 == 1 {
			updates, want = testcluster.Delete(text), "no"
		}
		written = append(written, testcluster.Revision(c.MustWrite(updates)))
		if f.listen(time.Second); f.answer(index) != want {
			f.t.Fatalf("a second after write %d the answer is %s", i, f.answer(index))
		}
	}
}

func TestFullyConsistentAddsShareTheirTripsToTheLeader(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		cluster.SlowLinks(testcluster.Names(cluster.Nodes...), testcluster.Names(cluster.Voters...), netem.Slowness{Delay: 100 * time.Millisecond})
		f := follow(t, watchChecks(t.Context(), c))
		for i := range 400 {
			must.Do(f.Send(&watching.WatchChecksRequest{Consistency: wire.Latest()}))
			f.edit(nil, anaMayView)
			if f.listen(20 * time.Millisecond); len(f.answers) < i-25 {
				t.Fatalf("of %d checks, only %d have an answer", i, len(f.answers))
			}
		}
		if f.checkpoints < 5 {
			t.Errorf("%d checkpoints came in 8 s", f.checkpoints)
		}
	})
}

func TestNoCheckpointPassesACheckThatWaitsForItsRate(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "app check,rate=10 secret", func(r rekeyed) {
		r.admin.MustAllow(wire.Latest(), anaMayView)
		f := follow(r.T, watchChecks(r.Context(), r.as("secret"), anaMayView))
		f.listen(time.Second + time.Millisecond)
		for range 35 {
			f.edit(nil)
		}
		f.edit(nil, "doc:plan#view@user:bo")
		f.atCheckpoint = func() {
			if f.answer(1) == "none" {
				r.Error("a checkpoint came before the new check's answer")
			}
		}
		r.admin.MustWrite(testcluster.Touch(anaViews))
		if f.listen(time.Second); f.answer(0) != "yes" || f.answer(1) != "none" {
			r.Errorf("while the request waits, the answers are %v", f.answers)
		}
		before := f.checkpoints
		if f.listen(4 * time.Second); f.answer(1) != "no" || f.checkpoints == before {
			r.Errorf("after the wait the answers are %v, with %d checkpoints", f.answers, f.checkpoints-before)
		}
	})
}

func TestACheckThatWaitsForAPeerDelaysNoOthersNews(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Configure: alwaysAsk}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		ids := numbered("%d", 40)
		near := ids[slices.IndexFunc(ids, func(id string) bool {
			return cluster.Nodes[0].Owns(tuple.Object{Type: "doc", ID: id}) && cluster.Nodes[0].Owns(tuple.Object{Type: "user", ID: id})
		})]
		f := follow(t, watchChecks(t.Context(), c, append(numbered("doc:%d#view@user:bo", 20), "doc:"+near+"#view@user:"+near)...))
		f.listen(time.Second)
		mend := cluster.SlowLinks(testcluster.Names(cluster.Nodes[1]), testcluster.Names(cluster.Nodes[0]), netem.Slowness{Delay: 1500 * time.Millisecond})
		f.toggle(c, 20, "doc:"+near+"#viewer@user:"+near, 3)
		mend()
		before := f.checkpoints
		if f.listen(3 * time.Second); f.checkpoints == before {
			t.Error("no checkpoint came once the peer was prompt again")
		}
	})
}

func TestCostlyChecksDelayNoOthersNews(t *testing.T) {
	for name, costly := range map[string][]string{
		"many":                       slices.Repeat([]string{"doc:costly10ms#view@user:bo"}, 440),
		"one":                        {"doc:costly2500ms#view@user:bo"},
		"one that outlasts any wait": {"doc:costly20s#view@user:bo"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				cluster.Nodes[0].Node.API.MakeWatchedChecksCostly()
				f, last := follow(t, watchChecks(t.Context(), c, append(costly, anaMayView)...)), uint32(len(costly))
				f.toggle(c, last, anaViews, 14)
				if f.checkpoints < 3 || len(f.answers) != len(costly)+1 {
					t.Errorf("14 s brought %d checkpoints, and %d answers or errors", f.checkpoints, len(f.answers))
				}
				f.edit(nil, "doc:new#view@user:bo")
				if f.listen(10 * time.Millisecond); f.answer(last+1) != "no" {
					t.Errorf("a new check's answer is %s", f.answer(last+1))
				}
				f.listen(8 * time.Second)
				for index := range last {
					if got := f.answers[index]; (got.GetError() != nil) != (name == "one that outlasts any wait") {
						t.Fatalf("once nothing changes, a costly check has %v", got)
					}
				}
			})
		})
	}
}

func TestAVeryCostlyCheckDelaysNoNewsOfALessCostlyOne(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		cluster.Nodes[0].Node.API.MakeWatchedChecksCostly()
		f := follow(t, watchChecks(t.Context(), c, "doc:costly3s#view@user:bo", "doc:costly20ms#view@user:ana"))
		f.toggle(c, 1, "doc:costly20ms#viewer@user:ana", 8)
	})
}

func TestRemovedChecksAreFreedWhileCostlyOnesKeepComing(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node := cluster.Nodes[0].Node
		node.API.MakeWatchedChecksCostly()
		f, checks := follow(t, watchChecks(t.Context(), c)), append(numbered("doc:%d#view@user:bo", 999), "doc:costly10ms#view@user:bo")
		var last []uint32
		var firstBytes int
		for round := range 20 {
			f.edit(last, checks...)
			f.listen(200 * time.Millisecond)
			last = nil
			for i := range checks {
				last = append(last, uint32(round*len(checks)+i))
			}
			heldBytes := node.Budget.Usage().HeldBytes[budget.Watches]
			if firstBytes = cmp.Or(firstBytes, heldBytes); heldBytes == 0 || heldBytes > 5*firstBytes {
				t.Fatalf("the first checks took %d bytes, and after %d replacements they take %d", firstBytes, round, heldBytes)
			}
		}
	})
}

// fillShelf returns a costly check, which allows.
func fillShelf(t *testing.T, c *testcluster.Client) check.Request {
	c.MustWriteSchema(`definition user {}
		definition shelf { relation reader: user
			relation book: book
			permission purge = book.all(read) }
		definition book { relation shelf: shelf
			permission read = shelf->reader }`)
	must.Get(importAll(t, c, slices.Concat(numbered("book:%d#shelf@shelf:s", 3000), numbered("shelf:s#book@book:%d", 3000))...))
	c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch("shelf:s#reader@user:ana"))), "shelf:s#purge@user:ana")
	purge := check.Request{Resource: tuple.Object{Type: "shelf", ID: "s"}, Permission: "purge"}
	purge.Subject.Object = tuple.Object{Type: "user", ID: "ana"}
	return purge
}

func TestACostlyCheckThatWaitsForAPeerIsNotBlamed(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Configure: alwaysAsk}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		fillShelf(t, c)
		w := watchChecks(t.Context(), c, "shelf:s#purge@user:ana")
		w.expect(t, "0:yes")
		defer cluster.SlowLinks(testcluster.Names(cluster.Nodes[1]), testcluster.Names(cluster.Nodes[0]), netem.Slowness{Delay: 4500 * time.Millisecond})()
		c.MustWrite(testcluster.Touch(slices.Concat(numbered("book:new%d#shelf@shelf:s", 20), numbered("shelf:s#book@book:new%d", 20))...))
		for began := time.Now(); time.Since(began) < 20*time.Second; {
			response, err := w.Recv()
			if status.Code(err) == codes.Unavailable { // Its client tries another node.
				return
			}
			if err != nil || len(response.GetChanges()) > 0 {
				t.Fatalf("the stream should give only checkpoints, and gave %v and %v", response, err)
			}
		}
	})
}

func TestAWaitForTheGovernorIsNotMeteredAsWork(t *testing.T) {
	load := new(testcluster.Load)
	testcluster.Simulate(t, testcluster.Options{Configure: load.Configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		node, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		c.MustWriteSchema(patterns)
		slow := `doc:costly#viewer@group:g%d#member[slow:{"text":"aaaaaaaaaaaaaaaaaaaa"}]`
		rows := slices.Concat(numbered(slow, 2), numbered("group:g%d#member@user:ana", 2))
		c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(rows...))), "group:g1#member@user:ana")
		load.Saturated.Store(true)
		defer load.Saturated.Store(false)
		var meter check.WorkMeter
		q, began := tuple.MustParse("doc:costly#viewer@user:ana"), time.Now()
		request := check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app"}
		must.Get(node.Engine.Check(meter.In(t.Context()), node.Replica.Head(), request))
		// Evaluating takes no time on the simulated clock, so all of this was spent in the pacer.
		if took := time.Since(began); took < time.Second || meter.Total() > 0 {
			t.Errorf("the check waited for %v, and was charged for %v of work", took, meter.Total())
		}
	})
}

func TestTheWorkOfACostlyCheckIsMetered(t *testing.T) {
	process := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	var meter check.WorkMeter
	purge := fillShelf(t, process.Client())
	must.Get(process.Node.Engine.Check(meter.In(t.Context()), process.Node.Replica.Head(), purge))
	if meter.Total() <= 0 {
		t.Errorf("it worked for %v", meter.Total())
	}
}

func TestACostlyCheckIsNotHurriedButIsWatched(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		purge := fillShelf(t, c)
		purge.Hurried = true
		if _, err := node.Engine.Check(t.Context(), node.Replica.Head(), purge); !errors.Is(err, check.ErrCostly) {
			t.Errorf("the hurried check ended with %v", err)
		}
		w := watchChecks(t.Context(), c, "shelf:s#purge@user:ana", "shelf:s#reader@user:ana")
		w.expect(t, "1:yes 0:yes")
		c.MustWrite(testcluster.Delete("shelf:s#reader@user:ana"))
		w.expect(t, "1:no 0:no")
	})
}

// unheardAdds is a stream to a node that takes in no check, and still sends checkpoints.
type unheardAdds struct{ grpc.ClientStream }

func (s unheardAdds) SendMsg(m any) error {
	if r, ok := m.(*watching.WatchChecksRequest); ok && len(r.GetItems()) > 0 {
		return nil
	}
	return s.ClientStream.SendMsg(m)
}

func TestTheGoClientsWatcherFailsWhenACheckStaysUnanswered(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		deafen := func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, cc, method, options...)
			return unheardAdds{stream}, err
		}
		node := cluster.Nodes[0]
		c := must.Get(client.New(client.Config{
			Endpoints: []string{"node:1"}, Key: testcluster.Key, Plaintext: true,
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(node.Dial), grpc.WithChainStreamInterceptor(deafen)},
		}))
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w := must.Get(c.WatchChecks(ctx))
		time.Sleep(10 * time.Second)
		began := time.Now()
		must.Get(w.Add(client.Check{Resource: client.Object{Type: "doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}}))
		if _, err := w.Next(); status.Code(err) != codes.Unavailable || time.Since(began) != watching.MaxSilence {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func alwaysAsk(c *node.Config) { c.Thresholds.AlwaysAsk = true }
