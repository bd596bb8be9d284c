package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
)

// Series is what a latency is of: a history.Class of check, or one of the constants below.
type Series uint8

const (
	// Writes is the latency of writes.
	Writes = Series(history.Classes) + iota
	// Lateness is how long after it was due the generator had sent a check.
	Lateness
	// Moved repeats the checks that were sent to another region than their clients'.
	Moved
	// Retried is the second tries of checks that were refused, and counted as failed.
	Retried
	// FirstLookup is the first of the series of each history.Lookup.
	FirstLookup
	seriesCount = FirstLookup + Series(history.Lookups)
)

// Settings describes a run.
type Settings struct {
	workload.Spec
	Scenarios []string `json:"scenarios"`
	Client    string   `json:"client"`
	// Bulk is the number of checks in a call, or zero for single checks.
	Bulk        int `json:"bulk"`
	Connections int `json:"connections_per_node"`
	// Proxied says that the checks go through a proxy on each generator's machine, and Connections are to that.
	Proxied bool `json:"proxied,omitempty"`
	// Gather, if set, has each sender hold its calls for this long and send them together to one node.
	Gather time.Duration `json:"gather_ns,omitempty"`
	// Failover has calls avoid nodes that do not serve, and checks move to other regions if they must.
	Failover bool `json:"failover,omitempty"`
	// Retry sends a check that failed as UNAVAILABLE once more, to another node. It still counts as failed.
	Retry bool `json:"retry,omitempty"`
	// Rate and WriteRate are the checks and ordinary writes offered each second, by all generators.
	Rate      float64 `json:"offered_checks_per_second"`
	WriteRate float64 `json:"offered_writes_per_second"`
	// LookupRate is the lookups offered each second, beside the checks.
	LookupRate float64 `json:"offered_lookups_per_second,omitempty"`
	// Flood, if set, replaces Rate during the warm-up, so that the measured seconds show the recovery from it.
	Flood float64 `json:"flood_checks_per_second,omitempty"`
	// Seconds are measured, after Warmup seconds that are not.
	Warmup     int `json:"warmup_seconds"`
	Seconds    int `json:"seconds"`
	Generators int `json:"generators"`
}

// PeakRate returns the most checks that are offered in a second.
func (s *Settings) PeakRate() float64 { return max(s.Rate, s.Flood) }

// Usage is the CPU time that a process or machine took in the measured seconds.
type Usage struct {
	Name    string  `json:"name"`
	Role    string  `json:"role"`
	Seconds float64 `json:"cpu_seconds"`
	// SystemSeconds is the part of a process's Seconds that it spent in the kernel.
	SystemSeconds float64 `json:"system_seconds"`
}

// The roles in a Usage.
const (
	// RoleNode answers checks, and RoleOther is any other part of the service, such as a voter or a database.
	RoleNode      = "node"
	RoleOther     = "other"
	RoleGenerator = "generator"
	RoleProxy     = "proxy"
	// RoleLinks stands in for the network between a local cluster's regions, and is no part of the service.
	RoleLinks = "links"
)

// Node is what a Pemba node said of itself.
type Node struct {
	// Rounds counts the checks of the measured seconds by their network rounds.
	Rounds map[string]float64 `json:"checks_by_rounds"`
	// Owned and Copies count the relationships in memory at the end.
	Owned      float64 `json:"owned_relationships"`
	OwnedBytes float64 `json:"owned_bytes"`
	Copies     float64 `json:"copied_relationships"`
}

// Gathering is what proxies sent to the nodes in the measured seconds.
type Gathering struct {
	Checks   float64 `json:"checks"`
	Messages float64 `json:"messages"`
	Bytes    float64 `json:"bytes"`
	// Resent counts the checks that were sent to a second node, for any reason.
	Resent float64 `json:"resent_checks"`
}

// Add adds another proxy's counts.
func (g *Gathering) Add(other Gathering) {
	g.Checks, g.Messages, g.Bytes, g.Resent = g.Checks+other.Checks, g.Messages+other.Messages, g.Bytes+other.Bytes, g.Resent+other.Resent
}

// Onboarded counts the imports of one size that the onboarding scenario made.
type Onboarded struct {
	Tuples  int64 `json:"tuples"`
	Imports int   `json:"imports"`
}

// Measurement is the counts from one machine, or from several added together.
type Measurement struct {
	Settings Settings
	// Parts lists the generators that it covers.
	Parts []int
	Cells []Cell
	// Failures counts failed calls, warm-up included, under a description of each kind.
	Failures map[string]uint64
	// Shed counts the checks, warm-up included, that a generator was too far behind to send. Their cells have them as failed.
	Shed uint64
	// FirstAcks has, for each second from the warm-up's first, when the first of the writes that were due in it was acknowledged.
	FirstAcks map[int]time.Duration
	Usage     []Usage
	Nodes     map[string]Node
	Gathering Gathering
	Onboarded []Onboarded
	// Floor, if set, is a bare echo's latencies on the same machines.
	Floor *Measurement
}

