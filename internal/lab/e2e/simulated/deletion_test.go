package simulated

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func rowsOf(user string) *v1.RelationshipFilter {
	return &v1.RelationshipFilter{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: user}}
}

func ofUser(user string) tuple.Filter { return tuple.Filter{SubjectType: "user", SubjectID: user} }

func countRows(t *testing.T, p *testcluster.Process, at tuple.Revision, filter tuple.Filter) uint64 {
	snapshot, err := p.Node.Replica.At(t.Context(), at)
	var rows []tuple.Tuple
	if err == nil {
		rows, _, err = p.Node.Replica.Scan(t.Context(), snapshot, filter, "", 10_000)
	}
	if err != nil {
		t.Error(err)
	}
	return uint64(len(rows))
}

func TestActiveUsersCanBeOffboarded(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema("use expiration\ndefinition user {}\ndefinition doc { relation viewer: user | user with expiration }")
		const lease = "[expiration:2040-01-01T00:00:00Z]"
		activities := map[string]func(i int) []tuple.Update{
			"touches": func(int) []tuple.Update { return testcluster.Touch("doc:a#viewer@user:touches") },
			"creates": func(i int) []tuple.Update { return testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:creates", i)) },
			"deletes": func(int) []tuple.Update { return testcluster.Delete("doc:a#viewer@user:deletes") },
			"renews": func(int) []tuple.Update {
				return testcluster.Touch("doc:a#viewer@user:renews"+lease, "doc:b#viewer@user:renews"+lease)
			},
		}
		ctx, stop := context.WithCancel(t.Context())
		var writers, deletions sync.WaitGroup
		for user, activity := range activities {
			busy, admin := cluster.Nodes[0].Client(), cluster.Nodes[len(user)%2+3].Client()
			writers.Go(func() {
				for i := 0; ctx.Err() == nil; i++ {
					writers.Go(func() {
						began := time.Now()
						_, err := busy.Write(t.Context(), activity(i))
						if heldUp := !*testcluster.RealClock && time.Since(began) > 2*time.Second; err != nil || heldUp {
							t.Errorf("a write by %s took %v of simulated time: %v", user, time.Since(began), err)
						}
					})
					time.Sleep(50 * time.Millisecond)
				}
			})
			deletions.Go(func() {
				time.Sleep(time.Second)
				request, began := &v1.DeleteRelationshipsRequest{RelationshipFilter: rowsOf(user)}, time.Now()
				if user == "renews" {
					request.OptionalLimit, request.OptionalAllowPartialDeletions = 1, true
				}
				deleted, err := admin.DeleteRelationships(withKey(t.Context(), user), request)
				if err != nil {
					t.Errorf("offboarding the user who %s: %v", user, err)
					return
				}
				t.Logf("the user who %s was offboarded in %v", user, time.Since(began))
				revision := testcluster.Revision(deleted.GetDeletedAt())
				had, left := countRows(t, cluster.Nodes[0], revision-1, ofUser(user)), countRows(t, cluster.Nodes[0], revision, ofUser(user))
				if had-left != deleted.GetRelationshipsDeletedCount() || left != uint64(request.GetOptionalLimit()) {
					t.Errorf("the user who %s had %d rows, and after %v has %d", user, had, deleted, left)
				}
			})
		}
		deletions.Wait()
		stop()
		writers.Wait()
	})
}

func TestADeletionGoesOnFromItsCursor(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, docs := cluster.Nodes[0].Client(), &v1.RelationshipFilter{ResourceType: "doc"}
		c.MustWriteSchema(testcluster.LedgerSchema)
		var rows []string
		for i := range 25 {
			rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:ana", i))
		}
		c.MustWrite(testcluster.Touch(rows...))
		isGone := func(row string) bool { return !c.MustAllow(wire.Latest(), row) }
		request := &v1.DeleteRelationshipsRequest{RelationshipFilter: docs, OptionalLimit: 10, OptionalAllowPartialDeletions: true}
		var behind string
		for round, want := range []uint64{10, 10, 6} {
			ctx := withKey(t.Context(), fmt.Sprint(round))
			deleted, err := cluster.Nodes[round].Client().DeleteRelationships(ctx, request)
			if again, _ := c.DeleteRelationships(ctx, request); err != nil || !proto.Equal(again, deleted) ||
				deleted.GetRelationshipsDeletedCount() != want || (deleted.GetAfterResultCursor() == nil) != (round == 2) {
				t.Fatalf("round %d gave %v (%v), and its repeat %v", round, deleted, err, again)
			}
			if request.OptionalCursor = deleted.GetAfterResultCursor(); round == 0 {
				behind = rows[slices.IndexFunc(rows, isGone)]
				c.MustWrite(testcluster.Touch(behind))
				for want, misuse := range map[codes.Code]*v1.DeleteRelationshipsRequest{
					codes.InvalidArgument:    {RelationshipFilter: docs, OptionalCursor: request.GetOptionalCursor()},
					codes.FailedPrecondition: {RelationshipFilter: rowsOf("ana"), OptionalCursor: request.GetOptionalCursor(), OptionalLimit: 1, OptionalAllowPartialDeletions: true},
				} {
					if _, err := c.DeleteRelationships(t.Context(), misuse); status.Code(err) != want {
						t.Errorf("%v gave %v", misuse, err)
					}
				}
			} else if isGone(behind) != (round == 2) {
				t.Errorf("only the last round should go back for a row behind the cursor, but after round %d it is gone: %v", round, isGone(behind))
			}
		}
		if left := countRows(t, cluster.Nodes[0], cluster.Nodes[0].Node.Replica.Head().Revision, ofUser("ana")); left != 0 {
			t.Errorf("%d rows are left", left)
		}
	})
}
