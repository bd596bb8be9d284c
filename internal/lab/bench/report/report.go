// Package report counts a run's latencies by second, region and class, adds up the counts of several
// machines, and summarizes them as a table or as JSON. A call that failed is slower than any that did not.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/verify"
)

// Report summarizes a run.
type Report struct {
	Settings Settings `json:"settings"`
	// Held says whether p99 met the Target overall and in every class, region, and class of a region, in each of the Minutes too.
	Held bool `json:"held"`
	Judged
	FullyConsistent Row     `json:"fully_consistent"`
	Writes          Row     `json:"writes"`
	RegionWrites    []Row   `json:"region_writes"`
	AllowedShare    float64 `json:"allowed_share"`
	// WriteResumption has, for each second from the warm-up's first, the time from its start until a write that was due since then had been acknowledged.
	WriteResumption []Millis `json:"write_resumption_ms"`
	// Lookups holds the time to the last result of each kind of lookup.
	Lookups []Row `json:"lookups,omitempty"`
	// Minutes repeats the checks, the writes and the CPU time for each minute of a run that measures over one.
	Minutes []Minute `json:"minutes,omitempty"`
	// Moved repeats, for each region, those of its checks that went to another.
	Moved []Row `json:"moved"`
	// Retried holds, for each region, the second tries of its failed checks, timed from when the first was due.
	Retried []Row `json:"retried"`
	// Lateness is the part of the latency that is the generator's own.
	Lateness Row `json:"generator_lateness"`
	// Shed counts the checks, warm-up included, that failed because the generator was too far behind to send them.
	Shed uint64 `json:"generator_shed"`
	CPU  CPU    `json:"cpu"`
	// Rounds is the share of checks that took each number of network rounds, if the nodes said.
	Rounds    map[string]float64 `json:"share_by_rounds"`
	Gathering Gathering          `json:"gathering,omitzero"`
	Onboarded []Onboarded        `json:"onboarded,omitempty"`
	Synced    *Synced            `json:"synced,omitempty"`
	// Floor, if it was measured, has a bare echo's round trips in place of checks.
	Floor        *Report           `json:"floor,omitempty"`
	Nodes        map[string]Node   `json:"nodes"`
	Failures     map[string]uint64 `json:"failures"`
	Verification *verify.Result    `json:"verification"`
	// Unverified says why a verification could not be finished.
	Unverified string `json:"unverified,omitempty"`
	// Origin is when the warm-up began. It is set with Slow, which Settings.ListSlow asks for.
	Origin time.Time    `json:"origin,omitzero"`
	Slow   []SlowChecks `json:"slow,omitempty"`
}

// Judged holds the rows that must meet the Target.
type Judged struct {
	// Checks covers every class but the fully consistent, which crosses regions.
	Checks        Row   `json:"checks"`
	Classes       []Row `json:"classes"`
	Regions       []Row `json:"regions"`
	RegionClasses []Row `json:"region_classes"`
}

// Latency summarizes some calls.
type Latency struct {
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
	P50      Millis `json:"p50_ms"`
	P99      Millis `json:"p99_ms"`
	P999     Millis `json:"p999_ms"`
}

// Row summarizes the measured seconds of some calls.
type Row struct {
	Name string `json:"name"`
	// Region is set if the calls are all one region's.
	Region    string  `json:"region,omitempty"`
	PerSecond float64 `json:"per_second"`
	Latency
	// WorstSecond is the highest p99 of any one second.
	WorstSecond Millis `json:"worst_second_p99_ms"`
	// SlowSeconds counts the seconds whose p99 missed the Target.
	SlowSeconds int `json:"slow_seconds"`
	// Series holds each second, the warm-up's first.
	Series []Latency `json:"series,omitempty"`
}

// Minute summarizes one minute, or what is left of the run.
type Minute struct {
	Held bool `json:"held"`
	Judged
	Writes Row `json:"writes"`
	CPU    CPU `json:"cpu"`
}

// CPU summarizes the CPU time taken.
type CPU struct {
	ServerCores float64 `json:"server_cores"`
	// NodeCores is the part of ServerCores that the nodes which got checks took.
	NodeCores       float64 `json:"node_cores"`
	GeneratorCores  float64 `json:"generator_cores"`
	ProxyCores      float64 `json:"proxy_cores,omitempty"`
	LinkCores       float64 `json:"link_cores"`
	ChecksPerSecond float64 `json:"checks_per_server_cpu_second"`
	// Busiest is the busiest node's CPU time over the median node's.
	Busiest float64 `json:"busiest_node_over_median"`
	Usage   []Usage `json:"usage"`
}

