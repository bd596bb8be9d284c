package skeleton_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// A node says that it is healthy once its skeleton is restored, so its checks should be as cheap as before.
func TestARestoredSkeletonHasTheHubsThatItsSearchesHadEarned(t *testing.T) {
	knownbug.Expect(t, "hubs-are-not-saved", "crossed no hub", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const depth = 40
			w := newSavingWorld(t)
			w.openOffice()
			rows := []string{fmt.Sprintf("group:%d#member@user:ana", depth)}
			for level := range depth {
				rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", level, level+1))
			}
			w.write(testcluster.Touch(rows...))
			settle()
			queries := []reference.Query{query("group:0#member@user:ana")}
			w.earnHubs(queries, 1)
			w.write(testcluster.Touch(separateFolders(1000)...)) // That makes a save due.
			time.Sleep(10 * time.Minute)
			w.restart()
			if settle(); !w.State().Restored {
				t.Fatal("the skeleton was not restored")
			}
			if _, counts := w.decide(&w.evaluator, w.View(w.head.Snapshot), &inputs{snapshot: w.head, queries: queries}); counts.Hubs == 0 {
				t.Error("the first search after the start crossed no hub")
			}
		})
	})
}
