package voter

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// rebootUnset starts a host's machine with a wrong clock, which a time service sets after a while.
func (g *group) rebootUnset(h *host, skew, setAfter time.Duration) {
	if h.Voter != nil {
		h.Close()
		h.endpoint.Close()
	}
	time.Sleep(10 * time.Microsecond) // The log's time is rounded at each start, which a boot that took no time would show.
	booted := time.Now()
	h.skew.Store(int64(skew))
	h.boot = func() Boot {
		isSet := time.Since(booted) >= setAfter
		if isSet {
			h.skew.Store(0)
		}
		return Boot{ID: booted.String(), Age: time.Since(booted), Synchronized: isSet}
	}
	g.start(h)
	g.awaitServing(h)
}

const never = 1000 * time.Hour

// wantUnset fails unless the voter takes a write, casts doubt on its time alone, and has not let that pass the true time.
func (g *group) wantUnset(h *host, id string) {
	g.Helper()
	head := h.Checkpoint().Revision
	receipt, err := h.Propose(g.within(10*time.Second), touch(h, id))
	if errors.Is(err, change.ErrTooOld) { // The voter cannot tell how old a head from before its start is. A node would try again too.
		g.eventually("the head is from this run", func() bool { return h.Checkpoint().Revision > head })
		receipt, err = h.Propose(g.within(10*time.Second), touch(h, id))
	}
	g.must(err)
	record := g.records(h, receipt.Revision-1)[0]
	if ahead := time.Until(record.Time.UTC()); ahead > 0 || record.Latest != change.Unbounded {
		g.Fatalf("%s, a record's time is %v ahead, and may be as late as %v", id, ahead, record.Latest)
	}
	confirmed, err := h.Confirm(g.within(time.Second))
	if g.must(err); !strings.Contains(confirmed.Offset.Problem(), "time service") {
		g.Fatalf("%s, nodes are told %q", id, confirmed.Offset.Problem())
	}
}

func TestALoneVoterJudgesNoExpiryAfterABootUntilItsClockIsSet(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 0} {
		withGroup(t, 1, func(g *group) {
			h := g.hosts[0]
			g.raiseFormat(format.Newest)
			g.rebootUnset(h, 0, time.Minute)
			time.Sleep(3 * time.Minute)
			g.kill(h)
			time.Sleep(10 * time.Minute)
			g.rebootUnset(h, skew, 5*time.Minute)
			time.Sleep(2 * time.Minute)
			g.wantUnset(h, "booted")
			g.restartAfter(h, time.Second)
			g.wantUnset(h, "restarted")
			time.Sleep(3 * time.Minute)
			g.wantTrueTime(h, "set")
		})
	}
}

func TestALoneVoterTakesWritesAtOnceThoughItsClockIsNotSet(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.raiseFormat(format.Newest)
		g.rebootUnset(h, 0, 0)
		time.Sleep(5 * time.Second)
		booted := time.Now()
		g.rebootUnset(h, time.Hour, never)
		if g.wantUnset(h, "booted"); time.Since(booted) > 5*time.Second {
			g.Errorf("the first write took until %v after the boot", time.Since(booted))
		}
	})
}

func TestAnUnsetClockIsAcceptedUntilTheNextBoot(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.raiseFormat(format.Newest)
		g.rebootUnset(h, 0, 0)
		time.Sleep(5 * time.Second)
		g.kill(h)
		time.Sleep(10 * time.Minute)
		g.rebootUnset(h, 0, never)
		_, err := h.AcceptClock(g.Context())
		g.must(err)
		time.Sleep(time.Second)
		g.wantTrueTime(h, "accepted")
		g.restartAfter(h, time.Second)
		g.wantTrueTime(h, "restarted")

		g.rebootUnset(h, time.Hour, never)
		g.wantUnset(h, "booted")
	})
}

func TestAMachineThatNeverHadATimeServiceWaitsForNone(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.rebootUnset(g.hosts[0], 0, never)
		time.Sleep(time.Minute)
		g.rebootUnset(g.hosts[0], 0, never)
		g.wantTrueTime(g.hosts[0], "booted")
	})
}

func TestAVoterWhoseUnsetClockOthersHaveVouchedForCanBeLeftAlone(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		h := g.hosts[0]
		g.rebootUnset(h, 0, 0)
		time.Sleep(5 * time.Second)
		g.rebootUnset(h, 0, never)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[1].member.Name}))
		g.wantTrueTime(h, "alone")
	})
}

func TestALoneVoterNeverForgetsItsMachinesTimeService(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		then   func(*group, *host)
	}{
		"the power is cut":     {1, func(g *group, h *host) { g.kill(h) }},
		"a boot is without it": {1, func(g *group, h *host) { g.rebootUnset(h, 0, time.Hour) }},
		"its config lists a voter that has left": {2, func(g *group, _ *host) {
			g.must(g.admin().ChangeMembers(g.Context(), MemberChange{Remove: g.hosts[1].member.Name}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				h := g.hosts[0]
				g.rebootUnset(h, 0, 10*time.Second)
				time.Sleep(15 * time.Second)
				c.then(g, h)
				time.Sleep(time.Second)
				g.rebootUnset(h, time.Hour, 20*time.Second)
				time.Sleep(20 * time.Second)
				g.wantTime(h, "rebooted", 0, 0)
			})
		})
	}
}
