package voter

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// separate sets the delay, each way, between each of one side and each of the other.
func (g *group) separate(side, other []*host, delay time.Duration) {
	for _, a := range side {
		for _, b := range other {
			g.network.Delay(a.machine(), b.machine(), delay)
			g.network.Delay(b.machine(), a.machine(), delay)
		}
	}
}

func TestALoneVotersOldDiskListensForTheGrownLogHoweverItStarts(t *testing.T) {
	pauseAfter := func(running, paused time.Duration) func(*group, *host) {
		return func(g *group, h *host) {
			g.start(h)
			time.Sleep(running)
			heal := g.cut(g.hosts[:1], g.hosts[1:]) // A process that is paused answers no handshake.
			h.post(g.Context(), func(*core) { time.Sleep(paused) })
			time.Sleep(paused)
			heal()
		}
	}
	behind := func(delay time.Duration) func(*group, *host) {
		return func(g *group, h *host) {
			g.separate([]*host{h}, g.hosts[1:], delay)
			g.start(h)
		}
	}
	for name, start := range map[string]func(*group, *host){
		"it waits for its time service": func(g *group, h *host) {
			g.must(saveAnchor(h.disk, h.disk.PathJoin("log", anchorFile), anchor{Boot: Boot{ID: "earlier", Synchronized: true}}))
			booted := time.Now()
			h.boot = func() Boot {
				return Boot{ID: "later", Age: time.Since(booted), Synchronized: time.Since(booted) > 4*time.Second}
			}
			g.start(h)
		},
		"it is paused briefly":           pauseAfter(0, 1200*time.Millisecond),
		"it is paused for long":          pauseAfter(100*time.Millisecond, 15*time.Second),
		"the others are far away":        behind(350 * time.Millisecond),
		"their calls are still arriving": behind(600 * time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				first, mustHaveWrite := g.putBackLoneDisk()
				g.members = g.members[:1]
				start(g, first)
				time.Sleep(10 * time.Second)
				g.must(first.Err())
				mustHaveWrite()
			})
		})
	}
}

func TestOldDisksOfSeveralVotersListenForDistantOnesThatWereAddedSince(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond} {
		withGroup(t, 3, func(g *group) {
			first := slices.Clone(g.hosts)
			old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk(), first[2].copyDisk()}
			g.grow(5)
			g.write(g.hosts[4], "kept")
			time.Sleep(time.Second)
			g.kill(first...)
			first[0].disk, first[1].disk, first[2].disk = old[0], old[1], old[2]
			g.separate(first, first, time.Millisecond)
			g.separate(first, g.hosts[3:], delay)
			time.Sleep(5 * time.Second)
			g.members = g.members[:3]
			g.start(first...)
			g.mustStayDown(first...) // Three old disks of five are more than the log mends by itself.
		})
	}
}

// slowToConnect is a network on which an address answers only after a while.
type slowToConnect struct {
	mesh.Network
	after time.Duration
}

func (n slowToConnect) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if !pause.For(ctx, n.after) {
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, addr)
}

// A call that broke off would leave a starting voter with none arriving, and so end its listening.
func TestACallThatConnectsLateStillHasTheTimeToGreet(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		called, caller := g.hosts[0], g.startNewcomer()
		var greeting life.Hello
		_, err := caller.await(g.Context(), func(c *core, w waiter) {
			greeting = c.life.Hello(called.member.Name)
			w.answer(0, nil)
		})
		g.must(err)
		g.network.Delay("far", called.machine(), 250*time.Millisecond)
		g.network.Delay(called.machine(), "far", 250*time.Millisecond)
		stopped, stop := context.WithCancel(g.Context())
		stop() // The callers below have no core to post to.
		for after := time.Duration(0); after < 5*time.Second; after += 200 * time.Millisecond {
			endpoint, err := mesh.Listen(slowToConnect{g.network.Host("far"), after}, "", nil)
			g.must(err)
			if _, err := (&Voter{config: Config{Endpoint: endpoint}, running: stopped}).dial(g.Context(), called.member.Addr, greeting); err != nil {
				g.Errorf("a call that connected after %s broke off: %v", after, err)
			}
			endpoint.Close()
		}
	})
}

// On this network the calls of voters that are cut off arrive, and never say who they are.
func TestCallsThatKeepArrivingLeaveABareMajorityTheTimeToResume(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.raiseFormat(format.Newest)
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		g.cut(others[2:], g.hosts)
		time.Sleep(life.DemotionTime + 5*time.Second)
		g.kill(leader)
		time.Sleep(7 * time.Second)
		g.start(leader)
		began := time.Now()
		if g.awaitServing(leader); time.Since(began) > 3500*time.Millisecond { // Its nodes need the rest of the 5 s.
			g.Errorf("it served after %s", time.Since(began))
		}
	})
}

