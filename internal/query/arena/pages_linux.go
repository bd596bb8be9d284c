package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// useHugePages asks for a chunk that is still all zeros to be backed by huge pages, which spare most
// lookups a walk of the page tables. Any small pages behind it are given up first. It is only advice.
func useHugePages(zeros []byte) {
	zeros = zeros[-uintptr(unsafe.Pointer(unsafe.SliceData(zeros)))%hugePageBytes:]
	zeros = zeros[:len(zeros)/hugePageBytes*hugePageBytes]
	if unix.Madvise(zeros, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(zeros, unix.MADV_DONTNEED)
	}
}
