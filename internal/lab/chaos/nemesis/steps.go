package nemesis

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	copiesName = "copies"
	// The first copy of a disk is from before any fault, and the recent one from the episode in progress.
	firstCopy, recentCopy = "first", "recent"
)

// end ends the processes all at once.
func (n *Nemesis) end(signal syscall.Signal, victims ...local.Process) {
	n.revive() // So that an earlier crash is not taken for this step's doing.
	n.strike(victims...)
	var ending sync.WaitGroup
	for _, p := range victims {
		ending.Go(func() { n.Cluster.End(p.Name, signal) })
	}
	ending.Wait()
}

func (n *Nemesis) start(g ...local.Process) {
	for _, p := range g {
		n.do(func() error { return n.Cluster.Restart(p.Name) })
	}
}

// signal does nothing to a process that has ended, which converge will report.
func (n *Nemesis) signal(signal syscall.Signal, g ...local.Process) {
	for _, p := range g {
		if err := n.Cluster.Signal(p.Name, signal); !errors.Is(err, os.ErrProcessDone) {
			n.do(func() error { return err })
		}
	}
}

// cut stops what the first group sends to the second, and sever stops both directions.
func (n *Nemesis) cut(ctx context.Context, from, to group) {
	n.do(func() error { return n.network.Cut(ctx, names(from), names(to)) })
}

func (n *Nemesis) sever(ctx context.Context, a, b group) {
	n.cut(ctx, a, b)
	n.cut(ctx, b, a)
}

func (n *Nemesis) heal(ctx context.Context) { n.do(func() error { return n.network.Heal(ctx) }) }

func (n *Nemesis) lag(ctx context.Context, nodes group, delay time.Duration) {
	for _, p := range nodes {
		n.do(func() error { return n.network.Lag(ctx, p.Name, delay) })
	}
}

func (n *Nemesis) skew(voter local.Process, ahead time.Duration) {
	n.do(func() error { return n.Cluster.Skew(voter.Name, ahead) })
}

func (n *Nemesis) copyPath(p local.Process, which string) string {
	return filepath.Join(n.Dir, copiesName, which, p.Name)
}

// copyDisk copies a running process's folder at one instant, as a snapshot of a volume would.
func (n *Nemesis) copyDisk(ctx context.Context, p local.Process, which string) {
	const tries, stopping = 20, 50 * time.Millisecond
	n.signal(syscall.SIGSTOP, p)
	defer n.signal(syscall.SIGCONT, p)
	n.do(func() error {
		// A file vanishes under the copy if one of the process's threads has yet to stop.
		err := fs.ErrNotExist
		for try := 0; try < tries && errors.Is(err, fs.ErrNotExist); try++ {
			pause.For(ctx, stopping)
			err = replace(n.copyPath(p, which), p.Data)
		}
		return err
	})
}

func (n *Nemesis) restoreDisk(p local.Process, which string) {
	n.do(func() error { return replace(p.Data, n.copyPath(p, which)) })
}

func replace(dir, with string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.CopyFS(dir, os.DirFS(with))
}

func (n *Nemesis) emptyDisk(g ...local.Process) {
	for _, p := range g {
		delete(n.excused, p.Name)
		n.do(func() error { return os.RemoveAll(p.Data) })
	}
}

// corruptDisk flips one bit in about half of a process's files.
func (n *Nemesis) corruptDisk(p local.Process) {
	n.excused[p.Name] = true
	random := n.fork() // The number of files must not shift the schedule.
	n.do(func() error {
		return filepath.WalkDir(p.Data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || random.IntN(2) == 0 {
				return err
			}
			data, err := os.ReadFile(path)
			if err != nil || len(data) == 0 {
				return err
			}
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			return os.WriteFile(path, data, 0o600)
		})
	})
}

// fork returns a generator whose use does not affect the schedule's.
func (n *Nemesis) fork() *rand.Rand { return rand.New(rand.NewPCG(n.random.Uint64(), 0)) }
