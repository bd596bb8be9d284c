package voter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/format"
)

// withEvenVotes runs a test against logs of two to five members, of which two or four vote.
func withEvenVotes(t *testing.T, test func(g *group, voters []*host)) {
	for _, members := range []int{2, 4} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			withGroup(t, members, func(g *group) {
				g.raiseFormat(format.Oldest)
				test(g, slices.Clone(g.hosts))
			})
		})
		withOutage(t, members+1, func(g *group, alive, dead []*host) {
			g.start(dead[1:]...)
			g.awaitServing(dead[1:]...)
			test(g, slices.Concat(alive, dead[1:]))
		})
	}
}

// replaceBeyondACut cuts half of the voters off, and starts a second process under the name of the first of those.
func (g *group) replaceBeyondACut(voters []*host) (near, far []*host, twin *host, heal func()) {
	near, far = slices.Clone(voters[:len(voters)/2]), voters[len(voters)/2:]
	twin = g.addTwin(far[0])
	near = append(near, twin)
	heal = g.cut(near, far)
	time.Sleep(4 * time.Second)
	g.start(twin)
	time.Sleep(10 * time.Second)
	return near, far, twin, heal
}

func (g *group) overrideAmong(hosts ...*host) {
	g.Helper()
	admin := g.admin()
	admin.Addrs = []string{hosts[0].member.Addr}
	for _, h := range g.hosts {
		if !slices.Contains(hosts, h) {
			g.network.Cut("operator", h.machine())
			defer g.network.Heal("operator", h.machine())
		}
	}
	_, err := admin.Override(g.within(time.Minute), false)
	g.must(err)
}

// The one voter that both halves can reach forgets the replacement. Without an override, its config file is the old one too.
func TestAReplacedVoterNeverCountsAgainAmongAnEvenNumber(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, override := range []bool{false, true} {
			t.Run(fmt.Sprint(disk, " override=", override), func(t *testing.T) {
				withEvenVotes(t, func(g *group, voters []*host) {
					forgetful, forgotten := voters[0], vfs.NewCrashableMem()
					if disk == "old" {
						forgotten = forgetful.copyDisk()
					}
					near, far, twin, heal := g.replaceBeyondACut(voters)
					if override {
						g.members[slices.Index(g.members, far[0].member)] = twin.member
						g.overrideAmong(near...)
						time.Sleep(2 * time.Second) // The log records the address.
					}
					revision := g.mayWrite(forgetful, "kept", 10*time.Second)
					if override && revision == 0 {
						g.Fatal("the override did not resume the log")
					}
					g.kill(forgetful)
					forgetful.disk = forgotten
					heal()
					heal = g.cut(near[1:], append(slices.Clone(far), forgetful))
					g.start(forgetful)
					if revision != 0 {
						g.mustStayDown(forgetful, far[0])
						heal()
						g.kill(far[0])
						g.mustHold(forgetful, revision, "kept")
					} else {
						g.awaitServing(forgetful)
					}
				})
			})
		}
	}
}

func TestAReplacementAmongAnEvenNumberSaysWhatItWaitsFor(t *testing.T) {
	withEvenVotes(t, func(g *group, voters []*host) {
		revision := g.write(voters[0], "kept")
		_, far, twin, heal := g.replaceBeyondACut(voters)
		if s := twin.Status(); !s.DoubtsAddress || !strings.Contains(s.Problem, far[0].member.Addr) || !strings.Contains(s.Problem, "override") {
			g.Fatalf("the replacement says: %s", s.Problem)
		}
		g.kill(far[0])
		time.Sleep(2 * healthyTime)
		if heal(); len(voters) == 2 {
			g.overrideAmong(voters[0], twin)
		}
		g.mustHold(twin, revision, "kept")
	})
}

// The first voter has the history that runs, and the third a discarded one. The second is too old to tell by itself.
func TestADiscardedDiskVouchesForNoOldOne(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		a, b, c := g.hosts[0], g.hosts[1], g.hosts[2]
		time.Sleep(time.Second)
		copies, old := []*vfs.MemFS{a.copyDisk(), b.copyDisk(), c.copyDisk()}, b.copyDisk()
		time.Sleep(5 * time.Second)
		g.kill(g.hosts...)
		stray := c.disk
		for i, h := range g.hosts {
			h.disk = copies[i]
		}
		// The first must not see the third recover, or it would later know that its disk is old.
		heal := g.cut([]*host{b}, []*host{c})
		g.start(g.hosts...)
		time.Sleep(4 * time.Second)
		heal()
		g.cut([]*host{a}, []*host{c})
		g.awaitServing(g.hosts...)
		g.write(a, "in-the-new-epoch")

		heal = g.cut([]*host{a}, []*host{b, c})
		revision := g.write(b, "kept")
		g.kill(b, c)
		sound := c.disk
		b.disk, c.disk = old, stray
		heal()
		time.Sleep(2 * healthyTime) // The cut may have held back a heartbeat.
		g.start(b, c)
		g.mustStayDown(g.hosts...)
		g.kill(c)
		c.disk = sound
		g.start(c)
		g.mustHold(a, revision, "kept")
	})
}

func TestAnEmptiedVoterReplaysSeveralChangesOfMembers(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		for _, old := range slices.Clone(g.hosts) {
			fresh := g.addHost("new-"+old.member.Name, old.member.Region)
			g.members[slices.Index(g.members, old.member)] = fresh.member
			g.start(fresh)
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
			time.Sleep(time.Second)
			g.kill(old)
		}
		g.refill(g.hosts[2], nil)
		g.mustHold(g.hosts[2], revision, "kept")
	})
}
