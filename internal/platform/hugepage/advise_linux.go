package hugepage

import (
	"bytes"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setting is the kernel's policy, such as "always [madvise] never". It is empty if the kernel has no huge pages.
var setting, _ = os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")

func needsAdvice(setting []byte) bool { return bytes.Contains(setting, []byte("[madvise]")) }

func advise(start, sizeBytes, advice uintptr) error {
	if _, _, failure := unix.Syscall(unix.SYS_MADVISE, start, sizeBytes, advice); failure != 0 {
		return failure
	}
	return nil
}

func back(zeros []byte, pace func()) { backUnder(setting, zeros, pace) }

// backUnder faults a block of zeros in as huge pages, which may take in some of its neighbours in the heap.
//
// Advice cannot be withdrawn, only reversed. If MADV_HUGEPAGE stood, the kernel would fill the range again after the
// collector had given it back, and MADV_NOHUGEPAGE bans huge pages from then on. So both are given only where huge
// pages need advice, and the ban therefore changes nothing.
func backUnder(setting, zeros []byte, pace func()) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(zeros)))
	if needsAdvice(setting) {
		first, end := start/pageBytes*pageBytes, (start+uintptr(len(zeros))+pageBytes-1)/pageBytes*pageBytes
		_ = advise(first, end-first, unix.MADV_HUGEPAGE) // It is only advice.
		defer func() { _ = advise(first, end-first, unix.MADV_NOHUGEPAGE) }()
	} else if !bytes.Contains(setting, []byte("[always]")) {
		return
	}
	inside := zeros[min(-start%pageBytes, uintptr(len(zeros))):]
	newPages.take(func() { zeros[0] = 0 })
	for page := range slices.Chunk(inside, pageBytes) {
		pace()
		newPages.take(func() {
			if len(page) == pageBytes {
				_ = unix.Madvise(page, unix.MADV_DONTNEED) // Small pages would stay small.
			}
			page[0] = 0
		})
	}
}
