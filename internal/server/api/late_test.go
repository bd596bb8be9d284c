package api_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/feed"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestALateTryIsRefusedByANodeThatTrailsTheLog(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const kept = "doc:plan#banned@user:bo"
		c.MustWrite(testcluster.Touch(kept))
		for _, p := range cluster.Processes() {
			if p != cluster.Nodes[0] {
				cluster.Network.Delay(p.Name, cluster.Nodes[0].Name, 400*time.Millisecond)
			}
		}
		for method, request := range map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
			v1.SchemaService_WriteSchema_FullMethodName:              &v1.WriteSchemaRequest{Schema: documents},
		} {
			time.Sleep(2 * time.Second)
			notAfter := strconv.FormatInt(time.Now().Add(-100*time.Millisecond).UnixMicro(), 10)
			ctx := metadata.AppendToOutgoingContext(t.Context(), wire.NotAfterHeader, notAfter, wire.IdempotencyKey, method)
			if err := c.Conn.Invoke(ctx, method, request, new(v1.WriteRelationshipsResponse)); fault.ReasonOf(status.Convert(err)) != wire.TooLate {
				t.Errorf("%s gave %v", method, err)
			}
		}
		wantSame(t, everything(t, c), []string{kept})
	})
}

func TestAWriteWithADeadlineIsNotLateWhateverTheVotersClockDoes(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -3 * time.Second, time.Hour} {
		for method, request := range map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
		} {
			t.Run(step.String()+method, func(t *testing.T) {
				simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
					const kept = "doc:plan#banned@user:bo"
					c.MustWrite(testcluster.Touch(kept))
					invoke := func() error {
						ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
						defer cancel()
						return c.Conn.Invoke(ctx, method, request, new(v1.WriteRelationshipsResponse))
					}
					cluster.Voters[0].Skew.Store(int64(step))
					time.Sleep(time.Second)
					cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 510*time.Millisecond)
					wantError(t, invoke(), codes.DeadlineExceeded, "", "")
					cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 0)
					time.Sleep(time.Second)
					cluster.Voters[0].Skew.Store(0)
					time.Sleep(time.Second)
					wantSame(t, everything(t, c), []string{kept})
					cluster.Voters[0].Skew.Store(int64(step))
					time.Sleep(time.Second)
					if err := invoke(); err != nil {
						t.Errorf("%s gave %v with no delay", method, err)
					}
				})
			})
		}
	}
}

// A delay on the way to the log holds up a proposal as a pause of its node does.
func TestAWriteWithNoDeadlineIsNotSavedLongAfterItsCallerHasHungUp(t *testing.T) {
	for method, request := range map[string]any{
		v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
		v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
	} {
		t.Run(method, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				const kept = "doc:plan#banned@user:bo"
				c.MustWrite(testcluster.Touch(kept))
				cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 2100*time.Millisecond)
				ctx, hangUp := context.WithCancel(context.Background())
				time.AfterFunc(500*time.Millisecond, hangUp)
				wantError(t, c.Conn.Invoke(ctx, method, request, new(v1.WriteRelationshipsResponse)), codes.Canceled, "", "")
				time.Sleep(3 * time.Second)
				wantSame(t, everything(t, c), []string{kept})
				if err := c.Conn.Invoke(context.Background(), method, request, new(v1.WriteRelationshipsResponse)); err != nil {
					t.Errorf("a caller that waited got %v", err)
				}
			})
		})
	}
}

func TestASlowLogIsNotGivenEveryWriteTwice(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const delay = 4500 * time.Millisecond
		for chunk := range slices.Chunk(numbered("doc:d%d#viewer@user:ana", 10_000), 1000) {
			c.MustWrite(testcluster.Touch(chunk...))
		}
		time.Sleep(time.Second) // The node has applied them.
		var attempts atomic.Int32
		cluster.Nodes[0].Node.Feed.Observe(func(a feed.Attempt) {
			if len(a.Updates) > 0 {
				attempts.Add(1)
			}
		})
		wantOneTrip := func(what string, write func()) {
			attempts.Store(0)
			if write(); attempts.Load() != 1 {
				t.Errorf("%s was sent %d times", what, attempts.Load())
			}
		}
		cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, delay)
		wantOneTrip("a large deletion", func() {
			must.Get(c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
		})
		c.MustWrite(testcluster.Touch(anaViews))
		for range 4 {
			wantOneTrip("a later write", func() { c.MustWrite(testcluster.Touch(anaViews)) })
		}
	})
}