// New summarizes a measurement. The verification may be nil.
func New(m *Measurement, verification *verify.Result) *Report {
	r := &Report{Settings: m.Settings, Failures: m.Failures, Shed: m.Shed, Verification: verification, Gathering: m.Gathering, Onboarded: m.Onboarded}
	if r.Synced = m.Synced; m.Floor != nil {
		r.Floor = New(m.Floor, nil)
	}
	if m.Settings.ListSlow {
		r.Origin, r.Slow = m.Origin, m.Slow
	}
	var allowed uint64
	for _, c := range m.Cells {
		if c.Second >= 0 && local(c.Series) {
			allowed += c.Allowed
		}
	}
	r.Judged = m.judged("")
	r.Held = r.held()
	r.FullyConsistent = m.row(history.FullyConsistent.String(), "", is(Series(history.FullyConsistent)))
	r.Writes = m.row("writes", "", is(Writes))
	r.Lateness = m.row("generator lateness", "", is(Lateness))
	for kind := range history.Lookups {
		addUsed(&r.Lookups, m.row(kind.String(), "", is(FirstLookup+Series(kind))))
	}
	for _, region := range m.regions() {
		addUsed(&r.Moved, m.row("moved from "+region, region, is(Moved)))
		addUsed(&r.Retried, m.row("retried in "+region, region, is(Retried)))
		addUsed(&r.RegionWrites, m.row("writes to "+region, region, is(Writes)))
	}
	for i := 0; m.Settings.Seconds > 60 && 60*i < m.Settings.Seconds; i++ {
		r.Minutes = append(r.Minutes, m.minute(i))
		r.Held = r.Held && r.Minutes[i].Held
	}
	r.Nodes, r.Rounds, r.WriteResumption = m.Nodes, m.rounds(), m.writeResumption()
	r.AllowedShare = float64(allowed) / float64(max(1, r.Checks.Answered))
	r.CPU = m.cpu(r.Checks.PerSecond + r.FullyConsistent.PerSecond)
	return r
}

func is(want Series) func(Series) bool { return func(s Series) bool { return s == want } }

// addUsed adds a row, unless it has no calls.
func addUsed(rows *[]Row, row Row) {
	if row.Answered+row.Failed > 0 {
		*rows = append(*rows, row)
	}
}

func (m *Measurement) regions() []string {
	regions := map[string]bool{}
	for _, c := range m.Cells {
		regions[c.Region] = true
	}
	return slices.Sorted(maps.Keys(regions))
}

// judged returns rows whose names end with a suffix.
func (m *Measurement) judged(suffix string) Judged {
	j := Judged{Checks: m.row("all checks"+suffix, "", local)}
	for class := range history.FullyConsistent {
		addUsed(&j.Classes, m.row(class.String()+suffix, "", is(Series(class))))
	}
	for _, region := range m.regions() {
		addUsed(&j.Regions, m.row(region+suffix, region, local))
		for class := range history.FullyConsistent {
			addUsed(&j.RegionClasses, m.row(region+", "+class.String()+suffix, region, is(Series(class))))
		}
	}
	return j
}

// minute summarizes one of the measured minutes, counted from zero, as if it were a run of its own.
func (m *Measurement) minute(i int) Minute {
	first, suffix := 60*i, fmt.Sprint(", minute ", i+1)
	part := &Measurement{Settings: Settings{Seconds: min(60, m.Settings.Seconds-first)}, withoutSeries: true}
	for _, c := range m.Cells {
		if c.Second -= first; c.Second >= 0 && c.Second < part.Settings.Seconds {
			part.Cells = append(part.Cells, c)
		}
	}
	if i < len(m.MinuteUsage) {
		part.Usage = m.MinuteUsage[i]
	}
	j := part.judged(suffix)
	return Minute{j.held(), j, part.row("writes"+suffix, "", is(Writes)), part.cpu(j.Checks.PerSecond)}
}

func (j *Judged) held() bool { return j.Checks.Answered > 0 && j.Worst().P99 <= targetMillis }

