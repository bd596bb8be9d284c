package sequence

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"reflect"
	"runtime"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// keyed returns a proposal with the nth key, prepared at the head.
func (l *pipeline) keyed(n int) *change.Proposal {
	p := &change.Proposal{ReadAt: l.machine.Revision, Result: uint32(n % 100), Body: change.Body{Kind: change.Write}}
	binary.BigEndian.PutUint64(p.Key[:], uint64(n)+1)
	binary.BigEndian.PutUint64(p.ID[:], uint64(n))
	binary.BigEndian.PutUint64(p.ID[8:], uint64(l.sequencer.Revision()))
	return p
}

// idle lets time pass on the leader's clock, while the log's time moves by wallStep each second.
func (l *pipeline) idle(period, wallStep time.Duration) {
	for l.elapsed = time.Second; period > 0; period -= time.Second {
		l.now += tuple.Time(wallStep.Microseconds())
		l.sequencer.Begin(l.now, l.elapsed)
		l.sequencer.Tick()
		l.inFlight = append(l.inFlight, l.sequencer.Finish())
		l.applyAllBut(0)
	}
	l.elapsed = 0
}

func (l *pipeline) mustRepeat(p *change.Proposal, want change.Receipt) {
	l.Helper()
	if b := l.propose(p); len(b.Verdicts) != 1 || b.Verdicts[0].Err() != nil || b.Verdicts[0].Receipt != want {
		l.Fatalf("the repeat added %d records and got %+v, want %+v", len(b.IDs), b.Verdicts, want)
	}
}

func TestAKeyIsCommittedOnce(t *testing.T) {
	l := newPipeline(t)
	first, repeat := l.keyed(7), l.keyed(7)
	repeat.ID[15], repeat.Result = 1, 99
	want := change.Receipt{Revision: 1, Result: 7}
	if b := l.propose(first, repeat); len(b.IDs) != 1 || b.Verdicts[0].Receipt != want {
		t.Fatalf("two tries in one batch gave %+v", b)
	}
	for _, step := range []func(){func() {}, func() { l.applyAllBut(0) }, func() { l.inFlight, l.sequencer = nil, NewSequencer(l.machine) }} {
		step()
		l.mustRepeat(repeat, want)
		l.mustRepeat(new(change.Inquiry(first.Idempotency, 0)), want)
		other := l.keyed(7)
		other.Digest[0]++
		b := l.propose(other, new(change.Inquiry(l.keyed(8).Idempotency, 0)))
		if len(b.IDs) != 0 || !errors.Is(b.Verdicts[0].Err(), change.ErrKeyReused) || !errors.Is(b.Verdicts[1].Err(), change.ErrConflict) {
			t.Fatalf("another request, and an inquiry about another key, gave %+v", b)
		}
	}
}

func TestNoWallClockShortensTheKeysWindow(t *testing.T) {
	l := newPipeline(t)
	l.propose(l.keyed(1))
	l.idle(change.KeyWindow+change.KeyGrace, time.Hour)
	l.mustRepeat(l.keyed(1), change.Receipt{Revision: 1, Result: 1})
}

func TestARepeatThatArrivesLateIsNeverCommitted(t *testing.T) {
	l := newPipeline(t)
	l.propose(l.keyed(1))
	l.idle(change.KeyWindow+change.KeyGrace, time.Second)
	late := l.keyed(1)
	for l.machine.OldestKey != 0 {
		if l.idle(time.Second, time.Second); len(l.propose(late).IDs) > 0 || l.machine.Uptime > 2*minKeyAge {
			t.Fatalf("after %v the repeat was committed, or its key is still kept", l.machine.Uptime)
		}
		l.applyAllBut(0)
	}
	if l.machine.RebuiltFrom() != l.machine.Horizon || len(l.propose(l.keyed(1)).IDs) != 1 {
		t.Fatal("an expired key still holds back the log, or cannot be used again")
	}
}

func TestAFullLogRefusesNewKeysAndKeepsTheOld(t *testing.T) {
	l := newPipeline(t)
	l.propose(l.keyed(1))
	l.applyAllBut(0)
	l.machine.keys.count = maxKeys
	unkeyed := &change.Proposal{ID: change.RequestID{9}, Body: change.Body{Kind: change.Write}}
	if b := l.propose(l.keyed(2), unkeyed); len(b.IDs) != 1 || !errors.Is(b.Verdicts[0].Err(), change.ErrKeysFull) {
		t.Fatalf("got %+v", b)
	}
	l.mustRepeat(l.keyed(1), change.Receipt{Revision: 1, Result: 1})
}

func TestLoadDoesNotShortenTheKeysWindow(t *testing.T) {
	l := newPipeline(t)
	l.propose(l.keyed(1))
	l.applyAllBut(0)
	// So many bytes that the window of ids is cut to its least.
	heavy := &Batch{Plain: true, IDs: make([]change.RequestID, 1), Records: make([]byte, generationSize*recordUnitBytes)}
	for range int(change.KeyWindow / time.Second) {
		heavy.After, heavy.Horizon, heavy.Uptime = l.machine.Revision, l.machine.Revision, l.machine.Uptime+time.Second
		if _, err := l.machine.Apply(heavy); err != nil {
			t.Fatal(err)
		}
	}
	l.sequencer = NewSequencer(l.machine)
	l.mustRepeat(l.keyed(1), change.Receipt{Revision: 1, Result: 1})
}

func (l *pipeline) raiseFormat(level format.Level) {
	l.propose(&change.Proposal{ID: change.RequestID{15: byte(level)}, ReadAt: l.machine.Revision, Body: change.Body{Kind: change.Placement, Data: []byte{byte(level)}}})
	l.applyAllBut(0)
}

