package report

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
)

// openSeconds is how many seconds a meter keeps counters for.
const openSeconds = 64

// Meter counts latencies during a run. It is safe for concurrent use.
//
// It has counters only for the latest seconds, and closes the oldest to make room for the next. A call that ends after
// its second was closed keeps its latency, and counts in the oldest second that is open.
type Meter struct {
	settings Settings
	regions  []string
	// open is a ring of seconds, of which oldest is the first. Seconds count from the warm-up's start.
	open   []liveCell
	oldest atomic.Int64
	shed   atomic.Uint64

	mu        sync.Mutex // guards the rest, and changes to oldest
	closed    []Cell
	slow      []SlowChecks
	failures  map[failure]uint64
	firstAcks map[int]time.Duration
}

type liveCell struct {
	counts  [buckets]atomic.Uint32
	allowed atomic.Uint64
}

type failure struct {
	node  string
	write bool
	code  codes.Code
}

// NewMeter returns a meter for a run in the given regions.
func NewMeter(s Settings, regions []string) *Meter {
	return &Meter{
		settings: s, regions: regions, failures: map[failure]uint64{}, firstAcks: map[int]time.Duration{},
		open: make([]liveCell, min(s.Warmup+s.Seconds, openSeconds)*len(regions)*int(seriesCount)),
	}
}

// Call places a call: when it was due, counted from the start of the warm-up, and its region's index.
// A check's region is that of its clients, and a write's that of its node.
type Call struct {
	Due    time.Duration
	Region int
	Series Series
}

func (m *Meter) cell(c Call) *liveCell {
	second := min(int(c.Due/time.Second), m.settings.Warmup+m.settings.Seconds-1)
	if second >= int(m.oldest.Load())+openSeconds {
		m.closeBefore(second + 1 - openSeconds)
	}
	return &m.cellsOf(max(second, int(m.oldest.Load())))[c.Region*int(seriesCount)+int(c.Series)]
}

func (m *Meter) cellsOf(second int) []liveCell {
	n := len(m.regions) * int(seriesCount)
	return m.open[second%openSeconds*n:][:n]
}

// closeBefore closes the seconds before one.
func (m *Meter) closeBefore(end int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for second := int(m.oldest.Load()); second < end; second++ {
		cells := m.cellsOf(second)
		for i := range cells {
			if cell := cells[i].drain(); len(cell.Counts) > 0 || cell.Failed > 0 {
				cell.Second, cell.Region, cell.Series = second-m.settings.Warmup, m.regions[i/int(seriesCount)], Series(i%int(seriesCount))
				m.closed = append(m.closed, cell)
			}
		}
		m.oldest.Store(int64(second + 1))
	}
}

// drain moves the counts into a Cell.
func (c *liveCell) drain() Cell {
	var counts [failedBucket]uint32
	first, end := 0, 0
	for i := range counts {
		if c.counts[i].Load() != 0 {
			if counts[i] = c.counts[i].Swap(0); end == 0 {
				first = i
			}
			end = i + 1
		}
	}
	cell := Cell{Allowed: c.allowed.Swap(0), Failed: uint64(c.counts[failedBucket].Swap(0)), First: uint16(first)}
	cell.Counts = append(cell.Counts, counts[first:end]...)
	return cell
}

// Take returns the cells of the seconds that have been closed and the slow checks, and forgets them. It appends the latter to room.
func (m *Meter) Take(room []SlowChecks) (closed []Cell, slow []SlowChecks) {
	m.mu.Lock()
	defer m.mu.Unlock()
	closed, slow = m.closed, append(room, m.slow...)
	m.closed, m.slow = nil, m.slow[:0]
	return closed, slow
}

// Answered counts n items of a call that was answered at the given time, of which some were allowed.
func (m *Meter) Answered(c Call, at time.Duration, n, allowed int) {
	cell := m.cell(c)
	cell.counts[bucketOf(at-c.Due)].Add(uint32(n))
	if allowed > 0 {
		cell.allowed.Add(uint64(allowed))
	}
	if m.settings.ListSlow && at-c.Due >= Target && local(c.Series) {
		m.noteSlow(c, at-c.Due, n)
	}
}

func (m *Meter) noteSlow(c Call, latency time.Duration, n int) {
	// Replies come nearly in order, so a check's millisecond is usually among the last few.
	const searched = 16
	due, region := c.Due.Truncate(time.Millisecond), m.regions[c.Region]
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := len(m.slow) - 1; i >= max(0, len(m.slow)-searched); i-- {
		if s := &m.slow[i]; s.Due == due && s.Region == region {
			s.Count, s.Longest = s.Count+n, max(s.Longest, latency)
			return
		}
	}
	m.slow = append(m.slow, SlowChecks{due, region, n, latency})
}

// Acknowledged counts a write that was, at the given time.
func (m *Meter) Acknowledged(c Call, at time.Duration) {
	m.Answered(c, at, 1, 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	noteAck(m.firstAcks, int(c.Due/time.Second), at)
}

// Failed counts n items of a call that got no answer.
func (m *Meter) Failed(c Call, node string, code codes.Code, n int) {
	m.cell(c).counts[failedBucket].Add(uint32(n))
	if c.Series > Writes {
		return // It has been described under its class.
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failures[failure{node, c.Series == Writes, code}] += uint64(n)
}

// Shed counts n items of a call that the generator never sent. They have failed, and are later than any that it did send.
func (m *Meter) Shed(c Call, n int) {
	m.cell(c).counts[failedBucket].Add(uint32(n))
	c.Series = Lateness
	m.cell(c).counts[failedBucket].Add(1)
	m.shed.Add(uint64(n))
}

// Measurement returns the counts that have not been taken, once the run is over.
func (m *Meter) Measurement(part int) *Measurement {
	out := &Measurement{Settings: m.settings, Parts: []int{part}, Failures: map[string]uint64{}, Shed: m.shed.Load(), FirstAcks: m.firstAcks}
	m.closeBefore(m.settings.Warmup + m.settings.Seconds)
	out.Cells, out.Slow = m.Take(nil)
	for f, n := range m.failures {
		what := "checks"
		if f.write {
			what = "writes"
		}
		out.Failures[fmt.Sprintf("%s at %s: %s", what, f.node, f.code)] = n
	}
	return out
}
