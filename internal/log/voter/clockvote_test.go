package voter

import (
	"strings"
	"testing"
	"time"
)

// mustWaitForAClock fails unless a change of members waits, and says that the cause is a host's clock.
func (g *group) mustWaitForAClock(change MemberChange, of *host) {
	g.Helper()
	g.mustWait(change)
	leader, _ := g.split()
	if obstacle := leader.Status().ChangeObstacle; change.Add != nil && !strings.Contains(obstacle, "clock of "+of.member.Name) {
		g.Errorf("the change waits because %q", obstacle)
	}
}

func TestAWrongClockGetsNoVoteUntilItIsCorrected(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		// The clock of the last voter is wrong, and the voter at replaced leaves.
		replaced int
		skew     time.Duration
	}{
		"it replaces the wrong one of two": {2, 1, time.Hour},
		"it replaces a right one of three": {3, 1, time.Hour},
		"it replaces the first of three":   {3, 0, time.Hour},
		"it is slow":                       {3, 1, -time.Hour},
		"it is a few seconds ahead":        {3, 1, 3 * time.Second},
		"it is added to two":               {2, -1, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				time.Sleep(10 * time.Second)
				g.hosts[c.voters-1].skew.Store(int64(c.skew))
				fresh := g.startNewcomer()
				fresh.skew.Store(int64(c.skew))
				change, stayer := MemberChange{Add: &fresh.member}, g.hosts[0]
				if c.replaced >= 0 {
					change.Remove = g.hosts[c.replaced].member.Name
				}
				g.mustWaitForAClock(change, fresh)
				g.wantTrueTime(stayer, "waiting")

				fresh.skew.Store(0)
				g.must(g.admin().ChangeMembers(g.within(time.Minute), change))
				time.Sleep(5 * time.Second)
				g.wantTrueTime(fresh, "corrected")
			})
		})
	}
}

func TestNoRemovalLeavesMostClocksWrong(t *testing.T) {
	for name, c := range map[string]struct{ voters, wrong, dead int }{
		"the right one of two":               {voters: 2, wrong: 1},
		"a right one of four":                {voters: 4, wrong: 2},
		"a dead one of four":                 {voters: 4, wrong: 2, dead: 1},
		"a right one, beside an unheard one": {voters: 4, wrong: 1, dead: 2},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				time.Sleep(10 * time.Second)
				leaver, wrong := g.hosts[0], g.hosts[c.voters-c.wrong:]
				if c.dead > 0 {
					g.kill(g.hosts[c.dead-1])
				}
				time.Sleep(5 * time.Second)
				for _, h := range wrong {
					h.skew.Store(int64(time.Hour))
				}
				time.Sleep(10 * time.Second)
				g.mustWait(MemberChange{Remove: leaver.member.Name})
				g.wantTrueTime(wrong[0], "waiting")

				wrong[0].skew.Store(0)
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: leaver.member.Name}))
				time.Sleep(5 * time.Second)
				g.wantTrueTime(wrong[0], "corrected")
			})
		})
	}
}

func TestAVoterWithAWrongClockCanBeRemoved(t *testing.T) {
	for _, voters := range []int{2, 3} {
		for i := range voters {
			withGroup(t, voters, func(g *group) {
				time.Sleep(10 * time.Second)
				g.hosts[i].skew.Store(int64(time.Hour))
				time.Sleep(10 * time.Second)
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[i].member.Name}))
				time.Sleep(5 * time.Second)
				g.wantTrueTime(g.hosts[(i+1)%voters], "removed")
			})
		}
	}
}

// A newcomer that agrees with one of two clocks would decide for it, though nobody knows which is right.
func TestNoVoteIsGivenWhileTheTimeIsDisputed(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		g.kill(g.hosts...)
		g.hosts[1].skew.Store(int64(time.Hour))
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		fresh := g.startNewcomer()
		fresh.skew.Store(int64(time.Hour))
		g.mustWait(MemberChange{Add: &fresh.member})
		g.wantDispute(g.hosts[0])

		g.hosts[1].skew.Store(0)
		fresh.skew.Store(0)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}))
		g.wantTrueTime(fresh, "corrected")
	})
}

func TestALoneVotersStepIsNotAcceptedByAddingAVoter(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		withGroup(t, 1, func(g *group) {
			time.Sleep(10 * time.Second)
			g.hosts[0].skew.Store(int64(skew))
			fresh := g.startNewcomer()
			fresh.skew.Store(int64(skew))
			g.mustWaitForAClock(MemberChange{Add: &fresh.member}, fresh)
			g.wantDispute(g.hosts[0])
		})
	}
}
