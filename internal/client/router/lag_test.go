package router

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

func tokenAt(revision tuple.Revision) string {
	return token.Lineage("").Encode(&ident.Cluster{}, token.Stamp{Revision: revision})
}

// regionAt returns one link for each revision, at which its node has answered several times.
func regionAt(t *testing.T, revisions ...tuple.Revision) (r *routes, links []*link) {
	r, router := new(routes), unconnected(t)
	for range revisions {
		n := &node{router: router}
		n.link.Store(newLink(n))
		r.usual, links = append(r.usual, n), append(links, n.up())
	}
	for read := range uint16(3) {
		for i, l := range links {
			l.notePosition(r, 1+read, tokenAt(revisions[i]))
		}
	}
	return r, links
}

func TestOnlyACheckWhoseTokenItsNodeLacksGoesToAnother(t *testing.T) {
	r, links := regionAt(t, 10, 20, 15)
	for at, want := range map[string]int{
		"": 0, "garbled": 0, tokenAt(10): 0, tokenAt(11): 1, tokenAt(20): 1, tokenAt(21): 1,
		tokenAt(3) + token.Separator + tokenAt(12): 1,
	} {
		if r.around(links[0], &target{}, at) != links[want] {
			t.Errorf("a check with the token %q did not go to node %d", at, want)
		}
	}
	if r.around(links[0], &target{refuser: links[1].node}, tokenAt(20)) != links[0] {
		t.Error("a check went back to the node that had refused it")
	}
	links[1].lastProgress.Store(int32(overloaded))
	links[1].held.Store(leastBacklog)
	if r.around(links[0], &target{}, tokenAt(20)) != links[0] {
		t.Error("a check went to a node that is overloaded")
	}
}

func TestAnotherOwnerHelpsBeforeAnyOtherNode(t *testing.T) {
	r, links := regionAt(t, 10, 20, 15)
	r.cells = []*cell{{nodes: r.usual[:2]}, {nodes: r.usual[2:]}}
	for revision, want := range map[tuple.Revision]int{15: 2, 16: 1} {
		if r.around(links[0], &target{located: true}, tokenAt(revision)) != links[want] {
			t.Errorf("a check at revision %d did not go to node %d", revision, want)
		}
	}
}

func TestANodeThatHasMerelyNotBeenAskedKeepsItsChecks(t *testing.T) {
	r, links := regionAt(t, 10, 10)
	links[1].notePosition(r, 4, tokenAt(20))
	if r.around(links[0], &target{}, tokenAt(20)) != links[0] {
		t.Error("a check was turned away from a node that was last seen up to date")
	}
}

func TestANodeThatLaggedIsAskedAgainEvenIfEveryTokenIsNew(t *testing.T) {
	r, links := regionAt(t, 10, 20)
	for range maxDetours {
		r.around(links[0], &target{}, tokenAt(20))
	}
	if r.around(links[0], &target{}, tokenAt(20)) != links[0] {
		t.Error("the node has no chance to show that it has caught up")
	}
}

func TestAnAnswerThatAPeerGaveDoesNotHideTheLag(t *testing.T) {
	r, links := regionAt(t, 10, 20)
	links[0].notePosition(r, links[0].position.read, tokenAt(20))
	if r.around(links[0], &target{}, tokenAt(20)) != links[1] {
		t.Error("a late answer was taken for the node's own")
	}
}

func TestAllClientsTurnToOneHelperAndHelpersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := map[int]int{}
		for range 8 {
			chosen := map[int]bool{}
			for range 8 {
				r, links := regionAt(t, 20, 10, 20, 20, 20)
				links[4].lastProgress.Store(int32(behind)) // The next node has its turns.
				links[1].notePosition(r, 4, tokenAt(11))
				chosen[slices.Index(links, r.around(links[1], &target{}, tokenAt(20)))] = true
			}
			for helper := range chosen {
				turns[helper]++
			}
			time.Sleep(helperTurn)
		}
		if want := map[int]int{0: 4, 2: 2, 3: 2}; !maps.Equal(turns, want) {
			t.Errorf("the nodes helped in %v turns, want %v", turns, want)
		}
	})
}
