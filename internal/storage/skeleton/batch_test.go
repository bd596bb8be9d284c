package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// inputs gives a batch every list of a snapshot.
type inputs struct {
	*snapshot
	queries []reference.Query
	// conditions counts those that were evaluated, and subjectLists the lists that were read.
	conditions, subjectLists int
	// numbering, unless it is nil, numbers the lists that it can.
	numbering       list.Numbering
	numberedEntries int
	// dawdle is called before a list is given.
	dawdle func()
}

func (*inputs) Prefetch([]list.Ref) {}

func (in *inputs) List(_ int, ref list.Ref) (list.Stored, bool) {
	if in.dawdle != nil {
		in.dawdle()
	}
	if ref.Side() == list.Subject {
		in.subjectLists++
	}
	l := in.lists[ref.Key()]
	if ids, ok := l.AppendIDs(nil); ok && in.numbering != nil && ref.Side() == list.Resource {
		numbers := make([]uint32, len(ids))
		if in.numbering.Number(numbers, ids); !slices.Contains(numbers, 0) {
			in.numberedEntries += len(numbers)
			return list.Stored(l.AppendNumbered(nil, numbers)), true
		}
	}
	return list.Stored(l), true
}

func (in *inputs) Condition(check int, payload tuple.Payload) batch.Verdict {
	in.conditions++
	switch outcome, err := in.Schema.Caveat(payload.Caveat).Compiled.EvalPausing(func() error { return nil }, payload.Context, in.queries[check].Context); {
	case err != nil || len(outcome.Missing) > 0:
		return batch.Undecided
	case outcome.Holds:
		return batch.Allowed
	}
	return batch.Denied
}

// decide runs a batch, and returns its answers as truth would. An undecided one is empty.
func (w *world) decide(e *batch.Evaluator, view skeleton.View, in *inputs) (answers []string, _ batch.Counts) {
	checks := make([]batch.Check, len(in.queries))
	for i, q := range in.queries {
		checks[i] = batch.Check{
			Resource: w.cluster.Of(q.Resource), Permission: in.Plan.Type(q.Resource.Type).Relation(q.Permission),
			Subject: w.cluster.Of(q.Subject.Object), SubjectType: in.Plan.Type(q.Subject.Type), Walked: q.Subject.Relation != "",
		}
	}
	counts := e.Run(view, checks, in, 8192)
	for _, c := range checks {
		answers = append(answers, [...]string{batch.Denied: "no", batch.Allowed: "yes"}[c.Verdict])
	}
	return answers, counts
}

// compareBatch holds a batch to the reference, with subjects in the graph and without, and counts the paths that it took.
func (w *world) compareBatch(at *snapshot, queries []reference.Query, paths map[string]int) {
	w.Helper()
	truths := make([]string, len(queries))
	for i, q := range queries {
		truths[i] = w.truth(at, q)
	}
	w.holdBatchTo(truths, at, queries, paths)
}

func (w *world) holdBatchTo(truths []string, at *snapshot, queries []reference.Query, paths map[string]int) {
	w.Helper()
	views := []skeleton.View{w.View(at.Snapshot), w.View(at.Snapshot).WithoutSubjects()}
	for i, view := range slices.Repeat(views, 2) {
		in := &inputs{snapshot: at, queries: queries}
		if i >= len(views) {
			in.numbering = view.Numbering()
		}
		answers, counts := w.decide(&w.evaluator, view, in)
		mode := fmt.Sprint("numbered ", in.subjectLists == 0)
		for i, got := range answers {
			if got != "" && got != truths[i] {
				w.Fatalf("in a batch, %v at revision %d is %s, and the reference says %s (%s)", queries[i], at.Revision, got, truths[i], mode)
			}
			paths[mode+", answer "+got]++
		}
		paths[mode+", gates"] += counts.Gates
		paths[mode+", bidirectional searches"] += counts.Bidirectional
		paths[mode+", hubs"] += counts.Hubs
		paths[mode+", shared gates"] += counts.Shared
		paths[mode+", recalled proofs"] += counts.Recalled
		paths[mode+", exclusions first"] += counts.ExcludedFirst
		paths[mode+", narrowed runs"] += counts.NarrowedRuns
		paths[mode+", pieces"] += counts.Pieces
		paths[mode+", conditions on nesting"] += counts.NestedConditions
		paths[mode+", numbered entries"] += in.numberedEntries
		paths[mode+", conditions"] += in.conditions
	}
}

