package voter

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/pause"
)

// startNewcomer starts a voter in the next region.
func (g *group) startNewcomer() *host {
	region := netem.Regions()[len(g.hosts)]
	h := g.addHost(region, region)
	g.members = append(g.members, h.member)
	g.start(h)
	return h
}

// growUnchecked adds voters even if one is down, as earlier releases did. Such logs still exist.
func (g *group) growUnchecked(to int) {
	g.Helper()
	for len(g.hosts) < to {
		h := g.startNewcomer()
		for _, wanted := range []memberState{{Member: h.member, Learner: true}, {Member: h.member}} {
			propose := func(c *core) {
				if c.sequencer != nil && c.leads() && !slices.Contains(c.members.List, wanted) {
					others := slices.DeleteFunc(slices.Clone(c.members.List), func(s memberState) bool { return s.Name == wanted.Name })
					c.proposeMembers(append(others, wanted))
				}
			}
			g.eventually(h.member.Name+" is seated", func() bool {
				status := h.Status()
				for _, other := range g.hosts {
					if slices.ContainsFunc(status.Peers, func(p Peer) bool { return p.Member == other.member && p.Healthy }) {
						other.post(g.Context(), propose)
					}
				}
				return status.Serving && h.seesVoting(h) != wanted.Learner
			})
		}
	}
}

func (h *host) seesVoting(other *host) bool {
	return slices.ContainsFunc(h.Status().Peers, func(p Peer) bool { return p.Name == other.member.Name && !p.Learner })
}

// The voter that is down has a sound disk. If it could miss the growth, two old disks would complete the first members.
func TestOldDisksWithOldConfigsFindNoVoterThatMissedTheGrowth(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first := slices.Clone(g.hosts)
		old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk()}
		g.kill(first[2])
		time.Sleep(5 * time.Second)
		for range 2 {
			add := MemberChange{Add: &g.startNewcomer().member}
			err := g.admin().ChangeMembers(g.within(time.Minute), add)
			if refused(err) && strings.Contains(err.Error(), first[2].member.Name) {
				g.start(first[2])
				g.awaitServing(first[2])
				time.Sleep(time.Second)
				err = g.admin().ChangeMembers(g.within(time.Minute), add)
			}
			g.must(err)
		}
		revision := g.write(g.hosts[4], "kept")
		g.kill(g.hosts...)
		all := g.members
		first[0].disk, first[1].disk, g.members = old[0], old[1], all[:3]
		g.start(first...)
		time.Sleep(15 * time.Second)
		g.mustNotWrite(first...)
		g.members = all
		g.start(g.hosts[3:]...)
		g.mustHold(first[0], revision, "kept")
	})
}

func TestANewcomerVotesOnlyOnceEveryVoterHasStoredItsName(t *testing.T) {
	withHosts(t, 3, func(g *group) {
		var hung atomic.Bool
		hanging, mend := context.WithCancel(g.Context())
		defer mend()
		slow := g.hosts[2]
		slow.wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && hung.Load() {
					<-hanging.Done()
				}
				return nil
			}))
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		fresh := g.startNewcomer()
		time.Sleep(6 * time.Second)
		hung.Store(true)
		if err := g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}); err == nil || refused(err) {
			g.Fatalf("while a voter's disk hung, the growth did not wait: %v", err)
		}
		mend()
		g.eventually("the newcomer votes", func() bool { return fresh.seesVoting(fresh) })
	})
}

func TestARemovedVoterCanVoteAgain(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		former := g.hosts[2]
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: former.member.Name}))
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &former.member}))
		time.Sleep(time.Second)
		g.kill(g.hosts[1])
		g.write(former, "two-of-three")
	})
}

// Nothing can tell such a voter from a lone one that has restarted, so the promises assume that there is none.
func TestAWholeMembershipThatIsPutBackAndCutOffLeadsUntilItReachesTheLog(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		first, _ := g.putBackLoneDisk()
		heal := g.cut(g.hosts[:1], g.hosts[1:])
		g.members = g.members[:1]
		g.start(first)
		g.awaitServing(first)
		g.write(first, "lost")
		revision := g.write(g.hosts[1], "meanwhile")
		heal()
		g.mustStop(first, "has led alone")
		for _, h := range g.hosts[1:] {
			g.mustHold(h, revision, "meanwhile")
			for _, r := range g.records(h, h.Status().Trimmed) {
				if len(r.Updates) > 0 && r.Updates[0].Key == keyOf("lost") {
					g.Errorf("%s took a write from the voter that was put back", h.member.Name)
				}
			}
		}
	})
}

func TestADistantLearnerGetsItsVoteBesideAFastWriter(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.raiseFormat(format.Oldest)
		first, distant := g.hosts[0], g.startNewcomer()
		g.network.Delay(first.machine(), distant.machine(), 100*time.Millisecond)
		ctx, stop := context.WithCancel(g.within(5 * time.Second))
		var writing sync.WaitGroup
		defer writing.Wait()
		defer stop()
		writing.Go(func() {
			for i := 0; pause.For(ctx, time.Millisecond); i++ {
				g.write(first, fmt.Sprint("write", i))
			}
		})
		g.must(g.admin().ChangeMembers(ctx, MemberChange{Add: &distant.member}))
	})
}
