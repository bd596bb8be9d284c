package api_test

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestARetryUnderARotatedSecretUndoesNoRevocation(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, save func(string)) {
		const row = "docs/doc:plan#viewer@user:bob"
		old, next, admin := connectAs(t, p, "writer"), connectAs(t, p, "rotated"), p.Client()
		job := metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "job")
		first := must.Get(old.Write(job, testcluster.Touch(row)))
		admin.MustWrite(testcluster.Delete(row))

		save(tenantKeys + "writer write rotated\n")
		time.Sleep(2 * time.Second)
		for _, c := range []*testcluster.Client{old, next} {
			if again, err := c.Write(job, testcluster.Touch(row)); again.GetToken() != first.GetToken() || admin.MustAllow(wire.Latest(), row) {
				t.Errorf("the retry gave %v and %v", again, err)
			}
		}
		save("writer write rotated\n")
		time.Sleep(2 * time.Second)
		if _, err := old.Write(t.Context(), testcluster.Touch(row)); status.Code(err) != codes.PermissionDenied {
			t.Errorf("on a connection that had used it, the secret that was removed gave %v", err)
		}
	})
}

func TestAKeyWithTypesCannotOffboardEveryone(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		p.Client().MustWrite(testcluster.Touch("docs/doc:plan#viewer@user:bob"))
		_, err := connectAs(t, p, "docs").DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "docs/doc", OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user"}},
		})
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("got %v", err)
		}
	})
}

func TestAKeyLimitsWhatOneCallDeletes(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, save func(string)) {
		save("careful read-write,max-delete=2 careful\n")
		time.Sleep(2 * time.Second)
		c, rows := connectAs(t, p, "careful"), []string{}
		for i := range 5 {
			rows = append(rows, fmt.Sprint("docs/doc:plan#viewer@user:", i))
		}
		c.MustWrite(testcluster.Touch(rows...))
		if _, err := c.Write(t.Context(), testcluster.Delete(rows[:3]...)); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a write of three DELETEs gave %v", err)
		}
		for _, step := range []struct {
			limit   uint32
			partial bool
			deleted uint64
		}{{0, false, 0}, {0, true, 0}, {3, true, 0}, {2, true, 2}, {1, true, 1}, {0, false, 2}} {
			reply, err := c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{
				RelationshipFilter: &v1.RelationshipFilter{ResourceType: "docs/doc", OptionalRelation: "viewer"},
				OptionalLimit:      step.limit, OptionalAllowPartialDeletions: step.partial,
			})
			if reply.GetRelationshipsDeletedCount() != step.deleted || (status.Code(err) == codes.PermissionDenied) != (step.deleted == 0) {
				t.Errorf("%+v gave %v and %v", step, reply, err)
			}
		}
	})
}
