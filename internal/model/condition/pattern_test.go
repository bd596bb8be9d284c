package condition_test

import (
	"runtime"
	"strings"
	"testing"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestCompiledPatternsAreKeptWithinALimit(t *testing.T) {
	for name, expression := range map[string]string{
		"repetitions": numbered("s.matches('(?:"+strings.Repeat("a", 90)+"%d){1000}') || ", 16),
		"classes":     numbered(`s.matches(r'^\pL{900}%d$') || `, 12),
	} {
		caveat, before := compile(t, "s string", expression+"s.matches('^b$')"), liveBytes()
		if outcome, err := caveat.Eval("", map[string]any{"s": "b"}); err != nil || !outcome.Holds {
			t.Fatalf("%s gave %v, %v", name, outcome, err)
		}
		if kept := liveBytes() - before; kept > 32<<20 {
			t.Errorf("%s kept %d bytes", name, kept)
		}
		runtime.KeepAlive(caveat)
	}
}
