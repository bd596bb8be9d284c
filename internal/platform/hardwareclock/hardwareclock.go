// Package hardwareclock reads the machine's battery clock.
//
// The system's clocks may stop with a virtual machine, or be put back with its memory, and most hypervisors keep its
// hardware clock at the present. That clock may be wrong or in any time zone, so only the time that passes on it means
// anything. It shows whole seconds, and its device may never answer.
package hardwareclock

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Interval is the longest time between two readings.
	Interval = 50 * time.Millisecond
	// HungTime is the longest that a reading is waited for. It is about what it takes to ask other machines instead.
	HungTime = 100 * time.Millisecond
)

var device = sync.OnceValues(func() (*os.File, error) { return os.Open("/sys/class/rtc/rtc0/since_epoch") })

// Read returns the clock's seconds, or zero if the system does not show them.
func Read() int64 {
	file, err := device()
	if err != nil {
		return 0
	}
	var text [24]byte
	n, _ := file.ReadAt(text[:], 0) // Each read from the start asks the device again.
	seconds, _ := strconv.ParseInt(string(bytes.TrimSpace(text[:n])), 10, 64)
	return seconds
}

// millis is a time on the hardware clock, with its steps back left out. A time.Duration could not hold every wrong one.
type millis = int64

// unknown is later than any time.
const unknown millis = math.MaxInt64 / 2

// Clock follows a hardware clock. One goroutine reads the device, so that a device which hangs holds up no other.
// The nil Clock stands for a machine that has none.
type Clock struct {
	started time.Time
	// warn logs the first failure.
	warn   func()
	wanted chan struct{}
	// seconds is the last reading that succeeded.
	seconds atomic.Int64
	// lead is the least by which the clock is ahead of the time since started. It never falls.
	lead atomic.Int64
	// latest is a time that the clock had not passed when Refresh was last called, or unknown.
	latest atomic.Int64
	// absent is set if the first reading showed no clock.
	absent atomic.Bool

	mu      sync.Mutex // guards the fields below
	changed sync.Cond
	// begun and ended count the readings. Until ended reaches owed, a Refresh has returned without its reading.
	begun, ended, owed uint64
	// hung is set while a reading is overdue, and once no more will be made.
	hung bool
	// setBack is the sum of the clock's steps back.
	setBack millis
}

// Start follows the clock that read shows until ctx ends. It returns nil if read is nil. Nothing can wait for its end,
// since the device may never answer.
func Start(ctx context.Context, read func() int64, logger *slog.Logger) *Clock {
	if read == nil {
		return nil
	}
	c := &Clock{started: time.Now(), wanted: make(chan struct{}, 1)}
	c.changed.L = &c.mu
	c.warn = sync.OnceFunc(func() {
		logger.Warn("the hardware clock has failed to answer; whenever it does not, a node asks the voters before each check")
	})
	c.latest.Store(unknown)
	go c.run(ctx, read)
	c.Refresh()
	return c
}

func (c *Clock) run(ctx context.Context, read func() int64) {
	defer c.giveUp()
	ticker, watchdog := time.NewTicker(Interval), time.AfterFunc(HungTime, func() { c.giveUp(); c.warn() })
	defer ticker.Stop()
	for !c.absent.Load() {
		c.mu.Lock()
		c.begun++
		c.mu.Unlock()
		watchdog.Reset(HungTime)
		asked := time.Now()
		seconds := read()
		watchdog.Stop()
		if c.note(asked, seconds); seconds == 0 && !c.absent.Load() {
			c.warn()
		}
		select {
		case <-c.wanted:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// giveUp releases those who wait for a reading.
func (c *Clock) giveUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hung, c.owed = true, c.begun+1
	c.latest.Store(unknown)
	c.changed.Broadcast()
}

// note takes what the clock showed at some moment since asked.
func (c *Clock) note(asked time.Time, seconds int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.changed.Broadcast()
	c.ended, c.hung = c.ended+1, false
	if seconds == 0 {
		c.absent.Store(c.ended == 1)
		c.latest.Store(unknown)
		return
	}
	c.seconds.Store(seconds)
	shown := 1000*seconds + c.setBack
	if behind := c.lead.Load() + c.uptimeAt(asked) - (shown + 1000); behind > 0 {
		c.setBack, shown = c.setBack+behind, shown+behind
	}
	if c.ended >= c.owed {
		c.latest.Store(shown + 1000)
	}
	c.lead.Store(max(c.lead.Load(), shown-c.uptimeAt(time.Now())-1))
}

func (c *Clock) uptimeAt(t time.Time) millis { return t.Sub(c.started).Milliseconds() }

// Refresh waits for a reading that begins after the call, or else for HungTime. Concurrent callers share a reading.
func (c *Clock) Refresh() {
	if c == nil || c.absent.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case c.wanted <- struct{}{}:
	default:
	}
	for needed := c.begun + 1; c.ended < needed && !c.hung; {
		c.changed.Wait()
	}
}

// Seconds returns the last reading, or zero if there has been none.
func (c *Clock) Seconds() int64 {
	if c == nil {
		return 0
	}
	return c.seconds.Load()
}

// Mark ties the system's monotonic clock to the hardware's, as they stood at some moment.
type Mark struct{ lead millis }

// Mark returns the mark of this moment.
func (c *Clock) Mark() Mark {
	if c == nil {
		return Mark{}
	}
	return Mark{c.lead.Load()}
}

// Gain returns how much further the hardware clock has run than the monotonic one since an earlier mark, up to a century.
func (m Mark) Gain(earlier Mark) time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	return time.Duration(min(m.lead-earlier.lead, century.Milliseconds())) * time.Millisecond
}

// MayHavePassed reports whether the hardware clock may have passed a deadline by the time of the last Refresh. The
// deadline is on the monotonic clock, as that would have run on from a mark. It takes no lock.
func (c *Clock) MayHavePassed(deadline time.Time, from Mark) bool {
	return c != nil && !c.absent.Load() && c.latest.Load() > from.lead+c.uptimeAt(deadline)
}
