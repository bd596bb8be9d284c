package router_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/watching"
)

const awaitsPromotion = "restored, moved or rolled back, and has not been promoted"

// groupAt returns a router of a new group whose endpoint leads to a cluster.
func groupAt(t *testing.T, cluster *testcluster.Cluster, pin string, options ...grpc.DialOption) (*addresses, *router.Router) {
	config := router.Config{Endpoints: []string{"balancer:1"}, Cluster: pin, Plaintext: true, Dial: cluster.Nodes[0].Dial, DialOptions: options}
	a := &addresses{T: t, group: must.Get(router.NewGroup(config))}
	return a, a.open()
}

func TestANewGroupRefusesAClusterThatAwaitsPromotionUnlessPinnedToIt(t *testing.T) {
	for name, derive := range map[string]func(*testing.T, *testcluster.Cluster) *testcluster.Cluster{
		"a restore": restoreOf,
		"a restore of a promoted cluster": func(t *testing.T, original *testcluster.Cluster) *testcluster.Cluster {
			original.Promote()
			return restoreOf(t, original)
		},
		"a moved copy of a promoted cluster": func(_ *testing.T, original *testcluster.Cluster) *testcluster.Cluster {
			original.Promote()
			original.CrashAll()
			return original.StartMovedCopy("-moved")
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
				named(original, "copied")
				drill := derive(t, original)
				a, unpinned := groupAt(t, drill, "")
				a.expect(unpinned, awaitsPromotion)

				_, pinned := groupAt(t, drill, string(drill.Nodes[0].Node.ClusterID()))
				a.expect(pinned, "definition copied")

				drill.Promote()
				a.expect(unpinned, "definition copied")
				_, later := groupAt(t, drill, "")
				a.expect(later, "definition copied")
			})
		})
	}
}

func TestAGroupThatMetAnEmptyClusterRefusesARestoreIntoIt(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
		named(original, "copied")
		drill := testcluster.Start(t, testcluster.Options{})
		a, r := groupAt(t, drill, "")
		a.expect(r, "no schema")
		drill.RestoreFrom(original)
		time.Sleep(11 * time.Second) // An idle client pings only every 10 s.
		a.expect(r, awaitsPromotion)
		drill.Promote()
		a.expect(r, "definition copied")
	})
}

func TestARestoreIntoAnEmptyClusterEndsItsGroupsStreams(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
		named(original, "copied")
		drill := testcluster.Start(t, testcluster.Options{})
		a, r := groupAt(t, drill, "")
		a.expect(r, "no schema")
		stream := must.Get(watching.NewWatchedCheckServiceClient(r).WatchChecks(t.Context(), &watching.WatchChecksRequest{}))
		must.Get(stream.Recv())
		drill.RestoreFrom(original)
		var err error
		for began := time.Now(); err == nil && time.Since(began) < 12*time.Second; {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.Unavailable {
			t.Errorf("the stream gave %v", err)
		}
	})
}

// untellingGreeting is that of version 7.
type untellingGreeting struct{ grpc.ClientStream }

func (s untellingGreeting) Header() (metadata.MD, error) {
	header, err := s.ClientStream.Header()
	delete(header, checkstream.AwaitsPromotionHeader)
	return header, err
}

func TestAnUpgradeDoesNotEndAGroupsUseOfAClusterThatWasNeverPromoted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
		named(original, "copied")
		live := restoreOf(t, original)
		var isUpgraded atomic.Bool
		a, r := groupAt(t, live, "", grpc.WithStreamInterceptor(
			func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := open(ctx, desc, conn, method, options...)
				if err == nil && !isUpgraded.Load() {
					stream = untellingGreeting{stream}
				}
				return stream, err
			}))
		a.expect(r, "definition copied")
		isUpgraded.Store(true)
		for _, stopped := range [][]*testcluster.Process{live.Nodes, live.Processes(), live.Nodes} {
			for _, p := range stopped {
				p.Crash()
			}
			for _, p := range stopped {
				p.Start()
			}
			live.AwaitServing()
			a.expect(r, "definition copied")
		}
	})
}

func TestNoCallOfAGroupThatMetAnEmptyClusterIsAnsweredFromARestore(t *testing.T) {
	for name, call := range map[string]func(context.Context, *router.Router) (answered bool){
		"gRPC": func(ctx context.Context, r *router.Router) bool {
			_, err := v1.NewSchemaServiceClient(r).ReadSchema(ctx, new(v1.ReadSchemaRequest))
			return err == nil
		},
		"HTTP": func(ctx context.Context, r *router.Router) bool {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "/v1/schema/read", strings.NewReader("{}")))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			response, err := r.RoundTrip(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
				named(original, "copied")
				drill := testcluster.Start(t, testcluster.Options{})
				a, r := groupAt(t, drill, "")
				a.expect(r, "no schema")
				drill.RestoreFrom(original)
				if call(t.Context(), r) {
					t.Error("the restore has answered")
				}
				drill.Promote()
				a.expect(r, "definition copied")
				if !call(t.Context(), r) {
					t.Error("the promoted restore has not answered")
				}
			})
		})
	}
}

func TestAPromotionOfAnEmptyClusterDoesNotCountForALaterRestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
		named(original, "copied")
		drill, pin := testcluster.Start(t, testcluster.Options{}), original.Nodes[0].Node.ClusterID()
		drill.Promote(pin)
		drill.RestoreFrom(original)
		a, unpinned := groupAt(t, drill, "")
		_, pinned := groupAt(t, drill, string(pin))
		a.expect(unpinned, awaitsPromotion)
		a.expect(pinned, "this client is pinned")
		drill.Promote()
		a.expect(unpinned, "definition copied")
		a.expect(pinned, "definition copied")
	})
}

func TestAGroupWithNoKeyIsHealthyOnlyIfItWouldUseTheCluster(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, original *testcluster.Cluster) {
		named(original, "copied")
		drill := restoreOf(t, original)
		expect := func(pin succession.ID, refusal string) {
			t.Helper()
			config := router.Config{Endpoints: []string{"balancer:1"}, Cluster: string(pin), Plaintext: true, Dial: drill.Nodes[0].Dial}
			err := must.Get(router.NewGroup(config)).CheckHealth(t.Context())
			if (err == nil) != (refusal == "") || (err != nil && !strings.Contains(err.Error(), refusal)) {
				t.Errorf("with the pin %q, health gives %v, want %q", pin, err, refusal)
			}
		}
		replaced := original.Nodes[0].Node.ClusterID()
		expect("", awaitsPromotion)
		expect(replaced, "this client is pinned")
		expect(drill.Nodes[0].Node.ClusterID(), "")
		drill.Promote()
		expect("", "")
		expect(replaced, "")
	})
}
