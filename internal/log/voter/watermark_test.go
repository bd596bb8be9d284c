package voter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

type sharedMemory struct{ data []byte }

func (m *sharedMemory) Load() []byte { return m.data }

func (m *sharedMemory) Store(data []byte) error {
	m.data = slices.Clone(data)
	return nil
}

// withWatermarks is withGroup, on machines that have shared memory.
func withWatermarks(t *testing.T, n int, test func(*group)) {
	t.Helper()
	withHosts(t, n, func(g *group) {
		booted := time.Now()
		for _, h := range g.hosts {
			h.shared, h.boot = new(sharedMemory), func() Boot { return Boot{Age: time.Since(booted)} }
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		g.raiseFormat(format.Newest)
		time.Sleep(6 * time.Second)
		test(g)
	})
}

// crash is kill, at a moment when no write is under way.
func (g *group) crash(hosts ...*host) {
	synctest.Wait()
	g.kill(hosts...)
}

func TestABareMajorityResumesWhicheverOfItsProcessesCrash(t *testing.T) {
	for _, c := range []struct{ voters, from, to int }{{3, 0, 1}, {3, 1, 2}, {3, 0, 2}, {5, 0, 1}, {5, 1, 3}, {5, 0, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withWatermarks(t, c.voters, func(g *group) {
				leader, others := g.split()
				left := append([]*host{leader}, others[:c.voters/2]...)
				g.crash(others[c.voters/2:]...)
				for round := range 2 {
					id := fmt.Sprint("w", round)
					revision := g.write(leader, id)
					g.crash(left[c.from:c.to]...)
					g.start(left[c.from:c.to]...)
					began := time.Now()
					for _, h := range left {
						g.mustHold(h, revision, id)
					}
					if g.write(leader, id+"'"); time.Since(began) > 5*time.Second {
						g.Errorf("writes resumed after %v", time.Since(began))
					}
				}
			})
		})
	}
}

// putBack has a voter of three forget a write that only it and the holder have. The third voter was cut off meanwhile.
func (g *group) putBack(withMemory bool) (forgetful, holder, ignorant *host, revision tuple.Revision) {
	holder, others := g.split()
	forgetful, ignorant = others[0], others[1]
	heal := g.cut([]*host{ignorant}, []*host{holder, forgetful})
	time.Sleep(time.Second)
	synctest.Wait()
	disk, memory := forgetful.copyDisk(), &sharedMemory{forgetful.shared.Load()}
	revision = g.write(holder, "kept")
	g.crash(forgetful)
	if forgetful.disk = disk; withMemory {
		forgetful.shared = memory
	}
	heal()
	return forgetful, holder, ignorant, revision
}

func TestAnOldDiskBesideADeadVoterWaits(t *testing.T) {
	for name, withMemory := range map[string]bool{"without its memory": false, "with its memory, a minute later": true} {
		t.Run(name, func(t *testing.T) {
			withWatermarks(t, 3, func(g *group) {
				forgetful, holder, ignorant, revision := g.putBack(withMemory)
				if g.crash(holder); withMemory {
					forgetful.skew.Store(int64(time.Minute))
				}
				for range 2 { // Its first run must not leave a proof for its second.
					g.crash(forgetful)
					g.start(forgetful)
					time.Sleep(5 * time.Second)
				}
				g.mustStayDown(forgetful, ignorant)
				g.start(holder)
				g.mustHold(ignorant, revision, "kept")
			})
		})
	}
}

func TestAVoterThatIsPutBackWithItsMemoryYieldsToADistantWitness(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		forgetful, holder, ignorant, revision := g.putBack(true)
		g.cut([]*host{holder}, []*host{ignorant})
		g.network.Delay(holder.machine(), forgetful.machine(), 250*time.Millisecond)
		g.start(forgetful)
		g.mustHold(ignorant, revision, "kept")
	})
}

