package skeleton_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

const bobIsStaff = "group:staff#member@user:bob"

func TestASchemaThatNeedsOtherLinksLeavesTheRestInUse(t *testing.T) {
	for name, next := range map[string]string{
		"an arrow":      strings.Replace(documents, "viewer + parent->view", "(viewer + parent->view) - barred", 1),
		"upward links":  documents + "\ndefinition page { relation reader: folder#view }",
		"new relations": strings.Replace(documents, "permission view = viewer +", manyRelations(20)+" viewer +", 1),
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, roomy, func(w *world) {
				w.write(testcluster.Touch("folder:top#barred@group:out#member", "group:out#member@user:bob"))
				fills := w.fills.Load()
				w.stalled.Store(true)
				w.setSchema(next)
				for range 5 { // The owners are slow, and writes go on.
					w.expect(w.write(testcluster.Touch("group:team#member@group:out#member")), bobIsStaff, "yes", true)
					w.compare(w.head, query("doc:plan#view@user:bob"))
					w.expect(w.write(testcluster.Delete("group:team#member@group:out#member")), bobIsStaff, "no", true)
					settle()
				}
				w.broken.Store(true)
				w.stalled.Store(false)
				settle()
				w.expect(w.write(testcluster.Touch("group:team#member@group:out#member")), bobIsStaff, "yes", true)
				w.broken.Store(false)
				time.Sleep(20 * time.Second)
				w.expect(w.head, anaViews, "yes", true)
				w.compare(w.head, query("doc:plan#view@user:bob"))
				w.expect(w.write(testcluster.Delete("group:team#member@group:out#member")), bobIsStaff, "no", true)
				// New relations have no relationships yet, so they need only lanes.
				if read := w.fills.Load() > fills; read == (name == "new relations") {
					t.Errorf("links were read: %v", read)
				}
			})
		})
	}
}

// manyRelations declares relations of groups, and begins a permission that has them all.
func manyRelations(count int) string {
	declared, body := "", "permission view ="
	for i := range count {
		declared, body = declared+fmt.Sprintf("relation role%d: group#member\n", i), body+fmt.Sprintf(" role%d +", i)
	}
	return declared + body
}

func TestASkeletonWithNoRoomForItsSuccessorIsFilledAfresh(t *testing.T) {
	sizeBytes := 0
	inOffice(t, roomy, func(w *world) { sizeBytes = w.State().Bytes })
	inOffice(t, sizeBytes*7/4, func(w *world) {
		w.setSchema(strings.Replace(documents, "viewer + parent->view", "(viewer + parent->view) - barred", 1))
		settle()
		if w.expect(w.head, anaViews, "yes", true); w.State().Omitted != 0 {
			t.Error("a type is left out")
		}
	})
}

func TestASlowImportLeavesTheRestInUse(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		rows, touched := testcluster.Touch("folder:other#parent@folder:top"), list.NewInnerTouched(w.head.Plan, &w.cluster)
		for key, i := rows[0].Key, 0; i < 300_000; i++ { // Too many to name.
			key.Resource.ID = fmt.Sprint(i)
			touched.Add(key)
		}
		w.stalled.Store(true)
		w.imports.Store(w.head.Revision+1, rows)
		w.commit(change.Body{Kind: change.Import, Data: store.Load{Parts: make([]store.ImportID, 1), Touched: touched.Encode()}.RecordData()}, rows, nil)
		time.Sleep(10 * time.Second)
		if view := w.View(w.head.Snapshot); !view.Searches(w.head.Plan.Type("group").Relation("member")) {
			t.Error("groups are walked")
		}
		w.expect(w.head, anaViews, "yes", false)
		w.stalled.Store(false)
		settle()
		w.expect(w.head, anaViews, "yes", true)
	})
}

func TestAKindStaysInUseWhileItsImportIsRead(t *testing.T) {
	knownbug.Expect(t, "skeleton-dropped", "groups are walked", func(t *testing.T) {
		inOffice(t, roomy, func(w *world) {
			w.stalled.Store(true)
			w.importOnly(testcluster.Touch("group:other#member@group:new#member"))
			time.Sleep(10 * time.Second)
			if view := w.View(w.head.Snapshot); !view.Searches(w.head.Plan.Type("group").Relation("member")) {
				t.Error("groups are walked")
			}
		})
	})
}

func TestRandomCasesMatchTheReferenceWhileLinksAreLacking(t *testing.T) {
	searches := 0
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, roomy)
			w.stalled.Store(true)
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second})
			for i, step := range c.Steps {
				if step.Schema != nil {
					w.setSchema(step.Schema.Text)
				} else {
					w.write(step.Updates)
				}
				w.stalled.Store(i != 0 && i != len(c.Steps)-1)
				settle()
				before := w.pass.Searches().Searches
				for _, q := range c.Queries {
					if w.head.Schema.CheckQuery(q.Resource.Type, q.Permission, q.Subject.Type, q.Subject.Relation) == nil {
						w.compare(w.head, q)
					}
				}
				if w.State().Reading {
					searches += w.pass.Searches().Searches - before
				}
			}
		})
	}
	if searches < 100 {
		t.Errorf("only %d searches met a skeleton that lacked links", searches)
	}
}

func TestASuccessorTakesOverOnlyWithItsSubjects(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		first := w.Numbering()
		w.stallSubjects.Store(true)
		w.Retire()
		if time.Sleep(time.Minute); w.subjectLists(anaViews) != 0 {
			t.Error("checks need their subjects' lists while the successor reads those")
		}
		w.stallSubjects.Store(false)
		if settle(); w.subjectLists(anaViews) != 0 || w.Numbering() == first {
			t.Error("the successor has not taken over, or lacks subjects")
		}
	})
}
