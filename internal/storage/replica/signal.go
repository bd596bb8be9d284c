package replica

import (
	"context"
	"sync"
)

// signal wakes everyone who waits for some state to change. The zero value is ready.
type signal struct {
	mu      sync.Mutex // guards changed
	changed chan struct{}
}

// next returns a channel that the next notify closes.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// until waits for the condition, which may become true only just before a notify.
func (s *signal) until(ctx context.Context, condition func() bool) error {
	for !condition() {
		changed := s.next()
		if condition() {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
