package feed

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// withList runs a test against the lone voter us-east, and a node whose list of voters the test may rewrite.
func withList(t *testing.T, test func(c *cluster, n *Client, list func(...string))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, voters: map[string]*voter.Voter{}, servers: map[string]server{}, kill: map[string]func(){}}
		c.addVoter("us-east", membersIn("us-east"))
		var listed atomic.Pointer[[]string]
		listed.Store(&[]string{"us-east"})
		endpoint := c.listen("node", "us-east")
		defer endpoint.Close()
		n := Connect(Config{
			Endpoint: endpoint, Region: "us-east", Voters: []string{"us-east"},
			Listed: func() []voter.Member { return membersIn(*listed.Load()...) }, Logger: slog.New(slog.DiscardHandler),
		})
		defer n.Close()
		time.Sleep(5 * time.Second)
		test(c, n, func(addrs ...string) { listed.Store(&addrs) })
	})
}

func membersIn(regions ...string) (members []voter.Member) {
	for _, region := range regions {
		members = append(members, voter.Member{Name: region, Region: region, Addr: region})
	}
	return members
}

func TestAListedVoterOfAnotherClusterNeitherMovesNorStopsANode(t *testing.T) {
	withList(t, func(c *cluster, n *Client, list func(...string)) {
		c.addVoter("eu-west", membersIn("eu-west"))
		list("eu-west")
		heal := c.isolate("us-east")
		time.Sleep(20 * time.Second)
		if fresh := n.Fresh(c.voters["us-east"].Status().Revision); fresh || n.Err() != nil || !slices.Equal(n.Voters(), []string{"us-east"}) {
			c.Fatalf("the node has the voters %v, is fresh: %t, and has stopped with %v", n.Voters(), fresh, n.Err())
		}
		heal()
		if time.Sleep(10 * time.Second); !n.Fresh(c.voters["us-east"].Status().Revision) {
			c.Error("the node has not gone back to its own voter")
		}
	})
}

func TestAnOutdatedListSendsNoNodeBackToAVoterThatHasLeft(t *testing.T) {
	withList(t, func(c *cluster, n *Client, list func(...string)) {
		var probes atomic.Int64
		line := []string{"us-east", "us-west", "eu-west"}
		for i, left := range line[:2] {
			both := membersIn(left, line[i+1])
			c.addVoter(both[1].Name, both)
			c.must(voter.Admin{Endpoint: n.endpoint, Addrs: []string{left, both[1].Addr}}.ChangeMembers(c.Context(), voter.MemberChange{Add: &both[1], Remove: left}))
			time.Sleep(5 * time.Second)
			c.kill[left]()
			stray := c.listen(left, left)
			c.Cleanup(stray.Close)
			mesh.Handle(stray, message.ProbeMethod, func(context.Context, message.Request) (message.Reply, error) {
				probes.Add(1)
				return message.Reply{}, nil
			})
		}
		list(line[:2]...)
		c.kill[line[2]]()
		if time.Sleep(20 * time.Second); probes.Load() > 0 || !slices.Equal(n.Voters(), line[2:]) {
			c.Errorf("the node has the voters %v, and has sent %d probes to those that left", n.Voters(), probes.Load())
		}
	})
}

// missSwap replaces and stops the only voter while a node is cut off, and then hints at the new one. If that has restarted, its
// epoch is as new to the node as a copy's would be.
func missSwap(t *testing.T, restart bool) (found bool) {
	synctest.Test(t, func(t *testing.T) {
		c, both, disk := newCluster(t), membersIn("us-east", "us-west"), vfs.NewMem()
		c.startVoter(both[0], both[:1], vfs.NewMem())
		endpoint := c.listen("node", "us-east")
		defer endpoint.Close()
		n := Connect(Config{
			Endpoint: endpoint, Region: "us-east", Voters: []string{"us-east"},
			Hinted: func(context.Context) []string { return []string{"us-west"} }, Logger: slog.New(slog.DiscardHandler),
		})
		defer n.Close()
		_, err := n.Propose(c.Context(), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Newest)}}})
		c.must(err)
		time.Sleep(5 * time.Second)
		fresh := c.startVoter(both[1], both, disk)
		admin := voter.Admin{Endpoint: c.listen("admin", "us-east"), Addrs: []string{"us-east", "us-west"}}
		defer admin.Endpoint.Close()
		heal := c.isolate("node")
		c.must(admin.ChangeMembers(c.Context(), voter.MemberChange{Add: &both[1], Remove: "us-east"}))
		if c.kill["us-east"](); restart {
			c.kill["us-west"]()
			fresh = c.startVoter(both[1], both[1:], disk)
		}
		time.Sleep(15 * time.Second)
		heal()
		time.Sleep(10 * time.Second)
		c.must(n.Err())
		if !fresh.Status().Serving {
			t.Fatal(fresh.Status().Problem)
		}
		found = n.Fresh(fresh.Status().Revision)
	})
	return found
}

func TestAHintLeadsANodeToANewVoterOfItsOwnEpochAlone(t *testing.T) {
	if own, other := missSwap(t, false), missSwap(t, true); !own || other {
		t.Errorf("the node follows a voter of its own epoch: %t, and one of another: %t", own, other)
	}
}

func TestANodeWithNoConfigFileFindsANewVoterThatHasRestarted(t *testing.T) {
	knownbug.Expect(t, "node-misses-lone-swap", "is still stranded", func(t *testing.T) {
		if !missSwap(t, true) {
			t.Error("the node is still stranded")
		}
	})
}
