package skeleton_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

const roomy = 1 << 30

func TestRandomCasesMatchTheReference(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(75) {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, roomy), rand.New(rand.NewPCG(seed, 0))
			c := randomcase.Generate(seed, randomcase.Options{
				Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second, FailingConditions: seed%3 == 0, Acyclic: seed%4 == 1,
			})
			if seed%5 == 4 {
				w.subjectLimit = 1
			}
			var recent []*snapshot
			for _, step := range c.Steps {
				w.stalled.Store(seed%2 == 1 && random.IntN(2) == 0) // So that reads overlap later steps.
				switch {
				case step.Schema != nil:
					w.setSchema(step.Schema.Text)
				case random.IntN(3) == 0:
					w.importRows(step.Updates)
				default:
					w.write(step.Updates)
				}
				if random.IntN(6) == 0 {
					w.Reset(w.head.Snapshot)
				}
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				synctest.Wait()
				if state := w.State(); state.Filling && state.Relationships > 0 {
					paths[fmt.Sprint("served during a read, of an import: ", state.Behind)]++
				}
				recent = append(recent[max(0, len(recent)-2):], w.head)
				for _, at := range recent {
					var queries []reference.Query
					var truths []string
					for _, q := range c.Queries {
						if at.Schema.CheckQuery(q.Resource.Type, q.Permission, q.Subject.Type, q.Subject.Relation) != nil {
							continue
						}
						w.compareSubjectList(at, q.Subject.Object, paths)
						before := w.pass.Searches()
						answer := w.compare(at, q)
						queries, truths = append(queries, q), append(truths, answer)
						after := w.pass.Searches()
						paths[fmt.Sprint("searched ", answer[:2], " at the head ", at == w.head)] += after.Searches - before.Searches
						paths["guided "+answer[:2]] += after.Guides - before.Guides
						paths["left ways "+answer[:2]] += after.Ways - before.Ways
					}
					w.holdBatchTo(truths, at, queries, paths)
				}
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "answer ", "gates", "conditions")
	if paths["entries of subjects' lists"] == 0 {
		t.Error("the skeleton gave no subject's list")
	}
	if paths["served during a read, of an import: true"] == 0 || paths["served during a read, of an import: false"] == 0 {
		t.Errorf("no check overlapped a read in %v", paths)
	}
	for _, answer := range []string{"ye", "no", "co"} {
		for _, form := range []string{"searched %s at the head true", "searched %s at the head false", "guided %s", "left ways %s"} {
			if path := fmt.Sprintf(form, answer); paths[path] == 0 {
				t.Errorf("%q never came up in %v", path, paths)
			}
		}
	}
}

const documents = `definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | group#member
	relation barred: group#member
	permission view = viewer + parent->view
}
definition doc {
	relation parent: folder
	permission view = parent->view
}`

const anaViews = "doc:plan#view@user:ana"

// inOffice starts a world in which Ana may view the plan, through two folders and two groups.
func inOffice(t *testing.T, maxBytes int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, maxBytes)
		w.openOffice()
		test(w)
	})
}

func (w *world) openOffice() {
	w.setSchema(documents)
	w.write(testcluster.Touch("doc:plan#parent@folder:low", "folder:low#parent@folder:top", "folder:top#viewer@group:staff#member",
		"group:staff#member@group:team#member", "group:team#member@user:ana"))
	synctest.Wait()
}

func settle() {
	time.Sleep(2 * time.Second)
	synctest.Wait()
}

func TestWritesWaitInABacklogWhileTheSkeletonIsInTransit(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.stalled.Store(true)
		w.Reset(w.head.Snapshot)
		synctest.Wait()
		before := w.head
		revoked := w.write(testcluster.Delete("group:staff#member@group:team#member"))
		w.expect(before, anaViews, "yes", false)
		if w.expect(revoked, anaViews, "no", false); !w.State().Filling {
			t.Error("the keeper does not say that it is filling")
		}
		w.stalled.Store(false)
		settle()
		w.expect(before, anaViews, "yes", true)
		w.expect(revoked, anaViews, "no", true)
	})
}

func TestAFailedTransferIsTriedAgain(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.broken.Store(true)
		w.Reset(w.head.Snapshot)
		if settle(); !w.State().Filling {
			t.Error("a node stops holding back at the first refusal")
		}
		time.Sleep(3 * time.Second)
		if w.expect(w.write(testcluster.Delete("folder:low#parent@folder:top")), anaViews, "no", false); w.State().Filling {
			t.Error("a node that cannot get the skeleton still holds back for it")
		}
		w.broken.Store(false)
		settle()
		w.expect(w.head, anaViews, "no", true)
	})
}

