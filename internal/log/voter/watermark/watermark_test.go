package watermark

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

type machine struct {
	*testing.T
	data   []byte
	folder uint64
	clocks Clocks
}

func (m *machine) Load() []byte { return m.data }

func (m *machine) Store(data []byte) error {
	m.data = slices.Clone(data)
	return nil
}

func (m *machine) open(disk byte) (_ *Watermark, isLatest bool) {
	w := m.takeOver()
	return w, must.Get(w.Match(Digest{disk}))
}

func (m *machine) takeOver() *Watermark {
	return must.Get(Open(Config{m, m.folder, func() Clocks { return m.clocks }, slog.New(slog.DiscardHandler)}))
}

func (m *machine) move(w *Watermark, to byte) {
	if err := w.Move(Digest{to}, func() error { return nil }); err != nil {
		m.Fatal(err)
	}
}

// expect fails unless a process that started now would take just these disks for the latest.
func (m *machine) expect(when string, latest ...byte) {
	m.Helper()
	for disk := byte(1); disk <= 4; disk++ {
		clone := *m
		if _, isLatest := clone.open(disk); isLatest != slices.Contains(latest, disk) {
			m.Errorf("%s, disk %d is taken for the latest: %v", when, disk, isLatest)
		}
	}
}

func TestOnlyTheLatestDiskMatches(t *testing.T) {
	m := &machine{T: t}
	m.expect("after a boot")
	w, _ := m.open(1)
	m.expect("before the first write")
	m.move(w, 2)
	m.expect("after a write", 2)
	if err := w.Move(Digest{3}, func() error { return errors.New("killed") }); err == nil {
		t.Error("a write failed, and the move did not")
	}
	m.expect("during a write", 2, 3)
	m.open(3)
	m.expect("once a process has gone on from one of those", 3)
	m.open(2)
	m.expect("once a process has gone on from an old disk")
}

func TestAClockThatJumpsDropsTheWatermark(t *testing.T) {
	for name, clock := range map[string]func(*Clocks) *time.Time{
		"wall":     func(b *Clocks) *time.Time { return &b.Wall },
		"hardware": func(b *Clocks) *time.Time { return &b.Hardware },
	} {
		m := &machine{T: t, clocks: Clocks{Wall: time.Unix(1e9, 0), Hardware: time.Unix(1e9, 0)}}
		step := func(by time.Duration) { *clock(&m.clocks) = clock(&m.clocks).Add(by) }
		w, _ := m.open(1)
		for range 10 {
			step(time.Second)
			m.move(w, 2)
		}
		m.expect("after a drift of the "+name+" clock", 2)
		step(5 * time.Second)
		m.expect("after a jump of the " + name + " clock")
		m.move(w, 3)
		m.move(w, 4)
		m.expect("after writes that followed that")
	}
}

func TestARunOnACopyOfTheFolderEndsTheProof(t *testing.T) {
	m := &machine{T: t}
	w, _ := m.open(1)
	m.move(w, 2)
	m.folder++
	m.expect("on a copy")
	m.open(2)
	m.folder--
	m.expect("back on the first folder")
}

func TestAWatermarkLapsesUnlessItIsRenewed(t *testing.T) {
	m := &machine{T: t}
	w, _ := m.open(1)
	m.move(w, 2)
	pass := func(d time.Duration) {
		m.clocks.SinceBoot += d
		if err := w.Renew(); err != nil {
			t.Fatal(err)
		}
	}
	pass(Life - time.Second)
	m.clocks.SinceBoot += Life - time.Second
	m.expect("just in time", 2)
	m.clocks.SinceBoot += time.Second
	m.expect("too late")
	pass(0)
	m.move(w, 3)
	m.expect("once a process that was paused for that long has woken")
}

func TestOnlyAConfirmationThatBeganAfterThePauseRegainsAWatermark(t *testing.T) {
	m := &machine{T: t}
	w, _ := m.open(1)
	regain := func(meanwhile time.Duration, confirmed bool) {
		if err := w.Regain(func() bool { m.clocks.SinceBoot += meanwhile; return confirmed }); err != nil {
			t.Fatal(err)
		}
	}
	m.clocks.SinceBoot += Life
	m.move(w, 2)
	regain(0, false)
	m.expect("with no confirmation")
	regain(Life, true)
	m.expect("after another pause during the confirmation")
	m.move(w, 3)
	regain(0, true)
	m.expect("after a confirmation", 3)
}

func TestAWatermarkIsKeptWhileItsDiskOpensButNotThroughAPause(t *testing.T) {
	m := &machine{T: t}
	w, _ := m.open(1)
	m.move(w, 2)
	w = m.takeOver()
	for range 3 {
		m.clocks.SinceBoot += Life - time.Second
		must.Do(w.Renew())
	}
	m.expect("while the disk opens", 2)
	if m.clocks.SinceBoot += Life; must.Get(w.Match(Digest{2})) {
		t.Error("a process that was paused as it started has a proof")
	}
}