func requirePaths(t *testing.T, paths map[string]int, wanted ...string) {
	t.Helper()
	for _, mode := range []string{"numbered true, ", "numbered false, "} {
		for _, path := range wanted {
			if paths[mode+path] == 0 {
				t.Errorf("%q never came up in %v", mode+path, paths)
			}
		}
	}
}

func TestBatchesInARandomMeshMatchTheReference(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			w, m := newWorld(t, roomy), randomcase.Mesh{Rand: rand.New(rand.NewPCG(seed, 0))}
			w.setSchema("use expiration\ndefinition user {}" + randomcase.MeshSchema)
			for range 4 {
				before := w.write(m.Graph(time.Now()))
				time.Sleep(1500 * time.Millisecond)
				after := w.write(m.Edits(8, time.Now()))
				queries := make([]reference.Query, batch.Size/2)
				for i := range queries {
					queries[i] = m.Query()
				}
				w.compareBatch(before, queries, paths)
				w.compareBatch(after, queries, paths)
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "bidirectional searches")
}

func TestABatchDecidesEveryOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(`definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | group#member
	relation barred: group#member
	relation pardoned: user
	permission view = (viewer + parent->view) - (barred - pardoned)
	permission everywhere = parent.all(view)
}
definition doc {
	relation parent: folder | group
	relation cleared: user:*
	permission view = parent->view
	permission all = parent.all(view)
	permission deep = parent->everywhere
	permission secret = view & cleared & all
}`)
		w.write(testcluster.Touch("doc:a#parent@folder:low", "doc:a#parent@folder:side", "doc:b#parent@folder:low", "doc:b#parent@group:staff",
			"folder:low#parent@folder:top", "folder:low#parent@folder:side", "folder:top#viewer@group:staff#member", "folder:side#viewer@user:ana",
			"folder:side#viewer@user:cy", "group:staff#member@user:ana", "group:staff#member@user:bob", "group:staff#member@user:cy",
			"folder:low#barred@group:out#member", "group:out#member@user:bob", "group:out#member@user:cy", "folder:low#pardoned@user:cy",
			"doc:a#cleared@user:*"))
		settle()
		var queries []reference.Query
		for _, doc := range []string{"a", "b", "none"} {
			for _, permission := range []string{"view", "all", "deep", "secret"} {
				for _, user := range []string{"ana", "bob", "cy", "nobody"} {
					queries = append(queries, query(fmt.Sprintf("doc:%s#%s@user:%s", doc, permission, user)))
				}
			}
		}
		paths := map[string]int{}
		w.compareBatch(w.head, queries, paths)
		if requirePaths(t, paths, "answer yes", "answer no", "gates", "numbered entries"); paths["numbered true, answer "]+paths["numbered false, answer "] > 0 {
			t.Errorf("some were left undecided: %v", paths)
		}
	})
}

func TestABatchDecidesCyclesAndDiamondsOfFolders(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		rows := []string{"doc:maze#parent@folder:0a", "folder:40a#parent@folder:0a", "folder:40b#parent@folder:top"}
		for level := range 40 {
			for _, pair := range []string{"a#parent@folder:%da", "a#parent@folder:%db", "b#parent@folder:%da", "b#parent@folder:%db"} {
				rows = append(rows, fmt.Sprintf("folder:%d"+pair, level, level+1))
			}
		}
		w.write(testcluster.Touch(rows...))
		paths := map[string]int{}
		w.compareBatch(w.head, []reference.Query{query("doc:maze#view@user:ana"), query("doc:maze#view@user:bob")}, paths)
		requirePaths(t, paths, "answer yes", "answer no")
	})
}

