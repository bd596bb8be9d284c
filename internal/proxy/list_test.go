package proxy_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestCoversFiltersAndCountsArePassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		service, ana := listing.NewListServiceClient(w.proxy.Client(testcluster.Key).Conn), view(0).Subject
		cover := must.Get(must.Get(service.Cover(w.Context(), &listing.CoverRequest{ResourceObjectType: "doc", Permission: "view", Subject: ana})).Recv())
		if !cover.Last || !slices.Contains(cover.Ids, "0") || slices.Contains(cover.Ids, "1") {
			w.Errorf("the cover is %v", cover)
		}
		kept := must.Get(service.Filter(w.Context(), &listing.FilterRequest{ResourceObjectType: "doc", Permission: "view", Subject: ana, Ids: []string{"2", "1", "0"}}))
		if !slices.Equal(kept.Ids, []string{"2", "0"}) {
			w.Errorf("the filter gives %v", kept)
		}
		code, text := w.fetch(w.proxy.Dial, "/v1/permissions/count", testcluster.Key,
			`{"resourceObjectType": "doc", "permission": "view", "subject": {"object": {"objectType": "user", "objectId": "ana"}}, "optionalLimit": 2}`)
		if code != http.StatusOK || !strings.Contains(text, "true") {
			w.Errorf("the count gives %d %s", code, text)
		}
	})
}

func TestChangesAndGrantsArePassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		replace := &changing.Replacement{Resource: view(1).Resource, Relation: "viewer", Subjects: []*changing.NewSubject{{Object: view(1).Subject.Object}}}
		changed := must.Get(changing.NewChangeServiceClient(w.client.Conn).Change(w.Context(), &changing.ChangeRequest{Replace: []*changing.Replacement{replace}}))
		request := &listing.GrantsRequest{Consistency: wire.AtLeast(changed.WrittenAt), Resource: view(1).Resource, Permission: "view"}
		if got := must.Get(listing.NewListServiceClient(w.client.Conn).Grants(w.Context(), request)); len(got.Grants) != 1 {
			w.Errorf("the grants are %v", got)
		}
	})
}
