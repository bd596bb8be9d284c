package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/store"
)

func TestARefilledNodeNeverTakesACommittedLoadForANewOne(t *testing.T) {
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) { c.LogTail, c.History = time.Second, 10*time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		keeper, emptied, ledger := c.Nodes[0], c.Nodes[1], testcluster.NewLedger(c.Nodes[0])
		part := must.Get(loadRows(t, keeper, "once", 1))
		commit := func(p *testcluster.Process) error {
			_, err := loading.Client{Conn: p.Client().Conn}.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}})
			return err
		}
		must.Do(commit(keeper))
		c.AwaitTrimmed(ledger.Write(1))
		committedAt := must.Get(keeper.Node.Replica.Store().CommittedAt(store.ImportID(part)))
		keeper.Stop()
		emptied.Stop()
		emptied.Disk = vfs.NewCrashableMem()
		emptied.Start()
		time.Sleep(3 * time.Minute) // Its history now begins after its disk did.
		emptied.Crash()
		emptied.Start()
		time.Sleep(10 * time.Second)
		if err := commit(emptied); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "names of past imports") {
			t.Errorf("a repeat through a node that has reached no other got %v", err)
		}
		keeper.Start()
		c.AwaitSettled()
		if at, err := emptied.Node.Replica.Store().CommittedAt(store.ImportID(part)); at != committedAt {
			t.Errorf("the load was committed at revision %d, and the refilled node says %d: %v", committedAt, at, err)
		}
	})
}

func TestAHoleThatAnEarlierVersionLeftInTheNamesIsFilledFromTheOtherNodes(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Cells: 3, Format: format.Level4}, func(t *testing.T, c *testcluster.Cluster) {
		keeper, forgetful, ledger := c.Nodes[0], c.Nodes[1:], testcluster.NewLedger(c.Nodes[0])
		part := must.Get(loadRows(t, keeper, "once", 1))
		commit := func(p *testcluster.Process) (loading.Outcome, error) {
			return loading.Client{Conn: p.Client().Conn}.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}})
		}
		first := must.Get(commit(keeper))
		ledger.Write(1)
		c.RaiseFormat()
		time.Sleep(time.Minute)
		keeper.Stop()
		for _, p := range forgetful {
			p.Stop()
			must.Do(storefault.ForgetLoads(p.Disk, testcluster.Dir))
		}
		for _, p := range forgetful {
			p.Start()
		}
		time.Sleep(30 * time.Second)
		if again, err := commit(forgetful[0]); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), keeper.Name) {
			t.Errorf("while the only node with the name was down, a repeat gave %+v (%v)", again, err)
		}
		keeper.Start()
		c.AwaitServing()
		if again, err := commit(forgetful[0]); err != nil || !again.Repeated || again.WrittenAt != first.WrittenAt {
			t.Errorf("the load gave %+v, and its repeat %+v (%v)", first, again, err)
		}
		keeper.Stop() // One node that has merged the names is enough for the next.
		time.Sleep(time.Minute)
		if at, err := forgetful[1].Node.Replica.Store().CommittedAt(store.ImportID(part)); at == 0 {
			t.Errorf("a node that took no import still lacks the name (%v)", err)
		}
	})
}

func TestALoadIsNotCommittedAgainThoughAnEarlierVersionLostItsNameEverywhere(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "refilled-node-forgets-names", "was committed again", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, c *testcluster.Cluster) {
			n, ledger := c.Nodes[0], testcluster.NewLedger(c.Nodes[0])
			commit := func() (loading.Outcome, error) {
				part := must.Get(loadRows(t, n, "once", 1))
				return loading.Client{Conn: n.Client().Conn}.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}})
			}
			must.Get(commit())
			ledger.Write(1)
			n.Client().MustWrite(testcluster.Delete("doc:once0#viewer@user:0"))
			c.RaiseFormat()
			time.Sleep(time.Minute)
			n.Stop()
			must.Do(storefault.ForgetLoads(n.Disk, testcluster.Dir))
			n.Start()
			c.AwaitServing()
			time.Sleep(30 * time.Second)
			if again, err := commit(); err == nil && !again.Repeated {
				t.Error("the load was committed again, which undid a revocation")
			}
		})
	})
}

func TestNamesAreTakenFromTheNodesThatAnswerWhileAnotherIsSilent(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Cells: 3, Format: format.Level4}, func(t *testing.T, c *testcluster.Cluster) {
		keeper, forgetful, silent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		keeper.Client().MustWriteSchema(testcluster.LedgerSchema)
		part := must.Get(loadRows(t, keeper, "once", 1))
		must.Get(loading.Client{Conn: keeper.Client().Conn}.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}}))
		time.Sleep(time.Minute)
		silent.Stop()
		keeper.Stop()
		forgetful.Stop()
		must.Do(storefault.ForgetMerge(keeper.Disk, testcluster.Dir))
		must.Do(storefault.ForgetLoads(forgetful.Disk, testcluster.Dir))
		keeper.Start()
		forgetful.Start()
		time.Sleep(2 * time.Minute)
		if s := forgetful.Node.Replica.Store(); s.HasMergedLoads() || must.Get(s.CommittedAt(store.ImportID(part))) == 0 {
			t.Errorf("the node could not outlast the only other with the name, or takes its names for all: %v", s.HasMergedLoads())
		}
	})
}
