package voter

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter/fitness"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// slowUplink slows all that a host sends.
func (g *group) slowUplink(h *host, s netem.Slowness) (mend func()) {
	obstruct := func(o mesh.Obstacle) {
		for _, other := range g.hosts {
			g.network.Obstruct(h.machine(), other.machine(), o)
		}
	}
	obstruct(netem.NewBottleneck(s, 1))
	return func() { obstruct(nil) }
}

// keepWriting proposes bytes that do not compress ten times a second. stop returns how long the slowest write took.
func (g *group) keepWriting(h *host, sizeBytes int) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(g.Context())
	var writers sync.WaitGroup
	var mu sync.Mutex
	var slowest time.Duration
	writers.Go(func() {
		for pause.For(ctx, 100*time.Millisecond) {
			writers.Go(func() {
				began := time.Now()
				p := large(h, fmt.Sprint(began.UnixMilli()), sizeBytes)
				rand.Read(p.Metadata)
				if _, err := h.Propose(ctx, p); err != nil && ctx.Err() == nil {
					g.Errorf("a write failed: %v", err)
				}
				mu.Lock()
				defer mu.Unlock()
				slowest = max(slowest, time.Since(began))
			})
		}
	})
	return func() time.Duration {
		cancel()
		writers.Wait()
		return slowest
	}
}

func (h *host) term() uint64 { return h.Status().Testimony.Term }

// handoversAfterElection waits for one of the hosts to lead, and returns 1 if it soon gives up the lead by choice.
// It does so if a better placed voter lost the election for want of the last entry.
func (g *group) handoversAfterElection(hosts []*host) uint64 {
	var winner int
	g.eventually("another voter leads", func() bool {
		winner = slices.IndexFunc(hosts, func(h *host) bool { return h.Status().Leader == h.member.Name })
		return winner >= 0
	})
	time.Sleep(10 * time.Second) // A probation lasts longer.
	if s := hosts[winner].Status(); s.Leader != s.Name && !s.OnProbation {
		return 1
	}
	return 0
}

func TestASlowLeaderLosesTheLeadUntilItHasProvedItself(t *testing.T) {
	for name, c := range map[string]struct {
		slowness netem.Slowness
		weakness fitness.Weakness
	}{
		"delay":  {netem.Slowness{Delay: time.Second, Ramp: 4 * time.Second}, fitness.SlowTrips},
		"narrow": {netem.Slowness{BytesPerSecond: 100_000}, fitness.NarrowLinks},
	} {
		for _, voters := range []int{3, 5} {
			t.Run(fmt.Sprint(name, voters), func(t *testing.T) {
				withGroup(t, voters, func(g *group) {
					time.Sleep(10 * time.Second)
					slow, others := g.split()
					before, stop := slow.term(), g.keepWriting(others[0], 10_000)
					mend := g.slowUplink(slow, c.slowness)
					settled := time.After(40 * time.Second)
					handovers := g.handoversAfterElection(others)
					<-settled
					if s := slow.Status(); s.Leader == s.Name || !s.OnProbation || s.Weakness != c.weakness || s.Testimony.Term != before+2+handovers {
						g.Errorf("want one dismissal, one election and %d handovers after term %d, but the slow voter says %+v", handovers, before, s)
					}
					mend()
					time.Sleep(time.Minute) // Its links may rest for that long after a failed trial.
					g.eventually("the probation ends", func() bool { return !slow.Status().OnProbation })
					if voters == 3 { // Of five, its successor is as well placed.
						g.eventually("it leads again", func() bool { return slow.Status().Leader == slow.member.Name })
					}
					if slowest := stop(); slowest > 3500*time.Millisecond {
						g.Errorf("a write took %v", slowest)
					}
				})
			})
		}
	}
}

func TestAVoterOnProbationIsElectedIfItAloneHasTheWholeLog(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		slow, _ := g.split()
		g.slowUplink(slow, netem.Slowness{Delay: 500 * time.Millisecond, Ramp: 4 * time.Second})
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		if leader == slow {
			g.Fatal("the slow voter still leads")
		}
		behind := others[1-slices.Index(others, slow)]
		g.cut([]*host{leader}, []*host{behind})
		revision := g.write(leader, "kept")
		g.kill(leader)
		g.eventually("the slow voter is elected", func() bool { return slow.Status().Leader == slow.member.Name })
		if !slow.Status().OnProbation {
			g.Error("it was not on probation")
		}
		g.write(behind, "next")
		if got := behind.Checkpoint().Revision; got <= revision {
			g.Errorf("the log ends at revision %d, though %d was acknowledged before the last write", got, revision)
		}
	})
}

func TestLargeWritesOnEqualLinksCauseNoElection(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		for _, h := range g.hosts {
			g.slowUplink(h, netem.Slowness{BytesPerSecond: 2 << 20})
		}
		before, late := leader.term(), make(chan bool)
		time.AfterFunc(6*time.Second, func() { late <- others[0].Status().Late })
		_, err := leader.Propose(g.within(time.Minute), large(leader, "large", 4<<20))
		time.Sleep(10 * time.Second)
		if wasLate := <-late; err != nil || !wasLate || leader.term() != before {
			g.Errorf("the term went from %d to %d; commits were late: %v; the write gave %v", before, leader.term(), wasLate, err)
		}
	})
}

func TestALeaderThatMissesAVoterHandsOverOnlyOnceCommitsAreOnTime(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.raiseFormat(format.Oldest)
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		var mends []func()
		for _, h := range g.hosts {
			mends = append(mends, g.slowUplink(h, netem.Slowness{Delay: 450 * time.Millisecond, Ramp: 4 * time.Second}))
		}
		before := leader.term()
		time.Sleep(10 * time.Second)
		g.cut([]*host{leader}, others[:1])
		time.Sleep(15 * time.Second)
		if late := leader.Status().Late; !late || leader.term() != before {
			g.Fatalf("the term went from %d to %d while every link was as slow; commits are late: %v", before, leader.term(), late)
		}
		for _, mend := range mends {
			mend()
		}
		g.eventually("a voter that hears all the others leads", func() bool { return others[0].Status().Leader != "" })
	})
}

func TestASlowAnswerToAProbeStillCounts(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		_, others := g.split()
		for _, h := range g.hosts {
			g.slowUplink(h, netem.Slowness{Delay: 450 * time.Millisecond, Ramp: 4 * time.Second})
		}
		time.Sleep(10 * time.Second)
		_, err := others[0].Confirm(g.within(3 * time.Second))
		g.must(err)
	})
}
