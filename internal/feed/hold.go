package feed

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/pause"
	"quillhouse.example/pemba/internal/voter"
)

const (
	// spreadTime covers a record's way from a voter, down the tree, into a node's memory.
	spreadTime = pushGap + 12*time.Millisecond
	// maxHold keeps one very distant region from slowing every write much.
	maxHold         = 150 * time.Millisecond
	measureInterval = 500 * time.Millisecond
)

// holdAcknowledgement waits until the nodes of the farthest healthy region should have a record that
// this voter has just learned of, so that a check with its token waits nowhere. Only speed depends on it.
func (s *Server) holdAcknowledgement(ctx context.Context) {
	hold := time.Duration(s.hold.Load())
	if hold == 0 {
		return
	}
	// Holds end on a grid, so that their timers fire together and their replies share frames.
	now := time.Now()
	hold = now.Add(hold + pushGap).Truncate(pushGap).Sub(now)
	if deadline, ok := ctx.Deadline(); ok {
		hold = min(hold, deadline.Sub(now)/2)
	}
	pause.For(ctx, hold)
}

// keepMeasuring keeps the hold current. News of a commit leaves the leader for all voters at once,
// so this voter hears it earlier than the farthest by half the difference of their round trips.
func (s *Server) keepMeasuring() {
	for ok := true; ok; ok = pause.For(s.ctx, measureInterval) {
		status := s.log.Status()
		s.alone.Store(len(status.Peers) <= 1)
		if s.alone.Load() {
			s.hold.Store(0)
		} else if lead, err := s.askLeader(status); err == nil {
			s.hold.Store(int64(min(lead+spreadTime, maxHold)))
		}
	}
}

func (s *Server) askLeader(status voter.Status) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for _, p := range status.Peers {
		if p.Name == status.Leader && p.Name != status.Name {
			return mesh.Call[string, time.Duration](ctx, s.endpoint, p.Addr, reachMethod, status.Name)
		}
	}
	return s.reach(ctx, status.Name)
}

// reach returns how much sooner this voter's messages get to the named one than to the farthest healthy one.
func (s *Server) reach(_ context.Context, name string) (time.Duration, error) {
	var named, farthest time.Duration
	for _, p := range s.log.Status().Peers {
		if p.Name == name {
			named = p.RoundTrip
		}
		if p.Healthy {
			farthest = max(farthest, p.RoundTrip)
		}
	}
	return max(0, farthest-named) / 2, nil
}
