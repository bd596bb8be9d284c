// Stalls says what the slow checks of a benchmark waited for.
//
// It reads the report of `pemba bench --cluster DIR --list-slow --json REPORT`, and perf's samples of the cores on which
// the nodes and the generators ran. Each of those must have had a core of its own. STALLS=1 has scripts/measure/peak.sh do all this.
//
//	perf record -e cpu-clock -c 618000 -g -k CLOCK_REALTIME -C CORES -o perf.data
//	perf script -i perf.data -F pid,cpu,time,ip,sym | stalls REPORT
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/report"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "stalls:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) != 1 {
		return errors.New("name the run's JSON report, and give the output of `perf script` as the input")
	}
	text, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	var r report.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("read %s: %w", args[0], err)
	}
	if !r.Settings.ListSlow {
		return errors.New("the run needed --list-slow")
	}
	samples, err := readSamples(os.Stdin, r.Origin)
	if err != nil {
		return err
	}
	cores := coresOf(samples, r.CPU.Usage)
	if len(cores) == 0 {
		return errors.New("no core's samples are mostly those of a node or a generator of this run")
	}
	counts, all := map[string]int{}, 0
	for _, slow := range r.Slow {
		if slow.Due >= time.Duration(r.Settings.Warmup)*time.Second {
			counts[blame(cores, slow)] += slow.Count
			all += slow.Count
		}
	}
	fmt.Printf("%d checks took over %v; %% that waited for:\n", all, report.Target)
	for _, cause := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) }) {
		if share := 100 * float64(counts[cause]) / float64(all); share >= 0.1 {
			fmt.Printf("%.1f %s\n", share, cause)
		}
	}
	return nil
}
