package check_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

type outcomeChannel chan check.Outcome

func (outcomeChannel) Context(int) context.Context { return context.Background() }

func (c outcomeChannel) Checked(_ int, o check.Outcome) { c <- o }

// behindAnImport runs a test on a node whose skeleton is reading an import. Ask makes a check that must wait for that.
func behindAnImport(t *testing.T, test func(engine *check.Engine, ask func())) {
	options := testcluster.Options{Nodes: 2, Configure: func(c *node.Config) { c.Thresholds.QuickSteps = 32 }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		asker, writer := cluster.Nodes[0], cluster.Nodes[1].Client()
		writer.MustWriteSchema(`definition user {}
			definition group {
				relation member: user | group#member
			}`)
		// The asker holds both ends of the check, so that it waits for no list.
		own := func(objectType string) tuple.Object {
			for i, replica := 0, asker.Node.Replica; ; i++ {
				if o := (tuple.Object{Type: objectType, ID: fmt.Sprint("own", i)}); replica.Routes().Serves(replica.Cluster().Of(o).Slot()) {
					return o
				}
			}
		}
		group, user := own("group"), own("user")
		for i := range 200 {
			writer.MustWrite(testcluster.Touch(fmt.Sprintf("%s#member@group:sub%d#member", group, i)))
		}
		time.Sleep(10 * time.Second)

		row, err := wire.Relationship(tuple.MustParse(fmt.Sprintf("group:new#member@%s#member", group)))
		if err != nil {
			t.Fatal(err)
		}
		loader := loading.Client{Conn: writer.Conn}
		part, err := loader.Stage(t.Context(), func(send func([]*v1.Relationship) error) error { return send([]*v1.Relationship{row}) })
		if err != nil {
			t.Fatal(err)
		}
		cluster.Network.Delay(cluster.Nodes[1].Name, asker.Name, 300*time.Millisecond)
		outcome, err := loader.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}, Overwrite: true})
		if err != nil {
			t.Fatal(err)
		}
		at, err := asker.Node.Replica.At(t.Context(), testcluster.Revision(&v1.ZedToken{Token: outcome.WrittenAt}))
		if synctest.Wait(); err != nil || !asker.Node.Engine.Stats().Skeleton.Behind {
			t.Fatalf("the skeleton is not waiting for the import: %v", err)
		}

		q := tuple.MustParse(fmt.Sprintf("%s#member@%s", group, user))
		test(asker.Node.Engine, func() {
			batch, ended := asker.Node.Engine.NewBatch(), make(outcomeChannel, 1)
			batch.Start(at, &check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app"}, ended, 0)
			batch.Flush()
			if o := <-ended; o.Err != nil || o.Answer != check.No {
				t.Errorf("the check gave %v, %v", o.Answer, o.Err)
			}
		})
	})
}

func TestACheckThatWaitedForAnImportDoesNotQueueForALongPass(t *testing.T) {
	behindAnImport(t, func(engine *check.Engine, ask func()) {
		engine.OccupyLongPasses("app")
		ask()
	})
}

func TestOverAThousandChecksMayWaitForAnImport(t *testing.T) {
	behindAnImport(t, func(engine *check.Engine, ask func()) {
		var askers sync.WaitGroup
		defer askers.Wait()
		for range 1100 {
			askers.Go(ask)
		}
		time.Sleep(110 * time.Millisecond)
		if !engine.Stats().Skeleton.Behind {
			t.Error("the skeleton has caught up too soon")
		}
		ask()
	})
}

func TestWalksAreCutShortForAWhileAfterOneRunsOut(t *testing.T) {
	behindAnImport(t, func(engine *check.Engine, ask func()) {
		var askers sync.WaitGroup
		defer askers.Wait()
		full := engine.Thresholds.QuickSteps
		// The second runs out too, but it was short, and so prolongs nothing.
		for _, want := range []int{full, full / 8, full} {
			if got := engine.WalkSteps(); got != want {
				t.Errorf("a walk may take %d steps, want %d", got, want)
			}
			askers.Go(ask)
			time.Sleep(6 * time.Millisecond)
		}
	})
}

func TestANodeThatIsReadingItsSkeletonRefusesNoMoreThanAWarmOne(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "checks-fail-after-a-start", "after the start, the node refused", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
			asker, writer := cluster.Nodes[0], cluster.Nodes[1].Client()
			writer.MustWriteSchema("definition user {}\ndefinition group { relation member: user | group#member }")
			q := tuple.MustParse(ownObjects(asker, "group", 1)[0] + "#member@" + ownObjects(asker, "user", 1)[0])
			rows := []string{fmt.Sprintf("%s#member@group:sub0#member", q.Resource)}
			for i := range 20 {
				rows = append(rows, fmt.Sprintf("group:sub%d#member@group:sub%d#member", i, i+1))
			}
			at := testcluster.Revision(writer.MustWrite(testcluster.Touch(rows...)))
			refused := func() (count int) {
				const checks = 3000
				head, ended := must.Get(asker.Node.Replica.Await(t.Context(), at)), make(outcomeChannel, checks)
				for range checks {
					batch := asker.Node.Engine.NewBatch()
					batch.Start(head, &check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app"}, ended, 0)
					batch.Flush()
					time.Sleep(100 * time.Microsecond)
				}
				for range checks {
					if o := <-ended; o.Err != nil {
						count++
					}
				}
				return count
			}
			time.Sleep(10 * time.Second)
			cluster.Network.Delay(cluster.Nodes[1].Name, asker.Name, 300*time.Millisecond)
			if count := refused(); count > 0 {
				t.Fatalf("a warm node refused %d", count)
			}
			asker.Stop()
			asker.LoseFile(skeleton.FileName)
			asker.Start()
			if count := refused(); count > 0 {
				t.Errorf("after the start, the node refused %d", count)
			}
		})
	})
}

func TestChecksThatWaitForALostOwnerEndWithTheirNode(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		asker, owner := cluster.Nodes[0], cluster.Nodes[1]
		asker.Client().MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
		docs := ownObjects(owner, "doc", 100)
		owner.Crash()
		batch, ended := asker.Node.Engine.NewBatch(), make(outcomeChannel, len(docs))
		for _, doc := range docs {
			q := tuple.MustParse(doc + "#viewer@user:ana")
			batch.Start(asker.Node.Replica.Head(), &check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app"}, ended, 0)
		}
		batch.Flush()
		time.Sleep(time.Second)
		asker.Stop()
		if synctest.Wait(); len(ended) != len(docs) {
			t.Errorf("%d of %d checks have ended", len(ended), len(docs))
		}
	})
}
