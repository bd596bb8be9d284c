package api_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// watched is a client's view of a stream of watched checks.
type watched struct {
	watching.WatchedCheckService_WatchChecksBidiClient
	answers map[uint32]*watching.CheckChange
}

func watchChecks(ctx context.Context, c *testcluster.Client, texts ...string) *watched {
	w := &watched{must.Get(watching.NewWatchedCheckServiceClient(c.Conn).WatchChecksBidi(ctx)), map[uint32]*watching.CheckChange{}}
	w.edit(nil, texts...)
	return w
}

func (w *watched) edit(remove []uint32, add ...string) {
	req := &watching.WatchChecksRequest{Remove: remove}
	for _, text := range add {
		r := relationship(text)
		req.Items = append(req.Items, &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject})
	}
	_ = w.Send(req) // The next receive has any failure.
}

// checkpoint applies changes until the next checkpoint, and returns its token and the changes in short.
func (w *watched) checkpoint() (_ *v1.ZedToken, changes string, _ error) {
	for {
		response, err := w.Recv()
		if err != nil || len(response.GetChanges()) == 0 {
			return response.GetCheckedAt(), strings.TrimSpace(changes), err
		}
		for _, c := range response.GetChanges() {
			w.answers[c.GetIndex()] = c
			changes += fmt.Sprintf(" %d:%s", c.GetIndex(), []string{"error", "no", "yes", "maybe"}[c.GetPermissionship()])
		}
	}
}

// expect fails unless the given changes come within a second.
func (w *watched) expect(t *testing.T, want string) {
	t.Helper()
	for began := time.Now(); ; {
		_, got, err := w.checkpoint()
		if late := time.Since(began) > time.Second; err != nil || got != "" || late {
			if got != want || late {
				t.Fatalf("after %v the changes are %q and the error is %v, want %q", time.Since(began), got, err, want)
			}
			return
		}
	}
}

func (w *watched) end() (err error) {
	for range 30 {
		if _, _, err = w.checkpoint(); err != nil {
			break
		}
	}
	return err
}

func TestAtEveryCheckpointTheWatchedAnswersAreTheReferences(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
				c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 5 * time.Second, Steps: 5})
				p, history, items := cluster.Nodes[0], reference.New(), new(watching.WatchChecksRequest)
				c.Queries = c.Queries[:min(len(c.Queries), 60)]
				for _, q := range c.Queries {
					items.Items = append(items.Items, &v1.CheckBulkPermissionsRequestItem{
						Resource: wire.Object(q.Resource), Permission: q.Permission, Subject: wire.Subject(q.Subject), Context: must.Get(structpb.NewStruct(q.Context)),
					})
				}
				var w *watched
				for i, step := range c.Steps {
					var written *v1.ZedToken
					if step.Schema != nil {
						written = cluster.Nodes[1].Client().MustWriteSchema(step.Schema.Text)
					} else {
						written = cluster.Nodes[1].Client().MustWrite(step.Updates)
					}
					step.Record(history, testcluster.Revision(written))
					if w == nil {
						w = &watched{must.Get(watching.NewWatchedCheckServiceClient(p.Client().Conn).WatchChecksBidi(t.Context())), map[uint32]*watching.CheckChange{}}
						items.Consistency = wire.AtLeast(written)
						must.Do(w.Send(items))
					}
					for seen := false; !seen; {
						at, _, err := w.checkpoint()
						must.Do(err)
						snap := must.Get(p.Node.Replica.At(t.Context(), testcluster.Revision(at)))
						for index, q := range c.Queries {
							got := w.answers[uint32(index)]
							want, failure := history.At(snap.Revision, snap.Time).Check(q)
							result := testcluster.ResultOf(&v1.CheckPermissionResponse{Permissionship: got.GetPermissionship()})
							if got == nil || (failure != nil) != (got.GetError() != nil) || (failure == nil && result.Answer != want.Answer) {
								t.Fatalf("%v is %v, want %v or %v\n%s", q, got, want, failure, c.Describe(i+1))
							}
						}
						seen = snap.Revision >= testcluster.Revision(written)
					}
				}
			})
		})
	}
}

func TestEachKindOfChangeReachesAWatcherWithinASecond(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		w := watchChecks(t.Context(), cluster.StartProxy("proxy", cluster.Nodes[0], "").Client(testcluster.Key), anaMayView, "doc:plan#view@user:bo")
		w.expect(t, "0:no 1:no")
		expiry := time.Now().Add(3 * time.Second)
		c.MustWrite(testcluster.Touch(anaViews+"[expiration:"+expiry.UTC().Format(time.RFC3339Nano)+"]", "doc:plan#viewer@user:bo[office]"))
		w.expect(t, "0:yes 1:maybe")
		for time.Until(expiry) > time.Second { // Checkpoints go on while nothing changes.
			_, _, err := w.checkpoint()
			must.Do(err)
		}
		time.Sleep(time.Until(expiry))
		w.expect(t, "0:no")

		w.edit([]uint32{1, 1}, "doc:memo#view@user:bo")
		w.expect(t, "2:no")
		must.Get(importAll(t, c, "doc:memo#viewer@user:*", "doc:plan#banned@user:bo"))
		w.expect(t, "2:yes")
		c.MustWriteSchema(strings.Replace(documents, "permission view", "permission read", 1))
		w.expect(t, "0:error 2:error")

		for began := time.Now(); time.Since(began) < 35*time.Second; { // A client that sends nothing more is not idle.
			if _, changes, err := w.checkpoint(); changes != "" || err != nil {
				t.Fatalf("after %v: %q, %v", time.Since(began), changes, err)
			}
		}
		w.edit([]uint32{3})
		wantError(t, w.end(), codes.InvalidArgument, "", "added only 3")
	})
}

