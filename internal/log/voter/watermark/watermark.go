// Package watermark lets a voter that restarts tell its own disk from an old copy of it.
//
// The watermark is a digest of what the disk has promised, kept in memory that outlives the process and not the boot. It
// moves before any promise leaves the voter. So a disk that matches the watermark has every promise that was made from it,
// and a folder that was put back from a copy does not match.
//
// A machine that is put back with its memory brings back a matching watermark. The time since its boot is put back too, so
// a watermark is dropped once the wall clock or the hardware clock has jumped against that time. It also keeps
// what package lapse knows of the voters' clocks, for the next process.
//
// A process that has been replaced keeps its watermark. Usually other voters know of the replacement, but after an override
// a whole majority may not. So a watermark lapses once its process has been gone or paused for longer than a restart
// takes, and an override waits for that.
//
// A process that lives on regains its watermark once a majority has confirmed it anew. If it had been
// put back or replaced, it would by then have done all the harm that a restart could do.
package watermark

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter/lapse"
)

// Life is how long a watermark lasts unless it is moved or renewed.
const Life = 15 * time.Second

// Digest stands for all that a disk has promised. The zero Digest matches no disk.
type Digest [sha256.Size]byte

// Memory holds a few bytes beyond the life of a process.
type Memory interface {
	// Load returns the bytes that were last stored, or nil.
	Load() []byte
	// Store replaces them, all or none.
	Store(data []byte) error
}

// Clocks is a reading of the machine's clocks. A clock that the machine lacks gives the zero time.
type Clocks struct {
	SinceBoot      time.Duration
	Wall, Hardware time.Time
}

// Config says where a watermark is kept, and of what.
type Config struct {
	Memory Memory
	// Folder tells the disk from any copy of it that may run on the same machine.
	Folder uint64
	Clocks func() Clocks
	Logger *slog.Logger
}

// record is what the memory holds.
type record struct {
	Folder uint64
	// The disk has one of these digests. They differ while a write is under way.
	Before, After Digest
	SinceBoot     time.Duration
	// Booted is the millisecond of the boot, by the wall clock and by the hardware clock.
	Booted [2]int64
}

// follows reports whether no clock has jumped since an earlier record, and that has not lapsed.
func (r record) follows(earlier record) bool {
	wall, hardware := r.Booted[0]-earlier.Booted[0], r.Booted[1]-earlier.Booted[1]
	return max(wall, -wall, hardware, -hardware) <= lapse.MaxJump.Milliseconds() && r.SinceBoot-earlier.SinceBoot < Life
}

// Watermark follows one disk.
type Watermark struct {
	config Config

	mu   sync.Mutex // guards the fields below
	last record
	// drops counts the times that a clock has jumped, or the watermark has lapsed. The process may then
	// have been put back or replaced, so it proves nothing to the next until regained equals drops.
	drops, regained int
	// bootClocks follow the record in the memory.
	bootClocks lapse.Clocks
	buffer     []byte
}

// Open takes over the watermark in a memory, unless that has lapsed. It needs no disk, so it can
// be renewed however long the disk takes to open. Match must come before the first Move.
func Open(config Config) (*Watermark, error) {
	w := &Watermark{config: config}
	w.last = w.now()
	var found record
	data := config.Memory.Load()
	size, err := binary.Decode(data, binary.BigEndian, &found)
	if err == nil && found.Folder == config.Folder && w.last.follows(found) {
		w.last.Before, w.last.After = found.Before, found.After
		w.bootClocks = lapse.DecodeClocks(data[size:])
	}
	return w, w.Renew()
}

// Match reports whether a disk is the latest. If not, the watermark matches no disk until the first Move.
func (w *Watermark) Match(disk Digest) (isLatest bool, _ error) {
	err := w.store(func(r *record) {
		if isLatest = w.drops == 0 && (disk == r.Before || disk == r.After); !isLatest {
			disk = Digest{}
		}
		r.Before, r.After = disk, disk
	})
	return isLatest, err
}

// Move calls write, which must give the disk the next digest durably. Once Move has returned nil, no earlier disk matches.
// Only one goroutine at a time may call it.
func (w *Watermark) Move(next Digest, write func() error) error {
	if err := w.store(func(r *record) { r.Before, r.After = r.After, next }); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return w.store(func(r *record) { r.Before = next })
}

// Renew says that the process still runs.
func (w *Watermark) Renew() error { return w.store(func(*record) {}) }

// BootClocks returns those that were last set, by this process or by the one that it took over from.
func (w *Watermark) BootClocks() lapse.Clocks {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bootClocks
}

// SetBootClocks has some stored with the next move or renewal.
func (w *Watermark) SetBootClocks(all lapse.Clocks) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bootClocks = all
}

// Drop has the watermark prove nothing, until Regain has succeeded.
func (w *Watermark) Drop() error {
	return w.store(func(*record) { w.drops++ })
}

// Dropped reports whether the watermark proves nothing, until Regain has succeeded.
func (w *Watermark) Dropped() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.regained < w.drops
}

// Regain calls confirm, which must report whether a majority has since confirmed a leader whose log
// the disk holds. That makes up for every drop before the call.
func (w *Watermark) Regain(confirm func() bool) error {
	w.mu.Lock()
	drops := w.drops
	w.mu.Unlock()
	if !confirm() {
		return nil
	}
	return w.store(func(*record) { w.regained = max(w.regained, drops) })
}

func (w *Watermark) now() record {
	r, clocks := w.last, w.config.Clocks()
	r.Folder, r.SinceBoot = w.config.Folder, clocks.SinceBoot
	for i, t := range [...]time.Time{clocks.Wall, clocks.Hardware} {
		if r.Booted[i] = 0; !t.IsZero() {
			r.Booted[i] = t.Add(-clocks.SinceBoot).UnixMilli()
		}
	}
	return r
}

func (w *Watermark) store(change func(*record)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := w.now()
	if !next.follows(w.last) {
		if w.regained == w.drops {
			w.config.Logger.Warn("this voter was paused or a clock has jumped, as when a machine is put back " +
				"from a snapshot, so it has no watermark until it hears from a leader again")
		}
		w.drops++
	}
	w.last = next
	change(&w.last)
	stored := &w.last
	if w.regained < w.drops {
		stored = new(record)
	}
	w.buffer, _ = binary.Append(w.buffer[:0], binary.BigEndian, stored) // A record has a fixed size.
	w.buffer = w.bootClocks.Append(w.buffer)
	if err := w.config.Memory.Store(w.buffer); err != nil {
		return fmt.Errorf("keep the log's watermark: %w", err)
	}
	return nil
}
