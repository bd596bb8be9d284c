package replica_test

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/store"
)

const largeImport = 10_001

// place commits a placement, as a controller whose survey is out of date would.
func place(t *testing.T, through *testcluster.Process, p *placement.Placement) {
	r := through.Node.Replica
	must.Get(r.Await(t.Context(), must.Get(r.ProposePlacement(t.Context(), p, r.Head().Revision))))
}

func cutBetween(c *testcluster.Cluster, a, b *testcluster.Process) (heal func()) {
	c.Network.Cut(a.Name, b.Name)
	c.Network.Cut(b.Name, a.Name)
	return func() {
		c.Network.Heal(a.Name, b.Name)
		c.Network.Heal(b.Name, a.Name)
	}
}

// moveToAbsentNode leaves the first node with the only copy of an import, for slots that have since gone to the second.
func moveToAbsentNode(t *testing.T, c *testcluster.Cluster) *testcluster.Ledger {
	keeper, absent, ledger := c.Nodes[0], c.Nodes[1], testcluster.NewLedger(c.Nodes[0])
	ledger.Write(3)
	both := keeper.Node.Replica.Routes().Placement
	place(t, keeper, must.Get(both.Leave(absent.Name)))
	c.Await("the move", func() bool { return keeper.Node.Replica.Routes().Served() == ident.AllSlots() })
	absent.Crash()
	place(t, keeper, must.Get(both.Fail(absent.Name)))
	ledger.Import(largeImport)
	place(t, keeper, both)
	time.Sleep(time.Minute)
	return ledger
}

func TestSlotsAreKeptUntilTheirOwnerHasEveryImport(t *testing.T) {
	for name, emptied := range map[string]bool{"it missed the import": false, "it has lost its disk": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, c *testcluster.Cluster) {
				keeper, owner, ledger := c.Nodes[0], c.Nodes[1], moveToAbsentNode(t, c)
				keeper.Crash()
				keeper.Start()
				time.Sleep(time.Minute)
				if emptied {
					owner.Disk = vfs.NewCrashableMem()
				}
				owner.Start()
				c.AwaitSettled()
				c.Await("the slots to be dropped", func() bool { return keeper.Node.Replica.Routes().Served().Len() == ident.Slots/2 })
				ledger.Verify(keeper, owner)
			})
		})
	}
}

func TestSlotsThatHaveMovedAreKeptThroughALaterImport(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, c *testcluster.Cluster) {
		keeper, owner, ledger := c.Nodes[0], c.Nodes[1], moveToAbsentNode(t, c)
		// Another cell takes the next import, of which the keeper is sent no rows for the slots that it has given away.
		other := c.AddNode("other", "us-east", 1)
		c.Await("the new cell", func() bool {
			m := keeper.Node.Replica.Routes().Placement.Member(other.Name)
			return m != nil && m.State == placement.Active
		})
		ledger.Import(largeImport)
		time.Sleep(time.Minute)
		owner.Start()
		c.AwaitSettled()
		other.Crash()
		ledger.Verify(keeper, owner)
	})
}

func loadRows(t *testing.T, p *testcluster.Process, prefix string, rows int) (loading.ID, error) {
	return loading.Client{Conn: p.Client().Conn}.Stage(t.Context(), func(send func([]*v1.Relationship) error) error {
		return send(relationships(prefix, rows))
	})
}

func relationships(prefix string, rows int) (all []*v1.Relationship) {
	for i := range rows {
		all = append(all, must.Get(wire.Relationship(tuple.MustParse(fmt.Sprintf("doc:%s%d#viewer@user:%[2]d", prefix, i)))))
	}
	return all
}

func importStream(t *testing.T, p *testcluster.Process, prefix string) error {
	stream := must.Get(p.Client().ImportBulkRelationships(t.Context()))
	_ = stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: relationships(prefix, largeImport)}) // CloseAndRecv gives the cause.
	_, err := stream.CloseAndRecv()
	return err
}

func TestNodesThatMissedEachOthersImportsMendEachOther(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: nodes, Cells: nodes}, func(t *testing.T, c *testcluster.Cluster) {
				c.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
				var heals []func()
				for i, a := range c.Nodes {
					for _, b := range c.Nodes[:i] {
						heals = append(heals, cutBetween(c, a, b))
					}
				}
				time.Sleep(time.Minute)
				var parts []loading.ID
				for _, p := range c.Nodes {
					parts = append(parts, must.Get(loadRows(t, p, p.Name+"-", 100)))
				}
				// Streams that end at the same moment are committed so, each having been verified before any other.
				for i, p := range c.Nodes {
					body := change.Body{Kind: change.Import, Data: store.ImportID(parts[i]).RecordData()}
					must.Get(p.Node.Feed.Propose(t.Context(), change.Proposal{ID: change.RequestID(parts[i]), ReadAt: must.Get(p.Node.Feed.Probe(t.Context())), Body: body}))
				}
				for _, p := range c.Nodes {
					c.Await(p.Name+" to miss an import", func() bool { return p.Node.Replica.Routes().Served().Empty() })
					p.Crash() // What is on the disks is enough, as it must be after an upgrade.
					p.Start()
				}
				for _, heal := range heals {
					heal()
				}
				c.AwaitSettled()
				for _, p := range c.Nodes {
					r := p.Node.Replica
					rows, _, err := r.Scan(t.Context(), r.Head(), tuple.Filter{SubjectType: "user", SubjectID: "7"}, "", 10)
					if err != nil || len(rows) != nodes {
						t.Errorf("%s has %v: %v", p.Name, rows, err)
					}
				}
			})
		})
	}
}

func TestANodeAtAnothersAddressIsNotCountedAsBoth(t *testing.T) {
	var dead *testcluster.Process
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		if c.Self.Name == "new" {
			c.Self.Addr, c.Bind = dead.Addr, dead.Addr
		}
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		first := c.Nodes[0]
		first.Client().MustWriteSchema(testcluster.LedgerSchema)
		part := must.Get(loadRows(t, first, "part", 10))
		dead = c.Nodes[1]
		dead.Stop()
		c.Nodes[2].Stop()
		c.AddNode("new", first.Region, 1)
		c.AwaitSettled()
		if err := importStream(t, first, "a"); status.Code(err) != codes.Unavailable {
			t.Errorf("an import that one region of three holds got %v", err)
		}
		_, err := loading.Client{Conn: first.Client().Conn}.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}})
		if status.Code(err) != codes.Unavailable {
			t.Errorf("a load that one region of three holds got %v", err)
		}
	})
}
