package voter

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// frailDisk can be filled, and can have its syncs hang.
type frailDisk struct {
	filled   atomic.Bool
	syncTime atomic.Int64
}

func (d *frailDisk) wrap(fs vfs.FS) vfs.FS {
	return roomy{fillable{storefault.Slow(fs, &d.syncTime), &d.filled}}
}

// roomy is large until it is filled. On a small disk a voter reclaims space, for which Pebble syncs under a mutex, and a
// slow sync there would stop the simulated clock.
type roomy struct{ fillable }

func (d roomy) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if d.filled.Load() {
		return d.fillable.GetDiskUsage(dir)
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func (d *frailDisk) hang() { d.syncTime.Store(int64(time.Hour)) }

type frailGroup struct {
	*group
	disks map[*host]*frailDisk
}

func withFrailGroup(t *testing.T, voters int, test func(frailGroup)) {
	withHosts(t, voters, func(g *group) {
		f := frailGroup{g, map[*host]*frailDisk{}}
		for _, h := range g.hosts {
			f.disks[h] = new(frailDisk)
			h.wrap = f.disks[h].wrap
			defer f.disks[h].syncTime.Store(0)
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		g.raiseFormat(format.Oldest)
		test(f)
	})
}

func (h *host) judges(other *host) Impairment {
	peers := h.Status().Peers
	if i := slices.IndexFunc(peers, func(p Peer) bool { return p.Name == other.member.Name }); i >= 0 {
		return peers[i].Impairment
	}
	return Absent
}

// Package status has the same rows, for whether another voter can be stopped.
func TestWhoCounts(t *testing.T) {
	for name, row := range map[string]struct {
		impair  func(g frailGroup, h, other *host)
		want    Impairment
		demoted bool
	}{
		"sound": {func(frailGroup, *host, *host) {}, Able, false},
		"full":  {func(g frailGroup, h, _ *host) { g.disks[h].filled.Store(true) }, Full, false},
		"slow":  {func(g frailGroup, h, _ *host) { g.slowUplink(h, netem.Slowness{Delay: 1200 * time.Millisecond}) }, Slow, false},
		"hung":  {func(g frailGroup, h, _ *host) { g.disks[h].hang() }, Hung, true},
		"dead":  {func(g frailGroup, h, _ *host) { g.kill(h) }, Absent, true},
		"unvouched": {func(g frailGroup, h, other *host) {
			g.kill(h)
			g.cut([]*host{h}, []*host{other})
			g.start(h)
		}, Unvouched, false},
	} {
		t.Run(name, func(t *testing.T) {
			withFrailGroup(t, 3, func(g frailGroup) {
				leader, others := g.split()
				impaired, other := others[1], others[0]
				row.impair(g, impaired, other)
				if time.Sleep(8 * time.Second); leader.judges(impaired) != row.want {
					g.Fatalf("the leader finds that it %s", leader.judges(impaired))
				}

				began := time.Now()
				for i := range 40 {
					_, err := leader.Propose(g.within(time.Minute), large(leader, fmt.Sprint("bulk", i), 900<<10))
					g.must(err)
				}
				if row.want > Slow && time.Since(began) > backlogTime {
					g.Errorf("two windows of writes took %v", time.Since(began))
				}

				var refusal error
				g.inCore(leader, func(c *core) {
					leaver, _ := c.members.Find(other.member.ID())
					if refusal = c.checkMajorityWithout(leaver); row.want != Able {
						refusal = c.changeMembers(MemberChange{Remove: leaver.Name})
					}
				})
				if (refusal == nil) != (row.want == Able) || refusal != nil && !strings.Contains(refusal.Error(), impaired.member.Name+", which") {
					g.Errorf("the removal of another gave %v", refusal)
				}

				if time.Sleep(2 * life.DemotionTime); (len(g.demoted(leader)) == 1) != row.demoted {
					g.Errorf("the members are %+v", leader.Status().Peers)
				}
				if revision := g.write(leader, "kept"); row.demoted {
					g.kill(other)
					g.start(other)
					g.mustHold(other, revision, "kept")
				}

				fresh := g.startSuccessor(other)
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: other.member.Name}))
				g.write(fresh, "swapped")
			})
		})
	}
}

func (g *group) startSuccessor(old *host, wrap ...func(vfs.FS) vfs.FS) *host {
	fresh := g.addHost("new-"+old.member.Name, old.member.Region)
	g.members[slices.Index(g.members, old.member)] = fresh.member
	if fresh.history = old.history; len(wrap) > 0 {
		fresh.wrap = wrap[0]
	}
	g.start(fresh)
	return fresh
}

// crowdOut fills a voter's disk until it lacks a key. It returns that key's revision.
func (g frailGroup) crowdOut(short, writer *host) tuple.Revision {
	g.disks[short].filled.Store(true)
	time.Sleep(10 * time.Second)
	receipt, err := g.keyed(writer, 1, 0)
	g.must(err)
	g.eventually("it lacks the key", func() bool { return short.keys.Incomplete() != 0 })
	return receipt.Revision
}

