package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// binary is the compiled tests of one package.
type binary struct {
	// pkg is the import path, and name is that less the module's, such as "internal/lab/sim".
	pkg, name string
	// dir holds the package's source, where its tests expect to run.
	dir   string
	path  string
	tests []string
	// exec is options.exec.
	exec string
}

func (o options) buildFlags() []string {
	var flags []string
	if o.race {
		flags = append(flags, "-race")
	}
	if o.tags != "" {
		flags = append(flags, "-tags", o.tags)
	}
	return flags
}

func (o options) goCommand(ctx context.Context, verb string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{verb}, o.buildFlags(), args)...)
	if o.race {
		cmd.Env = append(os.Environ(), "CGO_ENABLED=1")
	}
	return cmd
}

func outputOf(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &stderr)
	}
	return string(stdout), nil
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// build compiles the packages' tests into dir, and asks each binary which tests it has.
func build(ctx context.Context, o options, dir string) ([]*binary, error) {
	// With -export this compiles what the packages share once, so that each "go test -c" has only to link.
	const format = "{{if and (not .ForTest) (or .TestGoFiles .XTestGoFiles)}}{{.ImportPath}}\t{{.Module.Path}}\t{{.Dir}}{{end}}"
	listing, err := outputOf(o.goCommand(ctx, "list", append([]string{"-test", "-export", "-f", format}, o.packages...)...))
	if err != nil {
		return nil, err
	}
	var binaries []*binary
	var linking errgroup.Group
	linking.SetLimit(o.capacity.processes)
	for line := range strings.Lines(listing) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		b := &binary{pkg: fields[0], name: strings.TrimPrefix(fields[0], fields[1]+"/"), dir: fields[2]}
		b.path = filepath.Join(dir, b.name+".test")
		b.exec = o.exec
		binaries = append(binaries, b)
		linking.Go(func() error {
			if _, err := outputOf(o.goCommand(ctx, "test", "-c", "-vet=off", "-ldflags=-w", "-o", b.path, b.pkg)); err != nil {
				return err
			}
			names, err := outputOf(b.command(ctx, "-test.list=."))
			b.tests = testName.FindAllString(names, -1)
			return err
		})
	}
	return binaries, linking.Wait()
}

func (b *binary) command(ctx context.Context, args ...string) *exec.Cmd {
	argv := append([]string{b.path}, args...)
	if b.exec != "" {
		argv = append([]string{b.exec}, argv...)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir = b.dir
	// The race detector waits at exit for goroutines that a test left behind. Its usual second is longer than most tests.
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=50 "+os.Getenv("GORACE"))
	return cmd
}

func execute(ctx context.Context, o options, j job) result {
	run, skip := j.patterns()
	cmd := j.binary.command(ctx, "-test.run="+run, "-test.skip="+skip, "-test.timeout="+o.timeout.String(),
		"-test.cpu=1", "-test.parallel=1", "-test.paniconexit0", "-test.v=test2json")
	cmd.WaitDelay = time.Minute // A child that outlives the test holds its output open.
	output, err := cmd.CombinedOutput()
	r := result{job: j, output: string(output), err: err}
	if state := cmd.ProcessState; state != nil {
		r.used = cost{cpu: state.UserTime() + state.SystemTime(), memoryMiB: peakMiB(state)}
	}
	return r
}

func peakMiB(state *os.ProcessState) int {
	peak := int(state.SysUsage().(*syscall.Rusage).Maxrss)
	if runtime.GOOS == "darwin" { // It counts bytes, where others count KiB.
		return peak >> 20
	}
	return peak >> 10
}
