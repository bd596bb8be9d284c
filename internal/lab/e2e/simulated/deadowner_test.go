package simulated

import (
	"context"
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// withoutOwner gives a test a proxy, and a check of a resource that only one node holds.
func withoutOwner(t *testing.T, test func(m *meshed, owner *testcluster.Process, proxy *testcluster.Client, check *v1.CheckPermissionRequest)) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{Nodes: 4}, func(m *meshed) {
		proxy, owner := m.StartProxy("proxy", m.asker, "").Client(testcluster.Key), m.Nodes[3]
		r := requestOf("book:0#read@user:ana")
		for i := 0; !owner.Owns(r.Resource); i++ {
			r.Resource.ID = fmt.Sprint(i)
		}
		test(m, owner, proxy, &v1.CheckPermissionRequest{Resource: wire.Object(r.Resource), Permission: r.Permission, Subject: wire.Subject(r.Subject)})
	})
}

func TestACheckThatNeedsADeadOwnerIsRefusedBeforeItsDeadline(t *testing.T) {
	expectRefusalsInTime(t, func(_ *meshed, owner *testcluster.Process) { owner.Crash() })
}

func TestACheckThatNeedsASilentOwnerIsRefusedBeforeItsDeadline(t *testing.T) {
	expectRefusalsInTime(t, func(m *meshed, owner *testcluster.Process) {
		for _, name := range append(testcluster.Names(m.Processes()...), "proxy") {
			m.Network.Cut(name, owner.Name)
		}
	})
}

func expectRefusalsInTime(t *testing.T, lose func(*meshed, *testcluster.Process)) {
	withoutOwner(t, func(m *meshed, owner *testcluster.Process, proxy *testcluster.Client, check *v1.CheckPermissionRequest) {
		lose(m, owner)
		time.Sleep(time.Second)
		for i := range 8 {
			ctx, cancel := context.WithTimeout(m.Context(), 10*time.Second)
			began := time.Now()
			_, err := proxy.CheckPermission(ctx, check)
			if cancel(); status.Code(err) != codes.Unavailable || time.Since(began) > 6500*time.Millisecond {
				m.Errorf("check %d ended only after %v, with %v", i, time.Since(began), err)
			}
		}
	})
}

func TestABulkCheckThatNeedsADeadOwnerEndsAndTheOwnersReturnIsSeen(t *testing.T) {
	withoutOwner(t, func(m *meshed, owner *testcluster.Process, _ *testcluster.Client, check *v1.CheckPermissionRequest) {
		bulk, c := new(v1.CheckBulkPermissionsRequest), m.asker.Client()
		for i := range 10_000 {
			resource := &v1.ObjectReference{ObjectType: "book", ObjectId: fmt.Sprint(i)}
			bulk.Items = append(bulk.Items, &v1.CheckBulkPermissionsRequestItem{Resource: resource, Permission: check.GetPermission(), Subject: check.GetSubject()})
		}
		owner.Stop()
		began := time.Now()
		if _, err := c.CheckBulkPermissions(m.Context(), bulk); time.Since(began) > 6*time.Second {
			m.Errorf("it ended only after %v, with %v", time.Since(began), err)
		}
		owner.Start()
		m.AwaitServing()
		time.Sleep(250 * time.Millisecond)
		must(c.CheckPermission(m.Context(), check))
	})
}

func TestANodeThatAloneIsCutOffFromAnOwnerIsSoonGoneRound(t *testing.T) {
	withoutOwner(t, func(m *meshed, owner *testcluster.Process, proxy *testcluster.Client, check *v1.CheckPermissionRequest) {
		m.Network.Cut("proxy", owner.Name)
		m.Network.Cut(m.asker.Name, owner.Name)
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
			check.Subject.Object.ObjectId = fmt.Sprint(time.Since(began).Milliseconds())
			sent := time.Now()
			if _, err := proxy.CheckPermission(m.Context(), check); err != nil && sent.Sub(began) > 10*time.Second {
				m.Errorf("%v into the cut: %v", sent.Sub(began), err)
			}
		}
	})
}

// After a lull, the node has forgotten that it could not reach the holders in the other regions.
func TestANodeThatIsCutOffFromAllOthersIsGoneRoundHoweverSeldomChecksCome(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{Regions: 3, Nodes: 2}, func(m *meshed) {
		proxy := m.StartProxy("proxy", m.asker, "").Client(testcluster.Key)
		must(proxy.ReadSchema(m.Context(), &v1.ReadSchemaRequest{}))
		for _, other := range m.Nodes {
			if other != m.asker {
				m.Network.Cut(m.asker.Name, other.Name)
			}
		}
		for i := range 8 {
			time.Sleep(20 * time.Second)
			r := requestOf(fmt.Sprintf("book:%d#read@user:%d", i, i))
			if _, err := proxy.CheckPermission(m.Context(), &v1.CheckPermissionRequest{Resource: wire.Object(r.Resource), Permission: r.Permission, Subject: wire.Subject(r.Subject)}); err != nil {
				m.Errorf("check %d: %v", i, err)
			}
		}
	})
}
