package fetch

import (
	"errors"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
)

// queueing plays some askers of one source, a millisecond at a time. It answers them all in order.
type queueing struct {
	askers []*stage
	queue  []queued
	// These count the requests of the last play: the answers in time or not, and the refusals.
	inTime, late, refused int
}

type queued struct {
	asker  *stage
	number uint64
	at     time.Time
}

const queueDeadline = time.Second

func newQueueing(t *testing.T, askers int, onDisk bool) *queueing {
	q := new(queueing)
	for range askers {
		s := newStage(t)
		s.near, s.far, s.onDisk, s.within = s.near[:1], nil, onDisk, queueDeadline/2
		if onDisk {
			s.near = []*placement.Member{s.self}
		}
		q.askers = append(q.askers, s)
	}
	return q
}

func (s *stage) onlySource() *source {
	if s.onDisk {
		return &s.disk
	}
	return &s.named("a").source
}

// play offers and serves so many requests each millisecond. None is answered sooner than the delay.
func (q *queueing) play(length time.Duration, offered, served int, delay time.Duration) {
	q.inTime, q.late, q.refused = 0, 0, 0
	for turn := 0; length > 0; length -= time.Millisecond {
		for range offered {
			turn++
			q.offer(q.askers[turn%len(q.askers)])
		}
		for i := 0; i < served && len(q.queue) > 0 && q.askers[0].now.Sub(q.queue[0].at) >= delay; i++ {
			q.serve()
		}
		for _, s := range q.askers {
			s.wait(time.Millisecond)
		}
	}
}

func (q *queueing) offer(s *stage) {
	next := queued{s, s.onlySource().pending.next, s.now}
	s.landed = nil
	if s.request(""); len(s.landed) > 0 && errors.Is(s.landed[0].Err, errBacklog) {
		q.refused++
	} else {
		q.queue = append(q.queue, next)
	}
}

func (q *queueing) serve() {
	first := q.queue[0]
	s, from := first.asker, first.asker.onlySource()
	s.step(func() {
		if from.peer != nil {
			s.acknowledged(from.peer, false)
		}
		s.settle(from, []reply{{request: from.pending.take(first.number)}})
	})
	if q.queue = q.queue[1:]; s.now.Sub(first.at) < queueDeadline {
		q.inTime++
	} else {
		q.late++
	}
}

func TestTheExcessOfAnOverloadedSourceIsRefusedAndTheRestAnsweredInTime(t *testing.T) {
	const length, served = 3 * time.Second, 2
	for name, q := range map[string]*queueing{"a peer": newQueueing(t, 1, false), "a peer of many": newQueueing(t, 31, false), "the disk": newQueueing(t, 1, true)} {
		if q.play(length, 2*served, served, 0); q.late > 0 {
			t.Errorf("as the overload of %s began, %d answers were late", name, q.late)
		}
		if q.play(length, 2*served, served, 0); q.inTime != served*int(length.Milliseconds()) || q.refused == 0 {
			t.Errorf("%s answered %d in time and %d late, and %d were refused", name, q.inTime, q.late, q.refused)
		}
		q.play(queueDeadline, served/2, served, 0)
		if q.play(length, served/2, served, 0); q.refused > 0 {
			t.Errorf("after the overload of %s, %d were refused", name, q.refused)
		}
	}
}

// A second is the longest that a check is told to wait, whatever its deadline.
func TestTheMostPatientRequestsAreRefusedBeforeAnyHasWaitedASecond(t *testing.T) {
	q := newQueueing(t, 1, false)
	s := q.askers[0]
	for s.within = time.Second; q.refused == 0; q.play(time.Millisecond, 40, 20, 0) {
		if len(q.queue) > 0 && s.now.Sub(q.queue[0].at) >= time.Second {
			t.Fatalf("%d requests wait, the first for a second, and none was refused", len(q.queue))
		}
	}
}

func TestNoRequestIsRefusedForAPauseOrALongWay(t *testing.T) {
	q := newQueueing(t, 3, false)
	q.play(time.Second, 2, 20, 0)
	if q.play(3*time.Second, 2, 0, 0); q.refused > 0 {
		t.Errorf("%d were refused during a pause", q.refused)
	}
	if q.play(2*time.Second, 2, 20, 0); q.refused > 0 || len(q.queue) > 0 {
		t.Errorf("%d were refused after a pause", q.refused)
	}
	q.play(2*time.Second, 1, 100, queueDeadline/5)
	if q.play(time.Second, 50, 100, queueDeadline/5); q.refused > 0 {
		t.Errorf("%d of a burst were refused for a source that is only far away", q.refused)
	}
}

func TestARequestIsNotRefusedIfItMayWaitOrHasAnotherSource(t *testing.T) {
	q := newQueueing(t, 1, false)
	q.play(2*time.Second, 4, 2, 0)
	s := q.askers[0]
	for name, change := range map[string]func(){
		"waits":              func() { s.within = 0 },
		"is costly":          func() { s.costly = true },
		"has another holder": func() { s.far = []*placement.Member{{Name: "far", Addr: "far", Region: "other"}} },
	} {
		s.within, s.costly, s.far, q.refused = queueDeadline/4, false, nil, 0
		q.offer(s)
		change()
		if q.offer(s); q.refused != 1 {
			t.Errorf("of a plain request and one that %s, %d were refused", name, q.refused)
		}
	}
}
