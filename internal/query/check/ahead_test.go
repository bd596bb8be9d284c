package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

const folders = `definition user {}
	definition group { relation member: user }
	definition folder {
		relation parent: folder
		relation viewer: user | group#member
		relation banned: user
		permission view = (viewer + parent->view) - banned
	}`

// walking returns a cell in which every check walks, and fetches each list that it does not own.
func walking() testcluster.Options {
	return testcluster.Options{Nodes: 3, Cells: 1, Configure: func(c *node.Config) {
		c.Thresholds = check.Thresholds{SkeletonBytes: 1, AlwaysAsk: true, QuickSteps: 16, RoundLists: 32}
	}}
}

// expectWithin stores the rows, and checks each user's view of folder:0 in so many steps.
func expectWithin(t *testing.T, p *testcluster.Process, rows []string, steps int, allowed map[string]bool) {
	c, engine := p.Client(), p.Node.Engine
	at := c.MustWriteSchema(folders)
	for some := range slices.Chunk(rows, 1000) {
		at = c.MustWrite(testcluster.Touch(some...))
	}
	time.Sleep(10 * time.Second)
	for user, want := range allowed {
		before := engine.LongSteps()
		got := c.MustAllow(wire.Exactly(at), "folder:0#view@user:"+user)
		if took := engine.LongSteps() - before; got != want || took > steps || took == 0 {
			t.Errorf("%s is allowed: %v, after %d steps; want %v within %d", user, got, took, want, steps)
		}
	}
}

func TestAChainThatIsFetchedCostsInProportionToItsLength(t *testing.T) {
	const length = 1000
	rows := []string{fmt.Sprintf("folder:%d#viewer@user:ana", length), fmt.Sprintf("folder:%d#viewer@user:bo", length), "folder:900#banned@user:bo"}
	for i := range length {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i, i+1))
	}
	testcluster.Simulate(t, walking(), func(t *testing.T, cluster *testcluster.Cluster) {
		expectWithin(t, cluster.Nodes[0], rows, 40*length, map[string]bool{"ana": true, "bo": false, "cy": false})
	})
}

func TestAPassThatWantsSeveralRoundsOfListsIsNotRepeatedForEach(t *testing.T) {
	const parents = 5000
	rows := []string{"folder:p7#viewer@user:ana"}
	for i := range parents {
		rows = append(rows, fmt.Sprint("folder:0#parent@folder:p", i))
	}
	testcluster.Simulate(t, walking(), func(t *testing.T, cluster *testcluster.Cluster) {
		expectWithin(t, cluster.Nodes[0], rows, 20*parents, map[string]bool{"ana": true, "bo": false})
	})
}

func TestACheckInProgressFetchesFromASnapshotThatHasLeftTheHistory(t *testing.T) {
	const history = 15 * time.Second
	options := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) { c.History = history }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		asker, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		c.MustWriteSchema(folders)
		var requests []check.Request
		for i := range 16 {
			r := tuple.MustParse(fmt.Sprintf("folder:%d#viewer@user:ana", i))
			c.MustWrite(testcluster.Touch(r.String()))
			requests = append(requests, check.Request{Resource: r.Resource, Permission: "view", Subject: r.Subject})
		}
		snapshot := must.Get(asker.Replica.Sync(t.Context()))
		defer asker.Replica.Pin(snapshot.Revision)()
		c.MustWriteSchema(folders + "\ndefinition other {}") // Owners now have no list in memory for the snapshot.
		time.Sleep(2 * history)
		if _, err := asker.Replica.At(t.Context(), snapshot.Revision); err == nil {
			t.Fatal("the snapshot is still open to new reads")
		}
		for i, o := range must.Get(asker.Engine.CheckAll(t.Context(), snapshot, requests)) {
			if o.Err != nil || o.Answer != check.Yes {
				t.Errorf("%v gave %v, %v", requests[i].Resource, o.Answer, o.Err)
			}
		}
	})
}

func TestSearchesOfTheHaloThatRepeatEachOtherGiveWayToAWalk(t *testing.T) {
	t.Run("at the owner", func(t *testing.T) { expectSearchesToGiveWay(t, true) })
	t.Run("at another node", func(t *testing.T) { expectSearchesToGiveWay(t, false) })
}

func expectSearchesToGiveWay(t *testing.T, asksOwner bool) {
	const levels, subgroups = 300, 20_000
	rows := []string{fmt.Sprintf("folder:%d#viewer@user:ana", levels)}
	for i := range levels {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i, i+1), fmt.Sprintf("folder:%d#viewer@group:own%[1]d#member", i),
			fmt.Sprintf("group:own%d#member@group:0#member", i))
	}
	for i := range subgroups {
		rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", i/50, i+1))
	}
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) { c.Thresholds.SkeletonBytes = 1 }}, func(t *testing.T, cluster *testcluster.Cluster) {
		// Each level below the first that the asker owns costs a round and a pass, so there is at most one.
		folder := func(level int) tuple.Object { return tuple.Object{Type: "folder", ID: fmt.Sprint(level)} }
		asker, start := cluster.Nodes[0], 0
		if asker.Owns(folder(0)) != asksOwner {
			asker = cluster.Nodes[1]
		}
		for !asksOwner && !asker.Owns(folder(start+1)) {
			start++
		}
		c, engine := asker.Client(), asker.Node.Engine
		c.MustWriteSchema(strings.Replace(folders, "member: user", "member: user | group#member", 1))
		for some := range slices.Chunk(rows, 1000) {
			c.MustWrite(testcluster.Touch(some...))
		}
		time.Sleep(time.Minute)
		if !c.MustAllow(wire.Latest(), fmt.Sprintf("folder:%d#view@user:ana", start)) || engine.LongSteps() > 15*subgroups || engine.Stats().Searched == 0 {
			t.Errorf("the check took %d steps, and %d passes searched the halo", engine.LongSteps(), engine.Stats().Searched)
		}
	})
}
