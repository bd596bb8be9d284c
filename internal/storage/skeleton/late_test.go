package skeleton_test

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/query/eval"
)

// The climb that narrows the document's groups leaves out the folder, which has no number until the condition is evaluated.
func TestAPassFindsABanOnAnObjectThatIsNumberedWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.stop()
		w.subjectRoom.Store(0)
		w.start()
		w.setSchema(`caveat is_set(flag bool) { flag }
definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation viewer: user | group#member
	relation banned: user | folder#blocked
	permission blocked = banned + nil
	permission view = viewer - blocked
}
definition doc {
	relation viewer: group#member
	relation guest: user with is_set
	relation parent: folder
	permission view = viewer + guest + parent->view
}`)
		settle()
		rows := []string{"folder:f#viewer@user:eve", "folder:f#banned@user:eve", "doc:d#parent@folder:f", "doc:d#guest@user:eve[is_set]"}
		for i := range 100 {
			rows = append(rows, fmt.Sprintf("doc:d#viewer@group:%d#member", i))
		}
		at, q := w.write(testcluster.Touch(rows...)), query("doc:d#view@user:eve")
		q.Context = map[string]any{"flag": false}
		view, folder := w.View(at.Snapshot), w.cluster.Of(query(rows[0]).Resource)
		if view.Find(folder) != 0 {
			t.Fatal("the folder has a number already")
		}
		share := func() error {
			w.write(testcluster.Touch("folder:f#viewer@group:0#member"))
			return nil
		}
		got := answerOf(w.pass.Run(w.resolve(at, q), graphOf(source{at, &w.gets}, view), new(eval.Fetched), eval.Effort{Steps: math.MaxInt32, Pause: share}))
		if got != "no" || view.Find(folder) == 0 || w.pass.Searches().Narrowings == 0 {
			t.Errorf("the answer is %s after %+v, and the folder's number is %d", got, w.pass.Searches(), view.Find(folder))
		}
	})
}
