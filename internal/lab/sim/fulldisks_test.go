package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/disk"
)

// hogged is a large disk, of which another program may take every byte that is free.
type hogged struct {
	vfs.FS
	full *atomic.Bool
	symptoms
}

func (d hogged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.reportsNoRoom && d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// symptoms are how a full disk shows. A wait for a mutex stops the simulated clock, which rules some out:
// a node's store holds one while it writes, and so does a busy log while it begins a journal, for which a
// voter that sees its disk to be full would wait as it frees space.
type symptoms struct {
	failsWrites, reportsNoRoom bool
	// sparesJournal leaves the log's present journal the room that it has set aside.
	sparesJournal bool
}

// hog restarts a process on such a disk, which it uses as the real program does.
func hog(ctx context.Context, p *testcluster.Process, shows symptoms) (full *atomic.Bool) {
	full = new(atomic.Bool)
	refuse := errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind { //nolint:exhaustive // The rest take no space.
		case errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			spared := shows.sparesJournal && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log")
			if shows.failsWrites && !spared && full.Load() {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	p.Stop()
	p.WrapDisk = func(fs vfs.FS) vfs.FS {
		return disk.WaitForRoom(ctx, hogged{errorfs.Wrap(fs, refuse), full, shows}, slog.New(slog.DiscardHandler))
	}
	p.Start()
	return full
}

// withHoggedDisks gives a test a function that fills or frees a process's disk.
func withHoggedDisks(w *world, regions int, test func(fill func(*testcluster.Process, bool))) {
	w.Cluster = testcluster.Start(w.T, testcluster.Options{Regions: regions, Delays: true, MemoryBytes: 4 << 20, LogLevel: slog.Level(*logLevel)})
	fullness := map[*testcluster.Process]*atomic.Bool{}
	for _, p := range w.Processes() {
		fullness[p] = hog(w.Context(), p, symptoms{failsWrites: p.Voter != nil, reportsNoRoom: p.Voter == nil})
		w.AwaitServing()
	}
	test(func(p *testcluster.Process, full bool) { fullness[p].Store(full) })
}

// TestFullDiskSeeds fills some or all disks to the last byte, under writes. No process may stop, no
// write may be lost, and writes must go on soon after there is room.
func TestFullDiskSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed, func(t *testing.T) {
			r := &rollbacks{world: &world{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now()}}
			withHoggedDisks(r.world, []int{1, 3}[seed%2], func(fill func(*testcluster.Process, bool)) {
				for _, p := range r.Nodes {
					r.clients = append(r.clients, p.Client())
				}
				r.clients[0].MustWriteSchema(testcluster.LedgerSchema)
				for _, victims := range []processes{r.Processes(), r.some(1+r.random.IntN(len(r.Processes())), r.Processes())} {
					r.whileWriting(func() {
						for _, p := range victims {
							r.wait(0, time.Second)
							fill(p, true)
						}
						r.wait(5*time.Second, 90*time.Second)
						for _, p := range victims {
							fill(p, false)
						}
					})
					r.expectWritesWithin(10 * time.Second)
				}
				r.keepSaved()
				r.judgeTokens()
			})
		})
	}
}

func (r *rollbacks) expectWritesWithin(limit time.Duration) {
	began := time.Now()
	r.AwaitServing()
	for _, c := range r.clients {
		for saved := len(r.saved); len(r.saved) == saved; time.Sleep(100 * time.Millisecond) {
			if r.writeRow(r.Context(), c); time.Since(began) > limit {
				r.Fatalf("a node has saved no write %v after there was room", time.Since(began))
			}
		}
	}
	for _, p := range r.Voters {
		if err := p.Voter.Err(); err != nil {
			r.Fatalf("%s has stopped: %v", p.Name, err)
		}
	}
}

// fillVotersDisk fills the disk of a lone voter that serves. Its node goes on serving as it restarts.
func fillVotersDisk(t *testing.T, c *testcluster.Cluster) {
	p := c.Voters[0]
	full := hog(t.Context(), p, symptoms{failsWrites: true, reportsNoRoom: true})
	c.Await("the voter to serve", func() bool { return p.Voter.Log.Status().Serving })
	c.AwaitServing()
	full.Store(true)
}

func TestStatusSaysThatAVotersDiskIsFull(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		fillVotersDisk(t, c)
		time.Sleep(10 * time.Second)
		if s := c.Voters[0].Voter.Log.Status(); !s.Stalled() || !strings.HasSuffix(s.Problem, "it is full") {
			t.Errorf("the voter says %q", s.Problem)
		}
	})
}

func TestChecksGoOnAndWritesAreRefusedWhileOnlyTheJournalHasRoom(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		full := hog(t.Context(), c.Voters[0], symptoms{failsWrites: true, reportsNoRoom: true, sparesJournal: true})
		c.Await("the voter to serve", func() bool { return c.Voters[0].Voter.Log.Status().Serving })
		c.AwaitServing()
		client := c.Nodes[0].Client()
		client.MustWriteSchema("definition user {}\ndefinition receipt { relation owner: user }")
		write := func(key string) error {
			ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", key), time.Second)
			defer cancel()
			_, err := client.Write(ctx, testcluster.Touch("receipt:"+key+"#owner@user:0"))
			return err
		}
		must.Do(write("before"))
		full.Store(true)
		for range 18 {
			time.Sleep(10 * time.Second)
			if err := write("meanwhile"); !c.Nodes[0].Node.API.Serving() || !strings.Contains(fmt.Sprint(err), "space") {
				t.Fatalf("the node serves: %t, and a write gave %v", c.Nodes[0].Node.API.Serving(), err)
			}
		}
		full.Store(false)
		time.Sleep(time.Second)
		must.Do(write("after"))
	})
}

// A proof of freshness needs a commit, and this disk has no room even in the journal.
func TestChecksGoOnWhileTheVotersDisksAreFullToTheLastByte(t *testing.T) {
	knownbug.Expect(t, "full-voters-stop-checks", "the node refuses checks", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
			fillVotersDisk(t, c)
			if time.Sleep(time.Minute); !c.Nodes[0].Node.API.Serving() {
				t.Error("the node refuses checks")
			}
		})
	})
}

func TestStatusSaysThatANodesDiskIsFull(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		full := hog(t.Context(), c.Nodes[0], symptoms{reportsNoRoom: true})
		c.AwaitServing()
		full.Store(true)
		time.Sleep(10 * time.Second)
		if problems := c.Nodes[0].Node.Status.Report(t.Context()).Problems; len(problems) == 0 || !strings.Contains(problems[0], "Disk full") {
			t.Errorf("the problems are %q", problems)
		}
	})
}