func TestAVoterThatIsShortOfSpaceHoldsUpNoSwap(t *testing.T) {
	withFrailGroup(t, 3, func(g frailGroup) {
		old := g.hosts[1]
		revision := g.crowdOut(g.hosts[2], g.hosts[0])
		fresh := g.startSuccessor(old)
		g.must(g.admin().ChangeMembers(g.within(15*time.Second), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
		g.kill(old)
		if again, err := g.keyed(fresh, 1, 0); err != nil || again.Revision != revision {
			g.Errorf("a repeat gave revision %d (%v), want %d", again.Revision, err, revision)
		}
	})
}

func TestAVoterWithAFullDiskGetsNoVote(t *testing.T) {
	withFrailGroup(t, 3, func(g frailGroup) {
		var disk frailDisk
		disk.filled.Store(true)
		old := g.hosts[1]
		swap := MemberChange{Add: &g.startSuccessor(old, disk.wrap).member, Remove: old.member.Name}
		g.mustWait(swap)
		disk.filled.Store(false)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), swap))
	})
}

func TestKeysAreNotAskedOnlyOfAHungVoter(t *testing.T) {
	withFrailGroup(t, 5, func(g frailGroup) {
		short, nearest := g.hosts[3], g.hosts[2]
		revision := g.crowdOut(short, g.hosts[0])
		time.Sleep(2 * time.Second)
		g.disks[nearest].hang()
		time.Sleep(5 * time.Second)
		began := time.Now()
		g.disks[short].filled.Store(false)
		time.Sleep(2 * time.Second)
		if again, err := g.keyed(short, 1, 0); err != nil || again.Revision != revision {
			g.Fatalf("a repeat gave revision %d (%v), want %d", again.Revision, err, revision)
		}
		if g.eventually("the copy ends", func() bool { return short.Status().Ready() }); time.Since(began) > 5*time.Second {
			g.Errorf("that took %v", time.Since(began))
		}
	})
}

func TestASuccessorGetsNoVoteWhileTheOldVoterMustStay(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		judge, first, second := o.hosts[0], o.hosts[1], o.hosts[2]
		stuck := o.startSuccessor(first, failingUntil(time.Now().Add(2*time.Minute)))
		o.mustWait(MemberChange{Add: &stuck.member, Remove: first.member.Name})
		ready := o.startSuccessor(second)
		swap := MemberChange{Add: &ready.member, Remove: second.member.Name}
		if o.mustWait(swap); judge.seesVoting(ready) {
			o.Fatalf("region %s has two votes", ready.member.Region)
		}
		o.must(o.admin().ChangeMembers(o.within(2*time.Minute), swap))
	})
}

// halfSwap gives the leader's successor its vote, and keeps the leader from handing over, and so from leaving.
func (g *group) halfSwap() (old, fresh *host, others []*host) {
	g.raiseFormat(format.Oldest)
	old, others = g.split()
	g.inCore(old, func(c *core) { c.handedOver = true })
	fresh = g.startSuccessor(old)
	g.inCore(old, func(c *core) { _ = c.changeMembers(MemberChange{Add: &fresh.member, Remove: old.member.Name}) })
	g.eventually("both vote", func() bool { return old.seesVoting(fresh) })
	return old, fresh, others
}

func TestARegionWithTwoVotesMakesNoMajorityOfHalfOfTheRegions(t *testing.T) {
	for _, regions := range []int{2, 4} {
		withGroup(t, regions, func(g *group) {
			old, fresh, others := g.halfSwap()
			g.cut(append([]*host{old, fresh}, others[regions/2:]...), others[:regions/2])
			g.mustNotWrite(old, fresh)
		})
	}
}

func TestNoOtherVoterLeavesDuringASwap(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		old, _, others := g.halfSwap()
		g.inCore(old, func(c *core) {
			if err := c.changeMembers(MemberChange{Remove: others[0].member.Name}); err == nil || c.changingMembers() {
				g.Errorf("a removal that leaves one region a majority gave %v", err)
			}
		})
	})
}

func TestAVoteWaitsForItsSync(t *testing.T) {
	withFrailGroup(t, 3, func(g frailGroup) {
		leader, others := g.split()
		term := leader.term()
		g.kill(leader)
		time.Sleep(100 * time.Millisecond) // The last entries are synced.
		g.disks[others[1]].hang()
		time.Sleep(2 * time.Second)
		if g.mustStayDown(others...); others[0].term() == term {
			g.Fatal("nobody asked for a vote")
		}
		g.disks[others[1]].syncTime.Store(0)
		g.awaitServing(others...)
	})
}

func TestASwapEndsBesideAFullVoterThatTheLogNeededAlready(t *testing.T) {
	for _, voters := range []int{2, 4} {
		withFrailGroup(t, voters, func(g frailGroup) {
			g.disks[g.hosts[1]].filled.Store(true)
			g.kill(g.hosts[min(3, voters):]...)
			time.Sleep(8 * time.Second)
			for _, old := range slices.Clone(g.hosts[:2]) {
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &g.startSuccessor(old).member, Remove: old.member.Name}))
			}
		})
	}
}