// Cell is the latencies of one series' calls that were due in one second, in one region.
type Cell struct {
	_ struct{} `cbor:",toarray"`
	// Second is negative during the warm-up.
	Second  int
	Region  string
	Series  Series
	Allowed uint64
	Failed  uint64
	// Counts holds the buckets from First on.
	First  uint16
	Counts []uint32
}

func (c *Cell) addTo(h *histogram) {
	for i, n := range c.Counts {
		h[min(int(c.First)+i, failedBucket)] += uint64(n)
	}
	h[failedBucket] += c.Failed
}

// Add adds another machine's counts from the same run.
func (m *Measurement) Add(other *Measurement) error {
	if len(m.Parts) == 0 {
		m.Settings = other.Settings
	} else if len(other.Parts) > 0 && fmt.Sprint(m.Settings) != fmt.Sprint(other.Settings) {
		return fmt.Errorf("it was run with %+v, and an earlier one with %+v", other.Settings, m.Settings)
	}
	if slices.ContainsFunc(other.Parts, func(part int) bool { return slices.Contains(m.Parts, part) }) {
		return errors.New("an earlier one is from the same generator")
	}
	m.Parts = append(m.Parts, other.Parts...)
	m.Cells = append(m.Cells, other.Cells...)
	m.Shed += other.Shed
	m.Usage = append(m.Usage, other.Usage...)
	m.Onboarded = append(m.Onboarded, other.Onboarded...)
	m.Gathering.Add(other.Gathering)
	if m.Failures == nil {
		m.Failures, m.Nodes, m.FirstAcks = map[string]uint64{}, map[string]Node{}, map[int]time.Duration{}
	}
	for second, at := range other.FirstAcks {
		noteAck(m.FirstAcks, second, at)
	}
	maps.Copy(m.Nodes, other.Nodes)
	for kind, n := range other.Failures {
		m.Failures[kind] += n
	}
	if other.Floor == nil {
		return nil
	}
	m.Floor = cmp.Or(m.Floor, new(Measurement))
	return m.Floor.Add(other.Floor)
}

func noteAck(firstAcks map[int]time.Duration, second int, at time.Duration) {
	if first, ok := firstAcks[second]; !ok || at < first {
		firstAcks[second] = at
	}
}

// Meter counts latencies during a run. It is safe for concurrent use.
type Meter struct {
	settings Settings
	regions  []string
	cells    []liveCell
	shed     atomic.Uint64

	mu        sync.Mutex // guards the rest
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
		cells: make([]liveCell, (s.Warmup+s.Seconds)*len(regions)*int(seriesCount)),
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
	return &m.cells[(second*len(m.regions)+c.Region)*int(seriesCount)+int(c.Series)]
}

// Answered counts n items of a call that was answered at the given time, of which some were allowed.
func (m *Meter) Answered(c Call, at time.Duration, n, allowed int) {
	cell := m.cell(c)
	cell.counts[bucketOf(at-c.Due)].Add(uint32(n))
	if allowed > 0 {
		cell.allowed.Add(uint64(allowed))
	}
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

// Measurement returns the counts, once the run is over.
func (m *Meter) Measurement(part int) *Measurement {
	out := &Measurement{Settings: m.settings, Parts: []int{part}, Failures: map[string]uint64{}, Shed: m.shed.Load(), FirstAcks: m.firstAcks}
	for i := range m.cells {
		live, row := &m.cells[i], i/int(seriesCount)
		cell := Cell{
			Second: row/len(m.regions) - m.settings.Warmup, Region: m.regions[row%len(m.regions)], Series: Series(i % int(seriesCount)),
			Allowed: live.allowed.Load(), Failed: uint64(live.counts[failedBucket].Load()),
		}
		first, end := 0, failedBucket
		for end > 0 && live.counts[end-1].Load() == 0 {
			end--
		}
		for first < end && live.counts[first].Load() == 0 {
			first++
		}
		for cell.First = uint16(first); first < end; first++ {
			cell.Counts = append(cell.Counts, live.counts[first].Load())
		}
		if len(cell.Counts) > 0 || cell.Failed > 0 {
			out.Cells = append(out.Cells, cell)
		}
	}
	for f, n := range m.failures {
		what := "checks"
		if f.write {
			what = "writes"
		}
		out.Failures[fmt.Sprintf("%s at %s: %s", what, f.node, f.code)] = n
	}
	return out
}