// swapOut replaces voters with new ones, and leaves them stopped.
func (g *group) swapOut(hosts ...*host) {
	for _, old := range hosts {
		fresh := g.addHost("new-"+old.member.Name, old.member.Region)
		g.members = append(g.members, fresh.member)
		g.start(fresh)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
	}
	g.kill(hosts...)
	time.Sleep(15 * time.Second)
}

// Nobody calls a voter that has been removed, so it can learn of that only from one that has not.
func TestOldDisksOfReplacedVotersWaitWhileAnotherListens(t *testing.T) {
	for _, later := range []time.Duration{0, 5 * time.Second} {
		withGroup(t, 3, func(g *group) {
			first := slices.Clone(g.hosts)
			old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk(), first[2].copyDisk()}
			g.swapOut(first[:2]...)
			g.kill(first[2])
			first[0].disk, first[1].disk, first[2].disk = old[0], old[1], old[2]
			g.separate(first, first, time.Millisecond)
			g.separate(first, g.hosts[3:], 600*time.Millisecond)
			time.Sleep(5 * time.Second)
			g.members = g.members[:3]
			g.start(first[:2]...)
			time.Sleep(later)
			g.start(first[2])
			g.mustStayDown(first[:2]...)
		})
	}
}

func TestOldDisksOfReplacedVotersWaitForTheAnswerOfADistantDemotedOne(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond} {
		withGroup(t, 3, func(g *group) {
			g.raiseFormat(format.Newest)
			pair, demoted := slices.Clone(g.hosts[:2]), g.hosts[2]
			g.kill(demoted)
			time.Sleep(life.DemotionTime + 10*time.Second)
			old := []*vfs.MemFS{pair[0].copyDisk(), pair[1].copyDisk()}
			g.start(demoted)
			g.eventually("its vote", func() bool { return demoted.Status().Ready() })
			g.swapOut(pair...)
			pair[0].disk, pair[1].disk, g.members = old[0], old[1], g.members[:3]
			g.separate(pair, pair, time.Millisecond)
			g.separate(pair, g.hosts[2:], delay)
			g.start(pair...)
			g.mustStayDown(pair...)
		})
	}
}

// No voter that the old disks know of is still a member, so none is called, though nothing is cut off.
func TestOldDisksOfVotersThatWereAllReplacedAcknowledgeNothing(t *testing.T) {
	knownbug.Expect(t, "replaced-snapshots-lead", "acknowledged a write", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			first := slices.Clone(g.hosts)
			old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk(), first[2].copyDisk()}
			g.swapOut(first...)
			g.write(g.hosts[3], "kept")
			first[0].disk, first[1].disk, first[2].disk = old[0], old[1], old[2]
			g.members = g.members[:3]
			g.start(first...)
			time.Sleep(15 * time.Second)
			g.mustNotWrite(first[0])
		})
	})
}

func TestAVoterThatKeepsRestartingHoldsUpNoOthersStart(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		_, others := g.split()
		g.kill(others...)
		g.start(others...)
		for range 8 {
			time.Sleep(time.Second)
			g.kill(others[1])
			g.start(others[1])
		}
		if s := others[0].Status(); s.Recovering {
			g.Error(s.Problem)
		}
	})
}

// Three of four are enough for a cold start, and the only voter that could tell them better is one of their own members.
func TestOldDisksOfAShrunkLogWaitForEveryVoterInACurrentConfig(t *testing.T) {
	withGroup(t, 4, func(g *group) {
		putBack, stayer := []*host{g.hosts[0], g.hosts[2], g.hosts[3]}, g.hosts[1]
		var old []*vfs.MemFS
		for _, h := range putBack {
			old = append(old, h.copyDisk())
		}
		for _, h := range putBack[1:] {
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: h.member.Name}))
		}
		kept := g.write(stayer, "kept")
		g.kill(putBack...)
		heal := g.cut(putBack, []*host{stayer})
		for i, h := range putBack {
			h.disk = old[i]
		}
		g.start(putBack[1:]...)
		g.members = g.members[:2]
		g.start(putBack[0])
		g.mustStayDown(putBack...)
		if problem := putBack[0].Status().Problem; !strings.Contains(problem, "must hear from "+stayer.member.Name) {
			g.Errorf("the status does not say whom it waits for: %s", problem)
		}
		heal()
		g.mustHold(putBack[0], kept, "kept")
	})
}
