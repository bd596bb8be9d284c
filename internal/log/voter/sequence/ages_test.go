package sequence

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// accepts proposes a write that was prepared at a snapshot.
func (l *pipeline) accepts(readAt tuple.Revision) bool {
	p := &change.Proposal{ReadAt: readAt, Body: change.Body{Kind: change.Write}}
	binary.BigEndian.PutUint64(p.ID[:], uint64(l.sequencer.Revision())+1)
	return len(l.propose(p).Verdicts) == 0
}

func TestASnapshotIsAcceptedForAMinuteWhateverOutagesFollow(t *testing.T) {
	for seed := range uint64(20) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newPipeline(t)
		times := []tuple.Time{0}
		for range 2000 {
			gap := time.Duration(random.IntN(500)) * time.Millisecond
			if random.IntN(100) == 0 {
				gap = time.Duration(random.IntN(70)) * time.Second
				l.applyAllBut(0)
				l.sequencer = NewSequencer(l.machine)
			}
			l.now += tuple.Time(gap.Microseconds())
			l.applyAllBut(random.IntN(4))
			readAt := max(l.sequencer.Revision(), 400) - tuple.Revision(random.IntN(400))
			if readAt > l.sequencer.Revision() {
				l.accepts(l.sequencer.Revision())
			} else if age, accepted := elapsedTime(times[readAt], l.now), l.accepts(readAt); accepted && age > windowAge || !accepted && age < windowAge-markSpan {
				t.Fatalf("seed %d: a snapshot that is %v old is accepted: %v", seed, age, accepted)
			}
			for len(times) <= int(l.sequencer.Revision()) {
				times = append(times, l.now)
			}
		}
	}
}

func TestASnapshotGrowsTooOldWhileTheLogsTimeStandsStill(t *testing.T) {
	l := newPipeline(t)
	l.now, l.elapsed = tuple.Time(time.Hour.Microseconds()), time.Second
	l.sequencer.DoubtTime(true)
	l.accepts(0)
	for age := time.Second; age < 2*windowAge; age += time.Second {
		if accepted := l.accepts(1); accepted != (age <= windowAge) {
			t.Fatalf("a snapshot that is %v old is accepted: %v", age, accepted)
		}
	}
	l.applyAllBut(0)
	l.sequencer = NewSequencer(l.machine)
	l.sequencer.DoubtTime(true)
	if l.accepts(l.machine.Revision) {
		t.Error("a new leader accepts a snapshot from before an outage whose length it cannot know")
	}
	if !l.accepts(l.sequencer.Revision()) {
		t.Error("it does not accept the next")
	}
}

func TestALimitPassesWhileTheLogsTimeStandsStill(t *testing.T) {
	const limit = 3 * time.Second
	for _, inDoubt := range []bool{false, true} {
		for waited := time.Second; waited < 2*limit; waited += time.Second {
			l := newPipeline(t)
			l.now, l.elapsed = tuple.Time(time.Hour.Microseconds()), time.Second
			l.sequencer.DoubtTime(inDoubt)
			l.accepts(0)
			p := &change.Proposal{ID: change.RequestID{9}, ReadAt: 1, Until: l.now + tuple.Time(limit.Microseconds()), Body: change.Body{Kind: change.Write}}
			l.elapsed = waited
			if accepted := len(l.propose(p).Verdicts) == 0; accepted != (waited < limit) {
				t.Errorf("in doubt %v, a write that waited %v is accepted: %v", inDoubt, waited, accepted)
			}
			l.applyAllBut(0)
			l.sequencer, l.elapsed = NewSequencer(l.machine), 0
			if len(l.propose(p).IDs) > 0 {
				t.Errorf("in doubt %v, the next leader accepts a copy of the write that waited %v", inDoubt, waited)
			}
		}
	}
}

// A machine that was paused with its clocks shows no time to have passed.
func TestALimitFromBeforeADoubtIsNotTrusted(t *testing.T) {
	l := newPipeline(t)
	l.now = tuple.Time(time.Hour.Microseconds())
	l.accepts(0)
	l.sequencer.DoubtTime(true)
	for id, want := range []bool{false, true} {
		p := &change.Proposal{ID: change.RequestID{9, byte(id)}, ReadAt: l.sequencer.Revision(), Until: l.now + 1e6, Body: change.Body{Kind: change.Write}}
		if accepted := len(l.propose(p).Verdicts) == 0; accepted != want {
			t.Errorf("attempt %d is accepted: %v", id, accepted)
		}
	}
}

func TestANewLeaderTrustsNoLimitFromWhileTheTimeStoodStill(t *testing.T) {
	const second = tuple.Time(1e6)
	for name, c := range map[string]struct {
		// Each of the old leader's batches is step later, and the new leader's first is gap after its last.
		step, gap tuple.Time
		accepted  bool
	}{"it ran": {second / 10, second, true}, "it stood": {0, second, false}, "it stands": {second / 10, -second, false}} {
		l := newPipeline(t)
		l.now = 3600 * second
		l.accepts(0)
		p := &change.Proposal{ID: change.RequestID{9}, ReadAt: 1, Until: l.now + 2*second, Body: change.Body{Kind: change.Write}}
		for range 3 {
			l.now += c.step
			l.accepts(l.sequencer.Revision())
		}
		l.applyAllBut(0)
		l.sequencer, l.now = NewSequencer(l.machine), l.now+c.gap
		l.sequencer.TakeOver(l.now)
		if accepted := len(l.propose(p).Verdicts) == 0; accepted != c.accepted {
			t.Errorf("%s: the write is accepted: %v", name, accepted)
		}
		l.accepts(l.sequencer.Revision())
		if p.ID[1], p.ReadAt = 1, l.sequencer.Revision(); len(l.propose(p).Verdicts) > 0 {
			t.Errorf("%s: the next attempt is refused", name)
		}
	}
}

func TestNoRecordBearsASpanThatItsFormatLacks(t *testing.T) {
	const latest = tuple.Time(1 << 40)
	for level, want := range map[format.Level]tuple.Time{format.Level4: 0, format.Level5: latest, format.Newest: latest} {
		l := newPipeline(t)
		l.raiseFormat(level)
		l.sequencer.BoundTime(latest)
		b := l.propose(&change.Proposal{ID: change.RequestID{9}, ReadAt: l.machine.Revision, Body: change.Body{Kind: change.Write}})
		if records, err := change.DecodeRecords(b.Records); err != nil || len(records) != 1 || records[0].Latest != want {
			t.Errorf("at format %d, the records are %+v (%v)", level, records, err)
		}
	}
}
