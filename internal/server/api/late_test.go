package api_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestALateTryIsRefusedByANodeThatTrailsTheLog(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const kept = "doc:plan#banned@user:bo"
		c.MustWrite(testcluster.Touch(kept))
		for _, p := range cluster.Processes() {
			if p != cluster.Nodes[0] {
				cluster.Network.Delay(p.Name, cluster.Nodes[0].Name, 400*time.Millisecond)
			}
		}
		for method, request := range map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
			v1.SchemaService_WriteSchema_FullMethodName:              &v1.WriteSchemaRequest{Schema: documents},
		} {
			time.Sleep(2 * time.Second)
			notAfter := strconv.FormatInt(time.Now().Add(-100*time.Millisecond).UnixMicro(), 10)
			ctx := metadata.AppendToOutgoingContext(t.Context(), checkstream.NotAfterHeader, notAfter, wire.IdempotencyKey, method)
			if err := c.Conn.Invoke(ctx, method, request, new(v1.WriteRelationshipsResponse)); !checkstream.Outdated(err) {
				t.Errorf("%s gave %v", method, err)
			}
		}
		wantSame(t, everything(t, c), []string{kept})
	})
}

// whileWaiting makes calls that are held up until their key has changed, and fails unless each is then denied.
func (r rekeyed) whileWaiting(keys string, release func(), calls map[string]any) {
	r.Helper()
	var waiting sync.WaitGroup
	for method, request := range calls {
		conn := r.as("secret").Conn
		waiting.Go(func() {
			if err := conn.Invoke(r.Context(), method, request, new(v1.WriteRelationshipsResponse)); status.Code(err) != codes.PermissionDenied {
				r.Errorf("%s gave %v, once the keys were %q", method, err, keys)
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	r.change(keys)
	release()
	waiting.Wait()
}

func TestACallThatWaitsForTheLogIsNotAnsweredForARemovedKey(t *testing.T) {
	for _, keys := range []string{"", "job read-write:note secret"} {
		t.Run(keys, func(t *testing.T) {
			withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
				r.Voters[0].Stop()
				r.whileWaiting(keys, r.Voters[0].Start, map[string]any{
					v1.PermissionsService_CheckPermission_FullMethodName: checkRequest(wire.Latest(), anaMayView),
					v1.SchemaService_ReadSchema_FullMethodName:           &v1.ReadSchemaRequest{},
					v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{
						RelationshipFilter:    &v1.RelationshipFilter{ResourceType: "doc"},
						OptionalPreconditions: []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "doc"}}},
					},
				})
			})
		})
	}
}

func TestACheckThatWaitsForAPeerIsNotAnsweredForARemovedKey(t *testing.T) {
	for _, keys := range []string{"", "job read-write:note secret"} {
		t.Run(keys, func(t *testing.T) {
			withKeyFile(t, sharded, "job read-write secret", func(r rekeyed) {
				request := new(v1.CheckBulkPermissionsRequest)
				for _, text := range numbered("doc:d%d#view@user:ana", 12) {
					row := relationship(text)
					request.Items = append(request.Items, &v1.CheckBulkPermissionsRequestItem{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
				}
				time.Sleep(time.Second)
				each := func(do func(from, to string)) {
					for _, peer := range r.Nodes[1:] {
						do(r.Nodes[0].Name, peer.Name)
					}
				}
				each(r.Network.Cut)
				r.whileWaiting(keys, func() { each(r.Network.Heal) }, map[string]any{v1.PermissionsService_CheckBulkPermissions_FullMethodName: request})
			})
		})
	}
}

func TestAWriteThatWaitsOnItsNodeIsNotSentForARemovedKey(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
		const kept = "doc:plan#banned@user:bo"
		must.Get(r.as("secret").WriteRelationships(r.Context(), touchRequest(kept)))
		time.Sleep(time.Second)
		r.Voters[0].Stop()
		time.Sleep(100 * time.Millisecond)
		r.whileWaiting("", r.Voters[0].Start, map[string]any{
			v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
			v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
			v1.SchemaService_WriteSchema_FullMethodName:              &v1.WriteSchemaRequest{Schema: documents + "\ndefinition note { relation viewer: user }"},
		})
		wantSame(r.T, everything(r.T, r.admin), []string{kept})
	})
}

func TestAWriteThatIsWithTheLogIsNotSavedForARemovedKey(t *testing.T) {
	knownbug.Expect(t, "revoked-key-still-writes", "the removed key's write was saved", func(t *testing.T) {
		withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
			job := r.as("secret")
			must.Get(job.WriteRelationships(r.Context(), touchRequest("doc:plan#banned@user:bo")))
			r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 3*time.Second)
			var writing sync.WaitGroup
			writing.Go(func() { _, _ = job.WriteRelationships(r.Context(), touchRequest(anaViews)) })
			time.Sleep(100 * time.Millisecond)
			r.change("")
			r.Network.Delay(r.Nodes[0].Name, r.Voters[0].Name, 0)
			writing.Wait()
			time.Sleep(5 * time.Second)
			if slices.Contains(everything(r.T, r.admin), anaViews) {
				r.Error("the removed key's write was saved")
			}
		})
	})
}

func TestANodeThatAcknowledgesAWriteAnswersACheckWithItsToken(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		for i, text := range numbered("doc:d%d#viewer@user:ana", 10) {
			cluster.Voters[0].Stop()
			time.Sleep(6*time.Second + time.Duration(i)*37*time.Millisecond)
			cluster.Voters[0].Start()
			if !c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(text))), text) {
				t.Error("the write is not seen")
			}
		}
	})
}