func TestAKeyIsKeptForADayWhileVotersHaveNoIndex(t *testing.T) {
	l := newPipeline(t)
	l.raiseFormat(format.Level2)
	l.propose(l.keyed(1))
	l.idle(24*time.Hour, time.Second)
	l.mustRepeat(l.keyed(1), change.Receipt{Revision: 2, Result: 1})
	if l.idle(90*time.Minute, time.Second); l.machine.OldestKey != 0 || l.machine.keys.buckets != nil {
		t.Error("the key is still kept")
	}
}

// A voter looks in its index as of a proposal's snapshot, and may miss a key that was IndexLag old then.
func TestAKeyIsKeptJustWhileAnIndexMayHaveMissedIt(t *testing.T) {
	for _, wallStep := range []time.Duration{0, time.Second, time.Hour} {
		l := newPipeline(t)
		l.raiseFormat(format.Level3)
		l.propose(l.keyed(1))
		l.idle(IndexLag, wallStep)
		missed := l.keyed(1)
		for began := l.machine.Uptime; l.machine.OldestKey != 0; l.applyAllBut(0) {
			l.idle(time.Second, wallStep)
			if len(l.propose(missed).IDs) > 0 || l.machine.Uptime-began > windowAge+5*time.Second {
				t.Fatalf("after %v the repeat was committed, or its key is still kept", l.machine.Uptime)
			}
		}
		if len(l.propose(missed).IDs) > 0 || l.machine.RebuiltFrom() != l.machine.Horizon || l.machine.keys.buckets != nil {
			t.Error("a forgotten key was committed again, or still holds back the log")
		}
	}
}

func TestKeysAreForgottenInOrder(t *testing.T) {
	l := newPipeline(t)
	l.machine.Revision = 1<<32 - 1000 // So that the halves which the table keeps wrap around.
	l.sequencer = NewSequencer(l.machine)
	const seconds, each = 600, 50
	var receipts []change.Receipt
	for range seconds {
		for range each {
			p := l.keyed(len(receipts))
			receipts = append(receipts, change.Receipt{Revision: l.propose(p).Last(), Result: p.Result})
		}
		l.idle(time.Second, time.Second)
	}
	kept := 0
	for n, want := range receipts {
		got, same, found := l.machine.keys.find(l.keyed(n).Idempotency)
		if found != (want.Revision >= l.machine.OldestKey) || found && (!same || got != want) {
			t.Fatalf("key %d: %+v, %v, %v; want %+v from revision %d on", n, got, same, found, want, l.machine.OldestKey)
		}
		if found {
			kept++
		}
	}
	if kept != l.machine.keys.count || kept < each*int(minKeyAge/time.Second) || kept == len(receipts) {
		t.Errorf("%d of %d keys are kept, and %d counted", kept, len(receipts), l.machine.keys.count)
	}
}

func TestAQuotedKeyIsOneKeyAcrossTheRaiseOfTheFormat(t *testing.T) {
	l := newPipeline(t)
	try := func(n int, level format.Level) *change.Proposal {
		p := l.keyed(n)
		p.OldKey = change.IdempotencyKey{0xff, byte(n)}
		if level == format.Level1 {
			p.Key, p.OldKey = p.OldKey, change.IdempotencyKey{}
		}
		return p
	}
	l.propose(try(1, format.Level1))
	l.applyAllBut(0)
	late := try(2, format.Level1)
	l.raiseFormat(format.Level2)
	l.mustRepeat(try(1, format.Level2), change.Receipt{Revision: 1, Result: 1})
	if b := l.propose(try(2, format.Level2), late); len(b.IDs) != 1 {
		t.Errorf("a try from before the raise was committed beside one from after: %+v", b)
	}
}

func TestABatchOfTheFirstReleaseIsRead(t *testing.T) {
	const stored = "0201" + "0000000000000005" + "0000000000000006" + "0000000000000002" + "0000000000000001" + "0000000000000001" + "0000000000000001" +
		"07000000000000000000000000000000" + "08000000000000000000000000000000" + "02" + "0000000000000000" + "ff"
	data, err := hex.DecodeString(stored)
	want := &Batch{
		After: 5, Time: 6, Plain: true, Horizon: 2, Trimmed: 1, IDs: []change.RequestID{{7}},
		Verdicts: []Verdict{{ID: change.RequestID{8}, Refusal: change.ErrTooOld}}, Records: []byte{0xff},
	}
	if got := newPipeline(t).decode(data); err != nil || !reflect.DeepEqual(got, want) || hex.EncodeToString(got.Encode()) != stored {
		t.Fatalf("got %+v, %v", got, err)
	}
}

// BenchmarkKeys is ten minutes of a leader at 20,000 keyed writes a second. Run it with -benchtime 1x.
func BenchmarkKeys(b *testing.B) {
	const rate, interval, duration = 20_000, 8 * time.Millisecond, 10 * time.Minute
	l, proposals := newPipeline(b), make([]*change.Proposal, rate*interval/time.Second)
	l.raiseFormat(format.Newest)
	n, mostKeys, mostBytes := 0, 0, uint64(0)
	for l.elapsed = interval; l.machine.Uptime < duration; l.now += tuple.Time(interval.Microseconds()) {
		for i := range proposals {
			proposals[i] = l.keyed(n)
			proposals[i].Result = 0 // Only a deletion has one.
			n++
		}
		l.propose(proposals...)
		l.applyAllBut(10)
		if mostKeys = max(mostKeys, l.machine.keys.count); n%(10*rate) == 0 {
			b.StopTimer()
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			mostBytes = max(mostBytes, stats.HeapAlloc)
			b.StartTimer()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(n), "ns/write")
	b.ReportMetric(float64(mostKeys), "keys")
	b.ReportMetric(float64(mostBytes)/1e6, "heap-MB")
}
