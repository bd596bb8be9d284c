package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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
	// SyncRate is the updates that a directory sync offers in each measured second.
	SyncRate float64 `json:"offered_sync_updates_per_second,omitempty"`
	// Unkeyed sends writes without the idempotency key that each otherwise has.
	Unkeyed bool `json:"unkeyed,omitempty"`
	// LookupRate is the lookups offered each second, beside the checks.
	LookupRate float64 `json:"offered_lookups_per_second,omitempty"`
	// Flood, if set, replaces Rate during the warm-up, so that the measured seconds show the recovery from it.
	Flood float64 `json:"flood_checks_per_second,omitempty"`
	// ListSlow has the report say when each check that missed the Target was due.
	ListSlow bool `json:"list_slow,omitempty"`
	// Seconds are measured, after Warmup seconds that are not.
	Warmup     int `json:"warmup_seconds"`
	Seconds    int `json:"seconds"`
	Generators int `json:"generators"`
}

// PeakRate returns the most checks that are offered in a second.
func (s *Settings) PeakRate() float64 { return max(s.Rate, s.Flood) }

// Usage is what a process or machine took in the measured seconds, or in one of their minutes.
type Usage struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// PID is set for a process. Region is set for a node, and for a generator that sends checks to only one.
	PID     int     `json:"pid,omitempty"`
	Region  string  `json:"region,omitempty"`
	Seconds float64 `json:"cpu_seconds"`
	// SystemSeconds is the part of a process's Seconds that it spent in the kernel.
	SystemSeconds float64 `json:"system_seconds"`
	// ResidentBytes is a process's memory at the end.
	ResidentBytes int64 `json:"resident_bytes,omitempty"`
	// DeltaBytes is what a node's unmerged edits take at the end. A run is sustained once that has stopped growing.
	DeltaBytes float64 `json:"delta_bytes,omitempty"`
	// AllocatedBytes and Collections are those of Go's heap, for a generator and for a node that says.
	AllocatedBytes float64 `json:"allocated_bytes,omitempty"`
	Collections    float64 `json:"collections,omitempty"`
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

// Synced is what became of a directory sync. The latencies are those of the writes that were saved.
type Synced struct {
	UpdatesPerSecond int   `json:"saved_updates_per_second"`
	Failed           int   `json:"failed_writes"`
	P50Millis        int64 `json:"p50_ms"`
	P99Millis        int64 `json:"p99_ms"`
}

// Measurement is the counts from one machine, or from several added together.
type Measurement struct {
	Settings Settings
	// Parts lists the generators that it covers.
	Parts []int
	Cells []Cell
	// Origin is when the warm-up began. It is not saved, since other machines' clocks differ.
	Origin time.Time `cbor:"-"`
	Slow   []SlowChecks
	// Failures counts failed calls, warm-up included, under a description of each kind.
	Failures map[string]uint64
	// Shed counts the checks, warm-up included, that a generator was too far behind to send. Their cells have them as failed.
	Shed uint64
	// FirstAcks has, for each second from the warm-up's first, when the first of the writes that were due in it was acknowledged.
	FirstAcks map[int]time.Duration
	Usage     []Usage
	// MinuteUsage divides the processes' Usage by the measured minutes.
	MinuteUsage [][]Usage
	Nodes       map[string]Node
	Gathering   Gathering
	Onboarded   []Onboarded
	Synced      *Synced `cbor:"-"`
	// Floor, if set, is a bare echo's latencies on the same machines.
	Floor *Measurement

	// withoutSeries leaves the seconds out of its rows.
	withoutSeries bool
}

// SlowChecks counts the answered checks that missed the Target, of those due in one region in one millisecond.
type SlowChecks struct {
	// Due is the start of that millisecond, counted from the start of the warm-up.
	Due     time.Duration `json:"due_ns"`
	Region  string        `json:"region"`
	Count   int           `json:"count"`
	Longest time.Duration `json:"longest_ns"`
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
	m.Origin, m.Slow = cmp.Or(m.Origin, other.Origin), append(m.Slow, other.Slow...)
	m.Shed += other.Shed
	for minute, usage := range other.MinuteUsage {
		if minute == len(m.MinuteUsage) {
			m.MinuteUsage = append(m.MinuteUsage, nil)
		}
		m.MinuteUsage[minute] = append(m.MinuteUsage[minute], usage...)
	}
	m.Usage = append(m.Usage, other.Usage...)
	m.Onboarded = append(m.Onboarded, other.Onboarded...)
	m.Gathering.Add(other.Gathering)
	if m.Failures == nil {
		m.Failures, m.FirstAcks = map[string]uint64{}, map[int]time.Duration{}
	}
	if m.Nodes == nil {
		m.Nodes = map[string]Node{}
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
