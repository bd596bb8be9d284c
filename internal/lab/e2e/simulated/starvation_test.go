package simulated

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// whileRivalsWrite has each of some rivals repeat a call, until the test of a revocation through the last node is done.
func whileRivalsWrite(t *testing.T, lag time.Duration, rivals int, rival func(_ context.Context, _ *testcluster.Client, name string), test func(*testing.T, *testcluster.Client)) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		near, far := cluster.Nodes[0].Client(), cluster.Nodes[2]
		near.MustWriteSchema(testcluster.LedgerSchema)
		near.MustWrite(testcluster.Touch(sharedPlan))
		for _, v := range cluster.Voters {
			cluster.Network.Delay(v.Name, far.Name, 75*time.Millisecond+lag)
		}
		time.Sleep(10 * time.Second)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for i := range rivals {
			running.Go(func() {
				for n := 0; pause.For(ctx, time.Duration(1+i)*7*time.Millisecond); n++ {
					rival(ctx, near, fmt.Sprint(i, "-", n))
				}
			})
		}
		time.Sleep(time.Second)
		test(t, far.Client())
	})
}

// offboardWithin requires a deletion of Ana's rows to be saved within some simulated time.
func offboardWithin(limit time.Duration) func(*testing.T, *testcluster.Client) {
	return func(t *testing.T, c *testcluster.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		deleted, err := c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: rowsOf("ana")})
		if err != nil || c.MustAllow(wire.Exactly(deleted.GetDeletedAt()), sharedPlan) {
			t.Errorf("the revocation gave %v", err)
		}
	}
}

func TestWritingTheSameSchemaSpoilsNoWrite(t *testing.T) {
	whileRivalsWrite(t, 300*time.Millisecond, 4, func(ctx context.Context, c *testcluster.Client, _ string) {
		_, _ = c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: testcluster.LedgerSchema}) // Rivals may fail.
	}, offboardWithin(time.Second))
}

func TestChangesOfSchemaStarveNoWrite(t *testing.T) {
	whileRivalsWrite(t, 300*time.Millisecond, 2, func(ctx context.Context, c *testcluster.Client, name string) {
		_, _ = c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: testcluster.LedgerSchema + "\n// " + name}) // Rivals may fail.
	}, func(t *testing.T, c *testcluster.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := c.Write(ctx, testcluster.Delete(sharedPlan)); err != nil {
			t.Errorf("the revocation gave %v", err)
		}
	})
}

func TestABusyUserIsDeletedThroughANodeThatLags(t *testing.T) {
	whileRivalsWrite(t, time.Second, 3, func(ctx context.Context, c *testcluster.Client, _ string) {
		_, _ = c.Write(ctx, testcluster.Touch(sharedPlan)) // Rivals may fail.
	}, offboardWithin(20*time.Second))
}

func TestRowsThatComeAndGoStarveNoPartialDeletion(t *testing.T) {
	whileRivalsWrite(t, 100*time.Millisecond, 2, func(ctx context.Context, c *testcluster.Client, name string) {
		go func() { // Each is a new user, whom no reservation of another's row stops.
			row := "doc:plan#viewer@user:a" + name
			_, _ = c.Write(ctx, testcluster.Touch(row)) // Rivals may fail.
			pause.For(ctx, 300*time.Millisecond)
			_, _ = c.Write(ctx, testcluster.Delete(row))
		}()
	}, func(t *testing.T, c *testcluster.Client) {
		rows := make([]string, 1000)
		for i := range rows {
			rows[i] = fmt.Sprint("doc:plan#viewer@user:z", i)
		}
		c.MustWrite(testcluster.Touch(rows...))
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		deleted, err := c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"}, OptionalLimit: 900, OptionalAllowPartialDeletions: true,
		})
		if deleted.GetRelationshipsDeletedCount() != 900 || deleted.GetDeletionProgress() != v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL {
			t.Errorf("the deletion gave %v and %v", deleted, err)
		}
	})
}

func TestWorkersThatDrainOneFilterHoldUpNoRevocationInIt(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		rows := make([]string, 1000)
		for i := range rows {
			rows[i] = fmt.Sprintf("doc:plan#viewer@user:%03d", i)
		}
		c.MustWrite(testcluster.Touch(rows...))
		ctx, stop := context.WithCancel(t.Context())
		var working sync.WaitGroup
		defer working.Wait()
		defer stop()
		for range 32 {
			working.Go(func() {
				for pause.For(ctx, time.Millisecond) {
					_, _ = c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{ // Rivals may fail.
						RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"}, OptionalLimit: 4, OptionalAllowPartialDeletions: true,
					})
				}
			})
		}
		time.Sleep(10 * time.Second)
		began := time.Now()
		if c.MustWrite(testcluster.Delete(sharedPlan)); time.Since(began) > time.Second {
			t.Errorf("the revocation took %v of simulated time", time.Since(began))
		}
	})
}

func TestManyWorkersMayDeleteByOneFilter(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		const workers = 56
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		var rows []string
		for i := range 2 * workers {
			rows = append(rows, fmt.Sprint("doc:", i, "#viewer@user:ana"))
		}
		c.MustWrite(testcluster.Touch(rows...))
		var working sync.WaitGroup
		defer working.Wait()
		for range workers {
			working.Go(func() {
				request := &v1.DeleteRelationshipsRequest{RelationshipFilter: rowsOf("ana"), OptionalLimit: 1, OptionalAllowPartialDeletions: true}
				if _, err := c.DeleteRelationships(t.Context(), request); err != nil {
					t.Error(err)
				}
			})
		}
	})
}

func TestADeletionTakesInTheRowsOfAnImportThatOvertookIt(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		near, far := cluster.Nodes[0].Client(), cluster.Nodes[2]
		near.MustWriteSchema(testcluster.LedgerSchema)
		for _, v := range cluster.Voters {
			cluster.Network.Delay(v.Name, far.Name, time.Second)
		}
		time.Sleep(10 * time.Second)
		overwriteWith(t, near, stagePart(t, near, sharedPlan, "doc:menu#viewer@user:bob"))
		deleted, err := far.Client().DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: rowsOf("ana")})
		if deleted.GetRelationshipsDeletedCount() != 1 || near.MustAllow(wire.Latest(), sharedPlan) || !near.MustAllow(wire.Latest(), "doc:menu#viewer@user:bob") {
			t.Errorf("the deletion gave %v and %v", deleted, err)
		}
	})
}
