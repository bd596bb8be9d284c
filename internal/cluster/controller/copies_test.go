package controller_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// loadOneRow imports a row outside the log.
func loadOneRow(t *testing.T, p *testcluster.Process) error {
	client := loading.Client{Conn: p.Client().Conn}
	part, err := client.Stage(t.Context(), func(send func([]*v1.Relationship) error) error {
		return send([]*v1.Relationship{must.Get(wire.Relationship(tuple.MustParse("doc:loaded#viewer@user:ana")))})
	})
	if err == nil {
		_, err = client.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}})
	}
	return err
}

func problemsOf(t *testing.T, p *testcluster.Process) string {
	return strings.Join(p.Node.Status.Report(t.Context()).Problems, "\n")
}

func TestNodesInAMinorityOfTheRegionsTakeNoImportAndKeepTheLog(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, VoterOnlyRegions: 2, Nodes: 2, Cells: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		const layout = "none in eu-west, us-west"
		if err := loadOneRow(t, c.Nodes[0]); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), layout) {
			t.Errorf("an import that one region of three would hold got %v", err)
		}
		written := ledger.Write(1)
		time.Sleep(time.Minute)
		if trimmed := c.Voters[0].Voter.Log.Status().Trimmed; trimmed != 0 {
			t.Errorf("the log was trimmed through revision %d", trimmed)
		}
		if r := c.Nodes[0].Node.Status.Report(t.Context()); !strings.Contains(r.Layout, layout) || len(r.Problems) > 0 {
			t.Errorf("with every row in the log, status notes %q and fails for %q", r.Layout, r.Problems)
		}

		c.AddNode("us-west-1", "us-west", placement.AnyCell)
		c.AwaitSettled()
		c.AwaitTrimmed(written)
		must.Do(loadOneRow(t, c.Nodes[0]))
		c.Await("a clean status", func() bool { return problemsOf(t, c.Nodes[0]) == "" })
		if err := leave(t, c, controller.Departure{Region: "us-west"}); err == nil || !strings.Contains(err.Error(), layout) {
			t.Errorf("going back to nodes in one region got %v", err)
		}
	})
}

func TestRegionsWithOnlyAVoterCountTowardsTheMinorityThatMayBeLost(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, VoterOnlyRegions: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		c.Nodes[2].Crash()
		ledger.Write(3)
		if err := loadOneRow(t, c.Nodes[0]); status.Code(err) != codes.Unavailable {
			t.Errorf("an import that two regions of five would hold got %v", err)
		}
		if problems := problemsOf(t, c.Nodes[0]); !strings.Contains(problems, "must be in 3 of the 5 regions, and is known to be in 2") {
			t.Errorf("status says %q", problems)
		}
		time.Sleep(30 * time.Second)
		for _, p := range c.Nodes[:2] {
			p.Crash()
			p.Disk = vfs.NewCrashableMem()
		}
		for _, p := range c.Nodes {
			p.Start()
		}
		c.AwaitSettled()
		ledger.Verify(c.Nodes...)
	})
}

func TestARegionStaysWhileOneThatIsNeededTrailsAnImport(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, c *testcluster.Cluster) {
		ledger, trailing := testcluster.NewLedger(c.Nodes[0]), c.Nodes[2]
		time.Sleep(5 * time.Second)
		for _, v := range c.Voters {
			c.Network.Cut(v.Name, trailing.Name)
		}
		ledger.Import(10_001)
		time.Sleep(5 * time.Second)
		if err := leave(t, c, controller.Departure{Region: "us-west"}); err == nil || !strings.Contains(err.Error(), "caught up") {
			t.Fatalf("removing one of the two regions that have an import got %v", err)
		}
		for _, v := range c.Voters {
			c.Network.Heal(v.Name, trailing.Name)
		}
		time.Sleep(time.Minute)
		must.Do(leave(t, c, controller.Departure{Region: "us-west"}))
		c.Nodes[0].Crash()
		c.Nodes[1].Crash()
		ledger.Verify(trailing)
	})
}

func TestTheLogRejectsARemovalThatAnImportOrATrimHasOvertaken(t *testing.T) {
	for name, conflicts := range map[string]bool{"write": false, "import": true, "trim": true} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, c *testcluster.Cluster) {
				ledger, n := testcluster.NewLedger(c.Nodes[0]), c.Nodes[0].Node
				judgedAt, routes := ledger.Write(1), n.Replica.Routes()
				switch written := ledger.Write(1); name {
				case "import":
					must.Do(loadOneRow(t, c.Nodes[0]))
				case "trim":
					must.Do(n.Feed.Trim(t.Context(), written, routes.Revision))
				}
				_, err := n.Replica.ProposeFewerCopies(t.Context(), must.Get(routes.Placement.RemoveRegion("us-west")), judgedAt)
				if errors.Is(err, change.ErrConflict) != conflicts || (err == nil) == conflicts {
					t.Errorf("the removal got %v", err)
				}
			})
		})
	}
}

// A node that the log has moved past gives up its disk, and with it any share that it had yet to apply.
func TestTheLogIsNotTrimmedWhileTooFewRegionsHaveSavedAnImport(t *testing.T) {
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) { c.LogTail = time.Minute }}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		ledger, crashed, stuck := testcluster.NewLedger(c.Nodes[0]), c.Nodes[1], c.Nodes[2]
		written := ledger.Write(1)
		time.Sleep(5 * time.Second)
		for _, v := range c.Voters {
			c.Network.Cut(v.Name, stuck.Name)
		}
		ledger.Import(10_001)
		crashed.Crash()
		time.Sleep(3 * time.Minute)
		if slices.ContainsFunc(c.Voters, func(v *testcluster.Process) bool { return v.Voter.Log.Status().Trimmed >= written }) {
			t.Error("the log was trimmed up to an import that only one region has saved")
		}
		crashed.Start()
		c.AwaitTrimmed(written)
	})
}

func TestStatusFailsOnceMoreVotersLeaveRowsInTooFewRegions(t *testing.T) {
	for _, rows := range []string{"imported", "trimmed"} {
		t.Run(rows, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
				ledger, n := testcluster.NewLedger(c.Nodes[0]), c.Nodes[0].Node
				if rows == "imported" {
					ledger.Import(10_001)
				} else {
					must.Do(n.Feed.Trim(t.Context(), ledger.Write(1), n.Replica.Routes().Revision))
				}
				for _, region := range []string{"us-west", "eu-west"} {
					added := c.ListVoter(region+"-log", region+"-log", region, nil)
					added.Start()
					must.Do(c.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &added.AsVoter}))
				}
				time.Sleep(10 * time.Second)
				if problems := problemsOf(t, c.Nodes[0]); !strings.Contains(problems, "none in eu-west, us-west") {
					t.Errorf("status says %q", problems)
				}
			})
		})
	}
}
