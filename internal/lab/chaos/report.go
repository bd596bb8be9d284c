package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/chaos/witness"
)

// Report is the outcome of a run. Bench and Witness are nil if it did not get as far as their checks.
type Report struct {
	Seed     uint64          `json:"seed"`
	Episodes []Episode       `json:"episodes"`
	Bench    *verify.Result  `json:"bench"`
	Witness  *witness.Result `json:"witness"`
	// WrongErrors counts the benchmark's calls that failed in a way that no fault excuses.
	WrongErrors map[string]uint64 `json:"wrong_errors,omitempty"`
	// Unexcused lists the refusals that the promises do not allow. The benchmark's count once for
	// each region and second.
	Unexcused []string `json:"unexcused,omitempty"`

	refusals []witness.Refusal
}

// Episode is a fault, and what it cost the benchmark's clients.
type Episode struct {
	nemesis.Episode
	// WritePause is the longest time without an acknowledgement, from the strike until convergence.
	WritePause time.Duration `json:"write_pause_ns"`
	// Answered and Refused count the checks sent meanwhile to the spared regions, other than the fully consistent.
	Answered uint64 `json:"answered"`
	Refused  uint64 `json:"refused"`
	// Answering is how long after a region was cut off the last check that it answered before the repair was sent.
	Answering time.Duration `json:"answering_ns,omitempty"`
}

func newReport(seed uint64, episodes []nemesis.Episode) *Report {
	r := &Report{Seed: seed, WrongErrors: map[string]uint64{}}
	for _, e := range episodes {
		r.Episodes = append(r.Episodes, Episode{Episode: e})
	}
	return r
}

func (r *Report) measure(result *driver.Result) {
	for kind, n := range result.Measurement.Failures {
		if !strings.HasSuffix(kind, codes.Unavailable.String()) && !strings.HasSuffix(kind, codes.DeadlineExceeded.String()) {
			r.WrongErrors[kind] = n
		}
	}
	acknowledged := []time.Duration{0, time.Duration(result.Measurement.Settings.Seconds) * time.Second}
	for _, w := range result.Record.Writes {
		if w.Revision != 0 {
			acknowledged = append(acknowledged, w.Done)
		}
	}
	slices.Sort(acknowledged)
	regions := report.New(result.Measurement, nil).Regions
	for _, region := range regions {
		for second, calls := range region.Series {
			if sent := time.Duration(second) * time.Second; calls.Failed > 0 { // A check may be in flight for a part of the next second.
				r.refusals = append(r.refusals, witness.Refusal{
					Region: region.Name, Sent: sent, Done: sent + 2*time.Second, What: fmt.Sprintf("%s refused %d of the benchmark's checks", region.Name, calls.Failed),
				})
			}
		}
	}
	for i := range r.Episodes {
		e := &r.Episodes[i]
		first, _ := slices.BinarySearch(acknowledged, e.Struck)
		for j := max(1, first); j < len(acknowledged) && acknowledged[j-1] < e.Converged; j++ {
			e.WritePause = max(e.WritePause, acknowledged[j]-acknowledged[j-1])
		}
		e.countChecks(regions)
		// The Go client turns to another region by itself, and does not say which node answered.
		if e.Healthy > 0 && result.Measurement.Settings.Client != driver.Stream {
			e.findLastAnswer(result.Record.Checks)
		}
	}
}

func (e *Episode) countChecks(regions []report.Row) {
	for _, region := range regions {
		for second, calls := range region.Series {
			if slices.Contains(e.Spared, region.Name) && second >= int(e.Struck.Seconds()) && second <= int(e.Converged.Seconds()) {
				e.Answered, e.Refused = e.Answered+calls.Answered, e.Refused+calls.Failed
			}
		}
	}
}

func (e *Episode) findLastAnswer(checks []history.Check) {
	for _, c := range checks {
		if c.Sent > e.Struck && c.Done < e.Repaired && slices.Contains(e.Victims, c.Node) {
			e.Answering = max(e.Answering, c.Sent-e.Struck)
		}
	}
}

// Broken describes the broken promises: how many there are of each kind, and some examples.
func (r *Report) Broken() (all []string) {
	for _, e := range r.Episodes {
		for _, broken := range e.Broken {
			all = append(all, fmt.Sprintf("%s at %.1fs: %s", e.Fault, e.Struck.Seconds(), broken))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(r.WrongErrors)) {
		all = append(all, fmt.Sprintf("%s: %d %s", witness.WrongError, r.WrongErrors[kind], kind))
	}
	all = append(all, describeRefusals(r.Unexcused)...)
	if r.Bench != nil && len(r.Bench.Violations) > 0 {
		all = append(append(all, fmt.Sprint("the benchmark's verifier found ", r.Bench.Violations)), r.Bench.Examples...)
	}
	if r.Witness != nil && len(r.Witness.Violations) > 0 {
		all = append(append(all, fmt.Sprint("the witness found ", r.Witness.Violations)), r.Witness.Examples...)
	}
	return all
}

// Print writes the report as text, with the worst figures of each fault.
func (r *Report) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tTIMES\tWRITES PAUSED\tREFUSED ELSEWHERE\tCONVERGED IN\tCUT OFF: ANSWERED FOR\tHEALTHY FOR")
	for _, name := range nemesis.Names() {
		var (
			worst Episode
			times int
		)
		for _, e := range r.Episodes {
			if e.Fault == name {
				times++
				worst.WritePause, worst.Converged = max(worst.WritePause, e.WritePause), max(worst.Converged, e.Converged-e.Repaired)
				worst.Answering, worst.Healthy = max(worst.Answering, e.Answering), max(worst.Healthy, e.Healthy)
				worst.Answered, worst.Refused = worst.Answered+e.Answered, worst.Refused+e.Refused
			}
		}
		if times > 0 {
			fmt.Fprintf(table, "%s\t%d\t%s\t%d of %d\t%s\t%s\t%s\n", name, times, seconds(worst.WritePause),
				worst.Refused, worst.Refused+worst.Answered, seconds(worst.Converged), seconds(worst.Answering), seconds(worst.Healthy))
		}
	}
	table.Flush()
	if r.Bench != nil && r.Witness != nil {
		fmt.Fprintf(out, "\nSeed %d, %d faults.\nCompared with the reference evaluator: %d of the benchmark's checks (%d undecided).\n",
			r.Seed, len(r.Episodes), r.Bench.Compared(), r.Bench.Undecided)
		fmt.Fprintf(out, "Other calls answered: %v\nOther calls refused: %v\n", r.Witness.Answered, r.Witness.Refused)
		fmt.Fprintf(out, "The log holds %d writes, %d of them unacknowledged. %d operations were linearized.\nEach node's %d relationships were compared.\n",
			r.Witness.Logged, r.Witness.Unacknowledged, r.Witness.Linearized, r.Witness.Relationships)
	}
	for _, broken := range r.Broken() {
		fmt.Fprintln(out, "BROKEN:", broken)
	}
}

func seconds(d time.Duration) string {
	if d == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2fs", d.Seconds())
}
