package voter

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/mesh"
)

func (g *group) admin() Admin {
	endpoint, err := mesh.Listen(g.network.Host("operator"), "", nil)
	g.must(err)
	g.Cleanup(endpoint.Close)
	return Admin{Endpoint: endpoint, Addrs: []string{g.members[0].Addr, g.members[len(g.members)-1].Addr}}
}

func (g *group) mustStayDown(hosts ...*host) {
	g.Helper()
	for range 150 {
		time.Sleep(100 * time.Millisecond)
		for _, h := range hosts {
			if status := h.Status(); status.Serving && status.Revision > 0 {
				g.Fatalf("%s serves, led by %s", status.Name, status.Leader)
			}
		}
	}
}

func wipe(hosts ...*host) {
	for _, h := range hosts {
		h.disk = vfs.NewCrashableMem()
	}
}

// A write is on the leader and two followers. One of them forgets it, and the other two holders are cut off.
// Plain Raft would now elect a leader without the write.
func TestForgetfulVoterCannotHelpLoseAWrite(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				leader, others := g.split()
				holders, forgetful, ignorant := []*host{leader, others[0]}, others[1], others[2:]
				old := forgetful.copyDisk()
				g.kill(ignorant...)
				revision := g.write(leader, "kept")
				g.kill(forgetful)
				if forgetful.disk = old; disk == "empty" {
					wipe(forgetful)
				}
				heal := g.cut(holders, others[1:])
				g.start(others[1:]...)
				g.mustStayDown(others[1:]...)
				heal()
				for _, h := range []*host{forgetful, ignorant[0], leader} {
					g.mustHold(h, revision, "kept")
				}
			})
		})
	}
}

// The leader has an acknowledgement from a voter that then loses its disk and is vouched for by the other three.
func TestAcknowledgementFromBeforeARestartDoesNotCount(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		forgetful, late := others[0], others[1]
		for _, h := range others[1:] {
			g.network.Cut(leader.member.Name, h.member.Name)
		}
		committed := make(chan error, 1)
		go func() {
			_, err := leader.Propose(g.within(time.Second), touch(leader, "w"))
			committed <- err
		}()
		time.Sleep(160 * time.Millisecond)
		g.cut([]*host{leader}, []*host{forgetful})
		g.kill(forgetful)
		wipe(forgetful)
		g.start(forgetful)
		time.Sleep(450 * time.Millisecond)
		g.network.Heal(leader.member.Name, late.member.Name)
		if err := <-committed; err == nil {
			g.Fatal("a write that only two voters hold was acknowledged")
		}
	})
}

func TestLeaderRefillsAFollowerThatLostItsEntries(t *testing.T) {
	for _, n := range []int{2, 3, 5} {
		withGroup(t, n, func(g *group) {
			time.Sleep(6 * time.Second)
			leader, others := g.split()
			follower := others[0]
			for i, disk := range []*vfs.MemFS{follower.copyDisk(), vfs.NewCrashableMem()} {
				id := fmt.Sprint("w", i)
				revision := g.write(follower, id)
				g.kill(follower)
				follower.disk = disk
				g.start(follower)
				g.mustHold(follower, revision, id)
			}
			if now, _ := g.split(); now != leader {
				g.Fatalf("of %d voters, a follower's restart unseated the leader", n)
			}
		})
	}
}

func TestColdStart(t *testing.T) {
	for _, c := range []struct {
		voters, old, empty, absent int
		starts                     bool
	}{
		{voters: 5, starts: true},
		{voters: 5, absent: 1, starts: true},
		{voters: 5, absent: 1, old: 1, starts: true},
		{voters: 5, old: 2, starts: true},
		{voters: 5, empty: 2, starts: true},
		{voters: 5, absent: 2},
		{voters: 5, empty: 3},
		{voters: 5, empty: 4, absent: 1},
		{voters: 3, empty: 1, starts: true},
		{voters: 3, absent: 1},
		{voters: 2, empty: 1, starts: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				var old []*vfs.MemFS
				for _, h := range g.hosts[:c.old] {
					old = append(old, h.copyDisk())
				}
				revision := g.write(g.hosts[0], "kept")
				g.kill(g.hosts...)
				for i, disk := range old {
					g.hosts[i].disk = disk
				}
				wipe(g.hosts[:c.empty]...)
				present := g.hosts[:c.voters-c.absent]
				g.start(present...)
				if c.starts {
					g.mustHold(present[0], revision, "kept")
					return
				}
				g.mustStayDown(present...)
				if problem := present[0].Status().Problem; !strings.Contains(problem, "pemba voter override") {
					g.Fatalf("the voter does not name the remedy: %s", problem)
				}
			})
		})
	}
}

func TestOverride(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		admin, first := g.admin(), g.hosts[0]
		override := func(acceptLoss bool) error {
			time.Sleep(time.Second)
			_, err := admin.Override(g.within(time.Minute), acceptLoss)
			return err
		}
		revision := g.write(first, "kept")
		g.kill(g.hosts...)
		g.start(g.hosts[:2]...)
		if err := override(true); !refused(err) {
			g.Fatalf("a minority was overridden: %v", err)
		}
		g.start(g.hosts[2])
		g.must(override(false))
		g.mustHold(first, revision, "kept")

		g.kill(g.hosts...)
		wipe(g.hosts[1:]...)
		g.start(g.hosts[:3]...)
		if err := override(false); !refused(err) {
			g.Fatalf("a possible loss was not refused: %v", err)
		}
		g.must(override(true))
		g.mustHold(g.hosts[1], revision, "kept")
	})
}

