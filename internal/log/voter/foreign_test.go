package voter

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// foundAnother has the stopped voters found a cluster on empty disks, and returns those disks, with their own put back.
func (g *group) foundAnother(meanwhile func()) (foreign []*vfs.MemFS) {
	hosts := slices.Clone(g.hosts)
	var own []*vfs.MemFS
	for _, h := range hosts {
		own = append(own, h.disk)
	}
	wipe(hosts...)
	g.start(hosts...)
	g.awaitServing(hosts...)
	meanwhile()
	time.Sleep(time.Second)
	g.kill(g.hosts...)
	for i, h := range hosts {
		foreign, h.disk = append(foreign, h.disk), own[i]
	}
	return foreign
}

// refillBesideAStray has one of five voters run on another cluster's disk, and be the first that an empty one hears from.
func (g *group) refillBesideAStray(inTheOther func()) (sound []*host, emptied *host, revision tuple.Revision) {
	revision = g.write(g.hosts[0], "kept")
	g.kill(g.hosts...)
	foreign := g.foundAnother(inTheOther)
	g.start(g.hosts...)
	g.awaitServing(g.hosts...)
	sound, stray, emptied := g.hosts[:3], g.hosts[3], g.hosts[4]
	g.kill(stray, emptied)
	stray.disk = foreign[3]
	wipe(emptied)
	heal := g.cut([]*host{emptied}, sound)
	g.start(stray, emptied)
	time.Sleep(2 * time.Second)
	heal()
	return sound, emptied, revision
}

func TestAnEmptyVoterPassesOnNoClaimOfAnotherCluster(t *testing.T) {
	for name, restart := range map[string]bool{"as it hears them": false, "from its disk": true} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				sound, emptied, revision := g.refillBesideAStray(func() {})
				if restart {
					g.kill(emptied)
					g.start(emptied)
				}
				g.mustHold(emptied, revision, "kept")
				time.Sleep(5 * time.Second)
				for _, h := range sound {
					g.must(h.Err())
				}
				g.kill(g.hosts...)
				wipe(g.hosts[3])
				g.start(g.hosts...)
				g.mustHold(sound[0], revision, "kept")
			})
		})
	}
}

// The voters have founded a cluster by mistake. One is emptied while they get their own disks back.
func TestAnEmptyVoterCondemnsNoDiskByAnotherClustersWord(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		g.kill(g.hosts...)
		own := []*vfs.MemFS{g.hosts[0].disk, g.hosts[1].disk}
		wipe(g.hosts...)
		for range 2 { // Its term is then the later.
			g.kill(g.hosts...)
			g.start(g.hosts...)
			g.awaitServing(g.hosts...)
		}
		first, stray, emptied := g.hosts[0], g.hosts[1], g.hosts[2]
		g.kill(first, emptied)
		first.disk = own[0]
		wipe(emptied)
		g.start(first, emptied)
		time.Sleep(2 * time.Second)
		g.kill(stray)
		stray.disk = own[1]
		g.start(stray)
		for range 1000 {
			for _, h := range g.hosts[:2] {
				if h.Status().Testimony.Standing == recovery.Lossy {
					g.Fatalf("the disk of %s counts as empty", h.member.Name)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		g.mustHold(emptied, revision, "kept")
	})
}

func TestAnEmptyVoterPassesOnNoMembersOfAnotherCluster(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		sound, emptied, revision := g.refillBesideAStray(func() {
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[0].member.Name}))
		})
		time.Sleep(10 * time.Second)
		for _, h := range slices.Concat(sound, []*host{emptied}) {
			g.mustHold(h, revision, "kept")
		}
	})
}

// A past cluster at the same addresses had swapped a voter for one whose machine now boots.
func TestAnEmptyVoterRefillsBesideAVoterOfAPastCluster(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		members, hosts := slices.Clone(g.members), slices.Clone(g.hosts)
		stray := g.addHost("stray", members[2].Region)
		g.members[2] = stray.member
		g.start(stray)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &stray.member, Remove: members[2].Name}))
		time.Sleep(time.Minute)
		g.kill(g.hosts...)
		g.start(stray)

		g.members = members
		heal := g.cut([]*host{stray}, hosts)
		wipe(hosts...)
		g.start(hosts...)
		g.awaitServing(hosts...)
		heal()
		revision := g.write(hosts[0], "kept")
		emptied := hosts[1]
		g.kill(emptied)
		wipe(emptied)
		heal = g.cut([]*host{emptied}, []*host{hosts[0], hosts[2]})
		g.start(emptied)
		g.eventually("the stray is believed", func() bool { return emptied.Status().MembersChanged })
		heal()
		for _, h := range hosts {
			if g.mustHold(h, revision, "kept"); h.Status().MembersChanged {
				g.Errorf("%s has the members of the past cluster", h.member.Name)
			}
		}
	})
}

