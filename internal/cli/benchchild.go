package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quillhouse.example/pemba/internal/lab/bench"
)

// withoutBlocking returns a pipe whose writers wait in Go's scheduler. A blocked system call would hold a child's only thread.
func withoutBlocking(pipe *os.File) *os.File {
	fd := pipe.Fd()
	_ = syscall.SetNonblock(int(fd), true) // It then blocks as before.
	return os.NewFile(fd, pipe.Name())
}

// onOwnCore returns the prefix of a command that pins one of several children, if this process has one core for each, and at most one
// for itself.
// The kernel would otherwise often wake two of them on one core, while another is idle.
func onOwnCore(index, children int) []string {
	self, selfErr := procfs.Self()
	taskset, pathErr := exec.LookPath("taskset")
	if selfErr != nil || pathErr != nil {
		return nil
	}
	status, err := self.NewStatus()
	if err != nil || len(status.CpusAllowedList) < children || len(status.CpusAllowedList) > children+1 {
		return nil
	}
	return []string{taskset, "-c", fmt.Sprint(status.CpusAllowedList[index])}
}

// childCommand returns what makes each of --processes: `pemba bench run` on one thread, with this command's flags.
func (f *benchFlags) childCommand(cmd *cobra.Command) (func(context.Context, bench.ChildPart) *exec.Cmd, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	shared := []string{"bench", "run", "--child"}
	known := newBenchRunCommand().Flags()
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if known.Lookup(flag.Name) == nil || slices.Contains([]string{"check-region", "proxy"}, flag.Name) {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			shared = append(shared, "--"+flag.Name+"="+value)
		}
	})
	shared = append(shared, "--workload="+f.spec.Workload, fmt.Sprint("--tuples=", f.spec.Tuples), fmt.Sprint("--seed=", f.spec.Seed))
	return func(ctx context.Context, part bench.ChildPart) *exec.Cmd {
		own := []string{
			fmt.Sprintf("--part=%d/%d", part.Index+1, f.processes), fmt.Sprint("--rate=", part.Rate),
			"--check-region=" + part.Region, "--record=" + part.Record,
		}
		for _, p := range f.proxies {
			if p.Region == part.Region {
				own = append(own, "--proxy="+p.Addr)
			}
		}
		command := slices.Concat(onOwnCore(part.Index, f.processes), []string{program}, shared, own)
		child := exec.CommandContext(ctx, command[0], command[1:]...)
		child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
		return child
	}, nil
}
