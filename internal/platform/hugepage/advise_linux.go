package hugepage

import "golang.org/x/sys/unix"

const pageBytes = 2 << 20

// advise covers the whole huge pages that a block touches. Its neighbours in the heap lose nothing by that.
func advise(start, size uintptr) {
	first, end := start/pageBytes*pageBytes, (start+size+pageBytes-1)/pageBytes*pageBytes
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE) // It is only advice.
}
