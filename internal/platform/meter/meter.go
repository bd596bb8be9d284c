// Package meter counts a node's calls and checks, for its metrics and its status.
//
// Counting takes a few atomic additions and no lookup, so that it can sit in the path of every check.
package meter

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
)

// ManyRounds stands for that number of network rounds or more.
const ManyRounds = 3

// Bounds holds the upper ends of the buckets of latency. A last bucket takes what is slower.
var Bounds = [...]time.Duration{
	50 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 300 * time.Millisecond, time.Second, 5 * time.Second,
}

// Each bucket is counted in this many equal parts, from which Load takes its p99.
const parts = 16

// lowerBound returns where a bucket begins.
func lowerBound(bucket int) time.Duration {
	if bucket == 0 {
		return 0
	}
	return Bounds[bucket-1]
}

// Meter holds one node's counts. The zero value is ready to use.
type Meter struct {
	byRounds [ManyRounds + 1]atomic.Uint64
	load     atomic.Pointer[Load]
	// backedUpTo is the moment, by this node's clock, that a continuous backup had reached at its last call.
	backedUpTo atomic.Pointer[time.Time]
	// Only Sample uses these.
	sampled   Totals
	sampledAt time.Time

	mu      sync.Mutex // guards methods
	methods map[string]*Method
}

// Method counts the calls of one gRPC method.
type Method struct {
	byCode [codes.Unauthenticated + 1]atomic.Uint64
	byPart [len(Bounds)*parts + 1]atomic.Uint64
	nanos  atomic.Int64
}

// Method returns the counts of the method with the given full name. Look it up once, not for each call.
func (m *Meter) Method(name string) *Method {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.methods == nil {
		m.methods = map[string]*Method{}
	}
	if m.methods[name] == nil {
		m.methods[name] = &Method{}
	}
	return m.methods[name]
}

// Observe counts a call that has ended.
func (m *Method) Observe(code codes.Code, took time.Duration) { m.ObserveAll(code, took, 1) }

// ObserveAll counts calls that began and ended together.
func (m *Method) ObserveAll(code codes.Code, took time.Duration, calls int) {
	if int(code) >= len(m.byCode) {
		code = codes.Unknown
	}
	bucket := 0
	for bucket < len(Bounds) && took > Bounds[bucket] {
		bucket++
	}
	part := bucket * parts
	if lower := lowerBound(bucket); bucket < len(Bounds) && took > lower {
		part += int((took - lower - 1) * parts / (Bounds[bucket] - lower))
	}
	m.byCode[code].Add(uint64(calls))
	m.byPart[part].Add(uint64(calls))
	m.nanos.Add(int64(took) * int64(calls))
}

// Refused counts calls that never began, and so have no latency.
func (m *Method) Refused(code codes.Code, calls int) { m.byCode[code].Add(uint64(calls)) }

// Checked counts n answered checks, single or in bulk, that each took the given number of network rounds.
func (m *Meter) Checked(rounds, n int) { m.byRounds[min(rounds, ManyRounds)].Add(uint64(n)) }

// Totals is a copy of a meter's counts.
type Totals struct {
	ByRounds [ManyRounds + 1]uint64
	Methods  map[string]Calls
}

// Calls is a copy of a method's counts.
type Calls struct {
	ByCode   [codes.Unauthenticated + 1]uint64
	ByBucket [len(Bounds) + 1]uint64
	Took     time.Duration

	byPart [len(Bounds)*parts + 1]uint64
}

// Totals returns the counts since the node started.
func (m *Meter) Totals() Totals {
	m.mu.Lock()
	methods := maps.Clone(m.methods)
	m.mu.Unlock()
	totals := Totals{Methods: map[string]Calls{}}
	load(totals.ByRounds[:], m.byRounds[:])
	for name, method := range methods {
		calls := Calls{Took: time.Duration(method.nanos.Load())}
		load(calls.ByCode[:], method.byCode[:])
		load(calls.byPart[:], method.byPart[:])
		for part, n := range calls.byPart {
			calls.ByBucket[part/parts] += n
		}
		totals.Methods[name] = calls
	}
	return totals
}

func load(to []uint64, from []atomic.Uint64) {
	for i := range from {
		to[i] = from[i].Load()
	}
}
