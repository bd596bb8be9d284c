package status_test

import (
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestACutBetweenTwoVotersThatDoNotLeadIsAProblem(t *testing.T) {
	knownbug.Expect(t, "status-misses-cut-link", `the report has "Nothing is wrong"`, func(t *testing.T) {
		simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
			leader := report(t, cluster.Nodes[0]).Leader
			i := slices.IndexFunc(cluster.Voters, func(v *testcluster.Process) bool { return v.Name == leader })
			one, other := cluster.Voters[(i+1)%3].Name, cluster.Voters[(i+2)%3].Name
			cluster.Network.Cut(one, other)
			cluster.Network.Cut(other, one)
			time.Sleep(20 * time.Second)
			report(t, cluster.Nodes[i], "!Nothing is wrong")
		})
	})
}

func TestAStoppedBackupIsStillAProblemOnceItsNodeHasLeft(t *testing.T) {
	knownbug.Expect(t, "status-forgets-backup-of-removed-node", `the report has "Nothing is wrong"`, func(t *testing.T) {
		simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
			staying, called := cluster.Nodes[0], cluster.Nodes[1]
			called.Node.Meter.NoteBackup(time.Hour)
			time.Sleep(5 * time.Second)
			report(t, staying, "continuous backup")
			endpoint := must.Get(mesh.Listen(cluster.Network.Host("operator"), "", nil))
			defer endpoint.Close()
			must.Do(controller.Leave(t.Context(), endpoint, staying.Addr, controller.Departure{Nodes: []string{called.Name}}))
			time.Sleep(time.Minute)
			report(t, staying, "!Nothing is wrong")
		})
	})
}
