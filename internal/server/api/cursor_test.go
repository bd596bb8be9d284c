package api_test

import (
	"fmt"
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// pager makes a call that takes a cursor, and returns the cursors of its results.
type pager func(*v1.Consistency, *v1.Cursor) ([]*v1.Cursor, error)

func cursorsOf[T any, P interface {
	*T
	GetAfterResultCursor() *v1.Cursor
}](stream grpc.ServerStreamingClient[T], err error,
) (cursors []*v1.Cursor, _ error) {
	messages, err := drain(stream, err)
	for _, m := range messages {
		cursors = append(cursors, P(m).GetAfterResultCursor())
	}
	return cursors, err
}

func pagers(t *testing.T, c *testcluster.Client) map[string]pager {
	ctx, r := t.Context(), relationship(anaMayView)
	return map[string]pager{
		"resources": func(at *v1.Consistency, from *v1.Cursor) ([]*v1.Cursor, error) {
			return cursorsOf(c.LookupResources(ctx, &v1.LookupResourcesRequest{
				Consistency: at, OptionalCursor: from, ResourceObjectType: "doc", Permission: "view", Subject: r.Subject,
			}))
		},
		"subjects": func(at *v1.Consistency, from *v1.Cursor) ([]*v1.Cursor, error) {
			return cursorsOf(c.LookupSubjects(ctx, &v1.LookupSubjectsRequest{
				Consistency: at, OptionalCursor: from, Resource: r.Resource, Permission: "view", SubjectObjectType: "user",
			}))
		},
		"read": func(at *v1.Consistency, from *v1.Cursor) ([]*v1.Cursor, error) {
			return cursorsOf(c.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{
				Consistency: at, OptionalCursor: from, RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"},
			}))
		},
		"export": func(at *v1.Consistency, from *v1.Cursor) ([]*v1.Cursor, error) {
			return cursorsOf(c.ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{Consistency: at, OptionalCursor: from, OptionalLimit: 1}))
		},
		"deprecated export": func(at *v1.Consistency, from *v1.Cursor) ([]*v1.Cursor, error) {
			req := &v1.BulkExportRelationshipsRequest{Consistency: at, OptionalCursor: from, OptionalLimit: 1}
			return cursorsOf(v1.NewExperimentalServiceClient(c.Conn).BulkExportRelationships(ctx, req)) //nolint:staticcheck // Released clients call it.
		},
	}
}

