package api_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var threeRegions = testcluster.Options{Regions: 3, Delays: true}

func TestLaggingNodeHonoursEachMode(t *testing.T) {
	simulate(t, threeRegions, func(t *testing.T, cluster *testcluster.Cluster, near *testcluster.Client) {
		lagging := cluster.Nodes[2]
		far := lagging.Client()
		for _, voter := range cluster.Voters {
			cluster.Network.Delay(voter.Name, lagging.Name, 700*time.Millisecond)
		}
		// SpiceDB's token for revision "ab".
		spicedb := &v1.ZedToken{Token: "GgQKAmFi"}
		for name, mode := range map[string]func(*v1.ZedToken) *v1.Consistency{
			"at least":      wire.AtLeast,
			"exactly":       wire.Exactly,
			"latest":        func(*v1.ZedToken) *v1.Consistency { return wire.Latest() },
			"SpiceDB token": func(*v1.ZedToken) *v1.Consistency { return wire.AtLeast(spicedb) },
		} {
			shared := near.MustWrite(testcluster.Touch(anaViews))
			if !far.MustAllow(mode(shared), anaMayView) {
				t.Errorf("%s: missed the share", name)
			}
			revoked := near.MustWrite(testcluster.Delete(anaViews))
			if far.MustAllow(mode(revoked), anaMayView) || far.MustAllow(wire.AtLeast(shared), anaMayView) {
				t.Errorf("%s: missed the revocation", name)
			}
			if !far.MustAllow(wire.Exactly(shared), anaMayView) {
				t.Errorf("%s: the earlier snapshot changed", name)
			}
		}
		_, err := far.CheckPermission(t.Context(), checkRequest(wire.Exactly(spicedb), anaMayView))
		wantError(t, err, invalid, "", "SpiceDB")
	})
}

func TestCutOffNodeRefusesEveryReadThenRecovers(t *testing.T) {
	simulate(t, threeRegions, func(t *testing.T, cluster *testcluster.Cluster, near *testcluster.Client) {
		ctx, isolated := t.Context(), cluster.Nodes[2]
		far := isolated.Client()
		shared := near.MustWrite(testcluster.Touch(anaViews))
		far.MustAllow(wire.AtLeast(shared), anaMayView)
		watch := must.Get(far.Watch(ctx, &v1.WatchRequest{}))
		must.Get(watch.Header())
		health := must.Get(healthpb.NewHealthClient(far.Conn).Watch(ctx, &healthpb.HealthCheckRequest{}))
		wantHealth := func(want healthpb.HealthCheckResponse_ServingStatus) {
			if got := must.Get(health.Recv()).Status; got != want {
				t.Errorf("health is %v, want %v", got, want)
			}
		}
		wantHealth(healthpb.HealthCheckResponse_SERVING)

		links := func(set func(from, to string)) {
			for _, p := range cluster.Processes() {
				if p != isolated {
					set(p.Name, isolated.Name)
					set(isolated.Name, p.Name)
				}
			}
		}
		links(cluster.Network.Cut)
		revoked := near.MustWrite(testcluster.Delete(anaViews))
		_, err := far.CheckPermission(ctx, checkRequest(wire.AtLeast(revoked), anaMayView))
		wantError(t, err, codes.Unavailable, "", "")
		time.Sleep(5 * time.Second)
		wantHealth(healthpb.HealthCheckResponse_NOT_SERVING)
		for _, at := range []*v1.Consistency{nil, wire.AtLeast(shared), wire.Latest(), wire.Exactly(revoked)} {
			r := checkRequest(at, anaMayView)
			_, check := far.CheckPermission(ctx, r)
			_, bulk := far.CheckBulkPermissions(ctx, &v1.CheckBulkPermissionsRequest{
				Consistency: at, Items: []*v1.CheckBulkPermissionsRequestItem{{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject}},
			})
			_, read := drain(far.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: at, RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
			_, export := drain(far.ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{Consistency: at}))
			for _, err := range []error{check, bulk, read, export} {
				wantError(t, err, codes.Unavailable, "", "")
			}
		}
		// Its own copy says that the relationship exists, which is no longer true.
		_, err = far.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{update(create, anaViews)}})
		wantError(t, err, codes.Unavailable, "", "nothing was written")
		_, err = watch.Recv()
		wantError(t, err, codes.Unavailable, "", "resume")

		links(cluster.Network.Heal)
		wantHealth(healthpb.HealthCheckResponse_SERVING)
		if far.MustAllow(nil, anaMayView) {
			t.Error("it came back without the revocation")
		}
	})
}

func TestOneOfManyCreatesWins(t *testing.T) {
	simulate(t, threeRegions, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		var created atomic.Int32
		var group sync.WaitGroup
		for _, p := range cluster.Nodes {
			c := p.Client()
			for range 10 {
				group.Go(func() {
					_, err := c.WriteRelationships(t.Context(), &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{update(create, anaViews)}})
					if err == nil {
						created.Add(1)
					} else if status.Code(err) != codes.AlreadyExists {
						t.Error(err)
					}
				})
			}
		}
		group.Wait()
		if created.Load() != 1 {
			t.Errorf("%d creates succeeded", created.Load())
		}
	})
}

func TestBulkCheckKeepsOrderAndItemErrors(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		at := wire.AtLeast(c.MustWrite(testcluster.Touch(anaViews, `doc:plan#viewer@user:cy[office:{"note":"x"}]`)))
		var items []*v1.BulkCheckPermissionRequestItem
		for _, text := range []string{anaMayView, "doc:plan#fly@user:ana", "doc:plan#view@user:bob", "doc:plan#view@user:cy"} {
			r := relationship(text)
			items = append(items, &v1.BulkCheckPermissionRequestItem{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject})
		}
		// The deprecated call goes through the current one, so this covers both.
		pairs := must.Get(v1.NewExperimentalServiceClient(c.Conn).BulkCheckPermission(t.Context(), &v1.BulkCheckPermissionRequest{Consistency: at, Items: items})).Pairs //nolint:staticcheck // Released clients call it.
		if pairs[0].GetItem().GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION ||
			pairs[1].GetError().GetCode() != int32(failed) || pairs[1].Request.Permission != "fly" ||
			pairs[2].GetItem().GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION ||
			len(pairs[3].GetItem().GetPartialCaveatInfo().GetMissingRequiredContext()) != 1 {
			t.Errorf("got %v", pairs)
		}
	})
}
