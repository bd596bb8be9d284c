package status_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestAStoppedBackupIsStillAProblemOnceItsNodeHasLeft(t *testing.T) {
	twoCells, threeRegions := testcluster.Options{Nodes: 2, Cells: 2}, testcluster.Options{Regions: 3}
	for name, c := range map[string]struct {
		options         testcluster.Options
		called, staying int
		dies            bool
		leavesAfter     time.Duration
	}{
		"a node, soon":             {twoCells, 1, 0, false, 5 * time.Second},
		"a node":                   {twoCells, 1, 0, false, time.Minute},
		"the controller":           {twoCells, 0, 1, false, time.Minute},
		"a controller that's dead": {twoCells, 0, 1, true, time.Minute},
		"a whole region":           {threeRegions, 2, 0, true, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.options, func(t *testing.T, cluster *testcluster.Cluster) {
				staying, called := cluster.Nodes[c.staying], cluster.Nodes[c.called]
				called.Node.Meter.NoteBackup(time.Hour)
				time.Sleep(c.leavesAfter)
				report(t, staying, "continuous backup")
				departure := controller.Departure{Nodes: []string{called.Name}}
				if c.options.Regions > 0 {
					departure = controller.Departure{Region: called.Region}
				}
				if c.dies {
					called.Crash()
				}
				endpoint := must.Get(mesh.Listen(cluster.Network.Host("operator"), "", nil))
				defer endpoint.Close()
				must.Do(controller.Leave(t.Context(), endpoint, staying.Addr, departure))
				time.Sleep(time.Minute)
				report(t, staying, "continuous backup is over 3 minutes behind", "!"+called.Name)
			})
		})
	}
}
