package write

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestADeletionKeepsNoMatchsContext(t *testing.T) {
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const rows = 2000
	m, before := matches{limit: rows}, liveBytes()
	for i := range rows {
		stored := tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:ana[padded]", i))
		stored.Context = strings.Repeat("x", tuple.MaxContextBytes)
		page := tuple.NewDecoder(string(tuple.AppendTuple(nil, stored)))
		must.Do(m.add(page.Tuple()))
	}
	if held := liveBytes() - before; held > rows*tuple.MaxContextBytes/4 {
		t.Errorf("%d matches hold %d MiB", len(m.found), held>>20)
	}
	runtime.KeepAlive(&m)
}
