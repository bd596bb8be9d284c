package cli

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAddingAVoterSaysIfThereWasNoneToReplace(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		old := cluster.Voters[0]
		fresh := cluster.ListVoter("fresh", "fresh", old.Region, old)
		fresh.Start()
		if said := must.Get(addVoter(t.Context(), cluster.Admin(), fresh.Seat, old.Name)); said != "fresh is a member of the log." {
			t.Errorf("the swap said %q", said)
		}
		if said := must.Get(addVoter(t.Context(), cluster.Admin(), fresh.Seat, "misspelt")); !strings.Contains(said, "no voter named misspelt") {
			t.Errorf("a swap with a misspelt name said %q", said)
		}
	})
}
