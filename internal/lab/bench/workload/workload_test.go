package workload

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

func newWorld(t testing.TB, name string, tuples int64) *World {
	t.Helper()
	w, err := New(Spec{Workload: name, Seed: 7, Tuples: tuples})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	t.Logf("%s: %.4f", what, got)
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %.4f, want %.4f within %.4f", what, got, want, tolerance)
	}
}

// Every tuple must be distinct, since an import creates; fit the schema; and be found again by a point lookup.
func TestDataIsImportableAndCanBeLookedUp(t *testing.T) {
	for _, name := range Names() {
		w := newWorld(t, name, 150_000)
		compiled, err := schema.Compile(w.Schema())
		if err != nil {
			t.Fatal(err)
		}
		seen := map[Tuple]bool{}
		for _, scenario := range append(w.Scenarios(), "") {
			before := len(seen)
			for part := range 3 {
				for tup := range w.Part(scenario, part, 3) {
					spelled := w.Spell(tup)
					if seen[tup] || !w.InBase(tup) {
						t.Fatalf("%s: %s is repeated, or cannot be looked up", name, spelled)
					}
					seen[tup] = true
					if err := compiled.CheckUpdate(tuple.Update{Tuple: spelled}); err != nil {
						t.Fatalf("%s: %s: %v", name, spelled, err)
					}
					if back, ok := w.ParseKey(spelled.Key); (!ok || back != tup) && spelled.Subject.ID != tuple.Wildcard {
						t.Fatalf("%s: %s does not parse back", name, spelled)
					}
				}
			}
			estimate := float64(w.Estimate(scenario))
			near(t, name+" "+scenario+" size", float64(len(seen)-before), estimate, estimate/8)
		}
		for tup := range seen {
			if tup.Subject++; w.InBase(tup) != seen[tup] {
				t.Fatalf("%s: the lookup of %v disagrees with the listing", name, tup)
			}
		}
	}
}

func TestQuillhouseHasItsStatedShape(t *testing.T) {
	w := newWorld(t, "quillhouse", 1_500_000)
	uuid := regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	count := map[string]float64{}
	parent := map[Object]Object{}
	for tup := range w.Part("", 0, 1) {
		relation, _ := w.Relations(tup)
		count["all"]++
		count[w.Type(tup.Resource)]++
		count[relation]++
		switch {
		case tup.Subject.index() == everyone:
			count["public"]++
		case relation == "parent":
			parent[tup.Resource] = tup.Subject
		case relation == "viewer" || relation == "editor":
			if count["shares"]++; tup.Subject.division()/2 != tup.Resource.division()/2 {
				count["crossing"]++
			}
		}
	}
	docs := w.sources[0].resources
	deepest := 0
	for n := range docs.total() {
		depth := 0
		for o, ok := parent[docs.nth(n)]; ok; o, ok = parent[o] {
			depth++
		}
		count["depth"], deepest = count["depth"]+float64(depth), max(deepest, depth)
	}
	if id := w.Name(docs.nth(5)).ID; !uuid.MatchString(id) {
		t.Errorf("the document id %s is not a UUID", id)
	}
	near(t, "tuples a user", count["all"]/float64(w.kinds[0].total()), 75, 2)
	near(t, "share on documents", count["doc"]/count["all"], 0.55, 0.02)
	near(t, "share on folders", count["folder"]/count["all"], 0.20, 0.02)
	near(t, "share of memberships", count["member"]/count["all"], 0.25, 0.02)
	near(t, "crossing shares", count["crossing"]/count["shares"], 0.05, 0.006)
	near(t, "public documents", count["public"]/float64(docs.total()), 0.01, 0.001)
	near(t, "documents with a ban", count["banned"]/float64(docs.total()), 0.01, 0.001)
	near(t, "mean depth", count["depth"]/float64(docs.total()), 6, 0.5)
	near(t, "greatest depth", float64(deepest), 30, 0)

	traffic, _ := w.Traffic(nil, 1)
	const checks = 400_000
	asked, views := map[Object]float64{}, 0.0
	for draw := range uint64(checks) {
		q := traffic.Query(draw)
		if asked[q.Resource]++; w.Permission(q) == "view" {
			views++
		}
	}
	near(t, "views", views/checks, 0.8, 0.005)
	near(t, "hottest document's share", slices.Max(slices.Collect(maps.Values(asked)))/checks, 0.0046, 0.0004)
}

