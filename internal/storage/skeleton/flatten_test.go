package skeleton

import (
	"runtime"
	"strconv"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// repeated gives a line for each number from 1, with that in place of $, and the one before in place of <.
func repeated(count int, line string) string {
	var text strings.Builder
	for i := range count {
		text.WriteString(strings.ReplaceAll(strings.ReplaceAll(line, "$", strconv.Itoa(i+1)), "<", strconv.Itoa(i)))
	}
	return text.String()
}

func TestAStoredSchemaIsPreparedInBoundedMemoryAndStillSearchesItsGroups(t *testing.T) {
	const (
		groups    = "definition user {}\ndefinition group { relation member: user | group#member }\n"
		dir       = "definition dir { relation parent: dir\n relation p_0: user\n"
		mostBytes = 60 << 20
	)
	chained := func(line string) string { return dir + repeated(6000, line) + "}" }
	wide := repeated(2000, "definition t_$ { relation viewer: user }\n") + "definition doc { relation parent: doc" + repeated(2000, " | t_$") + "\n"
	for shape, text := range map[string]string{
		"chain":          chained("permission p_$ = p_< + parent->p_$\n"),
		"exclusions":     chained("permission p_$ = parent->p_$ - p_<\n"),
		"wildcards":      dir + repeated(6000, "relation r_$: user:*\n permission p_$ = r_$ + parent->p_$\n") + "}",
		"arrows":         wide + repeated(6000, "permission p_$ = parent->viewer\n") + "}",
		"spoiled arrows": wide + repeated(6000, "permission p_$ = parent.all(none_$)\n") + "}",
		"caveats":        repeated(5000, "caveat c$(x int) { [x]"+strings.Repeat(".map(a, {a: a})", 5)+".size() > 0 }\n"),
	} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		l := wholeLayout(must.Get(plan.Load(change.MarkSchema(groups+text, format.Newest))))
		runtime.GC()
		runtime.ReadMemStats(&after)
		if took := int64(after.HeapAlloc - before.HeapAlloc); took > mostBytes {
			t.Errorf("%s took %d MiB", shape, took>>20)
		}
		if !l.Sets[l.Plan.Type("group").Relation("member").Index].Nested {
			t.Errorf("%s: groups are not searched beside it", shape)
		}
	}
}

// A node stops for a schema that its process cannot hold, so the estimate must follow what it takes.
func TestTheMemoryOfAStoredSchemaIsEstimatedWithinHalf(t *testing.T) {
	const user = "definition user {}\n"
	types := repeated(200, "definition t_$ { relation member: user }\n")
	for shape, text := range map[string]string{
		"types":     repeated(20_000, "definition t_$ {}\n"),
		"relations": "definition doc {\n" + repeated(20_000, "relation r_$: user\n") + "}",
		"nested":    repeated(8000, "definition t_$ { relation member: user | t_$#member }\n"),
		"kinds":     types + repeated(300, "definition d_$ { relation viewer: user"+repeated(200, " | t_$#member")+" }\n"),
		"chain":     "definition dir { relation parent: dir\n relation p_0: user\n" + repeated(10_000, "permission p_$ = p_< + parent->p_$\n") + "}",
	} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		p := must.Get(plan.Load(change.MarkSchema(user+text, format.Newest)))
		layouts := []*Layout{wantedLayout(p, &ident.Cluster{}, nil), wholeLayout(p)}
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(layouts)
		if took, estimate := int(after.HeapAlloc-before.HeapAlloc), p.Schema.HeldBytes(); took > estimate*5/4 || took < estimate/2 {
			t.Errorf("%s took %d KiB, and the estimate is %d", shape, took>>10, estimate>>10)
		}
	}
}

func TestALargeUnionIsSearchedAmongManySmallOnes(t *testing.T) {
	l := wholeLayout(must.Get(plan.Load("definition user {}\n" + repeated(5000, "definition t_$ { relation member: user | t_$#member }\n") +
		"definition org { relation all: org#staff\n" + repeated(2000, "relation r_$: user\n") + "permission staff = nil" + repeated(2000, " + r_$") + "}")))
	if !l.Sets[l.Plan.Type("org").Relation("staff").Index].Nested {
		t.Error("it is not")
	}
}

// wholeLayout returns the layout of a graph that has read every track, those of subjects included.
func wholeLayout(p *plan.Plan) *Layout {
	wanted := wantedLayout(p, &ident.Cluster{}, nil)
	all := newTracks(laneBitsFor(wanted, true))
	for _, k := range p.Kinds {
		for d := range directions {
			if wanted.wants(k, d) {
				all.begin(k, d)
			}
		}
	}
	return wanted.over(&all, 0)
}