// A balancer that chooses a node for each call gives a try to a node whose clock the client has not read.
func TestWhileTheTimeIsInDoubtATryOfUnknownAgeIsRefused(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		limit := wire.AtLogTime(tuple.Time(time.Now().Add(time.Minute).UnixMicro()))
		cluster.Voters[0].Skew.Store(int64(-time.Hour))
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx = metadata.AppendToOutgoingContext(ctx, wire.NotAfterHeader, limit, checkstream.ClockHeader, "another/1")
		wantError(t, errorOf(c.Write(ctx, testcluster.Touch(anaViews))), codes.Unavailable, "", "not saved")
	})
}

func TestAWriteThatReachesTheLogAfterItsDeadlineIsNotSaved(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const kept = "doc:plan#banned@user:bo"
		c.MustWrite(testcluster.Touch(kept))
		invoke := func(timeout time.Duration, method string, request any) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return c.Conn.Invoke(ctx, method, request, new(v1.WriteRelationshipsResponse))
		}
		cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 510*time.Millisecond)
		for method, request := range map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
			v1.SchemaService_WriteSchema_FullMethodName:              &v1.WriteSchemaRequest{Schema: documents + "\ndefinition late {}"},
		} {
			wantError(t, invoke(500*time.Millisecond, method, request), codes.DeadlineExceeded, "", "")
			time.Sleep(2 * time.Second)
		}
		wantSame(t, everything(t, c), []string{kept})
		if text := must.Get(c.ReadSchema(t.Context(), new(v1.ReadSchemaRequest))).GetSchemaText(); strings.Contains(text, "definition late") {
			t.Error("the schema was saved")
		}
		if err := invoke(550*time.Millisecond, v1.PermissionsService_WriteRelationships_FullMethodName, touchRequest(anaViews)); err != nil {
			t.Errorf("a write that had just enough time gave %v", err)
		}
	})
}

func TestAWriteThatIsHeldUpInTheNetworkUndoesNoLaterRevocation(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "abandoned-write-lands-late", "the abandoned grant has undone the revocation", func(t *testing.T) {
		simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
			c.MustWrite(testcluster.Touch(anaViews))
			time.Sleep(time.Second)
			cluster.Network.Delay(testcluster.ClientHost, cluster.Nodes[0].Name, 3*time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			wantError(t, errorOf(c.Write(ctx, testcluster.Touch(anaViews))), codes.DeadlineExceeded, "", "")
			other := cluster.Nodes[1].Client()
			other.MustWrite(testcluster.Delete(anaViews))
			time.Sleep(5 * time.Second)
			if other.MustAllow(wire.Latest(), anaViews) {
				t.Error("the abandoned grant has undone the revocation")
			}
		})
	})
}

func TestAWriteThatIsHeldUpBehindAProxyIsNotSavedAfterItsDeadline(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const kept = "doc:plan#banned@user:bo"
		node := cluster.Nodes[0]
		proxied := cluster.StartProxy("proxy", node, "").Client(testcluster.Key)
		write := func(text string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			_, err := proxied.Write(ctx, testcluster.Touch(text))
			return err
		}
		cluster.Network.Delay(node.Name, "proxy", 550*time.Millisecond) // The greeting is then older than a write's timeout.
		must.Get(proxied.ReadSchema(t.Context(), new(v1.ReadSchemaRequest)))
		time.Sleep(2 * time.Second) // The proxy greets twice as it starts.
		cluster.Network.Delay(node.Name, "proxy", 0)
		time.Sleep(time.Second)
		if err := write(kept); err != nil {
			t.Errorf("a write after a slow greeting gave %v", err)
		}
		cluster.Network.Delay("proxy", node.Name, 510*time.Millisecond)
		wantError(t, write(anaViews), codes.DeadlineExceeded, "", "")
		time.Sleep(2 * time.Second)
		wantSame(t, everything(t, c), []string{kept})
	})
}

