package feed

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestOnlyALaterChangeOfTheAskersOwnVotersIsTold(t *testing.T) {
	simulate(t, func(c *cluster) {
		asker := c.nodes[0]
		own := asker.knownMembers()
		if own.MembershipIndex == 0 {
			c.Fatal("the node does not know how recent its voters are")
		}
		for _, req := range []message.MembersRequest{own, {Cluster: own.Cluster, MembershipIndex: own.MembershipIndex + 1}, {Cluster: [8]byte{1}}, {}} {
			named, err := mesh.Call[message.MembersRequest, []string](c.Context(), asker.endpoint, "us-east", message.MembersMethod, req)
			if err != nil || len(named) != 0 {
				c.Errorf("%+v is answered with %v, %v", req, named, err)
			}
		}
	})
}

func TestALeadToAnotherClusterNeitherMovesNorStopsANode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const own, foreign = "us-east", "eu-west"
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, voters: map[string]*voter.Voter{}, servers: map[string]server{}, kill: map[string]func(){}}
		for _, name := range []string{own, foreign} {
			c.addVoter(name, []voter.Member{{Name: name, Region: name, Addr: name}})
		}
		n := c.addNode("node", own)
		time.Sleep(5 * time.Second)
		c.expectFresh(time.Second, n)

		c.kill[own]()
		stray := c.listen(own, own)
		defer stray.Close()
		mesh.Handle(stray, message.MembersMethod, func(context.Context, message.MembersRequest) ([]string, error) { return []string{foreign}, nil })
		time.Sleep(20 * time.Second)
		if n.Err() != nil || n.fresh() || !slices.Equal(n.Voters(), []string{own}) {
			t.Errorf("the node has the voters %v, is fresh: %t, and has stopped with %v", n.Voters(), n.fresh(), n.Err())
		}
	})
}

// It may have taken its members from a copy of the log.
func TestAVoterThatWaitsToRecoverNamesNoMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, kill: map[string]func(){}}
		members := []voter.Member{{Name: "us-east", Region: "us-east", Addr: "us-east"}, {Name: "us-west", Region: "us-west", Addr: "us-west"}}
		disk := vfs.NewMem()
		c.startVoter(members[0], members, disk)
		c.startVoter(members[1], members, vfs.NewMem())
		asker := c.addNode("node", "us-east")
		named := func() []string {
			time.Sleep(10 * time.Second)
			addrs, err := mesh.Call[message.MembersRequest, []string](c.Context(), asker.endpoint, "us-east", message.MembersMethod, message.MembersRequest{Cluster: asker.knownMembers().Cluster})
			c.must(err)
			return addrs
		}
		if got := named(); len(got) != len(members) {
			c.Errorf("a sound voter names %v", got)
		}
		c.kill["us-east"]()
		c.kill["us-west"]()
		c.startVoter(members[0], members, disk)
		if got := named(); len(got) > 0 {
			c.Errorf("a voter that waits to recover names %v", got)
		}
	})
}
