package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// unconnected returns a router that can reach no node.
func unconnected(t *testing.T) *Router {
	refuse := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route to host") })
	r := must.Get(NewGroup(Config{Endpoints: []string{"node0:1"}, Plaintext: true, DialOptions: []grpc.DialOption{refuse}})).Open("")
	t.Cleanup(r.Close)
	return r
}

// directoryOf describes a region whose cells have one node each.
func directoryOf(nodes int, revision tuple.Revision) *checkstream.Directory {
	var members []placement.Member
	for i := range nodes {
		name := fmt.Sprint("node", i)
		members = append(members, placement.Member{Name: name, Region: "home", Cell: i + 1, API: name + ":1"})
	}
	return &checkstream.Directory{Node: "node0", Placement: must.Get(must.Get(placement.New(members)).Encode()), Revision: revision}
}

func TestAnOlderPlacementIsNeverAdopted(t *testing.T) {
	r := unconnected(t)
	current, released := newLink(r.routes.Load().far[0]), newLink(r.routes.Load().far[0])
	current.level2 = true
	learn := func(from *link, said *checkstream.Directory, wantNodes int) {
		t.Helper()
		if err := r.learn(from, said); err != nil || len(r.routes.Load().usual) != wantNodes {
			t.Fatalf("after revision %d, it uses %d nodes: %v", said.Revision, len(r.routes.Load().usual), err)
		}
	}
	learn(released, directoryOf(1, 0), 1)
	learn(current, directoryOf(4, 40), 4)
	learn(current, directoryOf(3, 30), 4)
	learn(current, directoryOf(2, 20), 4)
	learn(released, directoryOf(1, 0), 4)
	learn(current, directoryOf(5, 50), 5)
	current.cancel(errReplaced)
	learn(released, directoryOf(6, 0), 6)
}

func TestASlowNodeIsUsedOnlyOnceTheOthersAreOverloaded(t *testing.T) {
	r := unconnected(t)
	var usual []*node
	for range 2 {
		n := &node{router: r}
		n.link.Store(newLink(n))
		usual = append(usual, n)
	}
	quick, slow := usual[0], usual[1]
	slow.slow.Store(true)
	quick.up().held.Store(leastBacklog)
	for state, want := range map[progress]*node{keepingUp: quick, behind: quick, overloaded: slow} {
		quick.up().lastProgress.Store(int32(state))
		for pick := range uint64(2) {
			if got := (&routes{usual: usual}).choose(&target{hash: pick << 33}); got.node != want {
				t.Errorf("with the quick node in state %d, the slow one was chosen: %v", state, got.node == slow)
			}
		}
	}
}

// A stand-in must ask that owner, so one with no time to spare would only overload both.
func TestASlowNodesOwnChecksGoToAnotherOnlyWhileThatHasTimeToSpare(t *testing.T) {
	r := unconnected(t)
	for name, c := range map[string]struct {
		change   func(other, owner *link)
		standsIn bool
	}{
		"has time to spare":                 {func(_, _ *link) {}, true},
		"is behind":                         {func(other, _ *link) { other.lastProgress.Store(int32(behind)) }, false},
		"has said that it is busy":          {func(other, _ *link) { other.busy.Store(true) }, false},
		"is busy, and the owner is behind":  {func(other, owner *link) { other.busy.Store(true); owner.lastProgress.Store(int32(behind)) }, true},
		"is busy, and the owner is leaving": {func(other, owner *link) { other.busy.Store(true); owner.stopping = true }, true},
	} {
		owner, other := &node{router: r}, &node{router: r}
		owner.link.Store(newLink(owner))
		other.link.Store(newLink(other))
		owner.slow.Store(true)
		c.change(other.up(), owner.up())
		usual := []*node{owner, other}
		if got := (&routes{usual: usual, cells: []*cell{{nodes: usual}}}).choose(&target{located: true}); (got.node == other) != c.standsIn {
			t.Errorf("a node that %s stands in: %v", name, got.node == other)
		}
	}
}

func TestALinkThatHoldsFewChecksIsAtMostBehind(t *testing.T) {
	l := newLink(&node{router: unconnected(t)})
	l.lastProgress.Store(int32(overloaded))
	for held, want := range map[int32]progress{leastBacklog - 1: behind, leastBacklog: overloaded} {
		if l.held.Store(held); l.progress() != want {
			t.Errorf("with %d checks the link is in state %d, want %d", held, l.progress(), want)
		}
	}
}