func TestABatchWithdrawsItsAnswersIfTheGraphMovesOn(t *testing.T) {
	for name, moveOn := range map[string]func(*world){
		"its snapshot is folded away": func(w *world) { w.write(testcluster.Delete("group:team#member@user:ana")) },
		"subjects are shed":           func(w *world) { w.subjectRoom.Store(0) },
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, roomy, func(w *world) {
				settle()
				in := &inputs{snapshot: w.head, queries: []reference.Query{query(anaViews)}, dawdle: func() {
					moveOn(w)
					time.Sleep(10 * time.Second)
				}}
				if answers, _ := w.decide(&w.evaluator, w.View(w.head.Snapshot), in); answers[0] != "" || in.subjectLists > 0 {
					t.Errorf("the answer is %q, after %d subjects' lists", answers[0], in.subjectLists)
				}
			})
		})
	}
}

// A numbered list may have been numbered after the batch looked its subjects up.
func TestABatchFindsASubjectThatIsNumberedWhileItRuns(t *testing.T) {
	for permission, want := range map[string]string{"view": "no", "banned": "yes"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, roomy)
			w.setSchema(`definition user {}
definition group { relation member: user }
definition doc {
	relation viewer: user:* | group#member
	relation banned: user
	permission view = viewer - banned
}
definition folder {
	relation parent: folder
	relation viewer: user:*
	permission view = viewer + parent->view
}`)
			w.write(testcluster.Touch("doc:plan#viewer@user:*", "doc:plan#banned@user:eve", "folder:public#viewer@user:*"))
			settle()
			view := w.View(w.head.Snapshot)
			in := &inputs{
				snapshot: w.head, queries: []reference.Query{query("doc:plan#" + permission + "@user:eve")}, numbering: view.Numbering(),
				dawdle: func() { w.write(testcluster.Touch("group:staff#member@user:eve")) },
			}
			answers, _ := w.decide(&w.evaluator, view, in)
			if answers[0] != want || in.numberedEntries == 0 || in.subjectLists > 0 {
				t.Errorf("%s is %q, want %q, after %d numbered entries and %d subjects' lists", permission, answers[0], want, in.numberedEntries, in.subjectLists)
			}
		})
	}
}

func TestSubjectsComeAndGoWithTheRoomForThem(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		expect := func(kept bool, answer string) {
			t.Helper()
			if w.expect(w.head, anaViews, answer, true); w.State().Subjects != kept {
				t.Fatalf("the skeleton is %+v", w.State())
			}
		}
		expect(true, "yes")
		w.subjectRoom.Store(0)
		settle()
		w.write(testcluster.Delete("group:team#member@user:ana"))
		expect(false, "no")
		w.subjectRoom.Store(roomy)
		w.stalled.Store(true)
		w.write(testcluster.Touch("group:staff#member@user:ana"))
		time.Sleep(2 * time.Minute)
		w.write(testcluster.Delete("group:staff#member@user:ana")) // The read has the row, and comes long after.
		time.Sleep(time.Minute)
		expect(false, "no")
		w.stalled.Store(false)
		settle()
		expect(true, "no")

		// Subjects of a large import are left to a read, while inner objects' links are made at once.
		before := w.head
		w.importRows(testcluster.Touch("group:team#member@user:ana"))
		settle()
		expect(true, "yes")
		w.expect(before, anaViews, "no", true)
	})
}

// subjectLists returns how many lists of subjects a batch of one check reads, and holds its answer to the reference.
func (w *world) subjectLists(text string) int {
	w.Helper()
	in := &inputs{snapshot: w.head, queries: []reference.Query{query(text)}}
	if answers, _ := w.decide(&w.evaluator, w.View(w.head.Snapshot), in); answers[0] != w.compare(w.head, in.queries[0]) {
		w.Errorf("in a batch, %s is %q", text, answers[0])
	}
	return in.subjectLists
}

