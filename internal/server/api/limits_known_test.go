package api_test

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestALaterPageIsOfTheFirstPagesSnapshot(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		rows := numbered("doc:plan#viewer@user:%d", 2)
		c.MustWrite(testcluster.Touch(rows...))
		read := func(cursor *v1.Cursor) []*v1.ReadRelationshipsResponse {
			return must.Get(drain(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
				Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 1, OptionalCursor: cursor,
			})))
		}
		first := read(nil)[0]
		c.MustWrite(testcluster.Delete(rows...))
		time.Sleep(time.Minute)
		if second := read(first.GetAfterResultCursor()); len(second) != 1 || second[0].GetReadAt().GetToken() != first.GetReadAt().GetToken() {
			t.Errorf("after %v, the second page is %v", first, second)
		}
		if afresh := read(nil); len(afresh) > 0 {
			t.Errorf("a new read lists %v", afresh)
		}
	})
}

func TestAFullyConsistentPageListsNoRevokedRow(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "later-pages-are-old", "the second page lists", func(t *testing.T) {
		simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
			rows := numbered("doc:plan#viewer@user:%d", 2)
			c.MustWrite(testcluster.Touch(rows...))
			request := &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 1}
			request.OptionalCursor = must.Get(drain(c.ReadRelationships(t.Context(), request)))[0].GetAfterResultCursor()
			c.MustWrite(testcluster.Delete(rows...))
			if second, _ := drain(c.ReadRelationships(t.Context(), request)); len(second) > 0 {
				t.Errorf("the second page lists %v", second)
			}
		})
	})
}

func TestAWatchResumesInsideAnImport(t *testing.T) {
	knownbug.Expect(t, "work-that-may-never-end", "the resumed watch began again", func(t *testing.T) {
		simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
			before := c.MustWrite(nil)
			must.Get(importAll(t, c, numbered("doc:%d#viewer@user:ana", 2*loading.SmallRelationships)...))
			first := must.Get(must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: before})).Recv())
			next := must.Get(must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: first.GetChangesThrough()})).Recv())
			seen := textOf(first.GetUpdates()[0].GetRelationship())
			if slices.ContainsFunc(next.GetUpdates(), func(u *v1.RelationshipUpdate) bool { return textOf(u.GetRelationship()) == seen }) {
				t.Error("the resumed watch began again")
			}
		})
	})
}

// The manual lets a watcher drop the part of a commit that it has, and resume from that part's token.
func TestAWatchThatResumesLateInAnImportLacksNoneOfIt(t *testing.T) {
	const rows = 2 * loading.SmallRelationships
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		cursor := c.MustWrite(nil)
		must.Get(importAll(t, c, numbered("doc:%d#viewer@user:ana", rows)...))
		end := c.MustWrite(testcluster.Touch("doc:end#viewer@user:bob"))
		watch := func(most int) (got int) {
			for stream := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: cursor})); got < most; {
				message := must.Get(stream.Recv())
				if cursor = message.GetChangesThrough(); cursor.GetToken() == end.GetToken() {
					break
				}
				got += len(message.GetUpdates())
			}
			return got
		}
		if dropped, got := watch(rows/2), watch(rows); got != rows {
			t.Errorf("after %d rows were dropped, the watch gave %d of %d", dropped, got, rows)
		}
	})
}
