package voter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/format"
)

func TestAnOverrideFoundsNoClusterUnasked(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		g.kill(g.hosts...)
		emptied := g.hosts[1:]
		wipe(emptied...)
		g.start(emptied...)
		time.Sleep(5 * time.Second)
		admin := g.admin()
		for _, acceptLoss := range []bool{false, true} {
			if _, err := admin.Override(g.within(time.Minute), acceptLoss); !refused(err) || !strings.Contains(err.Error(), "--new-cluster") {
				g.Fatalf("the override gave %v", err)
			}
			if _, err := adminCall[struct{}](g.Context(), admin, emptied[0].member.Addr, overrideMethod, acceptLoss); !refused(err) {
				g.Fatalf("the voter answered an earlier release's command with %v", err)
			}
		}
		g.mustStayDown(emptied...)
		g.start(g.hosts[0])
		time.Sleep(5 * time.Second)
		if _, err := admin.Found(g.within(time.Minute)); !refused(err) {
			g.Fatalf("founding a cluster beside a voter with data gave %v", err)
		}
		_, err := admin.Override(g.within(time.Minute), true)
		g.must(err)
		g.mustHold(emptied[0], revision, "kept")
	})
}

func TestAMajorityFoundsAClusterWhenAsked(t *testing.T) {
	withHosts(t, 3, func(g *group) {
		g.start(g.hosts[:2]...)
		time.Sleep(5 * time.Second)
		_, err := g.admin().Found(g.within(time.Minute))
		g.must(err)
		revision := g.write(g.hosts[0], "kept")
		g.start(g.hosts[2])
		g.mustHold(g.hosts[2], revision, "kept")
	})
}

func TestAnOverridePassesOverAVoterThatIsCutOff(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.cut(g.hosts[:2], g.hosts[2:])
		revision := g.write(g.hosts[0], "kept")
		g.kill(g.hosts[1])
		heal := g.cut(g.hosts[:1], g.hosts[1:2])
		g.start(g.hosts[1])
		time.Sleep(5 * time.Second)
		if _, err := g.admin().Override(g.within(time.Minute), false); err == nil || !strings.Contains(err.Error(), "let them reach each other") {
			g.Fatalf("with each voter alone, the override gave %v", err)
		}
		heal()
		time.Sleep(5 * time.Second)
		_, err := g.admin().Override(g.within(time.Minute), false)
		g.must(err)
		g.mustHold(g.hosts[1], revision, "kept")
	})
}

func TestAVoterThatHasAppliedItsDemotionLeadsAfterAnAcceptedLoss(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, started := range []int{voters / 2, voters - 1} {
			withOutage(t, voters, func(g *group, alive, dead []*host) {
				demoted, lost := dead[0], slices.Concat(alive, dead[1:])
				revision := g.write(alive[0], "kept")
				mend := g.slowUplink(demoted, netem.Slowness{Delay: 400 * time.Millisecond})
				g.start(demoted)
				g.eventually("it has applied its demotion", func() bool { return demoted.Checkpoint().Revision >= revision })
				g.kill(lost...)
				mend()
				wipe(lost...)
				g.start(lost[:started]...)
				if time.Sleep(10 * time.Second); len(g.demoted(demoted)) != 1 {
					g.Fatal("it has its vote back already")
				}
				admin := g.admin()
				admin.Addrs = []string{demoted.member.Addr}
				_, err := admin.Override(g.within(time.Minute), true)
				g.must(err)
				g.mustHold(lost[0], revision, "kept")
				g.eventually("it votes", func() bool { return len(g.demoted(lost[0])) == 0 })
				g.mustHold(demoted, g.write(lost[0], "later"), "later")
			})
		}
	}
}

func (g *group) restartAndDeclareRollback(hosts ...*host) {
	g.kill(hosts...)
	g.start(hosts...)
	g.awaitServing(hosts...)
	time.Sleep(2 * time.Second)
	g.must(g.admin().Rollback(g.within(time.Minute)))
}

func TestRemovedVotersThatRunOnKeepNoEmptyVoterOut(t *testing.T) {
	for name, prepare := range map[string]func(*group) []*host{
		"with no declaration": func(g *group) []*host {
			for _, old := range slices.Clone(g.hosts) {
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &g.startSuccessor(old).member, Remove: old.member.Name}))
			}
			return g.hosts[3:]
		},
		"with an earlier one": func(g *group) []*host {
			g.restartAndDeclareRollback(g.hosts...)
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[2].member.Name}))
			g.members = g.members[:2]
			return g.hosts[:2]
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				g.raiseFormat(format.Oldest)
				members := prepare(g)
				time.Sleep(2 * time.Second)
				g.restartAndDeclareRollback(members...)
				for i, h := range members {
					revision := g.write(h, fmt.Sprint("kept", i))
					g.kill(h)
					time.Sleep(5 * time.Second)
					g.refill(h, nil)
					g.mustHold(h, revision, fmt.Sprint("kept", i))
				}
			})
		})
	}
}

func TestOnlyTheRepeatOfASwapSucceedsWithoutAVoterToReplace(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		old := g.hosts[1]
		swap := MemberChange{Add: &g.startSuccessor(old).member, Remove: old.member.Name}
		for range 2 {
			g.must(g.admin().ChangeMembers(g.within(time.Minute), swap))
		}
		swap.Remove = "misspelt"
		if err := g.admin().ChangeMembers(g.within(time.Minute), swap); !refused(err) || !strings.Contains(err.Error(), "no voter named misspelt") {
			g.Errorf("a swap with a misspelt name gave %v", err)
		}
	})
}
