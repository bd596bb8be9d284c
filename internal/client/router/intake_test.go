package router

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// newBareLinks returns links to the nodes of a region, which have no connections.
func newBareLinks(t *testing.T, count int) (links []*link) {
	r, usual := &Router{group: &Group{started: time.Now()}, ctx: t.Context()}, []*node(nil)
	for range count {
		l := newLink(&node{router: r})
		l.level2, l.watching = true, true // It then never starts to.
		l.node.link.Store(l)
		links, usual = append(links, l), append(usual, l.node)
	}
	r.routes.Store(&routes{usual: usual})
	time.Sleep(time.Second)
	return links
}

// offer plays three seconds of a link whose node reads ten checks in each millisecond in which it runs.
// It returns the checks that were refused, and those of the last second that were read within a limit.
func offer(t *testing.T, eachMilli int, timeout, limit time.Duration, runs func(milli int) bool) (refused, inTime int) {
	type message struct {
		sent   time.Time
		checks int
	}
	l, unread, read, credit := newBareLinks(t, 1)[0], []message(nil), uint16(0), 0
	defer l.alarm.Stop()
	for milli := range 3000 {
		m := message{sent: time.Now()}
		for range eachMilli {
			if k := (&Check{Expires: m.sent.Add(timeout), Receiver: nobody{}}); l.refuses(k) {
				refused++
			} else if l.enqueue(k, nil) {
				m.checks++
			}
		}
		if m.checks > 0 {
			l.takeUnsent(nil)
			unread = append(unread, m)
		}
		if time.Sleep(time.Millisecond); !runs(milli) {
			continue
		}
		for credit += 10; len(unread) > 0 && unread[0].checks <= credit; unread = unread[1:] {
			if credit, read = credit-unread[0].checks, read+1; milli >= 2000 && time.Since(unread[0].sent) < limit {
				inTime += unread[0].checks
			}
			if err := l.take(checkstream.NodeMessage{Read: read}); err != nil {
				t.Fatal(err)
			}
		}
		if len(unread) == 0 {
			credit = 0
		}
	}
	return refused, inTime
}

func TestInAFloodTheNodeReadsAllThatItCanAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 80 * time.Millisecond
		for _, eachMilli := range []int{12, 20, 40} {
			for _, timeout := range []time.Duration{limit, CheckTimeout} {
				if _, inTime := offer(t, eachMilli, timeout, limit, func(int) bool { return true }); inTime < 9000 {
					t.Errorf("of %d checks a second with a timeout of %v, %d of 10000 were read in time", 1000*eachMilli, timeout, inTime)
				}
			}
		}
	})
}

func TestANodesPausesCostNoCheckThatCouldBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 150 * time.Millisecond
		if refused, inTime := offer(t, 5, timeout, timeout, func(milli int) bool { return milli%1000 >= 100 }); refused > 0 || inTime < 5000 {
			t.Errorf("%d checks were refused, and %d of 5000 were read in time", refused, inTime)
		}
	})
}

type failures struct{ count int }

func (f *failures) Checked(*checkstream.Reply, error) { f.count++ }

func TestAFloodIsNotSentOnToNodesThatAreOverloadedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := newBareLinks(t, 2)
		r := links[0].node.router
		for i, step := range []struct {
			after   time.Duration
			refuser int
			resent  bool
		}{{0, 0, true}, {0, 0, true}, {0, 1, false}, {0, 0, false}, {2 * episodeGap, 0, true}} {
			time.Sleep(step.after)
			failed, other := new(failures), links[1-step.refuser]
			before := other.held.Load()
			k := &Check{Expires: time.Now().Add(CheckTimeout), Receiver: failed}
			r.refused(k, links[step.refuser].node, &checkstream.Reply{Code: codes.Unavailable, Reason: fault.Overloaded})
			if resent := other.held.Load() > before; resent != step.resent || resent == (failed.count == 1) {
				t.Errorf("step %d: it was sent again: %v, and failed %d times", i, resent, failed.count)
			}
		}
	})
}

func TestAQueryHasATimeoutOnlyForANodeThatTakesOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, want := range map[bool]checkstream.Timeout{true: checkstream.TimeoutOf(250 * time.Millisecond), false: 0} {
			l := newBareLinks(t, 1)[0]
			l.takesTimeouts = takes
			l.enqueue(&Check{Query: checkstream.Query{Timeout: 7}, Expires: time.Now().Add(250 * time.Millisecond), Receiver: nobody{}}, nil)
			sent, err := checkstream.ReadQueries(nil, string(l.unsent.batches[0].encoded))
			if err != nil || sent[0].Timeout != want {
				t.Errorf("the node takes timeouts: %v, and was sent %+v, %v", takes, sent, err)
			}
		}
	})
}

func TestOnlyTheChecksThatAreStillWantedAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checks = 9000 // They take several messages.
		l, failed := newBareLinks(t, 1)[0], new(failures)
		for i := range checks {
			l.enqueue(&Check{Expires: time.Now().Add(time.Duration(1+i%2*2) * time.Second), Receiver: failed}, nil)
		}
		time.Sleep(2 * time.Second)
		l.resend(func(k *Check) bool { return time.Now().After(k.Expires) })
		var sent []checkstream.Query
		for _, batch := range l.unsent.batches {
			sent, _ = checkstream.ReadQueries(sent, string(batch.encoded))
		}
		if len(sent) != checks/2 || failed.count != checks/2 || l.unread.Load() != checks/2 {
			t.Fatalf("%d checks are to be sent, %d count as unread, and %d have failed", len(sent), l.unread.Load(), failed.count)
		}
		for i, q := range sent {
			if q.ID != uint64(2*i+1) || l.pending.isTaken(q.ID-1) {
				t.Fatalf("query %d has the ID %d, and the one before is taken: %v", i, q.ID, l.pending.isTaken(q.ID-1))
			}
		}
	})
}
