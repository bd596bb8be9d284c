package subproblem

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// A group is in its own "linked", whatever its list says, so no region can rule it out of a set that leads there.
const chainSchema = `use self
definition user {}
definition group {
	relation child: group
	relation member: user
	permission all = member + child->all
	permission linked = self
	permission reaching = child->reaching + child->linked
}`

func TestABatchRefutesAStrangerToALongChainOfUnions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForest(rand.New(rand.NewPCG(1, 5)))
		f.plan = plan.Compile(must.Get(schema.Compile(chainSchema)))
		group := f.plan.Type("group")
		naming := func(relation string, id ident.ID) list.List {
			return list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: group.Relation(relation).Direct[0].Tag, ID: id, Limit: math.MaxInt}}})
		}
		clear(f.lists)
		for i, id := range f.ids[:groups-2] {
			f.lists[id] = naming("child", f.ids[i+1])
		}
		h := halo.New(halo.Config{Source: f, MemoryBytes: 16 << 20, Pacer: func() func() { return func() {} }, Logger: slog.New(slog.DiscardHandler)})
		h.Reset(&replica.Snapshot{Revision: 1, Plan: f.plan})
		go h.Run(t.Context())
		time.Sleep(time.Minute)
		h.NoteLongSearch(math.MaxInt32, f.ids[:1])
		time.Sleep(time.Minute)
		reader, _ := h.Reader(1)
		last, apart := f.ids[groups-2], f.ids[groups-1]
		for _, c := range []struct {
			permission string
			memberOf   ident.ID
			want       Finding
		}{{"all", apart, Refuted}, {"all", last, Unknown}, {"reaching", apart, Unknown}} {
			q, got := Question{Set: Set{f.ids[0], group.Relation(c.permission)}, Subject: &skeleton.Subject{List: naming("member", c.memberOf)}}, Unknown
			q.Subject.FillFilter(nil, new([]uint64))
			new(Decider).Decide(Graph{f.plan, f, reader, f}, []Question{q}, 1<<10, func(_ int, found Finding, _ Union) { got = found })
			if got != c.want {
				t.Errorf("%s, for a member of the last group (%t), has the finding %d", c.permission, c.memberOf == last, got)
			}
		}
	})
}
