package cli

import (
	"strings"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestLeaveWaitsUntilADeadNodesSlotsAreCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Nodes: 4, Cells: 2})
		heir, dead := c.Nodes[0], c.Nodes[2]
		ledger := testcluster.NewLedger(heir)
		ledger.Write(5)
		dead.Crash()
		endpoint, err := mesh.Listen(c.Network.Host("operator"), "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer endpoint.Close()

		var out strings.Builder
		err = leave(t.Context(), &out, endpoint, []string{dead.Addr, heir.Addr}, controller.Departure{Nodes: []string{dead.Name}})
		if err != nil || !strings.HasSuffix(out.String(), "Left: "+dead.Name+"\n") {
			t.Fatalf("got %v after %q", err, out.String())
		}
		c.Nodes[1].Crash()
		c.Nodes[3].Crash()
		ledger.Verify(heir)
	})
}
