package hugepage

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// The memory is searched every searchInterval, or less often if that would take over a searchShare of the time.
	searchInterval, searchShare = 2 * time.Second, 1000
	// Collapsing takes at most a collapseShare of the time, since whoever touches that page waits for it.
	// Beside checks it takes a busyShare: most new pages then hold only garbage.
	collapseShare, busyShare = 5, 100
	// A page may be split and filled again between two searches, so all are tried again every retryInterval.
	// A kernel that has no huge page to give is left alone for as long.
	retryInterval = 10 * time.Minute
)

// KeepCollapsing turns the process's small pages into huge ones wherever that takes no more memory, until ctx ends.
// Make cannot serve a block of a few megabytes, whose neighbours in the heap have touched the pages at its ends.
func KeepCollapsing(ctx context.Context, busy func() bool) {
	newPages.apply(func() bool { return runtime.GOMAXPROCS(0) == 1 && busy() })
	if !needsAdvice(setting) { // The kernel then does this itself, or the operator wants no huge pages.
		return
	}
	tried, since := map[uintptr]bool{}, time.Now()
	for wait := searchInterval; pause.For(ctx, wait); {
		began := time.Now()
		if began.Sub(since) >= retryInterval {
			tried, since = map[uintptr]bool{}, began
		}
		full := fullPages()
		wait = max(searchInterval, min(searchShare*time.Since(began), 5*searchInterval))
		if !collapseAll(ctx, busy, slices.DeleteFunc(slices.Clone(full), func(page uintptr) bool { return tried[page] })) {
			wait = retryInterval
		}
		clear(tried)
		for _, page := range full {
			tried[page] = true
		}
	}
}

// collapseAll reports false if the kernel is out of huge pages. Other errors are about one page, or come at once.
func collapseAll(ctx context.Context, busy func() bool, pages []uintptr) bool {
	for _, page := range pages {
		var err error
		began := time.Now()
		for ; !newPages.take(func() { err = collapse(page) }); began = time.Now() {
			if !pause.For(ctx, searchInterval) {
				return true
			}
		}
		if errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EBUSY) {
			return false
		}
		took := time.Since(began)
		rest := (collapseShare - 1) * took
		if busy() {
			rest = (busyShare - 1) * took
		}
		if !pause.For(ctx, rest) {
			break
		}
	}
	return true
}

// collapse lifts the ban that back may have left, and leaves one for the same reason.
func collapse(page uintptr) error {
	_ = advise(page, pageBytes, unix.MADV_HUGEPAGE)
	defer func() { _ = advise(page, pageBytes, unix.MADV_NOHUGEPAGE) }()
	return advise(page, pageBytes, unix.MADV_COLLAPSE)
}

// fullPages returns the addresses of the huge pages' worth of private memory that are wholly resident.
func fullPages() (pages []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := self.ProcMaps() // Without them there is nothing to do.
	resident := make([]byte, pageBytes/unix.Getpagesize())
	var spell pace.Spell
	for _, m := range mappings {
		if m.Inode != 0 || !m.Perms.Private || !m.Perms.Write {
			continue
		}
		for page := (m.StartAddr + pageBytes - 1) / pageBytes * pageBytes; page+pageBytes <= m.EndAddr; page += pageBytes {
			spell.Step()
			_, _, failure := unix.Syscall(unix.SYS_MINCORE, page, pageBytes, uintptr(unsafe.Pointer(&resident[0])))
			if failure == 0 && bytes.IndexByte(resident, 0) < 0 {
				pages = append(pages, page)
			}
		}
	}
	return pages
}
