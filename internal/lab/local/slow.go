package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// SyncFlag is the flag of a voter or a node that takes the file of a SlowedDisk.
const SyncFlag = "sync-file"

func syncFile(dir, name string) string { return filepath.Join(dir, name+".sync") }

// SlowedDisk returns a disk on which each sync takes the duration in a file, which it follows until ctx ends.
// It also obeys the process's Trap.
func SlowedDisk(ctx context.Context, fs vfs.FS, path string) vfs.FS {
	return storefault.SlowAll(trapBeside(path).On(fs), followDuration(ctx, path))
}

func trapBeside(syncFile string) storefault.Trap { return storefault.Trap(syncFile + ".trap") }

// Trap returns that of a process. It springs only in a cluster with SlowDisks.
func (c *Cluster) Trap(name string) storefault.Trap {
	return trapBeside(syncFile(c.machines.dir, name))
}

// machines slows the disks and CPUs of a cluster's processes, as the proxy is ordered to. It implements netem.Machines.
type machines struct {
	dir       string
	slowDisks bool

	mu sync.Mutex // guards the maps, whose keys are the processes' names
	// processes holds the last that the cluster started under each name.
	processes map[string]*os.Process
	// stutters holds what ends each stutter, and waits until its process runs on.
	stutters map[string]func()
}

func newMachines(o Options) *machines {
	return &machines{dir: o.Dir, slowDisks: o.SlowDisks, processes: map[string]*os.Process{}, stutters: map[string]func(){}}
}

func (m *machines) SlowDisk(name string, syncTime time.Duration) error {
	if !m.slowDisks {
		return errors.New("disks can be slowed only in a cluster that was started with --slow-disks")
	}
	return os.WriteFile(syncFile(m.dir, name), []byte(syncTime.String()), 0o644)
}

func (m *machines) SlowCPU(name string, s netem.Stutter) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.endStutter(name)
	if s.Stopped == 0 {
		return nil
	}
	process := m.processes[name]
	if process == nil || process.Signal(syscall.SIGSTOP) != nil {
		return errors.New(name + " is not running, or was not started by this cluster")
	}
	ctx, cancel := context.WithCancel(context.Background())
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for {
			pause.For(ctx, s.Stopped)
			if process.Signal(syscall.SIGCONT) != nil || !pause.For(ctx, s.Running) || process.Signal(syscall.SIGSTOP) != nil {
				return
			}
		}
	})
	m.stutters[name] = func() { cancel(); stuttering.Wait() }
	return nil
}

func (m *machines) endStutter(name string) {
	if end := m.stutters[name]; end != nil {
		end()
		delete(m.stutters, name)
	}
}

// started notes the process that now has a name.
func (m *machines) started(name string, process *os.Process) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.processes[name] = process
}

// release lets every process run freely from now on.
func (m *machines) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range m.stutters {
		m.endStutter(name)
	}
	clear(m.processes)
}
