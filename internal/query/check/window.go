package check

import "quillhouse.example/pemba/internal/query/batch"

// A window starts small, since each costly check holds memory. One that ends after a single round costs little but
// its wait for a peer, so it makes room for windowGain more, and later ones share their round trips.
const firstWindow, maxWindow, windowGain = 128, 512, 6

// window decides how many checks of one call are under way at once.
//
// Invariant: ended <= started <= total, and started - ended <= size <= maxWindow.
type window struct{ ended, started, total, size int }

func newWindow(total int) window { return window{total: total, size: firstWindow} }

func (w *window) isDone() bool { return w.ended == w.total }

// advance returns the range of checks to start now. It waits until half of the window is free, and then starts whole batches.
func (w *window) advance() (from, to int) {
	from = w.started
	if free := w.size - (w.started - w.ended); free >= w.size/2 {
		w.started = min(w.started+free/batch.Size*batch.Size, w.total)
	}
	return from, w.started
}

// end notes that a check has ended after so many rounds.
func (w *window) end(rounds int) {
	if w.ended++; rounds == 1 {
		w.size = min(w.size+windowGain, maxWindow)
	}
}
