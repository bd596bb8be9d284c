package prefetch

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// Burst is addresses that are to be prefetched together.
//
// A prefetch holds up the instructions behind it until its address has been translated, which in a large heap is a wait
// for memory too. The processor looks only a few hundred instructions ahead, so prefetches that are scattered through
// other work wait nearly one at a time. Those of a burst all wait together.
//
// On amd64 a burst is prefetched three times: for the first cache, the second, and the first again.
// An AMD processor drops up to a third of a long burst for the first, and at times half of one for the
// second. Each line that is dropped waits for memory alone. journal/dropped-prefetches.md has the figures.
type Burst []uintptr

// Append adds the start of a value to a burst.
func Append[T any](b Burst, p *T) Burst { return append(b, uintptr(unsafe.Pointer(p))) }

// AppendSlice adds the first elements of a slice, up to so many bytes.
func AppendSlice[T any](b Burst, s []T, maxBytes int) Burst {
	if len(s) == 0 {
		return b
	}
	start := uintptr(unsafe.Pointer(unsafe.SliceData(s)))
	end := start + min(uintptr(len(s))*unsafe.Sizeof(s[0]), uintptr(maxBytes))
	for line := start &^ (LineBytes - 1); line < end; line += LineBytes {
		b = append(b, line)
	}
	return b
}

// AppendEnds adds at most LineBytes from the start of a value. No branch depends on whether they cross into another line.
func AppendEnds[T any](b Burst, p *T, sizeBytes int) Burst {
	first := uintptr(unsafe.Pointer(p))
	last := first + uintptr(sizeBytes) - 1
	return append(b, first, last)[:len(b)+1+int((first^last)/LineBytes%2)]
}

// Start prefetches the addresses, and returns the burst emptied.
func (b Burst) Start() Burst {
	if len(b) > 0 {
		each(&b[0], len(b))
	}
	return b[:0]
}

// StartIfFull is Start, once the burst has no room for a kilobyte more. So one on the stack stays there.
func (b Burst) StartIfFull() Burst {
	if cap(b)-len(b) <= 1024/LineBytes {
		return b.Start()
	}
	return b
}

// AppendWhole adds all of a value.
func AppendWhole[T any](b Burst, p *T) Burst {
	return AppendSlice(b, unsafe.Slice(p, 1), int(unsafe.Sizeof(*p)))
}

// Each prefetches some values as a burst.
func Each[T any](all []*T) {
	Burst(unsafe.Slice((*uintptr)(unsafe.Pointer(unsafe.SliceData(all))), len(all))).Start()
}