// Two empty voters have learned the members from the last with data, before that was emptied too.
func TestALogThatIsFoundedForgetsTheMembersOfAPastOne(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		time.Sleep(time.Minute)
		g.grow(3)
		hosts := slices.Clone(g.hosts)
		g.kill(hosts[1:]...)
		wipe(hosts[1:]...)
		g.start(hosts[1:]...)
		g.eventually("the members are learned", func() bool { return hosts[1].Status().MembersChanged && hosts[2].Status().MembersChanged })
		g.kill(hosts[0])
		wipe(hosts[0])
		g.start(hosts[0])
		g.awaitServing(hosts...)

		removed, fresh := hosts[1], g.addHost("fresh", hosts[1].member.Region)
		g.members[1] = fresh.member
		g.start(fresh)
		g.must(g.admin().ChangeMembers(g.within(20*time.Second), MemberChange{Add: &fresh.member, Remove: removed.member.Name}))
		time.Sleep(time.Second)
		for _, h := range []*host{hosts[0], hosts[2], fresh} {
			if slices.ContainsFunc(h.Status().Peers, func(p Peer) bool { return p.Name == removed.member.Name }) {
				g.Errorf("%s takes the removed voter for a member", h.member.Name)
			}
		}
	})
}

// The replacement is hearing from the others when the old process reaches them again.
func TestAVoterThatWasReplacedWhileItWasCutOffStops(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		old := g.hosts[2]
		heal := g.cut([]*host{old}, g.hosts[:2])
		twin := g.addTwin(old)
		g.start(twin)
		g.awaitServing(twin)
		time.Sleep(time.Minute)
		heal()
		g.mustStop(old, "has taken its place")
		g.mustHold(twin, g.write(g.hosts[0], "kept"), "kept")
	})
}

// rollBackPastASwap puts every disk back from before the last voter was swapped, and then starts its successor.
func (g *group) rollBackPastASwap(beforeTheSwap func(), afterTheRollback ...func()) (successor *host) {
	members, hosts := slices.Clone(g.members), slices.Clone(g.hosts)
	_, err := hosts[0].Propose(g.within(time.Second), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}}})
	g.must(err)
	time.Sleep(2 * time.Second)
	var copies []*vfs.MemFS
	for _, h := range hosts {
		copies = append(copies, h.copyDisk())
	}
	time.Sleep(time.Minute)
	beforeTheSwap()
	successor = g.addHost("successor", members[2].Region)
	g.members[2] = successor.member
	g.start(successor)
	g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &successor.member, Remove: members[2].Name}))
	time.Sleep(time.Second)
	g.kill(g.hosts...)

	later := g.members
	g.members = members
	for i, h := range hosts {
		h.disk = copies[i]
	}
	g.start(hosts...)
	g.awaitServing(hosts...)
	g.write(hosts[0], "kept")
	for _, step := range afterTheRollback {
		step()
	}
	g.members = later
	g.start(successor)
	g.members = members
	return successor
}

func TestAVoterOfADiscardedHistoryGivesTheLogNoMembers(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		hosts := slices.Clone(g.hosts)
		g.mustStop(g.rollBackPastASwap(func() {}), "records that the log does not have")
		g.kill(hosts[0])
		g.start(hosts[0])
		revision := g.write(hosts[1], "later")
		for _, h := range hosts {
			if g.mustHold(h, revision, "later"); h.Status().MembersChanged {
				g.Errorf("%s has the members of the discarded history", h.member.Name)
			}
		}
	})
}

func TestAVoterOfADiscardedHistoryStopsNoOther(t *testing.T) {
	knownbug.Expect(t, "diverged-voter-poisons-the-log", "has taken its place", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			first := g.hosts[0]
			g.rollBackPastASwap(func() {
				g.kill(first)
				wipe(first)
				g.start(first)
				g.awaitServing(first)
			})
			time.Sleep(5 * time.Second)
			g.must(first.Err())
		})
	})
}

func TestAfterADeclaredRollbackNoLaterDiskStopsAVoter(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		hosts, first := slices.Clone(g.hosts), g.hosts[0]
		if err := g.admin().Rollback(g.within(time.Minute)); !refused(err) {
			g.Errorf("in a log that has never stopped, the command gave %v", err)
		}
		refill := func(h *host) {
			g.kill(h)
			wipe(h)
			g.start(h)
			g.awaitServing(h)
			time.Sleep(2 * time.Second)
		}
		var laterDisk *vfs.MemFS
		g.rollBackPastASwap(func() {
			refill(first)
			laterDisk = hosts[1].copyDisk()
		}, func() {
			g.must(g.admin().Rollback(g.within(time.Minute)))
			refill(hosts[2]) // It must learn of the declaration from the others.
			g.kill(hosts...)
			g.start(hosts...)
			g.awaitServing(hosts...)
		})
		time.Sleep(5 * time.Second)

		// This disk is at a member's address, and refuses the first voter as one that has been replaced.
		g.kill(hosts[1])
		hosts[1].disk = laterDisk
		g.start(hosts[1])
		g.mustStayDown(hosts[1])
		g.must(errors.Join(first.Err(), hosts[2].Err()))
		revision := g.write(first, "later")
		refill(hosts[1])
		g.mustHold(hosts[1], revision, "later")
	})
}
