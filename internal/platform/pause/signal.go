package pause

import (
	"context"
	"sync"
)

// Signal wakes everyone who waits for some state to change. The zero value is ready.
type Signal struct {
	mu      sync.Mutex // guards changed
	changed chan struct{}
}

// Next returns a channel that the next Notify closes.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Notify wakes all who wait.
func (s *Signal) Notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// Until waits for the condition, which may become true only just before a notify.
func (s *Signal) Until(ctx context.Context, condition func() bool) error {
	for !condition() {
		changed := s.Next()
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
