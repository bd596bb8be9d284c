package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageBytes = 2 << 20

// back puts a block of zeros on huge pages, which may take in some of its neighbours in the heap. It needs Linux 6.1.
//
// It leaves no advice on the range, since none can be withdrawn. MADV_HUGEPAGE would have the kernel fill the range
// again after the collector had given it back, and MADV_NOHUGEPAGE would deny huge pages to whatever came to lie there.
func back(zeros []byte) {
	// The kernel passes over a huge page of which nothing has been touched.
	for i := 0; i < len(zeros); i += pageBytes {
		zeros[i] = 0
	}
	zeros[len(zeros)-1] = 0
	start := uintptr(unsafe.Pointer(unsafe.SliceData(zeros)))
	first, end := start/pageBytes*pageBytes, (start+uintptr(len(zeros))+pageBytes-1)/pageBytes*pageBytes
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_COLLAPSE) // Small pages are only slower.
}
