package simulated

import (
	"fmt"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestASubjectPastItsLimitIsWidenedAndNotProbedForEachGroup(t *testing.T) {
	const limit, shares = 100, 3000
	o := withThresholds(check.Thresholds{Limits: list.Limits{Resource: limit, Subject: limit}, SkeletonBytes: 1, AlwaysAsk: true})
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		asker := cluster.Nodes[0]
		client, engine := asker.Client(), asker.Node.Engine
		client.MustWriteSchema("definition user {}\ndefinition group { relation member: user }\ndefinition doc { relation viewer: group#member }")
		write := func(updates []tuple.Update) {
			for some := range slices.Chunk(updates, 1000) {
				must(asker.Node.Replica.Await(t.Context(), testcluster.Revision(client.MustWrite(some))))
			}
		}
		writeMany := func(form string, count int) {
			var texts []string
			for i := range count {
				texts = append(texts, fmt.Sprintf(form, i))
			}
			write(testcluster.Touch(texts...))
		}
		// expectAt returns how many requests the check made.
		expectAt := func(at *replica.Snapshot, user string, want check.Answer) int {
			t.Helper()
			before, q := engine.Stats(), tuple.MustParse("doc:plan#viewer@user:"+user)
			got, err := engine.Check(t.Context(), at, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject})
			if err != nil || got.Answer != want {
				t.Errorf("the check of %s gave %+v, %v", user, got, err)
			}
			after := engine.Stats()
			return int(after.Remote + after.Disk - before.Remote - before.Disk)
		}
		expect := func(user string, want check.Answer) int {
			t.Helper()
			return expectAt(asker.Node.Replica.Head(), user, want)
		}
		writeMany("doc:plan#viewer@group:shared%d#member", shares)
		// Ana's list must be widened twice, and Bob is past the widest.
		writeMany("group:other%d#member@user:ana", list.Widening(1).Of(limit)+1)
		writeMany("group:other%d#member@user:bob", list.MostWidening.Of(limit)+1)
		if requests := expect("ana", check.No); requests > 8 {
			t.Errorf("a denial made %d requests", requests)
		}
		expect("ana", check.No)
		expect("bob", check.No)
		member := []string{"group:shared7#member@user:ana", "group:shared7#member@user:bob"}
		for _, step := range []struct {
			updates   []tuple.Update
			was, want check.Answer
		}{{testcluster.Touch(member...), check.No, check.Yes}, {testcluster.Delete(member...), check.Yes, check.No}} {
			earlier := asker.Node.Replica.Head()
			write(step.updates)
			if requests := expect("ana", step.want); requests > 8 {
				t.Errorf("after an edit, a check made %d requests", requests)
			}
			expectAt(earlier, "ana", step.was)
			expect("bob", step.want)
		}
	})
}
