package voter

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/platform/mesh"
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
		{voters: 5, absent: 1},
		{voters: 5, absent: 1, old: 1},
		{voters: 4, absent: 1, old: 1, starts: true},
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
				if status := present[0].Status(); !status.Unvouched || status.Problem == "" {
					g.Fatalf("the voter does not say that it needs the operator: %+v", status)
				}
				if c.empty == 0 {
					g.start(g.hosts[len(present):]...)
					g.mustHold(present[0], revision, "kept")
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

// It would otherwise go on in its term with the empty voters, and begin no epoch.
func TestALeaderThatHasYetToNoticeALossRefusesTheOverride(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		name := leader.Lineage()
		g.kill(others...)
		wipe(others[0])
		wipe(others[1])
		g.start(others...)
		time.Sleep(750 * time.Millisecond)
		for _, err := g.admin().Override(g.within(time.Minute), true); err != nil; _, err = g.admin().Override(g.within(time.Minute), true) {
			if !refused(err) {
				g.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if g.write(leader, "later"); leader.Lineage() == name {
			g.Error("a loss was accepted, and the history kept its name")
		}
	})
}

func TestASurvivorThatWasNotToldOfALossIsNotElected(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		survivor, emptied := g.hosts[1], []*host{g.hosts[0], g.hosts[2]}
		name := survivor.Lineage()
		g.kill(emptied...)
		wipe(emptied[0])
		wipe(emptied[1])
		g.start(emptied...)
		time.Sleep(6 * time.Second)
		admin := g.admin()
		g.network.Cut("operator", survivor.machine())
		if _, err := admin.Override(g.within(time.Minute), true); err == nil || !strings.Contains(err.Error(), survivor.member.Name+" is up") {
			g.Errorf("an override that could not reach the survivor gave %v", err)
		}
		for _, h := range emptied { // As if it had come into their reach only now.
			h.post(g.Context(), func(c *core) { _ = c.ask(life.Override{AcceptLoss: true}) })
		}
		g.mustStayDown(g.hosts...)
		g.network.Heal("operator", survivor.machine())
		_, err := admin.Override(g.within(time.Minute), true)
		g.must(err)
		if g.write(survivor, "later"); survivor.Lineage() == name {
			g.Error("a loss was accepted, and the history kept its name")
		}
	})
}

func TestAnOverrideFoundsNoClusterBesideAVoterWithData(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		survivor, emptied := g.hosts[1], []*host{g.hosts[0], g.hosts[2]} // The command finds the survivor last.
		revision := g.write(survivor, "kept")
		g.kill(g.hosts...)
		wipe(emptied[0])
		wipe(emptied[1])
		heal := g.cut(emptied, []*host{survivor})
		g.start(g.hosts...)
		time.Sleep(3 * time.Second)
		if _, err := g.admin().Override(g.within(time.Minute), true); err == nil {
			g.Error("the override was accepted")
		}
		g.mustStayDown(g.hosts...)
		heal()
		time.Sleep(10 * time.Second)
		_, err := g.admin().Override(g.within(time.Minute), true)
		g.must(err)
		g.mustHold(emptied[0], revision, "kept")
	})
}

// acceptLossInVain has a voter accept a loss in a moment at which it has no leader, and the others seem to be empty.
func (g *group) acceptLossInVain(c *core) {
	defer func(leader uint64) { c.leader = leader }(c.leader)
	c.leader = raft.None
	for id, p := range c.peers {
		said := p.report.Testimony
		said.Standing = recovery.Lossy
		c.tell(life.Answered{From: id, Testimony: said})
	}
	if err := c.ask(life.Override{AcceptLoss: true}); err != nil || !c.life.OwesBreak() {
		g.Errorf("the loss was not accepted: %v", err)
	}
}

// So it is if the command is repeated while the first empty voter is refilled, or fails before the lost disks turn up.
func TestAVoterThatAcceptedALossInVainBreaksNoLaterHistory(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		for _, h := range others {
			h.post(g.Context(), g.acceptLossInVain)
		}
		time.Sleep(2 * time.Second)
		name := leader.Lineage()
		g.kill(leader)
		if g.write(others[0], "later"); others[0].Lineage() != name {
			g.Error("an ordinary election renamed the history")
		}
	})
}

// Nodes are restarted as soon as it returns, and one of an earlier release keeps the first name that it hears.
func TestAnOverrideReturnsOnceEveryVoterHasTheNewName(t *testing.T) {
	for pause := time.Duration(0); pause < adminPause; pause += adminPause / 5 {
		withGroup(t, 3, func(g *group) {
			time.Sleep(6 * time.Second)
			name := g.hosts[0].Lineage()
			g.kill(g.hosts[1:]...)
			wipe(g.hosts[1])
			wipe(g.hosts[2])
			g.start(g.hosts[1:]...)
			time.Sleep(5*time.Second + pause)
			_, err := g.admin().Override(g.within(time.Minute), true)
			g.must(err)
			for _, h := range g.hosts {
				if now := h.Lineage(); now == name || now != g.hosts[0].Lineage() {
					g.Errorf("%s calls the history %x, which was %x", h.member.Name, now, name)
				}
			}
		})
	}
}
