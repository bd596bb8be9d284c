package simulated

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// wantFormat gives the controllers time to act, and then looks at every running process.
func wantFormat(t *testing.T, cluster *testcluster.Cluster, want format.Level, when string) {
	t.Helper()
	time.Sleep(20 * time.Second)
	for _, p := range cluster.Processes() {
		got := want
		if p.Node != nil {
			got = p.Node.Replica.Head().Format
		} else if p.Voter != nil {
			checkpoint := p.Voter.Log.Checkpoint()
			got = checkpoint.Format()
		}
		if got != want {
			t.Fatalf("%s, %s has format %d, want %d", when, p.Name, got, want)
		}
	}
}

func TestANewClusterHasTheNewestFormatFromItsFirstSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replica := testcluster.Start(t, testcluster.Options{Regions: 3}).Nodes[0].Node.Replica
		if got := replica.Head().Format; got != format.Newest {
			t.Errorf("it serves with format %d", got)
		}
	})
}

func TestNewNodesFoundAClusterOnVotersOfAnEarlierFormat(t *testing.T) {
	t.Parallel()
	for level := format.Oldest; level < format.Newest; level++ {
		t.Run(fmt.Sprint("of ", level), func(t *testing.T) {
			options := testcluster.Options{Regions: 3, Format: level, Configure: func(c *node.Config) { c.Format = nil }}
			testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
				wantFormat(t, cluster, level, "while the voters are old")
				cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
				for _, p := range cluster.Voters {
					p.Outdated.Store(false)
				}
				wantFormat(t, cluster, format.Newest, "once they have been upgraded")
			})
		})
	}
}

func TestTheFormatRisesOnlyOnceEveryMemberReadsIt(t *testing.T) {
	t.Parallel()
	for level := format.Oldest; level < format.Newest; level++ {
		t.Run(fmt.Sprint("from ", level), func(t *testing.T) { raiseFrom(t, level) })
	}
}

func raiseFrom(t *testing.T, level format.Level) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{Regions: 3, Nodes: 2, Format: level})
		before := testcluster.Revision(cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema))
		last := cluster.Nodes[5]
		for _, old := range []*testcluster.Process{cluster.Voters[0], cluster.Voters[2], last} {
			old.Outdated.Store(true)
			time.Sleep(time.Second)
			for _, p := range cluster.Processes() {
				p.Outdated.Store(p == old)
			}
			wantFormat(t, cluster, level, "while "+old.Name+" is old")
			old.Stop()
			wantFormat(t, cluster, level, "while "+old.Name+" is down")
			if old != last {
				old.Start()
			}
		}

		endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
		defer endpoint.Close()
		if err := controller.Leave(t.Context(), endpoint, cluster.Nodes[0].Addr, controller.Departure{Nodes: []string{last.Name}}); err != nil {
			t.Fatal(err)
		}
		wantFormat(t, cluster, format.Newest, "once the dead node has been removed")
		if then := must(cluster.Nodes[0].Node.Replica.At(t.Context(), before)).Format; then != level {
			t.Errorf("a snapshot from before has format %d", then)
		}

		cluster.Nodes = cluster.Nodes[:5]
		cluster.CrashAll()
		for _, p := range cluster.Processes() {
			p.Start()
		}
		cluster.AddNode("late", last.Region, 0)
		cluster.AwaitSettled()
		wantFormat(t, cluster, format.Newest, "after a restart and a join")
	})
}

func TestRemovingADeadVoterLetsTheFormatRise(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{Regions: 3, Format: format.Oldest})
		dead := cluster.Voters[2]
		dead.Crash()
		for _, p := range cluster.Processes() {
			p.Outdated.Store(false)
		}
		wantFormat(t, cluster, format.Oldest, "while a voter is down")
		endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
		defer endpoint.Close()
		if err := (voter.Admin{Endpoint: endpoint, Addrs: []string{cluster.Voters[0].Addr}}).ChangeMembers(t.Context(), voter.MemberChange{Remove: dead.Name}); err != nil {
			t.Fatal(err)
		}
		wantFormat(t, cluster, format.Newest, "once it has been removed")
	})
}

// restartUpgraded stops some processes, and starts them as the newest program.
func restartUpgraded(these ...*testcluster.Process) {
	for _, p := range these {
		p.Stop()
	}
	for _, p := range these {
		p.Outdated.Store(false)
		p.Start()
	}
}

func TestAnOldLogIsRaisedAfterAFullStopThoughAVoterAndANodeAreDead(t *testing.T) {
	t.Parallel()
	for level := format.Level1; level < format.Oldest; level++ {
		t.Run(fmt.Sprint("from ", level), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Format: level, LogLevel: quiet}, raiseAfterAFullStop)
		})
	}
}

