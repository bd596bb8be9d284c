package voter

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// stopCleanly is kill, with nothing lost.
func (g *group) stopCleanly(hosts ...*host) {
	for _, h := range hosts {
		h.endpoint.Close()
		h.Close()
		h.Voter = nil
	}
}

func (g *group) trimAll(h *host) {
	g.eventually("a trim", func() bool { // One conflicts with the placement that begins an epoch.
		head := h.Checkpoint()
		return h.Trim(g.within(time.Minute), head.Revision, head.PlacementRevision) == nil
	})
}

// stallKeys makes each write of an index wait for as long as a flag is set.
func stallKeys(stalled *atomic.Bool) func(vfs.FS) vfs.FS {
	return func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, keysFolder+"/manifest.new") && stalled.Load() {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))
	}
}

// The log keeps no history and is trimmed to its head, so nothing could make up for a gap.
func TestNoOrderOfRunsAndOutagesLosesAKey(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, stalled := rand.New(rand.NewPCG(seed, 0)), new(atomic.Bool)
			oneOf := func(choices ...time.Duration) time.Duration { return choices[random.IntN(len(choices))] }
			withHosts(t, []int{1, 1, 1, 3}[seed%4], func(g *group) {
				defer stalled.Store(false)
				for _, h := range g.hosts {
					h.wrap = stallKeys(stalled)
				}
				g.start(g.hosts...)
				g.awaitServing(g.hosts...)
				g.raiseFormat(format.Newest)
				h, receipts := g.hosts[0], map[int]change.Receipt{}
				for run := range 12 {
					if random.IntN(3) == 0 {
						g.write(h, fmt.Sprint(run)) // After an outage, that brings the head up to date.
						receipts[run+1] = must.Get(g.keyed(h, run+1, 0))
					}
					stalled.Store(random.IntN(4) == 0)
					for range 2 {
						time.Sleep(oneOf(0, 0, time.Second, time.Second, 4*time.Second, 11*time.Second, 150*time.Second))
						g.trimAll(h)
					}
					isClean := random.IntN(2) == 0
					var crashed []*vfs.MemFS
					for _, h := range g.hosts {
						h.stop(errStopped)
						crashed = append(crashed, h.copyDisk())
					}
					stalled.Store(false)
					g.stopCleanly(g.hosts...)
					for i, h := range g.hosts {
						if !isClean {
							h.disk = crashed[i]
						}
					}
					time.Sleep(oneOf(0, 63*time.Second, 63*time.Second, 72*time.Hour))
					g.start(g.hosts...)
					for _, h := range g.hosts {
						if gap := h.keys.Gap(); !gap.Empty() {
							g.Fatalf("after run %d, %s lacks the keys of %+v", run, h.member.Name, gap)
						}
					}
					g.awaitServing(g.hosts...)
				}
				for key, first := range receipts {
					if again, err := g.keyed(h, key, 0); err != nil || again != first {
						g.Errorf("the repeat of key %d gave %+v (%v), want %+v", key, again, err, first)
					}
				}
			})
		})
	}
}

func TestShortRunsAfterAnIdleDayLoseNoKey(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.raiseFormat(format.Newest)
		must.Get(g.keyed(h, 1, 0))
		g.inCore(h, func(c *core) { c.batchedAt = c.batchedAt.Add(-sequence.KeyAge) }) // The next batch adds that to the log's uptime.
		time.Sleep(2*time.Minute + 3*time.Second)                                      // The index has just been written.
		for run := range 4 {
			g.stopCleanly(h)
			time.Sleep(63 * time.Second)
			if g.start(h); h.keys.Incomplete() != 0 {
				g.Fatalf("after run %d the index lacks the keys of %+v", run, h.keys.Gap())
			}
			g.awaitServing(h)
			time.Sleep(time.Second)
		}
	})
}

func TestAStartReadsOnlyTheLastMinutesOfTheLog(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.raiseFormat(format.Newest)
		first := must.Get(g.keyed(h, 1, 0))
		for key := range 20 * 60 {
			must.Get(g.keyed(h, 2+key, 0))
			time.Sleep(time.Second)
		}
		g.kill(h)
		h.wrap = slowTables(10 * time.Millisecond) // So the rebuild is still owed when the core is first asked.
		g.start(h)
		g.inCore(h, func(c *core) {
			oldest := c.tail.runs[0].time
			if c.owedMemory != nil {
				oldest = c.owedMemory.state.Time
			}
			if span := time.Since(oldest.UTC()); span > 150*time.Second {
				g.Errorf("the start read the last %v", span)
			}
		})
		if again, err := g.keyed(h, 1, 0); err != nil || again != first {
			g.Errorf("the repeat gave %+v (%v), want %+v", again, err, first)
		}
	})
}

// leaveGap has a stopped voter's index note that it lacks the last few records, as version 7 could.
func (g *group) leaveGap(h *host, log sequence.State) {
	x := must.Get(keyindex.Open(keyindex.Config{FS: h.disk, Dir: h.disk.PathJoin("log", keysFolder), Logger: slog.New(slog.DiscardHandler)}))
	defer x.Close()
	g.must(x.Add(&sequence.Batch{Format: format.Newest, After: log.Revision - 1, IDs: make([]change.RequestID, 1)}, log.Uptime, &log))
	_, _, err := x.Page(context.Background(), nil) // That writes the index.
	if g.must(err); x.Incomplete() == 0 {
		g.Fatal("the index has no gap")
	}
}

func TestAGapThatTheLogCoversClosesByItself(t *testing.T) {
	for _, voters := range []int{1, 3} {
		for _, losesFolder := range []bool{false, true} {
			withHosts(t, voters, func(g *group) {
				for _, h := range g.hosts {
					h.history = time.Hour
				}
				g.start(g.hosts...)
				g.awaitServing(g.hosts...)
				g.raiseFormat(format.Newest)
				h := g.hosts[0]
				first := must.Get(g.keyed(h, 1, 0))
				time.Sleep(5 * time.Minute)
				g.trimAll(h)
				time.Sleep(35 * time.Second)
				_, log, _, _ := h.tail.read(h.Checkpoint().Revision+9, 0)
				time.Sleep(time.Second)
				g.kill(g.hosts...)
				for _, h := range g.hosts {
					if losesFolder {
						g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
					} else {
						g.leaveGap(h, log)
					}
				}
				g.start(g.hosts...)
				g.awaitServing(g.hosts...)
				for i, h := range g.hosts {
					if again, err := g.keyed(h, 1, 0); err != nil || again != first {
						g.Errorf("the repeat gave %+v (%v), want %+v", again, err, first)
					}
					_, err := g.keyed(h, 2+i, 0)
					g.must(err)
				}
			})
		}
	}
}

// A voter that is refilled from an entry of format 2 cannot tell that it lacks keys.
func TestTheKeysOfAnOldLogReachAVoterThatMissedItsUpgrade(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		h, late := g.hosts[0], g.hosts[2]
		g.raiseFormat(format.Level2)
		g.kill(late)
		first := must.Get(g.keyed(h, 1, 0))
		time.Sleep(time.Minute)
		through := h.Checkpoint().Revision
		must.Get(h.Propose(g.within(time.Minute), change.Proposal{ReadAt: through, Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}}}))
		g.must(h.Trim(g.within(time.Minute), through, h.Checkpoint().PlacementRevision))
		time.Sleep(5 * time.Minute)
		g.start(late)
		g.eventually("it is ready", func() bool { return late.Status().Ready() })
		if again, err := g.keyed(late, 1, 0); err != nil || again != first {
			g.Errorf("the repeat gave %+v (%v), want %+v", again, err, first)
		}
	})
}
