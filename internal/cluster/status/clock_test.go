package status_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestOneVotersWrongClockIsNamed(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		const named = "The clock of voter "
		for i, v := range cluster.Voters {
			for _, skew := range []time.Duration{time.Hour, -time.Hour} {
				v.Skew.Store(int64(skew))
				time.Sleep(10 * time.Second)
				report(t, cluster.Nodes[0], named+v.Name, "!"+named+cluster.Voters[(i+1)%3].Name, "!"+named+cluster.Voters[(i+2)%3].Name)
				v.Skew.Store(0)
				time.Sleep(10 * time.Second)
				report(t, cluster.Nodes[0], "Nothing is wrong")
			}
		}
	})
}