func TestLongNamesIsQuillhouseRenamed(t *testing.T) {
	short, long := newWorld(t, "quillhouse", 30_000), newWorld(t, "long-names", 30_000)
	tuples := slices.Collect(long.Part("", 0, 1))
	if !slices.Equal(tuples, slices.Collect(short.Part("", 0, 1))) {
		t.Fatal("the graphs differ")
	}
	for _, tup := range tuples {
		name := long.Name(tup.Resource)
		if n := len(name.ID); !tuple.ValidID(name.ID) || name.Type == "doc" && n != 44 || name.Type != "org" && (n < 30 || n > 50) {
			t.Fatalf("%s has %d characters, or one that is not allowed", name, n)
		}
	}
}

func TestMeshHasItsStatedShape(t *testing.T) {
	w := newWorld(t, "mesh-tangled", 400_000)
	count := map[string]int{}
	for tup := range w.Part("", 0, 1) {
		switch {
		case w.Type(tup.Resource) != "group":
		case w.IsUser(tup.Subject):
			count["users"]++
		case tup.Subject.division() != tup.Resource.division():
			count["between"]++
		case tup.Subject.index()/500 == tup.Resource.index()/500-1:
			count["down"]++
		default:
			count["up"]++
		}
	}
	if want := map[string]int{"users": 2 * 30 * 500 * 4, "down": 2 * 29 * 500 * 3, "up": 2 * 3, "between": 1}; !maps.Equal(count, want) {
		t.Errorf("got %v, want %v", count, want)
	}
}

func TestWritesChangeSomethingAndAreUndone(t *testing.T) {
	for _, name := range Names() {
		w := newWorld(t, name, minTuples)
		for action := range uint8(len(w.actions)) {
			for draw := range uint64(300) {
				do, undo := w.Write(Edit{draw, action, false}).Updates, w.Write(Edit{draw, action, true}).Updates
				if len(do) < 1 || len(do) > MaxUpdates {
					t.Fatalf("%s: action %d has %d updates", name, action, len(do))
				}
				for i, u := range do {
					repeated := slices.ContainsFunc(do[:i], func(other Update) bool { return other.Tuple == u.Tuple })
					if repeated || u.Delete != w.InBase(u.Tuple) || (w.actions[action].made == nil && undo[i] != Update{u.Tuple, !u.Delete}) {
						t.Fatalf("%s: action %d: %v is repeated, changes nothing or is not undone", name, action, w.Spell(u.Tuple))
					}
				}
			}
		}
	}
}

func TestEnemyAsksAboutTheRevokedUserInTheRevokedFolder(t *testing.T) {
	w := newWorld(t, "quillhouse", 100_000)
	for draw := range uint64(100) {
		edits := w.Enemy(draw)
		revoke, content := w.Write(edits[1]).Updates[0], w.Write(edits[2])
		if !revoke.Delete || content.Updates[0].Subject != revoke.Resource ||
			content.Probe.Subject != revoke.Subject || content.Probe.Resource != content.Updates[0].Resource {
			t.Fatalf("revocation %+v does not go with %+v", revoke, content)
		}
	}
}

func BenchmarkQuery(b *testing.B) {
	traffic, _ := newWorld(b, "quillhouse", 200_000_000).Traffic(nil, 1)
	for draw := uint64(0); b.Loop(); draw++ {
		traffic.Query(draw)
	}
}
