package api_test

import (
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
)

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
