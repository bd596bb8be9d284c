package skeleton_test

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

var restlessTypes = []string{`definition user {}`, `definition bill { relation payer: user }`, `definition group {
	relation member: user | group#member
	relation admin: user | team#member
}`, `definition team { relation member: user | group#member | team#member }`, `definition folder {
	relation viewer: user | group#member | team#member
	relation banned: user | folder#blocked
	relation suspended: user
	permission blocked = banned + suspended
	permission view = viewer - blocked
}`, `definition doc {
	relation viewer: group#member | group#admin | team#member
	relation parent: folder
	permission view = viewer + parent->view
	permission barred = viewer + parent->blocked
}`}

// So many levels earn hubs, and so many groups of one document are narrowed.
const restlessDepth, restlessWidth = 48, 80

// restless is a world whose skeleton changes between any two steps of a check.
type restless struct {
	*world
	random *rand.Rand
	// round names the objects that are new, and so may have no numbers.
	round int
	paths map[string]int
}

func (r *restless) reorderTypes() {
	types := slices.Clone(restlessTypes)
	r.random.Shuffle(len(types), reflect.Swapper(types))
	r.setSchema(strings.Join(types, "\n"))
}

// some picks about half of some rows. In them, N is the round and L a level.
func (r *restless) some(forms ...string) (rows []string) {
	for _, form := range forms {
		if r.random.IntN(2) == 0 {
			rows = append(rows, strings.NewReplacer("N", fmt.Sprint("new", r.round), "L", fmt.Sprint(r.random.IntN(restlessDepth))).Replace(form))
		}
	}
	return rows
}

func (r *restless) links() []tuple.Update {
	return testcluster.Touch(r.some("folder:N#viewer@group:0#member", "folder:other#banned@folder:N#blocked", "group:1#member@group:N#member", "team:L#member@team:N#member")...)
}

func nestedTeam(level int) string {
	return fmt.Sprintf("team:%d#member@team:%d#member", level, level+1)
}

func (r *restless) disturb() {
	name := "write"
	switch r.random.IntN(24) {
	case 0:
		if r.random.IntN(3) == 0 { // A hub takes some time to earn.
			name = "renumbering"
			r.Retire()
		}
	case 1:
		name = "shedding"
		r.ShedSubjects()
	case 2:
		name = "schema"
		r.reorderTypes()
	case 3, 4:
		name = "sweep"
		r.write(r.links())
		time.Sleep(7 * time.Second)
	case 5, 6:
		name = "import"
		r.importRows(r.links())
	case 7, 8:
		name = "import read ahead"
		r.commitStaged(r.announce(append(r.links(), testcluster.Touch(r.some("group:2#member@user:N")...)...)), asLarge)
	case 9:
		name = "cut"
		link := nestedTeam(r.random.IntN(restlessDepth))
		r.write(testcluster.Delete(link))
		r.write(testcluster.Touch(link))
	default:
		r.write(r.links())
	}
	r.paths[name]++
	synctest.Wait()
}

// amid disturbs the skeleton once, at a random step of a check.
func (r *restless) amid(view skeleton.View, check func() string) string {
	var left atomic.Int64
	left.Store(1 + r.random.Int64N(1<<r.random.IntN(7)))
	view.Interleave(new(func() {
		// The keeper's own goroutines come here too. A check that applies an overlay is the writer meanwhile.
		if left.Add(-1) <= 0 && bytes.Contains(debug.Stack(), []byte(".amid(")) && !bytes.Contains(debug.Stack(), []byte(".insertEdits(")) {
			left.Store(math.MaxInt64)
			r.disturb()
		}
	}))
	defer view.Interleave(nil)
	return check()
}

// withAssumed is a source that has some more relationships.
type withAssumed struct {
	reference.Source
	keys []tuple.Key
}

func (s withAssumed) Subjects(resource tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	rows := slices.Collect(s.Source.Subjects(resource, relation, subject))
	for _, k := range s.keys {
		if k.Resource == resource && k.Relation == relation {
			rows = append(rows, tuple.Tuple{Key: k})
		}
	}
	return slices.Values(rows)
}

