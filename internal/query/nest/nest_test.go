package nest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

const groups = 14

type edges map[[2]uint64]bool

func (e edges) reaches(from, to uint64, seen *[groups]bool) bool {
	seen[from] = true
	for next := range uint64(groups) {
		if e[[2]uint64{from, next}] && !seen[next] {
			e.reaches(next, to, seen)
		}
	}
	return seen[to]
}

func idOf(group uint64) ident.ID { return ident.ID{Hi: group << 60, Lo: group} }

// hierarchy is a graph with the lists that it reads, and the edges of every revision.
type hierarchy struct {
	*Graph
	member  *plan.Relation
	lists   [groups]list.List
	changed [groups]tuple.Revision
	history []edges
	// evicted lists are not in memory.
	evicted [groups]bool
}

func newHierarchy(t *testing.T) *hierarchy {
	s, err := schema.Compile("definition user {} definition group { relation member: user | group#member }")
	if err != nil {
		t.Fatal(err)
	}
	p := plan.Compile(s)
	h := &hierarchy{member: p.Type("group").Relation("member"), history: []edges{{}}}
	h.Graph = New(p, func(_ *plan.Type, id ident.ID) (list.List, tuple.Revision, bool) {
		return h.lists[id.Lo], h.changed[id.Lo], !h.evicted[id.Lo]
	})
	h.Learn(h.set(0))
	return h
}

func (h *hierarchy) set(group uint64) Set { return Set{idOf(group), h.member} }

func (h *hierarchy) add(from, to uint64) Edge { return Edge{From: h.set(from), To: h.set(to)} }

func (h *hierarchy) remove(from, to uint64) Edge {
	return Edge{From: h.set(from), To: h.set(to), Remove: true}
}

func edit(l list.List, kind *plan.Kind, id ident.ID, remove bool) list.List {
	return list.Apply(nil, l, []list.Edit{{Entry: list.Entry{Tag: kind.Tag, ID: id, Limit: groups}, Remove: remove}})
}

// write makes the changes in one revision, and returns it.
func (h *hierarchy) write(changes ...Edge) tuple.Revision {
	revision, now := tuple.Revision(len(h.history)), maps.Clone(h.history[len(h.history)-1])
	for _, e := range changes {
		from := e.From.ID.Lo
		h.lists[from], h.changed[from] = edit(h.lists[from], h.member.Usersets[0], e.To.ID, e.Remove), revision
		now[[2]uint64{from, e.To.ID.Lo}] = !e.Remove
	}
	h.Touch(revision, changes)
	h.history = append(h.history, now)
	return revision
}

// ask fails the test if the graph is wrong about a member of group, or unsure of the present.
func (h *hierarchy) ask(t *testing.T, root, group uint64, at tuple.Revision) (sure bool) {
	t.Helper()
	holds, sure := h.Holds(h.set(root), edit(nil, h.member.Direct[0], idOf(group), false), at, 0)
	if !sure && int(at) == len(h.history)-1 && h.evicted == [groups]bool{} || sure && holds != h.history[at].reaches(root, group, new([groups]bool)) {
		t.Fatalf("at %d of %d: %d above %d is %v, sure %v", at, len(h.history)-1, root, group, holds, sure)
	}
	return sure
}

// Odd seeds allow cycles. Each revision changes up to three edges, and is then asked about along with those before it.
func TestMendedClosuresMatchASearch(t *testing.T) {
	sureOfThePast := 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHierarchy(t), rand.New(rand.NewPCG(seed, 0))
			for range 79 {
				var changes []Edge
				for range 1 + random.IntN(3) {
					from, to, remove := random.Uint64N(groups), random.Uint64N(groups), random.IntN(10) < 7
					if seed%2 == 1 || from < to {
						changes = append(changes, Edge{From: h.set(from), To: h.set(to), Remove: remove})
					}
				}
				revision := h.write(changes...)
				for range 30 {
					root, group, at := random.Uint64N(4), random.Uint64N(groups), revision-min(revision, tuple.Revision(random.IntN(4)))
					if h.ask(t, root, group, at) && at < revision {
						sureOfThePast++
					}
				}
			}
		})
	}
	if sureOfThePast < 100_000 {
		t.Errorf("only %d questions about earlier revisions were answered", sureOfThePast)
	}
}

