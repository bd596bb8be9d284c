package api_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestRepliesShareAMessageButDoNotWaitForAFarCheck(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		desc := &grpc.StreamDesc{StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true}
		stream := must.Get(c.Conn.NewStream(t.Context(), desc, checkstream.Method))
		var message wrapperspb.BytesValue
		receive := func() []byte {
			if err := stream.RecvMsg(&message); err != nil {
				t.Fatal(err)
			}
			return message.GetValue()[1:]
		}
		receive() // The directory.

		const near = 100
		var batch []byte
		for i, text := range numbered("doc:%d#viewer@user:ana", near+1) {
			batch = checkstream.AppendQuery(batch, &checkstream.Query{ID: uint64(i), Key: tuple.MustParse(text).Key, FullyConsistent: i == 0})
		}
		if err := stream.SendMsg(wrapperspb.Bytes(batch)); err != nil {
			t.Fatal(err)
		}
		for _, want := range []int{near, 1} {
			denied := 0
			err := checkstream.ReadReplies(receive(), func(r *checkstream.Reply) {
				if r.Outcome == checkstream.Denied {
					denied++
				}
			})
			if err != nil || denied != want {
				t.Fatalf("a message has %d denials, want %d: %v", denied, want, err)
			}
		}
	})
}

func TestTheDirectoryHasTheFormatThatReleasedClientsRead(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
		var message wrapperspb.BytesValue
		if err := stream.RecvMsg(&message); err != nil {
			t.Fatal(err)
		}
		if first := must.Get(checkstream.ReadDirectory(message.GetValue()[1:])).Placement[0]; first != 1 {
			t.Errorf("its placement has format %d", first)
		}
	})
}

// A stream's small batches are served on the port's loop, and its large ones by its reader.
var batchSizes = []int{1, 300, 1100}

// openChecks returns the way to send a batch on a new stream, which returns the code of the last reply or of the stream's end.
func openChecks(t *testing.T, c *testcluster.Client, checks int) (ask func() codes.Code) {
	stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
	var message wrapperspb.BytesValue
	must.Do(stream.RecvMsg(&message)) // The directory.
	var batch []byte
	for id := range uint64(checks) {
		batch = checkstream.AppendQuery(batch, &checkstream.Query{ID: id, Key: tuple.MustParse(anaViews).Key})
	}
	ask = func() (code codes.Code) {
		synctest.Wait()
		_ = stream.SendMsg(wrapperspb.Bytes(batch)) // The receive reports any failure.
		if err := stream.RecvMsg(&message); err != nil {
			return status.Code(err)
		}
		must.Do(checkstream.ReadReplies(message.GetValue()[1:], func(r *checkstream.Reply) { code = r.Code }))
		return code
	}
	if code := ask(); code != codes.OK {
		t.Fatalf("the first batch of %d got %v", checks, code)
	}
	return ask
}

func TestEveryBatchOfAStreamIsJudgedByItsKeyAsThatIsNow(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "", func(r rekeyed) {
		for _, checks := range batchSizes {
			for _, keys := range []string{"", "job check new", "job check:note old"} {
				r.change("job check old")
				ask := openChecks(r.T, r.as("old"), checks)
				r.change(keys)
				if code := ask(); code != codes.PermissionDenied {
					r.Errorf("under the keys %q, a batch of %d got %v", keys, checks, code)
				}
			}
		}
	})
}

func TestAStreamEndsOnceItsNodeIsCutOffEvenIfItOnlyPings(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		streams, node := map[int]func() codes.Code{}, cluster.Nodes[0]
		for _, checks := range append([]int{0}, batchSizes...) {
			streams[checks] = openChecks(t, c, checks)
		}
		cluster.Network.Cut(cluster.Voters[0].Name, node.Name)
		cluster.Await("the node is unhealthy", func() bool { return !node.Node.API.Serving() })
		for checks, ask := range streams {
			if code := ask(); code != codes.Unavailable {
				t.Errorf("a batch of %d got %v", checks, code)
			}
		}
	})
}

func TestAStreamSendsNoLateAnswerToAKeyThatWasRemovedMeanwhile(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "", func(r rekeyed) {
		for keys, want := range map[string]codes.Code{"job check old": codes.OK, "": codes.PermissionDenied} {
			r.change("job check old")
			stream := must.Get(r.as("old").Conn.NewStream(r.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
			must.Do(stream.RecvMsg(new(wrapperspb.BytesValue))) // The directory.
			mend := r.SlowLinks(testcluster.Names(r.Voters...), testcluster.Names(r.Nodes...), netem.Slowness{Delay: 2500 * time.Millisecond})
			must.Do(stream.SendMsg(wrapperspb.Bytes(checkstream.AppendQuery(nil, &checkstream.Query{Key: tuple.MustParse(anaViews).Key, FullyConsistent: true}))))
			synctest.Wait()
			r.change(keys)
			if err := stream.RecvMsg(new(wrapperspb.BytesValue)); status.Code(err) != want {
				r.Errorf("under the keys %q, the stream gave %v", keys, err)
			}
			mend()
		}
	})
}

// Each stream sends often enough that the port ticks, and so puts the messages of several in one batch.
func TestStreamsThatShareABatchEachGetTheirOwnAnswersOnce(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "", func(r rekeyed) {
		const messages, checks = 150, 3
		r.change("all read-write all\nnotes check:note notes")
		must.Get(r.as("all").Write(r.Context(), []tuple.Update{{Tuple: tuple.MustParse(anaViews)}}))
		time.Sleep(time.Second)
		var running sync.WaitGroup
		defer running.Wait()
		for _, c := range slices.Repeat([]struct {
			secret, check string
			want          checkstream.Outcome
		}{{"all", anaViews, checkstream.Allowed}, {"all", anaViews + "bel", checkstream.Denied}, {"notes", anaViews, checkstream.Failed}}, 2) {
			stream := must.Get(r.as(c.secret).Conn.NewStream(r.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
			var message wrapperspb.BytesValue
			must.Do(stream.RecvMsg(&message)) // The directory.
			running.Go(func() {
				for first := uint64(0); first < messages*checks; first += checks {
					var batch []byte
					for i := range uint64(checks) {
						batch = checkstream.AppendQuery(batch, &checkstream.Query{ID: first + i, Key: tuple.MustParse(c.check).Key})
					}
					must.Do(stream.SendMsg(wrapperspb.Bytes(batch)))
					time.Sleep(500 * time.Microsecond)
				}
			})
			running.Go(func() {
				for answered := map[uint64]bool{}; len(answered) < messages*checks; {
					must.Do(stream.RecvMsg(&message))
					must.Do(checkstream.ReadReplies(message.GetValue()[1:], func(reply *checkstream.Reply) {
						if reply.Outcome != c.want || answered[reply.ID] {
							r.Errorf("%s with the key %s got %+v; it had an answer before: %v", c.check, c.secret, *reply, answered[reply.ID])
						}
						answered[reply.ID] = true
					}))
				}
			})
		}
	})
}