func TestCursorMustMeetItsRequestsConsistency(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		grants := append(numbered("doc:d%d#viewer@user:ana", 3), numbered("doc:plan#viewer@user:u%d", 3)...)
		older, shared := c.MustWrite(testcluster.Touch(grants[0])), c.MustWrite(testcluster.Touch(grants...))
		c.MustAllow(wire.AtLeast(shared), anaMayView) // Without a token, a first page may rightly precede the write.
		spicedb := &v1.ZedToken{Token: "GgQKAmFi"}
		fastest := &v1.Consistency{Requirement: &v1.Consistency_MinimizeLatency{MinimizeLatency: true}}
		cases := []struct {
			first            *v1.Consistency
			allowed, refused []*v1.Consistency
		}{
			{nil, []*v1.Consistency{fastest}, []*v1.Consistency{wire.Latest(), wire.AtLeast(spicedb), wire.AtLeast(older)}},
			{wire.AtLeast(shared), []*v1.Consistency{wire.AtLeast(older), wire.Exactly(shared)}, []*v1.Consistency{wire.Latest(), wire.AtLeast(spicedb), fastest}},
			{wire.Exactly(shared), nil, []*v1.Consistency{wire.Latest(), wire.AtLeast(shared), fastest}},
			{wire.Latest(), nil, []*v1.Consistency{fastest, wire.AtLeast(older)}},
			{wire.AtLeast(spicedb), nil, []*v1.Consistency{fastest}},
		}
		began := map[string][]*v1.Cursor{}
		for name, page := range pagers(t, c) {
			for i, k := range cases {
				began[fmt.Sprint(name, i)] = must.Get(page(k.first, nil))
			}
		}
		revoked := c.MustWrite(testcluster.Delete(grants...))
		must.Get(pagers(t, c)["read"](wire.AtLeast(revoked), nil)) // The node now has the revocation.
		for name, page := range pagers(t, c) {
			isLookup := name == "resources" || name == "subjects"
			for i, k := range cases {
				all := began[fmt.Sprint(name, i)]
				allowed, refused := append(slices.Clone(k.allowed), k.first), append(slices.Clone(k.refused), wire.Exactly(older), wire.Exactly(revoked))
				if !isLookup {
					allowed = append(allowed, nil)
				} else if k.first != nil {
					refused = append(refused, nil)
				}
				for _, at := range allowed {
					rest, err := page(at, all[0])
					if isLookup && at.GetAtExactSnapshot() == nil {
						if err != nil || len(rest) != 0 {
							t.Errorf("%s began with %v: %v gave %d results that are revoked, %v", name, k.first, at, len(rest), err)
						}
						continue
					}
					if err == nil {
						rest, err = page(at, rest[0])
					}
					if err != nil || len(rest) != len(all)-2 {
						t.Errorf("%s began with %v: %v gave %d more of %d results, %v", name, k.first, at, len(rest), len(all), err)
					}
				}
				if at := wire.AtLeast(revoked); !isLookup || k.first.GetAtLeastAsFresh() == nil {
					refused = append(refused, at)
				} else if rest, err := page(at, all[0]); err != nil || len(rest) != 0 {
					t.Errorf("%s began with %v: %v gave %d results that are revoked, %v", name, k.first, at, len(rest), err)
				}
				for _, at := range refused {
					_, err := page(at, all[0])
					wantError(t, err, failed, "INVALID_CURSOR", "start again")
				}
				_, err := page(wire.AtLeast(&v1.ZedToken{Token: "garbled"}), all[0])
				wantError(t, err, invalid, "", "invalid token")
			}
		}
	})
}

func TestALookupCanBePinnedToItsCursorsOwnPageAndNoOther(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		grants := append(numbered("doc:d%d#viewer@user:ana", 6), numbered("doc:plan#viewer@user:u%d", 6)...)
		for _, name := range []string{"resources", "subjects"} {
			page := pagers(t, c)[name]
			early := c.MustWrite(testcluster.Touch(grants...))
			cursor := must.Get(page(wire.AtLeast(early), nil))[0]
			late := c.MustWrite(testcluster.Touch("doc:other#viewer@user:bo"))
			_, err := page(wire.Exactly(late), cursor)
			wantError(t, err, failed, "INVALID_CURSOR", "start again")

			cursor, late = nextPageOf(t, c, name, wire.AtLeast(late), cursor)
			_, err = page(wire.Exactly(early), cursor)
			wantError(t, err, failed, "INVALID_CURSOR", "start again")
			for left := 4; left > 0; left-- {
				c.MustWrite(testcluster.Touch(fmt.Sprint("doc:other#viewer@user:", name, left)))
				rest, err := page(wire.Exactly(late), cursor)
				if err != nil || len(rest) != left {
					t.Fatalf("%s gave %d results of %d, %v", name, len(rest), left, err)
				}
				cursor = rest[0]
			}
		}
	})
}

// nextPageOf returns the first cursor of a page of one of the pagers' lookups, and the token of its snapshot.
func nextPageOf(t *testing.T, c *testcluster.Client, name string, at *v1.Consistency, from *v1.Cursor) (*v1.Cursor, *v1.ZedToken) {
	r := relationship(anaMayView)
	if name == "subjects" {
		first := must.Get(drain(c.LookupSubjects(t.Context(), &v1.LookupSubjectsRequest{
			Consistency: at, OptionalCursor: from, Resource: r.Resource, Permission: "view", SubjectObjectType: "user",
		})))[0]
		return first.AfterResultCursor, first.LookedUpAt
	}
	first := must.Get(drain(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
		Consistency: at, OptionalCursor: from, ResourceObjectType: "doc", Permission: "view", Subject: r.Subject,
	})))[0]
	return first.AfterResultCursor, first.LookedUpAt
}