func TestNoCheckpointIsSentWhileAWatchedCheckCannotBeAnswered(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		w := watchChecks(t.Context(), c, anaMayView)
		w.expect(t, "0:no")
		cluster.Nodes[1].Crash()
		w.edit(nil, numbered("doc:%d#view@user:ana", 20)...) // The other node owned some of these.
		var err error
		for err == nil {
			if _, _, err = w.checkpoint(); err == nil && len(w.answers) > 1 {
				t.Fatalf("a checkpoint came after %d answers", len(w.answers))
			}
		}
		if status.Code(err) != codes.Unavailable {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestWatchedChecksAreHeldToTheirKeyAsThatIsNow(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "app check,rate=10:doc,note secret", func(r rekeyed) {
		r.admin.MustAllow(wire.Latest(), "note:a#viewer@user:ana") // The node then has the schema, and the checks below need no token.
		c := r.as("secret")
		wantError(r.T, watchChecks(r.Context(), c, "user:ana#self@user:ana").end(), codes.PermissionDenied, "", `"user"`)
		wantError(r.T, watchChecks(r.Context(), c, "doc:plan#view@user:*").end(), codes.InvalidArgument, "WILDCARD_NOT_ALLOWED", "items[0]")

		first := watchChecks(r.Context(), c, append(numbered("doc:%d#view@user:ana", 5), "note:a#viewer@user:ana")...)
		first.expect(r.T, "0:no 1:no 2:no 3:no 4:no 5:no")
		time.Sleep(time.Second)
		err := watchChecks(r.Context(), c, numbered("doc:%d#view@user:bo", 5)...).end()
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "would watch 11") {
			r.Errorf("a second stream over the rate ended with %v", err)
		}
		time.Sleep(3 * time.Second)
		allowed := 0
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			if checkOnce(r.T, c, nil) == nil {
				allowed++
			}
		}
		if allowed < 35 || allowed > 55 {
			r.Errorf("beside 6 watched checks, a rate of 10 allowed %d checks in 10 s", allowed)
		}

		r.change("app check,rate=10:doc secret")
		wantError(r.T, first.end(), codes.PermissionDenied, "", `"note"`)
		_, changes, err := watchChecks(r.Context(), c, numbered("doc:%d#view@user:bo", 10)...).checkpoint()
		if err != nil || changes == "" {
			r.Errorf("the streams that have ended still hold some of the quota: %v", err)
		}
	})
}

func TestTheGoClientsWatcherFailsWhenItsNodeFallsSilent(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		w := must.Get(goClientOf(t, cluster.Nodes[0], testcluster.Key).WatchChecks(t.Context()))
		defer w.Close()
		written := client.Token(c.MustWrite(testcluster.Touch(anaViews)).GetToken())
		check := client.Check{Resource: client.Object{Type: "doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}, Token: written}
		must.Get(w.Add(check))
		second := must.Get(w.Add(check))
		time.Sleep(time.Second)
		if got := must.Get(w.Next()); len(got) != 2 || !got[0].Allowed || got[1].Index != second {
			t.Errorf("the first answers are %v", got)
		}
		must.Do(w.Remove(0))
		c.MustWrite(testcluster.Delete(anaViews))
		if got := must.Get(w.Next()); !slices.EqualFunc(got, []int{second}, func(a client.Answer, index int) bool { return a.Index == index && !a.Allowed }) {
			t.Errorf("after the revocation the answers are %v", got)
		}
		cluster.Network.Cut(cluster.Nodes[0].Name, testcluster.ClientHost)
		began := time.Now()
		if _, err := w.Next(); status.Code(err) != codes.Unavailable || time.Since(began) > watching.MaxSilence {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestTheGoClientsWatcherFailsWhenCheckpointsArriveEverLater(t *testing.T) {
	for delay, wantFailure := range map[time.Duration]bool{2 * time.Second: false, 20 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWrite(testcluster.Touch(anaViews))
				w := must.Get(goClientOf(t, cluster.Nodes[0], testcluster.Key).WatchChecks(t.Context()))
				defer w.Close()
				must.Get(w.Add(client.Check{Resource: client.Object{Type: "doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}}))
				must.Get(w.Next())
				const ramp = 2 * time.Minute
				defer cluster.SlowLinks(testcluster.Names(cluster.Nodes[0]), []string{testcluster.ClientHost}, netem.Slowness{Delay: delay, Ramp: ramp})()
				if time.Sleep(ramp / 3); !wantFailure {
					time.Sleep(ramp)
				}
				go func() { _, _ = c.Write(t.Context(), testcluster.Delete(anaViews)) }() // Its reply is as late.
				began := time.Now()
				if _, err := w.Next(); (status.Code(err) == codes.Unavailable) != wantFailure || time.Since(began) > watching.MaxSilence {
					t.Errorf("as the delay rose to %v, the watcher gave %v after %v", delay, err, time.Since(began))
				}
			})
		})
	}
}

func TestTheGoClientsWatcherGivesNoAnswerForARemovedCheck(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		w := must.Get(goClientOf(t, cluster.Nodes[0], testcluster.Key).WatchChecks(t.Context()))
		defer w.Close()
		check := client.Check{Resource: client.Object{Type: "doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}}
		unread := must.Get(w.Add(check))
		time.Sleep(time.Second)
		must.Do(w.Remove(unread))
		must.Do(w.Remove(must.Get(w.Add(check)))) // Its answer is on its way.
		kept := must.Get(w.Add(check))
		time.Sleep(time.Second)
		if got := must.Get(w.Next()); len(got) != 1 || got[0].Index != kept {
			t.Errorf("the answers are %v, want one for the check %d", got, kept)
		}
	})
}
