package mesh

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// errand is what a connection wants the processor for.
type errand int

const (
	// finishing a handshake comes first, so that the work of beginning it is not lost.
	finishing errand = iota
	// calling is taking the calls that one read has brought, or writing one frame back.
	calling
	// beginning a handshake goes to the newest caller. In a long line the oldest are about to give
	// up, so serving them first would complete no handshake at all.
	beginning
	errands
)

// callsPerHandshake gives the two about the same time, while both wait.
const callsPerHandshake = 16

// turns lets a crowd of peers at the processor one at a time.
//
// Go runs whatever is ready in order of arrival. So when a thousand peers call at once, a heartbeat
// waits for all of their handshakes and calls, and each of those for all the others. Here they wait
// without being ready, and a turn begins only once the goroutines that were ready have run. Work
// that takes no turns thus waits for about one, however large the crowd. See journal/search-storms.md.
type turns struct {
	mu    sync.Mutex // guards the rest
	taken bool
	// lines are in order of arrival, and empty unless the turn is taken.
	lines [errands][]chan struct{}
	// calls counts the turns for calling since the last for beginning.
	calls int
}

// take waits for a turn. Unless it fails, the caller must pass that on before it waits for anything.
func (t *turns) take(ctx context.Context, what errand) error {
	if given := t.join(what); given != nil {
		select {
		case <-given:
		case <-ctx.Done():
			if !t.leave(what, given) {
				t.pass()
			}
			return context.Cause(ctx)
		}
	}
	runtime.Gosched()
	return nil
}

// join returns a channel that is closed when the turn is given, or nil if it was free.
func (t *turns) join(what errand) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.taken {
		t.taken = true
		return nil
	}
	given := make(chan struct{})
	t.lines[what] = append(t.lines[what], given)
	return given
}

// leave reports false if the turn has been given meanwhile.
func (t *turns) leave(what errand, given chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.lines[what], given)
	if i >= 0 {
		t.lines[what] = slices.Delete(t.lines[what], i, i+1)
	}
	return i >= 0
}

// pass ends a turn.
func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	giveFirst := func(what errand) {
		close(t.lines[what][0])
		t.lines[what] = t.lines[what][1:]
	}
	switch newest := len(t.lines[beginning]) - 1; {
	case len(t.lines[finishing]) > 0:
		giveFirst(finishing)
	case len(t.lines[calling]) > 0 && (newest < 0 || t.calls < callsPerHandshake):
		giveFirst(calling)
		t.calls++
	case newest >= 0:
		close(t.lines[beginning][newest])
		t.lines[beginning], t.calls = t.lines[beginning][:newest], 0
	default:
		t.taken = false
	}
}
