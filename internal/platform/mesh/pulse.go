package mesh

import (
	"sync/atomic"
	"time"
)

const (
	// beatInterval is how often streams are tended.
	beatInterval = time.Second
	// deadAfterBeats counts beats rather than time, so that a process that was itself paused blames nobody.
	deadAfterBeats = 5
	// restBeats is the longest that a stream rests before its ends prove themselves to each other again.
	// A peer that dies is found up to three beats later than this and deadAfterBeats: two to begin the rest, and one to end it.
	restBeats = 28
)

// pulse is how the ends of a stream know that the other is alive: each sends a heartbeat in any beat in
// which it sent nothing else.
//
// A node has hundreds of streams that it seldom uses, and their heartbeats would be nearly all of its idle
// packets. So a stream rests when its opener has had an answer to what it last sent, and a heartbeat since.
// The opener signals that, and both ends are silent until it sends anything else. Only the opener decides, so
// the ends cannot disagree for longer than a signal travels. Sending a frame ends the rest, so a peer that
// has died meanwhile is found as soon after that as any other.
type pulse struct {
	sent, received atomic.Bool   // since the last beat
	reads          atomic.Uint64 // odd while a read waits for the peer
	// answered says that a frame has come since the last was sent.
	answered atomic.Bool
	// pulsed says that a heartbeat has come since the last frame did, and since the last rest.
	pulsed atomic.Bool
	// resting says that the last thing from the opener was the signal to rest.
	resting atomic.Bool
	// awaiting, if set, reports whether the opener expects more frames although it has had an answer.
	awaiting atomic.Pointer[func() bool]

	// Only the endpoint's beat uses these.
	readsAtBeat uint64
	silentBeats int
	restedBeats int
}

// StayAwakeWhile is for the opener of a stream on which an answer may be long in coming after later ones
// have come. While awaiting is true, a peer that goes silent is found in about 5 s rather than 35.
func (s *Stream) StayAwakeWhile(awaiting func() bool) { s.awaiting.Store(&awaiting) }

// beat proves this end alive and judges the other. What may wait is handed to spawn.
func (s *Stream) beat(spawn func(func())) {
	if s.judgeSilent() {
		_ = s.fail(errSilent)
		return
	}
	received := s.received.Swap(false)
	if !s.sent.Swap(false) && tryAcquire(s.sending) {
		if signal, due := s.nextSignal(received); due {
			spawn(func() {
				defer release(s.sending)
				_ = s.write(signal, nil)
			})
		} else {
			release(s.sending)
		}
	}
	// An end that only sends must still listen, or it would never notice silence.
	if !received && tryAcquire(s.receiving) {
		spawn(func() {
			defer release(s.receiving)
			_, _ = s.awaitFrame()
		})
	}
}

// judgeSilent counts this beat, and reports whether the peer has been silent for too long.
func (s *Stream) judgeSilent() bool {
	resting, reads := s.resting.Load(), s.reads.Load()
	if reads%2 == 0 || reads != s.readsAtBeat || (resting && s.opener) {
		s.readsAtBeat, s.silentBeats = reads, 0
		return false
	}
	s.silentBeats++
	if resting {
		return s.silentBeats >= 2*restBeats
	}
	return s.silentBeats >= deadAfterBeats
}

// nextSignal returns what an end should send that has sent no frame in this beat.
func (s *Stream) nextSignal(received bool) (signal uint32, due bool) {
	resting := s.resting.Load()
	if !s.opener {
		return heartbeat, !resting
	}
	awaiting := s.awaiting.Load()
	idle := !received && s.answered.Load() && (awaiting == nil || !(*awaiting)())
	switch {
	case idle && resting && s.restedBeats < restBeats:
		s.restedBeats++
		return 0, false
	case idle && !resting && s.pulsed.Load():
		s.restedBeats = 0
		return rest, true
	case resting:
		s.pulsed.Store(false)
	}
	return heartbeat, true
}

// watchedReader lets beat see whether a read is waiting, and counts what it brings.
type watchedReader struct{ s *Stream }

func (r watchedReader) Read(into []byte) (int, error) {
	r.s.reads.Add(1)
	defer r.s.reads.Add(1)
	n, err := r.s.conn.Read(into)
	if counter := r.s.receivedBytes.Load(); counter != nil {
		counter.Add(int64(n))
	}
	return n, err
}
