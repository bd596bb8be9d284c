package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unique"
)

// period is the time between two samples of a core. A node wakes once a millisecond, so samples that far apart would
// show the same part of its work, or of its rest, many times in a row.
const period = 618 * time.Microsecond

// sample is what one core was doing at one moment.
type sample struct {
	// at is counted from the run's origin.
	at time.Duration
	// pid is zero if the core was idle.
	pid int
	// work is empty for the work of sending, answering and receiving checks.
	work string
}

// readSamples returns each core's samples, in order. perf prints a line for each, and then one for each frame of its stack.
func readSamples(in io.Reader, origin time.Time) (map[int][]sample, error) {
	samples := map[int][]sample{}
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		var s sample
		var core int
		var seconds float64
		if _, err := fmt.Sscanf(strings.TrimSpace(lines.Text()), "%d [%d] %f:", &s.pid, &core, &seconds); err != nil {
			continue
		}
		var stack []string
		for lines.Scan() && lines.Text() != "" {
			_, function, _ := strings.Cut(strings.TrimSpace(lines.Text()), " ")
			stack = append(stack, function)
		}
		s.at, s.work = time.UnixMicro(int64(seconds*1e6)).Sub(origin), unique.Make(workOf(stack)).Value()
		samples[core] = append(samples[core], s)
	}
	return samples, lines.Err()
}

// kinds names the work that may interrupt any goroutine, by the starts of its functions' names.
var kinds = []struct {
	name      string
	functions []string
}{
	{"the collector", []string{"runtime.gcBgMarkWorker", "runtime.gcDrain", "runtime.gcAssistAlloc", "runtime.gcMark", "runtime.gcStart", "runtime.bgsweep", "runtime.sweepone", "runtime.bgscavenge"}},
	{"page faults", []string{"asm_exc_page_fault", "do_page_fault", "do_madvise"}},
}

const module = "quillhouse.example/pemba/internal/"

var (
	// serving holds the packages whose goroutines carry checks, and starters those that only start other packages' goroutines.
	serving  = []string{"server/front", "server/api", "query/check", "client", "lab/bench"}
	starters = []string{"server/node", "platform", "cli."}
)

func startsWithAny(text string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

// workOf names a stack, whose innermost frame is first. Background work has the name of its outermost function.
func workOf(stack []string) string {
	for _, kind := range kinds {
		if slices.ContainsFunc(stack, func(function string) bool { return startsWithAny(function, kind.functions) }) {
			return kind.name
		}
	}
	for _, function := range slices.Backward(stack) {
		name, ours := strings.CutPrefix(function, module)
		switch {
		case strings.HasPrefix(function, "github.com/cockroachdb/pebble"):
			return "Pebble"
		case !ours || startsWithAny(name, starters):
		case startsWithAny(name, serving):
			return ""
		default:
			name, _, _ = strings.Cut(name, "[")
			return strings.NewReplacer("(*", "", ")", "").Replace(name)
		}
	}
	return ""
}