func TestAChangeOfSchemaCostsOnlyTheMembersThatItAdds(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		const drafts = documents + "\ndefinition draft { relation owner: user }\ndefinition note { relation draft: draft\n%s }"
		w.setSchema(fmt.Sprintf(drafts, ""))
		w.write(testcluster.Touch("note:one#draft@draft:one", "draft:one#owner@user:ana"))
		w.stalled.Store(true)
		w.setSchema(fmt.Sprintf(drafts, "permission view = draft->owner"))
		if settle(); w.subjectLists(anaViews) != 0 || w.subjectLists("note:one#view@user:ana") != 1 {
			t.Error("not just the new permission does without subjects")
		}
		w.stalled.Store(false)
		if settle(); w.subjectLists("note:one#view@user:ana") != 0 {
			t.Error("the new members were not read")
		}
	})
}

func TestAResourceThatRetainsItsSubjectsNeedsNoNewMembers(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		const drafts = documents + `
definition draft { relation owner: user
	relation banned: user
	relation parent: folder
	permission view = (owner + parent->view) - banned }
definition note { relation draft: draft
	%s }`
		w.setSchema(fmt.Sprintf(drafts, ""))
		w.write(testcluster.Touch("note:one#draft@draft:one", "draft:one#owner@user:bob", "draft:one#parent@folder:top",
			"draft:two#parent@folder:top", "draft:two#banned@user:ana"))
		w.retained = []string{"draft#owner@user", "draft#banned@user"}
		w.stalled.Store(true)
		w.setSchema(fmt.Sprintf(drafts, "permission view = draft->view"))
		for range 2 {
			settle()
			atDrafts := w.subjectLists("draft:one#view@user:ana") + w.subjectLists("draft:one#view@user:bob") + w.subjectLists("draft:two#view@user:ana")
			if atDrafts != 0 {
				t.Error("checks of drafts read subjects' lists")
			}
			w.compare(w.head, query("note:one#view@user:bob"))
			w.stalled.Store(false)
		}
		if w.subjectLists("note:one#view@user:bob") != 0 {
			t.Error("the new members were not read")
		}
	})
}

func TestASubjectWithManyFreshEditsIsReadFromItsList(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		var rows []string
		for i := range 1000 {
			rows = append(rows, fmt.Sprintf("group:own%d#member@user:ana", i))
		}
		if w.write(testcluster.Touch(rows...)); w.subjectLists(anaViews) != 1 {
			t.Error("a check sorted all the edits")
		}
		if time.Sleep(10 * time.Second); w.subjectLists(anaViews) != 0 {
			t.Error("the list is still read once they have been folded")
		}
	})
}

func TestASubjectInManyGroupsCostsAFewStepsAgainstALongList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.subjectLimit = 100
		w.setSchema("definition user {}\ndefinition group { relation member: user }\ndefinition doc { relation viewer: group#member }")
		var rows []string
		for i := range 2000 {
			rows = append(rows, fmt.Sprintf("doc:plan#viewer@group:shared%d#member", i))
		}
		for i := range 200 {
			rows = append(rows, fmt.Sprintf("group:own%d#member@user:ana", i))
		}
		w.write(testcluster.Touch(rows...))
		time.Sleep(10 * time.Second)
		if got := w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, &w.gets}, query("doc:plan#viewer@user:ana"), 300); got != "no" {
			t.Errorf("the answer is %s", got)
		}
	})
}

func TestWhatHasNoNumberLeftIsOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newLimitedWorld(t, skeleton.Config{MaxBytes: roomy, MaxObjects: 4096})
		w.setSchema(documents)
		w.write(testcluster.Touch("doc:plan#parent@folder:top", "folder:top#viewer@group:staff#member",
			"group:staff#member@group:team#member", "group:team#member@user:ana"))
		var users []string
		for i := range 5000 {
			users = append(users, fmt.Sprint("group:team#member@user:", i))
		}
		w.write(testcluster.Touch(users...))
		settle()
		if w.expect(w.head, anaViews, "yes", true); w.State().Subjects || w.State().Omitted > 0 {
			t.Errorf("with too many users the skeleton is %+v", w.State())
		}
		w.write(testcluster.Touch(folders("many", 2500)...))
		settle()
		w.expect(w.head, anaIsStaff, "yes", true)
		if w.expect(w.head, anaViews, "yes", false); w.State().Omitted != 1 {
			t.Errorf("with too many folders the skeleton is %+v", w.State())
		}
	})
}