func TestASlowGreetingTakesTimeOffOnlyOneWriteOfAProxy(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		node := cluster.Nodes[0]
		proxied := cluster.StartProxy("proxy", node, "").Client(testcluster.Key)
		cluster.Network.Delay(node.Name, "proxy", 550*time.Millisecond)
		must.Get(proxied.ReadSchema(t.Context(), new(v1.ReadSchemaRequest)))
		time.Sleep(2 * time.Second)
		cluster.Network.Delay(node.Name, "proxy", 0)
		cluster.Network.Delay(node.Name, cluster.Voters[0].Name, 200*time.Millisecond) // Longer than the greeting leaves a write.
		for try := range 2 {
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
			if _, err := proxied.Write(ctx, testcluster.Touch(anaViews)); err != nil && try > 0 {
				t.Errorf("the second write gave %v", err)
			}
			cancel()
		}
	})
}

func TestAccessIsRevokedByACallWithADeadlineWhileTheLogsTimeIsInDoubt(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(anaViews))
		cluster.Voters[0].Skew.Store(int64(-time.Hour))
		time.Sleep(2 * time.Second)
		if n := cluster.Nodes[0].Node; n.Feed.CheckTime(n.Replica.Head().Time) == nil {
			t.Fatal("the time is not in doubt")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		must.Get(c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
	})
}

// The log judges a limit when it orders the write, which slow disks then take a while to commit.
func TestAFullyConsistentCheckThatIsSentASecondAfterNotAfterSettlesTheWrite(t *testing.T) {
	for _, syncTime := range []time.Duration{600 * time.Millisecond, 1300 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(syncTime.String(), func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				for _, voter := range cluster.Voters {
					defer voter.SlowDisk(syncTime)()
				}
				notAfter := time.Now().Add(200 * time.Millisecond)
				ctx, cancel := context.WithDeadline(t.Context(), notAfter)
				defer cancel()
				ctx = metadata.AppendToOutgoingContext(ctx, wire.NotAfterHeader, strconv.FormatInt(notAfter.UnixMicro(), 10))
				_, err := c.Write(ctx, testcluster.Touch(anaViews))
				wantError(t, err, codes.DeadlineExceeded, "", "")
				time.Sleep(time.Until(notAfter) + time.Second)
				if !c.MustAllow(wire.Latest(), anaViews) {
					t.Error("the check missed a write that the log had ordered in time")
				}
			})
		})
	}
}

// Each trip to the log takes 2 s, so some limit passes while the import's proposal is on its way.
func TestALargeImportIsNotCommittedAfterItsNotAfter(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		request := new(v1.ImportBulkRelationshipsRequest)
		for _, text := range numbered("doc:d%d#viewer@user:ana", 20_000) {
			request.Relationships = append(request.Relationships, relationship(text))
		}
		cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 2*time.Second)
		for allowed := time.Second; ; allowed += time.Second {
			notAfter := time.Now().Add(allowed)
			ctx := metadata.AppendToOutgoingContext(t.Context(), wire.NotAfterHeader, strconv.FormatInt(notAfter.UnixMicro(), 10))
			stream := must.Get(c.ImportBulkRelationships(ctx))
			must.Do(stream.Send(request))
			_, err := stream.CloseAndRecv()
			inTime := err == nil && time.Since(notAfter) < 500*time.Millisecond
			time.Sleep(5 * time.Second)
			if saved := len(everything(t, c)) > 0; saved != inTime || (!saved && fault.ReasonOf(status.Convert(err)) != wire.TooLate) || allowed > time.Minute {
				t.Fatalf("with a limit of %v the import gave %v, and was saved: %v", allowed, err, saved)
			} else if saved {
				return
			}
		}
	})
}