func raiseAfterAFullStop(t *testing.T, cluster *testcluster.Cluster) {
	client := cluster.Nodes[0].Client()
	client.MustWriteSchema(testcluster.LedgerSchema)
	granted := client.MustWrite(testcluster.Touch(sharedPlan))
	revoked := client.MustWrite(testcluster.Delete(sharedPlan))
	deadVoter, deadNode := cluster.Voters[2], cluster.Nodes[5]
	deadVoter.Crash()
	deadNode.Crash()
	cluster.Nodes = cluster.Nodes[:5]
	restartUpgraded(slices.Concat(cluster.Voters[:2], cluster.Nodes)...)

	endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
	defer endpoint.Close()
	admin := voter.Admin{Endpoint: endpoint, Addrs: []string{cluster.Voters[0].Addr, cluster.Voters[1].Addr}}
	time.Sleep(15 * time.Second)
	must(admin.Override(t.Context(), false))
	wantFormat(t, cluster, format.Oldest, "after the override")
	for _, p := range cluster.Nodes {
		if c := p.Client(); !c.MustAllow(wire.Exactly(granted), sharedPlan) || c.MustAllow(wire.AtLeast(revoked), sharedPlan) {
			t.Errorf("%s answers wrongly", p.Name)
		}
	}
	cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))

	err := controller.Leave(t.Context(), endpoint, cluster.Nodes[0].Addr, controller.Departure{Nodes: []string{deadNode.Name}})
	if err := errors.Join(err, admin.ChangeMembers(t.Context(), voter.MemberChange{Remove: deadVoter.Name})); err != nil {
		t.Fatal(err)
	}
	wantFormat(t, cluster, format.Newest, "once the dead have been removed")
}

// Only a leader of an earlier release leaves the format below the oldest that is served.
func TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave(t *testing.T) {
	options := testcluster.Options{Nodes: 2, Cells: 2, Format: format.Level4, LogLevel: quiet}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		upgraded, dead := cluster.Nodes[0], cluster.Nodes[1]
		upgraded.Client().MustWriteSchema(testcluster.LedgerSchema)
		granted := upgraded.Client().MustWrite(testcluster.Touch(sharedPlan))
		dead.Crash()
		restartUpgraded(upgraded)
		wantFormat(t, cluster, format.Level4, "under the old leader")

		client, key := upgraded.Client(), tuple.MustParse(sharedPlan).Key
		refusals := map[string]error{}
		for _, at := range []*v1.Consistency{nil, wire.Latest(), wire.AtLeast(granted), wire.Exactly(granted)} {
			question := reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject}
			_, _, refusals[fmt.Sprint("a check with ", at)] = client.Check(t.Context(), at, question)
		}
		_, refusals["a write"] = client.Write(t.Context(), testcluster.Delete(sharedPlan))
		_, refusals["a schema"] = client.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: testcluster.LedgerSchema})
		rows := must(client.ImportBulkRelationships(t.Context()))
		_ = rows.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must(wire.Relationship(tuple.MustParse(sharedPlan + "2")))}}) // The next line has the error.
		_, refusals["an import"] = rows.CloseAndRecv()
		for call, err := range refusals {
			if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "earlier format") {
				t.Errorf("%s gave %v", call, err)
			}
		}
		if problems := upgraded.Node.Status.Report(t.Context()).Problems; upgraded.Node.API.Serving() || !strings.Contains(fmt.Sprint(problems), "upgrade every voter") {
			t.Errorf("the node passes health checks, or its status does not say why not: %q", problems)
		}

		endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
		defer endpoint.Close()
		if err := controller.Leave(t.Context(), endpoint, upgraded.Addr, controller.Departure{Nodes: []string{dead.Name}}); err != nil {
			t.Fatal(err)
		}
		restartUpgraded(cluster.Voters...)
		wantFormat(t, cluster, format.Newest, "under an upgraded leader")
		if !client.MustAllow(wire.AtLeast(granted), sharedPlan) {
			t.Error("a write that was refused has been saved")
		}
	})
}

func TestTheLogDoesNotLowerTheFormat(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{Format: format.Level1})
		cluster.RaiseFormat()
		replica := cluster.Nodes[0].Node.Replica
		if _, err := replica.ProposePlacement(t.Context(), replica.Routes().Placement.WithFormat(format.Level1), replica.Head().Revision); err == nil {
			t.Error("the log took a lower format")
		}
	})
}

func TestListsAreLaidOutAgainAsTheFormatRises(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const text = `definition user {}
			definition folder {
				relation parent: folder
				relation viewer: user
				permission view = viewer + parent->view
			}`
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Format: format.Level1})
		client := cluster.Nodes[0].Client()
		client.MustWriteSchema(text)
		before := client.MustWrite(testcluster.Touch("folder:a#viewer@user:ana", "folder:a#viewer@user:bob", "folder:b#parent@folder:a"))
		held := func() bool {
			return must(cluster.Nodes[0].Node.Replica.Sync(t.Context())).Plan.Type("folder").Relation("viewer").Direct[0].Held
		}
		if held() {
			t.Error("at the old format, a folder's viewers are in their own lists")
		}
		cluster.RaiseFormat()
		if !held() {
			t.Error("at the new format, a folder's viewers are in its list")
		}
		client.MustWrite(testcluster.Delete("folder:a#viewer@user:bob"))
		for _, node := range cluster.Nodes {
			c := node.Client()
			if !c.MustAllow(wire.Latest(), "folder:b#view@user:ana") || c.MustAllow(wire.Latest(), "folder:b#view@user:bob") ||
				!c.MustAllow(wire.Exactly(before), "folder:b#view@user:bob") {
				t.Errorf("%s answers wrongly", node.Name)
			}
		}
		if got := must(client.ReadSchema(t.Context(), &v1.ReadSchemaRequest{})).GetSchemaText(); got != text {
			t.Errorf("the schema reads %q", got)
		}
	})
}
