package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const maxFailureLines = 8

// WriteTable prints the report for a person.
func (r *Report) WriteTable(w io.Writer) {
	s := r.Settings
	if s.Client == Echo {
		r.writeFloor(w)
		return
	}
	calls := "single checks"
	if s.Bulk > 0 {
		calls = fmt.Sprintf("%d checks a call", s.Bulk)
	}
	if s.Proxied {
		calls += " through a proxy"
	}
	if s.Gather > 0 {
		calls += fmt.Sprintf(", gathered for %v", s.Gather)
	}
	fmt.Fprintf(w, "%s, %d tuples, seed %d: %.0f checks/s offered for %d s (%s, %s client, %d connections a node)\n",
		strings.Join(append([]string{s.Workload}, s.Scenarios...), " + "), s.Tuples, s.Seed, s.Rate, s.Seconds, calls, s.Client, s.Connections)
	const layout = "%-22s %11v %9v %8v %8v %8v %12v\n"
	fmt.Fprintf(w, layout, "", "answered/s", "failed", "p50 ms", "p99 ms", "p99.9 ms", "worst second")
	for _, row := range slices.Concat([]Row{r.Checks}, r.Classes, ifSeveral(r.Regions), r.Moved, r.Retried, []Row{r.FullyConsistent, r.Writes}, ifSeveral(r.RegionWrites), r.Lookups) {
		if row.Answered+row.Failed > 0 {
			fmt.Fprintf(w, layout, row.Name, strconv.FormatFloat(row.PerSecond, 'f', decimals(row.PerSecond), 64), row.Failed, row.P50, row.P99, row.P999, row.WorstSecond)
		}
	}
	r.writeMinutes(w)
	if r.Checks.Failed > 0 {
		share := func(n uint64) float64 { return 100 * float64(n) / float64(r.Checks.Answered+r.Checks.Failed) }
		fmt.Fprintf(w, "failed: %.4f%% of checks", share(r.Checks.Failed))
		if s.Retry {
			fmt.Fprintf(w, "; %d, or %.4f%%, after one retry", r.FailedAfterRetry(), share(r.FailedAfterRetry()))
		}
		fmt.Fprintln(w)
	}
	kinds := slices.Sorted(maps.Keys(r.Failures))
	for _, kind := range kinds[:min(len(kinds), maxFailureLines)] {
		fmt.Fprintf(w, "failed: %d %s\n", r.Failures[kind], kind)
	}
	if len(kinds) > maxFailureLines {
		fmt.Fprintf(w, "failed: %d more kinds, which the JSON lists\n", len(kinds)-maxFailureLines)
	}
	if r.CPU.ServerCores > 0 {
		fmt.Fprintf(w, "servers: %.2f cores, %.0f checks a CPU-second", r.CPU.ServerCores, r.CPU.ChecksPerSecond)
		if r.CPU.Busiest > 0 {
			fmt.Fprintf(w, "; the busiest node took %.2f times the median", r.CPU.Busiest)
		}
		fmt.Fprintln(w)
	}
	if s.Proxied {
		fmt.Fprintln(w, r.proxies())
	}
	r.writeNodes(w)
	for _, o := range r.Onboarded {
		fmt.Fprintf(w, "onboarded: %d imports of %d tuples\n", o.Imports, o.Tuples)
	}
	if d := r.Synced; d != nil {
		fmt.Fprintf(w, "directory sync: %d updates saved a second, p50 %d ms, p99 %d ms; %d writes failed\n", d.UpdatesPerSecond, d.P50Millis, d.P99Millis, d.Failed)
	}
	if r.Floor != nil {
		r.Floor.writeFloor(w)
		fmt.Fprintln(w, r.overFloor())
	}
	fmt.Fprintf(w, "generator: %.2f cores, %v ms late at p99%s; %.0f%% of checks allowed\n", r.CPU.GeneratorCores, r.Lateness.P99, r.shed(), 100*r.AllowedShare)
	if s.Flood > 0 {
		fmt.Fprintln(w, r.recovery())
	}
	fmt.Fprintln(w, r.verdict())
	fmt.Fprintln(w, r.verified())
	if r.Verification != nil {
		for _, example := range r.Verification.Examples {
			fmt.Fprintln(w, " ", example)
		}
	}
}

