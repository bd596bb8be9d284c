package main

import (
	"fmt"
	"io"
	"math"
)

// tolerance is how far the last sixth of a run may differ from the second.
const tolerance = 0.1

// A minute is what happened in one.
type minute struct {
	tally
	figures []figure
}

// A figure is a mean over a minute.
type figure struct {
	name  string
	value float64
	// judged means that the verdict depends on it.
	judged bool
}

func (m minute) print(out io.Writer, number int) {
	if number == 1 {
		fmt.Fprint(out, "minute created updates  checks allowed failed wrong slowest-ms")
		for _, f := range m.figures {
			fmt.Fprint(out, " ", f.name)
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "%6d %7d %7d %7d %7d %6d %5d %10d",
		number, m.created, m.updates, m.checks, m.allowed, m.failed, m.wrong, m.slowest.Milliseconds())
	for _, f := range m.figures {
		fmt.Fprintf(out, " %*.1f", len(f.name), f.value)
	}
	fmt.Fprintln(out)
}

// compare prints the figures of the second and the last sixth of at least two minutes, and returns
// the reasons for which the run fails. A run that fell behind its plan proves nothing, and fails.
func compare(out io.Writer, minutes []minute, plannedObjects int) (faults []string) {
	var all tally
	for _, m := range minutes {
		all.created, all.checks = all.created+m.created, all.checks+m.checks
		all.failed, all.wrong = all.failed+m.failed, all.wrong+m.wrong
	}
	fmt.Fprintf(out, "%d objects came and went, beside %d checks\n", all.created, all.checks)
	if all.failed+all.wrong > 0 {
		faults = append(faults, fmt.Sprintf("%d checks failed and %d were wrong", all.failed, all.wrong))
	}
	if all.created < plannedObjects*99/100 {
		faults = append(faults, fmt.Sprintf("only %d of %d objects were created", all.created, plannedObjects))
	}
	sixth := max(len(minutes)/6, 1)
	for i, f := range minutes[0].figures {
		early, late := mean(minutes[sixth:2*sixth], i), mean(minutes[len(minutes)-sixth:], i)
		line := fmt.Sprintf("%s went from %.1f to %.1f", f.name, early, late)
		fmt.Fprintln(out, line)
		if f.judged && math.Abs(late-early) > tolerance*early {
			faults = append(faults, line)
		}
	}
	return faults
}

func mean(minutes []minute, figure int) (m float64) {
	for _, each := range minutes {
		m += each.figures[figure].value / float64(len(minutes))
	}
	return m
}
