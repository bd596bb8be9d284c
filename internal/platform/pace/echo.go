package pace

import (
	"context"
	"math"
	"time"
)

// A round is up to echoCount echoes, which begin echoGap apart. They overlap, since a queue would grow while each
// waited for the last.
const echoCount, echoGap = 8, time.Millisecond

// round is what some echoes have shown.
type round struct {
	// silence is the longest time in which no reply came.
	shortest, silence time.Duration
	// sent is when the first and the last of them left, and answered when their replies came.
	sent, answered interval
}

type interval struct{ first, last time.Time }

func (s *interval) include(t time.Time) {
	if s.first.IsZero() || t.Before(s.first) {
		s.first = t
	}
	if t.After(s.last) {
		s.last = t
	}
}

func (s *interval) length() time.Duration { return s.last.Sub(s.first) }

// showQueue reports whether late echoes waited behind a wire that is nearly full. That keeps them as far apart as they were
// sent, with the data between them. A stall lets them go together, and one of this process sends them together.
func (r *round) showQueue() bool {
	return r.sent.length() > echoCount*echoGap/2 && r.answered.length() > r.sent.length()*3/4
}

// sendEchoes makes a round, which ends at the first echo that is prompt. It calls overdue as soon as none can be.
func sendEchoes(ctx context.Context, echo func(context.Context) error, prompt time.Duration, overdue func()) (round, error) {
	type reply struct {
		sent, answered time.Time
		err            error
	}
	replies := make(chan reply, echoCount)
	for i := range echoCount {
		timer := time.AfterFunc(time.Duration(i)*echoGap, func() {
			sent := time.Now()
			err := echo(ctx)
			replies <- reply{sent, time.Now(), err}
		})
		defer timer.Stop()
	}
	lastChance := time.NewTimer(prompt + (echoCount-1)*echoGap)
	defer lastChance.Stop()
	r, heard := round{shortest: math.MaxInt64}, time.Now()
	for left := echoCount; left > 0 && r.shortest > prompt; {
		select {
		case next := <-replies:
			if next.err != nil {
				return r, next.err
			}
			r.silence, heard = max(r.silence, next.answered.Sub(heard)), next.answered
			r.sent.include(next.sent)
			r.answered.include(next.answered)
			r.shortest, left = min(r.shortest, next.answered.Sub(next.sent)), left-1
		case <-lastChance.C:
			overdue()
		}
	}
	return r, nil
}
