package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/node"
)

func TestErasuresAndExplanationsWaitForTheirKeysQuota(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("job read-write,rate=1 limited\n"), 0o600))
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(erasableSchema)
		shared := c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana"))
		limited := testcluster.Connect(t, cluster.Nodes[0].API, "limited", grpc.WithContextDialer(cluster.Nodes[0].Dial))
		var e decisions.Event
		d := &e.Data
		d.ResourceType, d.ResourceID, d.Permission, d.SubjectType, d.SubjectID = "doc", "plan", "view", "user", "ana"
		d.Outcome, d.Token = decisions.Allowed, shared.GetToken()
		for i := range 3 {
			if err := explainDecision(t.Context(), limited, &e, t.Output()); err != nil {
				t.Errorf("explanation %d: %v", i+1, err)
			}
		}
		var warnings strings.Builder
		_, err := erase(t.Context(), limited.Conn, []string{"user:ana", "user:anna"}, &warnings)
		if err != nil || c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Errorf("Ana is not erased: %v", err)
		}
		if got := fmt.Sprint(&warnings); strings.Count(got, "spelling") != 1 || !strings.Contains(got, "user:anna") {
			t.Errorf("the warnings are %q", got)
		}
	})
}
