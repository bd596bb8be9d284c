package pace

import (
	"errors"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/reserve"
)

// Scheduler is the Processors of Go's runtime. It needs a real clock.
type Scheduler struct {
	// Reserve holds the processors that are not needed. Paced work may have them.
	Reserve *reserve.Reserve

	pipe pause.Pipe
}

// OpenScheduler takes five file descriptors.
func OpenScheduler() (_ *Scheduler, err error) {
	s := new(Scheduler)
	if s.Reserve, err = reserve.Open(); err != nil {
		return nil, err
	}
	if err := s.pipe.Open(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close frees the descriptors. No Await may be under way.
func (s *Scheduler) Close() error {
	s.pipe.Close()
	return s.Reserve.Close()
}

// Idle spares a lone worker the trip through the network poller.
func (s *Scheduler) Idle() bool { return s.Reserve.Spare() }

// Await takes a trip through the network poller.
func (s *Scheduler) Await(limit time.Duration) bool { return s.pipe.Await(limit) }

// AwaitRest asks the client port, since one that is behind lets Await return once a tick.
// Timers are late by as much, so it sets its own a quarter early.
func (s *Scheduler) AwaitRest(limit time.Duration) { s.Reserve.AwaitRest(limit * 3 / 4) }