// One record takes 2 from under 0, and puts under 2 a cycle that the graph has never read. The cycle
// must not hold itself in the closure of 0, whether or not that of 1 is mended first.
func TestACycleFirstMetWhileMendingDoesNotStay(t *testing.T) {
	for range 100 {
		h := newHierarchy(t)
		before := h.write(h.add(0, 2), h.add(3, 4), h.add(4, 3))
		h.ask(t, 0, 2, before)
		h.ask(t, 1, 2, before)
		h.ask(t, 0, 3, h.write(h.remove(0, 2), h.add(2, 3), h.add(1, 5)))
	}
}

// Lists come and go, so closures are derived, mended and completed with members left open.
func TestClosuresWithMissingListsAreRightOrUnsure(t *testing.T) {
	sure := 0
	for seed := range uint64(3000) {
		h, random := newHierarchy(t), rand.New(rand.NewPCG(seed, 1))
		for i := range h.evicted {
			h.evicted[i] = true
		}
		for step := range 60 {
			var changes []Edge
			for range 1 + random.IntN(3) {
				if from, to := random.Uint64N(groups), random.Uint64N(groups); seed%2 == 1 || from < to {
					changes = append(changes, Edge{From: h.set(from), To: h.set(to), Remove: random.IntN(10) < 5})
				}
			}
			revision := h.write(changes...)
			if h.evicted[random.IntN(groups)] = random.IntN(3) == 0; step == 59 {
				h.evicted = [groups]bool{}
			}
			for range 4 {
				if h.ask(t, random.Uint64N(4), random.Uint64N(groups), revision-min(revision, tuple.Revision(random.IntN(4)))) {
					sure++
				}
			}
		}
	}
	if sure < 200_000 {
		t.Errorf("only %d questions were answered", sure)
	}
}

func TestAMissingListLeavesAClosureItsMembers(t *testing.T) {
	h := newHierarchy(t)
	h.ask(t, 0, 1, h.write(h.add(0, 1), h.add(2, 3)))
	h.evicted[2] = true
	joined := h.write(h.add(1, 2))
	if !h.ask(t, 0, 2, joined) || h.ask(t, 0, 3, joined) {
		t.Error("the closure must be sure of its members, and of nothing else")
	}
	h.evicted[2] = false
	h.ask(t, 0, 3, joined)
}

// 2 is open in the closure of 0 when another closure reads its list, which has an edge to 3 that has expired.
// That edge must not keep 3 under 0 once its own is gone.
func TestAnOpenMembersConditionalEdgeHoldsNothingIn(t *testing.T) {
	h := newHierarchy(t)
	expired := list.Entry{Tag: h.member.Usersets[0].Tag, ID: idOf(3), Payload: tuple.Payload{Expires: 1}, Limit: groups}
	h.lists[2] = list.Apply(nil, nil, []list.Edit{{Entry: expired}})
	h.evicted[1], h.evicted[2] = true, true
	before := h.write(h.add(0, 1), h.add(0, 2), h.add(0, 3))
	h.ask(t, 0, 3, before)
	h.evicted[2] = false
	h.ask(t, 2, 2, before)

	revoked := h.write(h.remove(0, 3))
	h.write(h.add(1, 4)) // So the completed closure is too new for a check at revoked.
	h.evicted[1] = false
	if holds, _ := h.Holds(h.set(0), edit(nil, h.member.Direct[0], idOf(3), false), revoked, 2); holds {
		t.Error("3 is still below 0")
	}
}
