package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/report"
)

func TestASlowCheckIsBlamedOnTheStallBehindIt(t *testing.T) {
	const node, generator, other = 7, 8, 9
	origin := time.Unix(1_800_000_000, 0)
	var text strings.Builder
	// run prints some milliseconds of one core as perf does.
	run := func(core, pid, from, until int, stack ...string) {
		first := (time.Duration(from)*time.Millisecond + period - 1).Truncate(period)
		for at := first; at < time.Duration(until)*time.Millisecond; at += period {
			fmt.Fprintf(&text, "  %d [%03d] %d.%06d: \n", pid, core, origin.Unix(), at.Microseconds())
			for _, function := range stack {
				fmt.Fprintf(&text, "\t    4a2f10 %s\n", function)
			}
			text.WriteString("\n")
		}
	}
	port := module + "server/front.(*loop).work"
	run(0, 0, 0, 100)
	run(0, node, 100, 120, "runtime.gcAssistAlloc", port)
	run(0, node, 120, 200, port)
	run(0, 0, 200, 300)
	run(0, node, 300, 320, module+"storage/segment.Write", module+"storage/store.(*Store).keepMerging", module+"server/node.(*Node).start.func1")
	run(0, 0, 320, 400)
	run(0, node, 400, 401, port)
	run(0, node, 420, 450, port)
	run(0, 0, 450, 600)
	run(0, node, 600, 615, "runtime.bgsweep")
	for ms := 615; ms < 900; ms += 3 {
		run(0, node, ms, ms+2, port)
		run(0, node, ms+2, ms+3, module+"storage/replica.(*Replica).Run")
	}
	run(1, generator, 0, 490, module+"lab/bench/driver.(*sender).send")
	run(1, 0, 490, 500)
	run(1, other, 500, 520)
	run(1, 0, 520, 900)

	samples, err := readSamples(strings.NewReader(text.String()), origin)
	if err != nil {
		t.Fatal(err)
	}
	cores := coresOf(samples, []report.Usage{{Role: report.RoleNode, PID: node, Region: "east"}, {Role: report.RoleGenerator, PID: generator, Region: "east"}})
	for ms, want := range map[int]string{
		105: "node: the collector", 180: "node: the collector", 250: noStall, 295: "node: storage/store.Store.keepMerging",
		405: "node: the host", 505: "generator: another process", 650: "node: the collector",
	} {
		slow := report.SlowChecks{Due: time.Duration(ms) * time.Millisecond, Region: "east", Longest: 15 * time.Millisecond}
		if got := blame(cores, slow); got != want {
			t.Errorf("a check that was due at %v waited for %q, want %q", slow.Due, got, want)
		}
		if slow.Region = "west"; blame(cores, slow) != noStall {
			t.Errorf("a check that was due at %v is blamed on another region", slow.Due)
		}
	}
}
