package simulated

import (
	"context"
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestACheckThatNeedsADeadOwnerIsRefusedBeforeItsDeadline(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "dead-owner-times-out", "the check ended only after", func(t *testing.T) {
		inMesh(t, testcluster.Options{Nodes: 4}, func(m *meshed) {
			proxy, dead := m.StartProxy("proxy", m.asker, "").Client(testcluster.Key), m.Nodes[3]
			r := requestOf("book:0#read@user:ana")
			for i, owner := 0, dead.Node.Replica; !owner.Routes().Serves(owner.Cluster().Of(r.Resource).Slot()); i++ {
				r.Resource.ID = fmt.Sprint(i)
			}
			dead.Crash()
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(m.Context(), 10*time.Second)
			defer cancel()
			began := time.Now()
			_, err := proxy.CheckPermission(ctx, &v1.CheckPermissionRequest{Resource: wire.Object(r.Resource), Permission: r.Permission, Subject: wire.Subject(r.Subject)})
			if took := time.Since(began); took > 9*time.Second {
				m.Errorf("the check ended only after %v, with %v", took, err)
			}
		})
	})
}
