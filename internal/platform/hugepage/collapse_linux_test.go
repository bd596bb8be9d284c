package hugepage

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyAPageThatIsWhollyResidentIsCollapsed(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 3*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	pages := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%pageBytes:][:2*pageBytes]
	first := uintptr(unsafe.Pointer(&pages[0]))
	copy(pages, bytes.Repeat([]byte{7}, len(pages)))
	if err := unix.Madvise(pages[len(pages)-unix.Getpagesize():], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if full := fullPages(); !slices.Contains(full, first) || slices.Contains(full, first+pageBytes) {
		t.Fatalf("the full pages are %x, want %x among them and not the next", full, first)
	}

	if err := collapse(first); err != nil {
		t.Skip("the kernel gives no huge page:", err)
	}
	if bytes.Count(pages[:pageBytes], []byte{7}) != pageBytes {
		t.Error("the page's bytes have changed")
	}
	if err := unix.Madvise(pages[:pageBytes], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	pages[0] = 1
	if slices.Contains(fullPages(), first) {
		t.Error("one write has filled a page that was given back")
	}
}