func TestTheSkeletonStaysBeforeAnImportUntilItHasItsRows(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		before, fills := w.write(testcluster.Delete("group:staff#member@group:team#member")), w.fills.Load()
		w.stalled.Store(true)
		imported := w.importRows(testcluster.Touch("group:staff#member@group:new#member", "group:new#member@group:team#member"))
		revoked := w.write(testcluster.Delete("group:new#member@group:team#member"))
		synctest.Wait()
		if w.Newest() != before.Snapshot || !w.State().Behind {
			t.Errorf("the skeleton is at %d, and %+v", w.Newest().Revision, w.State())
		}
		w.expect(before, anaViews, "no", true)
		w.expect(imported, anaViews, "yes", false)
		w.stalled.Store(false)
		settle()
		for at, answer := range map[*snapshot]string{before: "no", imported: "yes", revoked: "no"} {
			w.expect(at, anaViews, answer, true)
		}
		if w.fills.Load() != fills {
			t.Error("an import cost the whole skeleton")
		}
	})
}

func TestAwaitEndsWithTheImportOrTheContext(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.stalled.Store(true)
		imported := w.importRows(testcluster.Touch("group:staff#member@group:new#member"))
		brief, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		if w.Await(brief, imported.Snapshot) != (skeleton.View{}) {
			t.Error("there is a view before the import's rows have come")
		}
		time.AfterFunc(time.Second, func() { w.stalled.Store(false) })
		if view := w.Await(w.Context(), imported.Snapshot); view == (skeleton.View{}) || view != w.View(imported.Snapshot) {
			t.Error("there is no view once they have")
		}
	})
}

const anaIsStaff = "group:staff#member@user:ana"

// importOnly imports rows under a record that names their kinds.
func (w *world) importOnly(updates []tuple.Update) *snapshot {
	touched := list.NewTouched(w.head.Plan, &w.cluster)
	for _, u := range updates {
		touched.Add(u.Key)
	}
	w.imports.Store(w.head.Revision+1, updates)
	return w.commit(change.Body{Kind: change.Import, Data: store.Load{Parts: make([]store.ImportID, 1), Touched: touched.Encode()}.RecordData()}, updates, nil)
}

func TestAnImportThatIsSlowToReadCostsOnlyItsOwnKinds(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		fills := w.fills.Load()
		w.stalled.Store(true)
		w.write(testcluster.Delete("folder:top#viewer@group:staff#member"))
		w.importOnly(testcluster.Touch("folder:top#viewer@group:staff#member", "folder:low#viewer@group:guests#member"))
		w.write(testcluster.Touch("group:guests#member@user:bob"))
		w.write(testcluster.Delete("folder:low#viewer@group:guests#member"))
		time.Sleep(time.Minute)
		w.expect(w.head, anaIsStaff, "yes", true)
		w.expect(w.head, anaViews, "yes", false)
		w.stalled.Store(false)
		settle()
		w.expect(w.head, anaViews, "yes", true)
		if w.expect(w.head, "doc:plan#view@user:bob", "no", true); w.fills.Load() != fills {
			t.Error("more than the import was read")
		}
	})
}

func TestImportsThatCannotBeReadLeaveTheRestServingBesideASuccessor(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		fills := w.fills.Load()
		w.broken.Store(true)
		w.importOnly(testcluster.Touch("folder:top#viewer@group:guests#member"))
		for range 20 {
			time.Sleep(time.Second)
			w.expect(w.write(testcluster.Touch("group:guests#member@user:bob")), anaIsStaff, "yes", true)
		}
		w.broken.Store(false)
		settle()
		if w.expect(w.head, "doc:plan#view@user:bob", "yes", true); w.fills.Load() == fills {
			t.Error("there was no successor")
		}
	})
}