func TestTrimmedLogRefillsAnEmptyVoterAndStillKnowsIDs(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.split()
		schema, err := leader.Propose(g.within(time.Second), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Schema, Text: "definition user {}"}})
		g.must(err)
		early := touch(leader, "early")
		time.Sleep(100 * time.Second)
		recent := touch(leader, "recent")
		revision := g.write(leader, "recent")
		if err := leader.Trim(g.within(time.Second), revision, 7); !errors.Is(err, change.ErrConflict) {
			g.Fatalf("a trim for another placement gave %v", err)
		}
		g.must(leader.Trim(g.within(time.Second), revision, 0))
		time.Sleep(12 * time.Second)
		for _, h := range append(others, leader) {
			g.kill(h)
			wipe(h)
			g.start(h)
			g.awaitServing(h)
			g.records(h, revision)
		}
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		_, err = leader.await(g.Context(), func(c *core, w waiter) {
			if first, _ := c.log.FirstIndex(); first < 50 {
				g.Errorf("the log still starts at entry %d", first)
			}
			w.answer(0, nil)
		})
		g.must(err)
		if _, _, err := leader.Read(g.within(time.Second), revision-1, 1); !errors.Is(err, change.ErrTrimmed) {
			g.Fatalf("a read before the trim gave %v", err)
		}
		if again, err := leader.Propose(g.within(5*time.Second), recent); err != nil || again != revision {
			g.Fatalf("a resent write gave revision %d (%v), want %d", again, err, revision)
		}
		if _, err := leader.Propose(g.within(time.Second), early); !errors.Is(err, change.ErrTooOld) {
			g.Fatalf("a write from before the window gave %v", err)
		}
		if got := leader.Checkpoint(); got.SchemaRevision != schema || got.SchemaText == "" {
			g.Fatalf("the snapshot lost the schema: %+v", got)
		}
	})
}

func TestOldRecordsAreReadFromDisk(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		revision := g.write(h, "old")
		time.Sleep(2 * time.Minute)
		g.kill(h)
		g.start(h)
		if found, _, _, _ := h.tail.read(revision-1, 1); found.last >= revision {
			g.Fatal("the record is still in memory")
		}
		g.mustHold(h, revision, "old")
	})
}

func TestFullDiskStopsOnlyItsVoterAndLosesNothing(t *testing.T) {
	for _, n := range []int{1, 3} {
		withHosts(t, n, func(g *group) {
			var full atomic.Bool
			h := g.hosts[0]
			h.wrap = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			g.start(g.hosts...)
			g.awaitServing(g.hosts...)
			revision := g.write(h, "kept")
			full.Store(true)
			if _, err := h.Propose(g.within(time.Second), touch(h, "refused")); err == nil {
				g.Fatal("a voter with a full disk acknowledged a write")
			}
			if <-h.Done(); !errors.Is(h.Err(), syscall.ENOSPC) {
				g.Fatalf("the voter stopped with %v", h.Err())
			}
			if n > 1 {
				g.write(g.hosts[1], "meanwhile")
			}
			g.kill(h)
			full.Store(false)
			g.start(h)
			g.mustHold(h, revision, "kept")
		})
	}
}

func TestCorruptLogIsRefilled(t *testing.T) {
	for _, part := range []string{".sst", "MANIFEST", "OPTIONS", "marker", ""} {
		t.Run(part, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				h := g.hosts[1]
				revision := g.write(h, "kept")
				g.kill(h)
				g.start(h) // This moves the journal into a table.
				g.awaitServing(h)
				g.kill(h)
				names, err := h.disk.List("log")
				g.must(err)
				for _, name := range names {
					if strings.Contains(name, part) {
						file, err := h.disk.OpenReadWrite("log/"+name, vfs.WriteCategoryUnspecified)
						g.must(err)
						_, err = file.WriteAt([]byte("not what was written here"), 9)
						g.must(errors.Join(err, file.Close()))
					}
				}
				g.start(h)
				g.mustHold(h, revision, "kept")
			})
		})
	}
}

func TestSwapUnderLoad(t *testing.T) {
	for _, c := range []struct {
		name string
		lost int
	}{{"the leader, alive", 0}, {"one of two lost regions", 2}} {
		t.Run(c.name, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				time.Sleep(6 * time.Second)
				old, others := g.split()
				admin, writer := g.admin(), others[3]
				revision := g.write(writer, "kept")
				g.kill([]*host{old, others[0]}[:c.lost]...)
				g.write(writer, "after-the-loss")

				fresh := g.addHost("fresh", old.member.Region)
				g.members = []Member{fresh.member, writer.member}
				g.start(fresh)
				if err := admin.Reseat(g.within(time.Minute), Reseat{Add: &fresh.member}); !refused(err) {
					g.Fatalf("a second voter in one region gave %v", err)
				}
				done := make(chan error, 1)
				go func() {
					done <- admin.Reseat(g.within(time.Minute), Reseat{Add: &fresh.member, Remove: old.member.Name})
				}()
				for i := 0; len(done) == 0; i++ {
					_, err := writer.Propose(g.within(1500*time.Millisecond), touch(writer, fmt.Sprint("w", i)))
					g.must(err)
				}
				g.must(<-done)
				g.mustHold(fresh, revision, "kept")

				// The new member counts: the log goes on with it and two others, and it recovers like any voter.
				g.kill(old, fresh)
				g.start(fresh)
				g.awaitServing(fresh)
				g.kill(others[0])
				if g.write(fresh, "last"); len(fresh.Status().Peers) != 5 {
					g.Fatalf("the members are %+v", fresh.Status().Peers)
				}
				g.must(admin.Reseat(g.within(time.Minute), Reseat{Remove: others[0].member.Name}))
				g.kill(others[1])
				g.write(fresh, "three-of-four")
			})
		})
	}
}