// Worst returns the row with the highest p99.
func (j *Judged) Worst() Row {
	return slices.MaxFunc(slices.Concat([]Row{j.Checks}, j.Classes, j.Regions, j.RegionClasses), byP99)
}

func byP99(a, b Row) int { return cmp.Compare(a.P99, b.P99) }

// Worst returns the row with the highest p99, of those that must meet the Target over the run or in one of its minutes.
func (r *Report) Worst() Row {
	rows := []Row{r.Judged.Worst()}
	for _, minute := range r.Minutes {
		rows = append(rows, minute.Worst())
	}
	return slices.MaxFunc(rows, byP99)
}

// Err reports a broken promise, or a verification that could not be finished.
func (r *Report) Err() error {
	switch {
	case r.Unverified != "":
		return errors.New("the run could not be verified: " + r.Unverified)
	case r.Verification != nil:
		return r.Verification.Err()
	}
	return nil
}

// FailedAfterRetry returns how many checks got no answer from either try.
func (r *Report) FailedAfterRetry() uint64 {
	failed := r.Checks.Failed
	for _, row := range r.Retried {
		failed -= row.Answered
	}
	return failed
}

// local reports whether the series is of checks that stay in their region.
func local(s Series) bool { return s < Series(history.FullyConsistent) }

// row summarizes the chosen series in one region, or in all if region is empty.
func (m *Measurement) row(name, region string, chosen func(Series) bool) Row {
	s := m.Settings
	var all histogram
	seconds := make([]histogram, s.Warmup+s.Seconds)
	for _, c := range m.Cells {
		if !chosen(c.Series) || (region != "" && c.Region != region) || c.Second < -s.Warmup || c.Second >= s.Seconds {
			continue
		}
		if c.addTo(&seconds[c.Second+s.Warmup]); c.Second >= 0 {
			c.addTo(&all)
		}
	}
	row := Row{Name: name, Region: region, Latency: all.summary()}
	row.PerSecond = float64(row.Answered) / float64(s.Seconds)
	for i := range seconds {
		if row.Series = append(row.Series, seconds[i].summary()); i >= s.Warmup {
			row.WorstSecond = max(row.WorstSecond, row.Series[i].P99)
			if row.Series[i].P99 > targetMillis {
				row.SlowSeconds++
			}
		}
	}
	if m.withoutSeries {
		row.Series = nil
	}
	return row
}

func (h *histogram) summary() Latency {
	return Latency{h.count() - h[failedBucket], h[failedBucket], h.quantile(0.5), h.quantile(0.99), h.quantile(0.999)}
}

func (m *Measurement) writeResumption() []Millis {
	waits, first := make([]Millis, m.Settings.Warmup+m.Settings.Seconds), math.Inf(1)
	for second := range slices.Backward(waits) {
		if at, ok := m.FirstAcks[second]; ok {
			first = min(first, at.Seconds())
		}
		waits[second] = Millis(1000 * (first - float64(second)))
	}
	return waits
}

func (m *Measurement) rounds() map[string]float64 {
	shares, total := map[string]float64{}, 0.0
	for _, node := range m.Nodes {
		for rounds, n := range node.Rounds {
			shares[rounds] += n
			total += n
		}
	}
	for rounds := range shares {
		shares[rounds] /= max(1, total)
	}
	return shares
}

func (m *Measurement) cpu(checksPerSecond float64) CPU {
	cpu := CPU{Usage: m.Usage}
	var nodes []float64
	for _, u := range m.Usage {
		cores := u.Seconds / float64(m.Settings.Seconds)
		switch u.Role {
		case RoleGenerator:
			cpu.GeneratorCores += cores
		case RoleProxy:
			cpu.ProxyCores += cores
		case RoleLinks:
			cpu.LinkCores += cores
		default:
			cpu.ServerCores += cores
		}
		if u.Role == RoleNode && cores > 0 {
			nodes, cpu.NodeCores = append(nodes, cores), cpu.NodeCores+cores
		}
	}
	if cpu.ServerCores > 0 {
		cpu.ChecksPerSecond = checksPerSecond / cpu.ServerCores
	}
	if slices.Sort(nodes); len(nodes) > 1 {
		cpu.Busiest = nodes[len(nodes)-1] / nodes[len(nodes)/2]
	}
	return cpu
}
