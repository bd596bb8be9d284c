package resident

import (
	"runtime"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
)

func TestOneChangeOfALongListCostsLittleMemory(t *testing.T) {
	knownbug.Expect(t, "hot-expiring-list-edits-are-dear", "took memory for all of", func(t *testing.T) {
		f := follow(t)
		long := f.longList(10_000)
		changed := f.write("group:all#member@group:new#member", false)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must.Get(changed.Advance(long))
		runtime.ReadMemStats(&after)
		if tookBytes := int(after.TotalAlloc - before.TotalAlloc); tookBytes > len(long.List)/2 {
			t.Errorf("one change took memory for all of a list: %d bytes for %d", tookBytes, len(long.List))
		}
	})
}