// replaceByOverride has a voter go on elsewhere from a copy of its disk, while a third is cut off. The holder of the next
// write then dies, and the voter is started again where it was.
func (g *group) replaceByOverride() (old, holder, ignorant *host, revision tuple.Revision) {
	holder, others := g.split()
	old, ignorant = others[0], others[1]
	heal := g.cut([]*host{ignorant}, []*host{holder, old})
	g.crash(old)
	disk, memory := old.copyDisk(), old.shared
	old.shared = new(sharedMemory)
	g.start(old)
	time.Sleep(4 * time.Second)
	admin := g.admin()
	admin.Addrs = []string{old.member.Addr, holder.member.Addr}
	g.network.Cut("operator", ignorant.machine())
	_, err := admin.Override(g.within(time.Minute), false)
	g.must(err)
	revision = g.write(holder, "kept")
	g.crash(old, holder)
	heal()
	old.disk, old.shared = disk, memory
	g.start(old)
	return old, holder, ignorant, revision
}

func TestAFolderThatAnOverrideHasJustReplacedWaits(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		old, holder, ignorant, revision := g.replaceByOverride()
		g.mustStayDown(old, ignorant)
		g.start(holder)
		g.mustHold(ignorant, revision, "kept")
	})
}

func TestTheOverrideOfAnEarlierReleaseIsRefused(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		if _, err := adminCall[struct{}](g.Context(), g.admin(), g.hosts[0].member.Addr, "voter.override", false); !refused(err) {
			g.Errorf("an override that does not wait got %v", err)
		}
	})
}

func TestAVoterThatHasLongHadNoLeaderStillResumes(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		g.crash(g.hosts[2])
		heal := g.cut(g.hosts[:1], g.hosts[1:2])
		time.Sleep(watermark.Life + 10*time.Second)
		g.crash(g.hosts[0])
		heal()
		g.start(g.hosts[0])
		g.mustHold(g.hosts[0], revision, "kept")
	})
}

func TestAVoterRegainsItsWatermarkOnlyFromALeader(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		jumped, others := g.hosts[0], g.hosts[1:]
		revision := g.write(jumped, "kept")
		heal := g.cut(g.hosts[:1], others)
		jumped.skew.Store(int64(4 * time.Second))
		time.Sleep(time.Minute)
		if why := jumped.Status().NoWatermark; !strings.Contains(why, "clock jumped") || others[0].Status().NoWatermark != "" {
			g.Errorf("the voter whose clock has jumped says %q, and another %q", why, others[0].Status().NoWatermark)
		}
		heal()
		g.eventually("it has a watermark", func() bool { return jumped.Status().NoWatermark == "" })
		g.crash(jumped, others[0])
		g.start(jumped)
		g.mustHold(jumped, revision, "kept")
	})
}

func TestASlowStartKeepsTheWatermark(t *testing.T) {
	startSlowly(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, keysFolder) })
}

func TestAStartThatWaitsForRoomKeepsTheWatermark(t *testing.T) {
	startSlowly(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite })
}

// startSlowly restarts a voter beside a dead one, and holds up the first use of its disk that passes a test.
func startSlowly(t *testing.T, isSlow func(errorfs.Op) bool) {
	withWatermarks(t, 3, func(g *group) {
		slow := g.hosts[0]
		revision := g.write(slow, "kept")
		g.crash(slow, g.hosts[1])
		var delayed atomic.Bool
		slow.wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isSlow(op) && !delayed.Swap(true) {
					time.Sleep(3 * watermark.Life)
				}
				return nil
			}))
		}
		time.Sleep(watermark.Life - time.Second)
		began := time.Now()
		if g.start(slow); time.Since(began) < watermark.Life {
			g.Fatal("the start was not slow")
		}
		g.mustHold(slow, revision, "kept")
	})
}

