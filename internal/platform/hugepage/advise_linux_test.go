package hugepage

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only the block's own mappings count, since the race detector and new threads give advice on theirs.
func TestNoRangeIsBannedWhereHugePagesNeedNoAdvice(t *testing.T) {
	// Other tests leave advice on the heap.
	block, err := unix.Mmap(-1, 0, 4*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(block) }()
	backUnder([]byte("[always] madvise never"), block, func() {})

	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	first, covered := uint64(uintptr(unsafe.Pointer(&block[0]))), false
	advice := regexp.MustCompile(` (hg|nh)\b`)
	for _, m := range regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllStringSubmatch(string(maps), -1) {
		start, _ := strconv.ParseUint(m[1], 16, 64)
		end, _ := strconv.ParseUint(m[2], 16, 64)
		if start < first+uint64(len(block)) && first < end {
			if covered = true; advice.MatchString(m[3]) {
				t.Errorf("the range %s-%s has advice:%s", m[1], m[2], m[3])
			}
		}
	}
	if !covered {
		t.Error("no mapping holds the block")
	}
}
