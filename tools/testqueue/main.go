// Command testqueue runs the tests of some packages as one queue of processes, with the longest first.
//
// "go test" runs a package's tests in one process, so a package of long serial tests keeps one core busy
// while the others idle. Here each test gets a process, and so does each seed
// of a long test of seeds. Each process has one processor, since under testing/synctest the race detector itself can
// crash if timers fire on two at once (golang/go#78156).
//
// The test binaries say which tests there are. A file of costs from an earlier run decides only their order and
// how they are divided, so a file that is out of date costs time, and never a test.
//
//	go run ./tools/testqueue -race ./internal/lab/sim ./internal/storage/store
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

type options struct {
	packages  []string
	race      bool
	tags      string
	timeout   time.Duration
	capacity  capacity
	costsFile string
	record    string
	// exec is a program that runs each test binary, or empty.
	exec    string
	verbose bool
}

func main() {
	var o options
	flag.BoolVar(&o.race, "race", false, "use the race detector")
	flag.StringVar(&o.tags, "tags", "", "build tags")
	flag.DurationVar(&o.timeout, "timeout", 20*time.Minute, "the time after which a process fails, with a dump of its stacks")
	flag.IntVar(&o.capacity.processes, "p", runtime.GOMAXPROCS(0), "how many processes run at once")
	flag.IntVar(&o.capacity.memoryMiB, "memory-mib", 8192, "how much memory the running processes may be expected to need")
	flag.StringVar(&o.costsFile, "costs", ".ci/costs.txt", "the `file` that says what tests cost in an earlier run")
	flag.StringVar(&o.record, "record", "", "write this run's costs to a `file`")
	flag.StringVar(&o.exec, "exec", "", "run each test binary with this `program`, as go test does")
	flag.BoolVar(&o.verbose, "v", false, "print the verdict of every test and subtest")
	flag.Parse()
	if o.packages = flag.Args(); len(o.packages) == 0 || o.capacity.processes < 1 {
		fmt.Fprintln(os.Stderr, "usage: testqueue [flags] PACKAGE..., where -p is at least 1")
		flag.PrintDefaults()
		os.Exit(2)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "testqueue:", err)
		os.Exit(1)
	}
}

var errTestsFailed = errors.New("tests failed")

func run(ctx context.Context, o options, out io.Writer) error {
	text, err := os.ReadFile(o.costsFile)
	if err != nil {
		return fmt.Errorf("%w; run this from the repository's root, or set -costs", err)
	}
	known, err := parseCosts(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", o.costsFile, err)
	}
	dir, err := os.MkdirTemp("", "testqueue")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binaries, err := build(ctx, o, dir)
	if err != nil {
		return err
	}

	jobs := plan(binaries, known)
	report := newReport(o, jobs, out)
	for result := range schedule(jobs, o.capacity, func(j job) result { return execute(ctx, o, j) }) {
		if ctx.Err() == nil {
			report.add(result)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return report.finish()
}