// whileWaiting makes calls that are held up until their key has changed, and fails unless each is then denied.
func (r rekeyed) whileWaiting(keys string, release func(), calls map[string]any) {
	r.Helper()
	var waiting sync.WaitGroup
	for method, request := range calls {
		conn := r.as("secret").Conn
		waiting.Go(func() {
			if err := conn.Invoke(r.Context(), method, request, new(v1.WriteRelationshipsResponse)); status.Code(err) != codes.PermissionDenied {
				r.Errorf("%s gave %v, once the keys were %q", method, err, keys)
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	r.change(keys)
	release()
	waiting.Wait()
}

func TestACallThatWaitsForTheLogIsNotAnsweredForARemovedKey(t *testing.T) {
	for _, keys := range []string{"", "job read-write:note secret"} {
		t.Run(keys, func(t *testing.T) {
			withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
				r.Voters[0].Stop()
				r.whileWaiting(keys, r.Voters[0].Start, map[string]any{
					v1.PermissionsService_CheckPermission_FullMethodName: checkRequest(wire.Latest(), anaMayView),
					v1.SchemaService_ReadSchema_FullMethodName:           &v1.ReadSchemaRequest{},
					v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{
						RelationshipFilter:    &v1.RelationshipFilter{ResourceType: "doc"},
						OptionalPreconditions: []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "doc"}}},
					},
				})
			})
		})
	}
}

func TestACheckThatWaitsForAPeerIsNotAnsweredForARemovedKey(t *testing.T) {
	for _, keys := range []string{"", "job read-write:note secret"} {
		t.Run(keys, func(t *testing.T) {
			withKeyFile(t, sharded, "job read-write secret", func(r rekeyed) {
				request := new(v1.CheckBulkPermissionsRequest)
				for _, text := range numbered("doc:d%d#view@user:ana", 12) {
					row := relationship(text)
					request.Items = append(request.Items, &v1.CheckBulkPermissionsRequestItem{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
				}
				time.Sleep(time.Second)
				each := func(do func(from, to string)) {
					for _, peer := range r.Nodes[1:] {
						do(r.Nodes[0].Name, peer.Name)
					}
				}
				each(r.Network.Cut)
				r.whileWaiting(keys, func() { each(r.Network.Heal) }, map[string]any{v1.PermissionsService_CheckBulkPermissions_FullMethodName: request})
			})
		})
	}
}

func TestAWriteThatWaitsOnItsNodeIsNotSentForARemovedKey(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
		const kept = "doc:plan#banned@user:bo"
		must.Get(r.as("secret").WriteRelationships(r.Context(), touchRequest(kept)))
		time.Sleep(time.Second)
		r.Voters[0].Stop()
		time.Sleep(100 * time.Millisecond)
		r.whileWaiting("", r.Voters[0].Start, map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
			v1.SchemaService_WriteSchema_FullMethodName:              &v1.WriteSchemaRequest{Schema: documents + "\ndefinition note { relation viewer: user }"},
		})
		wantSame(r.T, everything(r.T, r.admin), []string{kept})
	})
}

// removeKeyDuringWrite removes a key while its write, which has the given context, is on its way to the log.
func removeKeyDuringWrite(ctx context.Context, r rekeyed) {
	job := r.as("secret")
	must.Get(job.WriteRelationships(r.Context(), touchRequest("doc:plan#banned@user:bo")))
	r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 3*time.Second)
	var writing sync.WaitGroup
	writing.Go(func() { _, _ = job.WriteRelationships(ctx, touchRequest(anaViews)) })
	time.Sleep(100 * time.Millisecond)
	r.change("")
	r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 0)
	writing.Wait()
	time.Sleep(5 * time.Second)
	if slices.Contains(everything(r.T, r.admin), anaViews) {
		r.Error("the removed key's write was saved")
	}
}

// An attempt with no deadline has only 2 s.
func TestAWriteWithNoDeadlineThatIsLongWithTheLogIsNotSavedForARemovedKey(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) { removeKeyDuringWrite(r.Context(), r) })
}

func TestAWriteThatIsWithTheLogIsNotSavedForARemovedKey(t *testing.T) {
	knownbug.Expect(t, "revoked-key-still-writes", "the removed key's write was saved", func(t *testing.T) {
		withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
			ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
			defer cancel()
			removeKeyDuringWrite(ctx, r)
		})
	})
}

func TestANodeThatAcknowledgesAWriteAnswersACheckWithItsToken(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		for i, text := range numbered("doc:d%d#viewer@user:ana", 10) {
			cluster.Voters[0].Stop()
			time.Sleep(6*time.Second + time.Duration(i)*37*time.Millisecond)
			cluster.Voters[0].Start()
			if !c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(text))), text) {
				t.Error("the write is not seen")
			}
		}
	})
}
