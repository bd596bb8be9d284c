package nest

import (
	"maps"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/schema"
	"quillhouse.example/pemba/internal/tuple"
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

// Odd seeds allow cycles. Each revision changes up to three edges, and is then asked about along with those before it.
func TestMendedClosuresMatchASearch(t *testing.T) {
	s, err := schema.Compile("definition user {} definition group { relation member: user | group#member }")
	if err != nil {
		t.Fatal(err)
	}
	p := plan.Compile(s)
	member := p.Type("group").Relation("member")
	entry := func(kind *plan.Kind, group uint64) list.Entry {
		return list.Entry{Tag: kind.Tag, ID: idOf(group), Limit: groups}
	}
	sureOfThePast := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var lists [groups]list.List
		var changed [groups]tuple.Revision
		g := New(p, func(id ident.ID) (list.List, tuple.Revision, bool) { return lists[id.Lo], changed[id.Lo], true })
		g.Learn(Set{idOf(0), member})
		history := []edges{{}}
		for revision := tuple.Revision(1); revision < 80; revision++ {
			now, touched := maps.Clone(history[revision-1]), []Edge(nil)
			for range 1 + random.IntN(3) {
				from, to, remove := random.Uint64N(groups), random.Uint64N(groups), random.IntN(10) < 7
				if seed%2 == 0 && from >= to {
					continue
				}
				lists[from] = list.Apply(nil, lists[from], []list.Edit{{Entry: entry(member.Usersets[0], to), Remove: remove}})
				now[[2]uint64{from, to}], changed[from], touched = !remove, revision, append(touched, Edge{From: Set{idOf(from), member}, To: Set{idOf(to), member}, Remove: remove})
			}
			g.Touch(revision, touched)
			history = append(history, now)
			for range 30 {
				root, group, at := random.Uint64N(4), random.Uint64N(groups), revision-min(revision, tuple.Revision(random.IntN(4)))
				subject := list.Apply(nil, nil, []list.Edit{{Entry: entry(member.Direct[0], group)}})
				holds, sure := g.Holds(Set{idOf(root), member}, subject, at, 0)
				if !sure && at == revision || sure && holds != history[at].reaches(root, group, new([groups]bool)) {
					t.Fatalf("seed %d, at %d of %d: %d above %d is %v, sure %v", seed, at, revision, root, group, holds, sure)
				}
				if sure && at < revision {
					sureOfThePast++
				}
			}
		}
	}
	if sureOfThePast < 100_000 {
		t.Errorf("only %d questions about earlier revisions were answered", sureOfThePast)
	}
}