func TestAChangeOfSchemaCostsOnlyTheLinksThatItAdds(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.write(testcluster.Touch("folder:top#barred@group:team#member"))
		fills := w.fills.Load()
		guests := strings.Replace(documents, "permission view = viewer +", "relation guest: group#member\npermission view = guest + viewer +", 1)
		w.setSchema("definition agent {}\n" + guests)
		w.expect(w.write(testcluster.Touch("folder:top#guest@group:out#member", "group:out#member@user:bob")), "doc:plan#view@user:bob", "yes", true)
		w.write(testcluster.Delete("folder:top#guest@group:out#member"))
		if w.expect(w.setSchema(documents), "doc:plan#view@user:bob", "no", true); w.fills.Load() != fills {
			t.Error("adding and dropping a relation cost a read")
		}

		w.stalled.Store(true)
		const draft = "\ndefinition draft { relation parent: draft\nrelation owner: user\n%s }"
		w.setSchema(documents + fmt.Sprintf(draft, ""))
		w.expect(w.setSchema(documents+fmt.Sprintf(draft, "permission view = owner + parent->view")), anaViews, "yes", true)

		barring := w.setSchema(strings.Replace(documents, "viewer + parent->view", "(viewer + parent->view) - barred", 1))
		w.expect(barring, anaViews, "no", false)
		w.expect(barring, anaIsStaff, "yes", true)
		// A removal must outlast the read, however long that takes.
		w.write(testcluster.Delete("folder:top#barred@group:team#member"))
		time.Sleep(time.Minute)
		w.stalled.Store(false)
		settle()
		w.expect(w.head, anaViews, "yes", true)
		if w.expect(w.write(testcluster.Touch("folder:low#barred@group:team#member")), anaViews, "no", true); w.fills.Load() != fills+2 {
			t.Errorf("%d types were read, and only drafts and folders had to be", w.fills.Load()-fills)
		}
	})
}

func TestASkeletonWithNoLaneLeftServesUntilItsSuccessorIsRead(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		var relations, names string
		for i := range 200 {
			relations, names = relations+fmt.Sprintf("relation guest_%d: group#member\n", i), names+fmt.Sprintf("guest_%d + ", i)
		}
		w.stalled.Store(true)
		w.setSchema(strings.Replace(documents, "permission view = viewer", relations+"permission view = "+names+"viewer", 1))
		w.write(testcluster.Touch("folder:top#guest_199@group:out#member", "group:out#member@user:bob"))
		settle()
		w.expect(w.head, anaIsStaff, "yes", true)
		w.expect(w.head, "doc:plan#view@user:bob", "yes", false)
		w.stalled.Store(false)
		settle()
		w.expect(w.head, "doc:plan#view@user:bob", "yes", true)
	})
}

func TestASchemaThatWantsMoreThanFitsLeavesTheRestServing(t *testing.T) {
	inOffice(t, 256<<10, func(w *world) {
		const drafts = documents + "\ndefinition draft { relation parent: draft\nrelation owner: user\n%s }"
		w.setSchema(fmt.Sprintf(drafts, ""))
		rows := []string{"draft:top#owner@user:ana"}
		for i := range 20_000 {
			rows = append(rows, fmt.Sprintf("draft:%d#parent@draft:top", i))
		}
		w.importRows(testcluster.Touch(rows...))
		w.setSchema(fmt.Sprintf(drafts, "permission view = owner + parent->view"))
		settle()
		w.expect(w.head, "draft:7#view@user:ana", "yes", false)
		if w.expect(w.head, anaViews, "yes", true); w.State().Omitted != 1 {
			t.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestAnOldSnapshotIsReadFromLists(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		granted := w.head
		w.write(testcluster.Delete("folder:top#viewer@group:staff#member"))
		w.expect(granted, anaViews, "yes", true)
		view := w.View(granted.Snapshot)
		time.Sleep(10 * time.Second)
		w.expect(granted, anaViews, "yes", false)
		if w.expect(w.head, anaViews, "no", true); view.Exact() || w.State().Relationships != 2 {
			t.Errorf("an old view is exact: %v, in a skeleton of %+v", view.Exact(), w.State())
		}
	})
}

func TestNestingComesFirstInASmallBudget(t *testing.T) {
	inOffice(t, 256<<10, func(w *world) {
		var folders []string
		for i := range 20_000 {
			folders = append(folders, fmt.Sprintf("folder:%d#parent@folder:top", i))
		}
		w.importRows(testcluster.Touch(folders...))
		settle()
		w.expect(w.head, anaViews, "yes", false)
		w.expect(w.head, "group:staff#member@user:ana", "yes", true)
		if state := w.State(); state.Omitted != 1 || state.Bytes > 256<<10 {
			t.Errorf("the skeleton is %+v", state)
		}
	})
}
