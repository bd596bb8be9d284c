package hugepage

import (
	"os"
	"regexp"
	"runtime"
	"testing"
)

func TestNoRangeIsBannedWhereHugePagesNeedNoAdvice(t *testing.T) {
	advised := func() int {
		maps, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Skip(err)
		}
		return len(regexp.MustCompile(`(?m)^VmFlags:.* (hg|nh)\b`).FindAll(maps, -1))
	}
	before := advised()
	block := make([]byte, 4*pageBytes)
	backUnder([]byte("[always] madvise never"), block)
	if after := advised(); after > before {
		t.Errorf("%d ranges had advice, and now %d have", before, after)
	}
	runtime.KeepAlive(block)
}
