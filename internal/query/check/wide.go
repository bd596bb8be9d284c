package check

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
)

// A wide list is kept only if it takes under a part in wideShare of the memory.
const wideShare = 128

// wideLists holds the last few lists that were widened, since each takes milliseconds to make. The log does not edit
// them. Each use brings one up to date, so it lasts while it is used every second or two.
type wideLists [8]atomic.Pointer[wideList]

type wideList struct {
	resident.Reading
	plan     *plan.Plan
	widening list.Widening
}

func (w *wideLists) place(key list.Key) *atomic.Pointer[wideList] { return &w[key.Lo%uint64(len(w))] }

// widenFromMemory gives the task a list that is at least as wide as it wants, and reports whether the node had one.
func (t *task) widenFromMemory(name *list.Name) bool {
	kept := t.engine.wide.place(name.Key()).Load()
	if kept == nil || kept.Key != name.Key() || kept.plan != t.view.Plan || kept.widening < name.Widening || t.view.Revision < kept.From {
		return false
	}
	if t.view.Revision <= kept.Through {
		t.fetched.Widen(kept.List, kept.widening)
		return true
	}
	r, err := t.view.Advance(kept.Reading)
	if err == nil {
		t.widen(r, kept.widening)
	}
	return err == nil
}

// widenFromArrival gives the task a list that lies in a frame.
func (t *task) widenFromArrival(r resident.Reading, widening list.Widening) {
	r.List = slices.Clone(r.List)
	t.widen(r, widening)
}

func (t *task) widen(r resident.Reading, widening list.Widening) {
	t.fetched.Widen(r.List, widening)
	if len(r.List) < t.engine.MemoryBytes/wideShare {
		t.engine.wide.place(r.Key).Store(&wideList{r, t.view.Plan, widening})
	}
}
