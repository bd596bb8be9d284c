package local

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/pause"
)

// SkewFlag is the voter's flag that takes the file of a SkewedClock.
const SkewFlag = "skew-file"

// The methods in this file take the name of one of the cluster's processes. Calls about different
// processes may run at once.

func (c *Cluster) index(name string) int {
	return slices.IndexFunc(c.Nodes, func(p Process) bool { return p.Name == name })
}

// Signal sends a signal that the process survives, such as SIGSTOP.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	return c.children[c.index(name)].cmd.Process.Signal(signal)
}

// End ends the process with a signal, and waits for it.
func (c *Cluster) End(name string, signal syscall.Signal) { c.children[c.index(name)].end(signal) }

// Quit ends the process as abruptly as SIGKILL does, and returns the stacks of its goroutines at that moment.
// They are empty if it printed none.
func (c *Cluster) Quit(name string) (stacks string, _ error) {
	output := c.Nodes[c.index(name)].Output
	earlier, err := os.Stat(output) // It may hold the stacks of an earlier run.
	if c.End(name, syscall.SIGQUIT); err != nil {
		return "", err
	}
	_, stacks, _ = strings.Cut(textAfter(output, earlier.Size()), "SIGQUIT")
	return stacks, nil
}

// Ended reports whether the process has ended. If it did so unasked, reason is the last that it logged.
func (c *Cluster) Ended(name string) (ended bool, reason string) {
	i := c.index(name)
	select {
	case <-c.children[i].exited:
	default:
		return false, ""
	}
	if c.children[i].stopping.Load() {
		return true, ""
	}
	return true, c.children[i].cmd.ProcessState.String() + ": " + lastLine(c.Nodes[i].Output)
}

// Restart starts a process that has ended. The manifest keeps its first PID.
func (c *Cluster) Restart(name string) error {
	i := c.index(name)
	started, err := startChild(c.Nodes[i], c.logger, func(error) {})
	if err == nil {
		c.machines.started(name, started.cmd.Process)
		c.children[i] = started
	}
	return err
}

// Config returns the config file that the processes read.
func (c *Cluster) Config() (config.Cluster, error) {
	return config.Load(filepath.Join(c.dir, configName))
}

// Skew sets how far a voter's wall clock is ahead. The cluster must be Skewable.
func (c *Cluster) Skew(name string, ahead time.Duration) error {
	return os.WriteFile(skewFile(c.dir, name), []byte(ahead.String()), 0o644)
}

func skewFile(dir, name string) string { return filepath.Join(dir, name+".skew") }

// SkewedClock returns a wall clock that is ahead by the duration in a file, which it follows until ctx ends.
func SkewedClock(ctx context.Context, path string) func() time.Time {
	ahead := followDuration(ctx, path)
	return func() time.Time { return time.Now().Round(0).Add(time.Duration(ahead.Load())) }
}

// followDuration keeps reading the duration in a file until ctx ends. A file that is absent or half written changes nothing.
func followDuration(ctx context.Context, path string) *atomic.Int64 {
	const rereadEvery = 100 * time.Millisecond
	var duration atomic.Int64
	go func() {
		for running := true; running; running = pause.For(ctx, rereadEvery) {
			text, _ := os.ReadFile(path)
			if d, err := time.ParseDuration(string(text)); err == nil {
				duration.Store(int64(d))
			}
		}
	}()
	return &duration
}