func (r *Report) writeMinutes(w io.Writer) {
	const layout = "%-6v %11v %9v %8v %8v %8v %10v %12v  %v\n"
	for i, m := range r.Minutes {
		if i == 0 {
			fmt.Fprintf(w, layout, "minute", "answered/s", "failed", "p50 ms", "p99 ms", "p99.9 ms", "writes p99", "server cores", "worst p99")
		}
		c, worst := m.Checks, m.Worst()
		name, _, _ := strings.Cut(worst.Name, ", minute")
		fmt.Fprintf(w, layout, i+1, fmt.Sprintf("%.0f", c.PerSecond), c.Failed+m.Writes.Failed, c.P50, c.P99, c.P999, m.Writes.P99,
			fmt.Sprintf("%.2f", m.CPU.ServerCores), fmt.Sprint(worst.P99, " (", name, ")"))
	}
}

func (r *Report) proxies() string {
	g := r.Gathering
	return fmt.Sprintf("proxies: %.2f cores, %.1f µs and %.0f B a check, %.1f checks a packet, %.2f%% resent", r.CPU.ProxyCores,
		1e6*r.CPU.ProxyCores/max(1, r.Checks.PerSecond), g.Bytes/max(1, g.Checks), g.Checks/max(1, g.Messages), 100*g.Resent/max(1, g.Checks))
}

// Echo is the Client of a floor's Settings.
const Echo = "echo"

func (r *Report) writeFloor(w io.Writer) {
	fmt.Fprintln(w, r.floorLine())
	for _, row := range ifSeveral(r.Regions) {
		fmt.Fprintf(w, "floor in %s: p50 %v, p99 %v, p99.9 %v, worst second %v\n", row.Name, row.P50, row.P99, row.P999, row.WorstSecond)
	}
}

func (r *Report) floorLine() string {
	c := r.Checks
	return fmt.Sprintf("floor: %.0f echoes/s, %d failed, p50 %v, p99 %v, p99.9 %v, worst second %v; generator late %v",
		c.PerSecond, c.Failed, c.P50, c.P99, c.P999, c.WorstSecond, r.Lateness.P99)
}

func (r *Report) overFloor() string {
	return fmt.Sprintf("p99 is %.2f times the floor's %v", float64(r.Checks.P99/r.Floor.Checks.P99), r.Floor.Checks.P99)
}

func (r *Report) writeNodes(w io.Writer) {
	if len(r.Nodes) == 0 {
		return
	}
	var most, all Node
	for _, node := range r.Nodes {
		most.Owned, most.Copies = max(most.Owned, node.Owned), max(most.Copies, node.Copies)
		all.Owned, all.OwnedBytes = all.Owned+node.Owned, all.OwnedBytes+node.OwnedBytes
	}
	fmt.Fprintf(w, "network rounds: %s\n", r.rounds())
	fmt.Fprintf(w, "in one node's memory, at most: %.0f owned relationships (%.1f bytes each), %.0f copies\n", most.Owned, all.OwnedBytes/max(1, all.Owned), most.Copies)
}

func (r *Report) rounds() string {
	var shares []string
	for _, rounds := range slices.Sorted(maps.Keys(r.Rounds)) {
		shares = append(shares, fmt.Sprintf("%s: %.2f%%", rounds, 100*r.Rounds[rounds]))
	}
	return strings.Join(shares, ", ")
}

