package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageBytes = 2 << 20

// back faults a block of zeros in as huge pages, which may take in some of its neighbours in the heap.
//
// The advice is then withdrawn, which splits no page. If it stood, the kernel would fill the range again after
// the collector had given it back, and the process would outgrow a limit that the collector thinks it keeps to.
func back(zeros []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(zeros)))
	first, end := start/pageBytes*pageBytes, (start+uintptr(len(zeros))+pageBytes-1)/pageBytes*pageBytes
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE); errno != 0 {
		return
	}
	inside := zeros[min(-start%pageBytes, uintptr(len(zeros))):]
	_ = unix.Madvise(inside[:len(inside)/pageBytes*pageBytes], unix.MADV_DONTNEED) // Small pages would stay small.
	zeros[0] = 0
	for i := 0; i < len(inside); i += pageBytes {
		inside[i] = 0
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_NOHUGEPAGE) // It is only advice.
}
