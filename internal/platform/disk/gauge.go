package disk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/model/change"
)

const (
	// LookLife is how long one look at a disk serves for proposals.
	LookLife = 100 * time.Millisecond
	// A proposal takes up to growth times its size on a disk: a node has two rows for each relationship.
	growth = 2
	// Rationed revocations take rationTime to use a quarter of the reserve, which is long enough for the history to be
	// cut and the log trimmed. They may save up rationShare of it.
	rationTime  = 6 * time.Hour
	rationShare = 64
)

// Gauge admits the proposals that a disk has room for, by the floors in space.go. It never touches the disk, so it
// never waits for it. The zero value admits all.
type Gauge struct {
	mu    sync.Mutex // guards all
	space Space
	// spareBytes is what all but revocations leave free beyond their part of the reserve.
	spareBytes int64
	lookedAt   time.Time
	// comingBytes stands for what has been admitted and is not on the disk yet. It halves in each LookLife.
	comingBytes int64
	ration      *rate.Limiter
	// leadBytes is how much more room for additions the disks have that this one stands for.
	leadBytes int64
}

// Due reports whether the last look is too old.
func (g *Gauge) Due() bool { return g.Age() >= LookLife }

// Age returns the time since the last look.
func (g *Gauge) Age() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.lookedAt)
}

// Note takes a new look, and what the disk's owner needs for work of its own.
func (g *Gauge) Note(space Space, spareBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if reserve := space.ReserveBytes(); reserve != g.space.ReserveBytes() {
		g.ration = rate.NewLimiter(rate.Limit(float64(reserve/4)/rationTime.Seconds()), int(reserve/rationShare))
	}
	if age := time.Since(g.lookedAt); age >= LookLife {
		g.comingBytes >>= age / LookLife
	} else {
		g.comingBytes -= int64(float64(g.comingBytes/2) * float64(age) / float64(LookLife))
	}
	g.space, g.spareBytes, g.lookedAt = space, spareBytes, time.Now()
}

// Least returns the lowest need that the disk has room for.
func (g *Gauge) Least() (need change.Need) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.check(need, 0, 0) != nil {
		need++
	}
	return need
}

// unmeasuredBytes is the room of a disk that does not report its space.
const unmeasuredBytes = 1 << 60

// RoomBytes returns how far the disk is above the floor of additions at its last look, and once what it has admitted is there.
func (g *Gauge) RoomBytes() (seen, left int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.lookedAt.IsZero():
		return unmeasuredBytes, 0
	case g.space.TotalBytes == 0:
		return unmeasuredBytes, unmeasuredBytes
	}
	seen = g.space.FreeBytes - g.addingFloor()
	return seen, seen - g.comingBytes
}

func (g *Gauge) addingFloor() int64 { return g.space.ReserveBytes()/2 + g.spareBytes }

// FitsAnySize reports whether the disk has room for the largest proposal.
func (g *Gauge) FitsAnySize() bool {
	_, left := g.RoomBytes()
	return left >= growth*change.MaxProposalBytes
}

// NoteLead has proposals admitted as if the disk had so much more room. Least does not heed it.
func (g *Gauge) NoteLead(leadBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.leadBytes = leadBytes
}

var errOthersFull = errors.New("the disks of other voters are short of space")

// Admit returns an error unless this disk has room for a proposal, and so have others whose Least is given.
func (g *Gauge) Admit(need change.Need, sizeBytes int, others change.Need) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if need < others {
		return errOthersFull
	}
	if err := g.check(need, sizeBytes, g.leadBytes); err != nil {
		return err
	}
	rationed := need == change.Revoking && (others == change.Revoking || g.check(change.Ordinary, sizeBytes, g.leadBytes) != nil)
	if rationed && g.ration != nil && !g.ration.AllowN(time.Now(), sizeBytes) {
		return fmt.Errorf("%w: it takes only a few deletions at a time", ErrNoRoom)
	}
	g.comingBytes += growth * int64(sizeBytes)
	return nil
}

func (g *Gauge) check(need change.Need, sizeBytes int, leadBytes int64) error {
	reserve, own := g.space.ReserveBytes(), growth*int64(sizeBytes)-leadBytes
	switch need {
	case change.Adding:
		return g.space.Leaves(g.addingFloor() + g.comingBytes + own)
	case change.Ordinary:
		return g.space.Leaves(reserve/4 + g.spareBytes + g.comingBytes + own)
	case change.Revoking:
		return g.space.Leaves(reserve/32 + own)
	case change.Essential:
	}
	return nil
}
