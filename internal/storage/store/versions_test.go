package store

import (
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

const overwrites, overwrittenBytes = 400, 16 << 10

// gatherOverwritten writes one row again and again with a large context, and takes its versions as
// a merge does. It returns the memory that those keep alive.
func gatherOverwritten(t *testing.T) (heldBytes int) {
	s := must.Get(Open(Config{FS: vfs.NewMem(), Dir: "data"}))
	defer func() { must.Do(s.Close()) }()
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	must.Do(s.Apply([]change.Record{
		{Revision: 1, Body: change.Body{Kind: change.Genesis, Cluster: new(ident.Cluster)}},
		{Revision: 2, Body: change.Body{Kind: change.Schema, Text: "caveat listed(text string) { text != '' }\ndefinition user {}\ndefinition doc { relation viewer: user with listed }"}},
	}))
	share := tuple.Update{Tuple: tuple.MustParse("doc:plan#viewer@user:ana")}
	letter := func(revision tuple.Revision) string { return string(rune('a' + revision%26)) }
	for revision := tuple.Revision(3); revision < 3+overwrites; revision++ {
		share.Caveat, share.Context = "listed", strings.Repeat(letter(revision), overwrittenBytes)
		must.Do(s.Apply([]change.Record{{Revision: revision, Body: change.Body{Kind: change.Write, Updates: []tuple.Update{share}}}}))
	}
	c := must.Get(s.open(selection{at: s.Applied(), slots: &allSlots, delta: true}))
	defer func() { must.Do(c.close()) }()
	c.seek(rowsStart)
	var before, after runtime.MemStats
	c.first(nil) // That reads the slot's rows.
	runtime.GC()
	runtime.GC() // Pools are emptied by the second.
	runtime.ReadMemStats(&before)
	found, _ := c.gatherSome(historyBatchBytes)
	runtime.GC()
	if runtime.ReadMemStats(&after); !found {
		t.Fatal("the row has no version")
	}
	for _, v := range c.versions {
		if strings.Count(string(v.Value), letter(v.Revision)) < overwrittenBytes {
			t.Fatalf("the version of revision %d has another's context", v.Revision)
		}
	}
	return int(after.HeapAlloc - before.HeapAlloc)
}

func TestAMergeHoldsEachVersionOfARowOnce(t *testing.T) {
	if heldBytes := gatherOverwritten(t); heldBytes > overwrites*overwrittenBytes*2 {
		t.Errorf("it holds %d KiB for versions of %d", heldBytes>>10, overwrites*overwrittenBytes>>10)
	}
}

func TestAMergeHoldsFewOfARowsUnmergedVersionsAtOnce(t *testing.T) {
	knownbug.Expect(t, "overwritten-contexts-pass-limit", "at once", func(t *testing.T) {
		if heldBytes := gatherOverwritten(t); heldBytes > overwrites*overwrittenBytes/2 {
			t.Errorf("it holds %d KiB at once", heldBytes>>10)
		}
	})
}