// Line returns the report's main figures on one line.
func (r *Report) Line() string {
	s := r.Settings
	if s.Client == Echo {
		return r.floorLine()
	}
	line := fmt.Sprintf("%s %.0f/s", strings.Join(append([]string{s.Workload}, s.Scenarios...), "+"), s.Rate)
	if s.Bulk > 0 {
		line += fmt.Sprintf(" bulk %d", s.Bulk)
	}
	line += fmt.Sprintf(": %.0f answered/s, %d failed, p50 %v, p99 %v, %d slow seconds; %s; writes p99 %v; %.1f cores, %.0f/CPU-s",
		r.Checks.PerSecond, r.Checks.Failed, r.Checks.P50, r.Checks.P99, r.Checks.SlowSeconds, r.verdict(), r.Writes.P99, r.CPU.ServerCores, r.CPU.ChecksPerSecond)
	if r.CPU.Busiest > 0 {
		line += fmt.Sprintf(", checked nodes %.1f cores, busiest %.2fx", r.CPU.NodeCores, r.CPU.Busiest)
	}
	if s.Proxied {
		line += "; " + r.proxies()
	}
	if r.Floor != nil {
		line += "; " + r.overFloor()
	}
	line += fmt.Sprintf("; generator late %v%s", r.Lateness.P99, r.shed())
	if s.Flood > 0 {
		line += "; " + r.recovery()
	}
	if len(r.Nodes) > 1 {
		line += "; rounds " + r.rounds()
	}
	if v := r.Verification; v != nil {
		line += fmt.Sprintf("; %d verified, %d wrong", v.Compared(), v.Broken())
	} else if r.Unverified != "" {
		line += "; UNVERIFIED"
	}
	return line
}

func (r *Report) shed() string {
	if r.Shed == 0 {
		return ""
	}
	return fmt.Sprintf(", and so far behind that it SHED %d checks, which count as failed", r.Shed)
}

func (r *Report) verdict() string {
	held, worst := "held", r.Worst()
	if !r.Held {
		held = "MISSED"
	}
	return fmt.Sprintf("%v %s (worst p99: %s, %v)", Target, held, worst.Name, worst.P99)
}

// recovery describes a flood, how many seconds after it missed the Target before one met it, and the seconds after that.
func (r *Report) recovery() string {
	s := r.Settings
	var answered uint64
	for _, second := range r.Checks.Series[:s.Warmup] {
		answered += second.Answered
	}
	flood := fmt.Sprintf("of a flood of %.0f/s, %d/s answered", s.Flood, answered/uint64(s.Warmup))
	slow := slices.IndexFunc(r.Checks.Series[s.Warmup:], func(second Latency) bool { return second.Answered > 0 && second.P99 <= targetMillis })
	if slow < 0 {
		return flood + "; NOT RECOVERED"
	}
	return fmt.Sprintf("%s; recovered within %d s, with %d slow seconds later", flood, slow, r.Checks.SlowSeconds-slow)
}

func (r *Report) verified() string {
	v := r.Verification
	if r.Unverified != "" {
		return "UNVERIFIED: " + r.Unverified
	}
	if v == nil {
		return "not verified"
	}
	outcome := "no promise broken"
	if v.Err() != nil {
		outcome = fmt.Sprint("PROMISES BROKEN: ", v.Violations)
	}
	if v.Adopted > 0 {
		outcome += fmt.Sprintf(", with %d commits from outside the run", v.Adopted)
	}
	return fmt.Sprintf("verified %d answers (%d undecided), %d writes (%d unacknowledged), %d tuples read back: %s",
		v.Compared(), v.Undecided, v.Writes, v.Unacknowledged, v.Reads, outcome)
}

func decimals(rate float64) int {
	if rate < 10 {
		return 1
	}
	return 0
}

func ifSeveral(rows []Row) []Row {
	if len(rows) < 2 {
		return nil
	}
	return rows
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "failed"
	}
	return fmt.Sprintf("%.2f", float64(m))
}