func (r *restless) check(text string, assumed []tuple.Key) {
	synctest.Wait()
	at, q := r.head, query(text)
	view, truth := r.View(at.Snapshot), r.history.At(at.Revision, at.Time)
	truth.Source = withAssumed{truth.Source, assumed}
	got := r.amid(view, func() string {
		if assumed == nil && r.random.IntN(2) == 0 {
			answers, counts := r.decide(&r.evaluator, view, &inputs{snapshot: at, queries: []reference.Query{q}, numbering: view.Numbering()})
			r.paths["hubs"] += counts.Hubs
			return answers[0]
		}
		resolved := r.resolve(at, q)
		resolved.Assumed = eval.Assume(at.Plan, &r.cluster, assumed)
		return answerOf(r.pass.Run(resolved, graphOf(source{at, &r.gets}, view), new(eval.Fetched), eval.Effort{Steps: math.MaxInt32}))
	})
	if want := must.Get(truth.Check(q)).Answer.String(); got != "" && got != want {
		r.Fatalf("%s at revision %d, assuming %v, is %s, and the reference says %s", text, at.Revision, assumed, got, want)
	}
	r.paths[fmt.Sprint(got, ", assuming ", assumed != nil)]++
}

func (r *restless) playRound() {
	rows := r.some("doc:N#viewer@group:N#member", "doc:N#viewer@team:L#member")
	rows = append(rows, fmt.Sprintf("doc:new%d#parent@folder:new%[1]d", r.round))
	for i := range restlessWidth * r.random.IntN(2) {
		rows = append(rows, fmt.Sprintf("doc:new%d#viewer@group:%d#member", r.round, i))
	}
	var assumed []tuple.Key
	for _, row := range r.some("folder:N#viewer@user:N", "folder:N#banned@user:N", "folder:N#suspended@user:N", "group:N#member@user:N", "team:N#member@user:N") {
		if r.round%3 == 0 {
			assumed = append(assumed, tuple.MustParse(row).Key)
		} else {
			rows = append(rows, row)
		}
	}
	r.write(testcluster.Touch(rows...))
	for _, text := range r.some("doc:N#view@user:N", "doc:N#view@user:N", "doc:N#barred@user:N", "folder:N#view@user:N", "team:0#member@user:N") {
		r.check(text, assumed)
	}
	const deep = "team:0#member@user:ana"
	r.decide(&r.evaluator, r.View(r.head.Snapshot), &inputs{snapshot: r.head, queries: slices.Repeat([]reference.Query{query(deep)}, batch.Size)})
	for _, text := range r.some(deep, "group:board#member@user:eve", "group:board#admin@user:eve", "team:L#member@user:ceo") {
		r.check(text, nil)
	}
}

func TestChecksMatchTheReferenceWhateverHappensBetweenTheirSteps(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between a check's steps")
	}
	paths := map[string]int{}
	for seed := range uint64(16) {
		synctest.Test(t, func(t *testing.T) {
			r := &restless{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 5)), paths: paths}
			r.stop()
			r.subjectRoom.Store(int64(seed % 2 * roomy))
			r.start()
			r.reorderTypes()
			rows := []string{fmt.Sprintf("team:%d#member@user:ana", restlessDepth), "group:desk#member@user:eve", "group:board#member@user:ceo"}
			for level := range restlessDepth {
				rows = append(rows, nestedTeam(level), fmt.Sprintf("group:board#admin@team:%d#member", level), fmt.Sprintf("team:%d#member@group:desk#member", level))
			}
			for _, row := range rows {
				r.write(testcluster.Touch(row))
			}
			for r.round = range 150 {
				r.playRound()
			}
			paths["narrowings"] += r.pass.Searches().Narrowings
		})
	}
	for _, path := range []string{
		"write", "renumbering", "shedding", "schema", "sweep", "import", "import read ahead", "cut", "hubs", "narrowings",
		"yes, assuming true", "yes, assuming false", "no, assuming true", "no, assuming false",
	} {
		if paths[path] < 10 {
			t.Errorf("%q hardly came up in %v", path, paths)
		}
	}
}