func TestADiskThatIsNotTheLatestPromisesNothingBeforeItHasNotedThat(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		h := g.hosts[0]
		config, clocks := h.config, h.watermarkClocks()
		g.crash(h)
		vote := raftlog.Write{HardState: &raftpb.HardState{Term: new(uint64(99))}}
		for _, note := range []string{"none", "the same", "new"} {
			log := must.Get(raftlog.Open(h.copyDisk(), config.Dir, config.bufferBytes(), config.Logger))
			must.Get(log.KeepWatermark(must.Get(watermark.Open(watermark.Config{Memory: new(sharedMemory), Clocks: clocks, Logger: config.Logger}))))
			noted := raftlog.Write{Note: map[string][]byte{"the same": log.Note(), "new": {1}}[note]}
			if err := errors.Join(log.Commit(noted), log.Commit(vote)); (err == nil) != (note == "new") {
				g.Errorf("after a note that is %s, a vote gave %v", note, err)
			}
			log.Close()
		}
	})
}

func TestAWriteThatFailsLeavesTheWatermarkWithTheDisk(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		withWatermarks(t, 3, func(g *group) {
			h, full := g.hosts[0], new(atomic.Bool)
			g.crash(h)
			h.wrap = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == failing && full.Load() {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			g.start(h)
			g.eventually("it has a watermark", func() bool { return h.Status().NoWatermark == "" && h.Status().Serving })
			revision := g.write(h, "kept")
			full.Store(true)
			g.eventually("it stops", func() bool { return h.Err() != nil })
			g.crash(h, g.hosts[1])
			full.Store(false)
			g.start(h)
			g.mustHold(h, revision, "kept")
		})
	}
}

func TestVotersThatWereGivenUpDoNotResume(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		survivor, lost := g.hosts[0], g.hosts[1:]
		g.crash(lost...)
		disk, memory := lost[0].copyDisk(), lost[0].shared
		wipe(lost[0])
		lost[0].shared = new(sharedMemory)
		g.start(lost[0])
		time.Sleep(4 * time.Second)
		_, err := g.admin().Override(g.within(time.Minute), true)
		g.must(err)
		revision := g.write(survivor, "kept")
		g.crash(survivor, lost[0])
		lost[0].disk, lost[0].shared = disk, memory
		g.start(lost...)
		g.mustStayDown(lost...)
		g.start(survivor)
		g.mustHold(survivor, revision, "kept")
	})
}

func TestALossThatWasAcceptedIsMarkedThoughTheSurvivorCrashes(t *testing.T) {
	for delay := range 8 {
		withWatermarks(t, 3, func(g *group) {
			survivor, emptied := g.hosts[0], g.hosts[1]
			epochs := new(survivor.Checkpoint()).Epochs()
			g.crash(g.hosts[1:]...)
			wipe(emptied)
			g.start(emptied)
			time.Sleep(OverrideDelay)
			admin := g.admin()
			for _, h := range g.hosts[:2] {
				_, err := adminCall[struct{}](g.Context(), admin, h.member.Addr, overrideMethod, true)
				g.must(err)
			}
			time.Sleep(time.Duration(delay) * 150 * time.Millisecond)
			g.crash(survivor)
			g.start(survivor)
			time.Sleep(10 * time.Second)
			if g.mayWrite(survivor, "later", time.Second) != 0 && new(survivor.Checkpoint()).Epochs() == epochs {
				g.Errorf("after a crash at step %d, the log goes on in its old epoch", delay)
			}
		})
	}
}

func TestDisksFromBeforeARollbackDoNotResume(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		synctest.Wait()
		var copies, later []*vfs.MemFS
		for _, h := range g.hosts {
			copies = append(copies, h.copyDisk())
		}
		g.write(g.hosts[0], "discarded")
		g.crash(g.hosts...)
		for i, h := range g.hosts {
			later, h.disk = append(later, h.disk), copies[i]
		}
		g.restartAndDeclareRollback(g.hosts...)
		revision := g.write(g.hosts[0], "kept")
		g.crash(g.hosts...)
		g.hosts[1].disk, g.hosts[2].disk = later[1], later[2]
		g.start(g.hosts[1:]...)
		g.mustStayDown(g.hosts[1:]...)
		g.crash(g.hosts[1:]...)
		wipe(g.hosts[1:]...)
		g.start(g.hosts...)
		time.Sleep(4 * time.Second)
		_, err := g.admin().Override(g.within(time.Minute), true)
		g.must(err)
		g.mustHold(g.hosts[1], revision, "kept")
	})
}
