package voter

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

func TestBareMajorityResumesAfterARestart(t *testing.T) {
	knownbug.Expect(t, "restart-in-a-bare-majority", "never happened: us-east serves", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			g.kill(g.hosts[2])
			g.write(g.hosts[0], "kept")
			g.kill(g.hosts[0])
			g.start(g.hosts[0])
			g.awaitServing(g.hosts[0])
		})
	})
}

func TestABareMajorityGoesOnAfterALongPause(t *testing.T) {
	knownbug.Expect(t, "restart-in-a-bare-majority", "never happened: us-east serves", func(t *testing.T) {
		withWatermarks(t, 3, func(g *group) {
			g.crash(g.hosts[2])
			wake(g.hosts[0])
			time.Sleep(time.Second)
			g.awaitServing(g.hosts[0])
		})
	})
}

func TestALoneVoterRestartsWithoutItsDeadLearner(t *testing.T) {
	knownbug.Expect(t, "lone-voter-waits-for-learner", "never happened: us-east serves", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			lone, learner := g.hosts[0], g.addHost("learner", "us-west")
			_, err := lone.await(g.Context(), func(c *core, w waiter) { w.answer(0, c.changeMembers(MemberChange{Add: &learner.member})) })
			g.must(err)
			g.write(lone, "kept")
			g.kill(lone)
			g.start(lone)
			g.awaitServing(lone)
		})
	})
}

func TestAWholeMembershipThatIsPutBackAcknowledgesNothing(t *testing.T) {
	knownbug.Expect(t, "grown-old-disk", "acknowledged a write", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			first, _ := g.putBackLoneDisk()
			g.cut(g.hosts[:1], g.hosts[1:])
			g.members = g.members[:1]
			g.start(first)
			time.Sleep(5 * time.Second)
			g.mustNotWrite(first)
		})
	})
}

// The machine has lost too little time to show, so the voter's watermark is still good.
func TestAVoterThatIsPutBackWithItsMemoryAndRestartedAtOnceAcknowledgesNothing(t *testing.T) {
	knownbug.Expect(t, "reused-revisions", "acknowledged a write", func(t *testing.T) {
		withWatermarks(t, 3, func(g *group) {
			forgetful, holder, ignorant, _ := g.putBack(true)
			g.crash(holder)
			g.start(forgetful)
			time.Sleep(10 * time.Second)
			g.mustNotWrite(ignorant)
		})
	})
}

func TestACopyThatIsGivenTheRealAddressesStopsNoRealVoter(t *testing.T) {
	knownbug.Expect(t, "staging-copy-reaches-real-voters", "has taken its place", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			original := g.hosts[0]
			heal := g.cut(g.hosts[:1], g.hosts[1:])
			time.Sleep(5 * time.Second)
			g.start(g.copyHosts(original)...)
			time.Sleep(5 * time.Second)
			heal()
			time.Sleep(10 * time.Second)
			g.must(original.Err())
		})
	})
}

func TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfFour(t *testing.T) {
	knownbug.Expect(t, "own-voter-waits-after-unused-replacement", "never happened: us-east serves", func(t *testing.T) {
		withGroup(t, 4, func(g *group) {
			down, twin := g.hosts[0], g.addTwin(g.hosts[0])
			g.kill(down, g.hosts[3])
			g.start(twin)
			g.mustStayDown(twin)
			g.kill(twin)
			g.start(down)
			g.awaitServing(down)
		})
	})
}

func TestABareMajorityVouchesForItsTimeThoughAMachineBootsWithAFastClock(t *testing.T) {
	knownbug.Expect(t, "frozen-voter-holds-time-back", "the voters' clocks disagree", func(t *testing.T) {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			g.kill(alive[1])
			alive[1].skew.Store(int64(time.Hour))
			g.start(alive[1])
			g.awaitServing(alive...)
			time.Sleep(5 * time.Second)
			g.wantTrueTime(alive[0], "booted")
		})
	})
}

// refillBesideADemotedVoter empties one of two voters once the log has so many old MiB, which a link carries at two a second.
func refillBesideADemotedVoter(t *testing.T, oldMiB int) {
	withGroup(t, 3, func(g *group) {
		whole, emptied := g.hosts[0], g.hosts[1]
		g.raiseFormat(format.Newest)
		random := rand.NewChaCha8([32]byte{})
		for i := range 16 * oldMiB {
			p := touch(whole, fmt.Sprint(i))
			p.Metadata = make([]byte, 64<<10)
			must.Get(random.Read(p.Metadata))
			must.Get(whole.Propose(g.within(time.Minute), p))
		}
		g.kill(g.hosts[2])
		time.Sleep(3 * time.Minute)
		g.slowUplink(whole, netem.Slowness{BytesPerSecond: 2 << 20})
		g.kill(emptied)
		wipe(emptied)
		g.start(emptied)
		began := time.Now()
		g.awaitServing(whole, emptied)
		if g.write(whole, "later"); time.Since(began) > 5*time.Second {
			g.Errorf("writes resumed after %v", time.Since(began))
		}
	})
}

func TestAnEmptiedVoterBesideADemotedOneResumesSoonIfTheLogIsShort(t *testing.T) {
	refillBesideADemotedVoter(t, 1)
}

func TestAnEmptiedVoterBesideADemotedOneResumesSoonHoweverLongTheLogIs(t *testing.T) {
	knownbug.Expect(t, "emptied-voter-copies-whole-log", "writes resumed after", func(t *testing.T) { refillBesideADemotedVoter(t, 20) })
}

func TestAVoterThatRanAloneThroughAnOverrideNeverCountsAgain(t *testing.T) {
	knownbug.Expect(t, "watermark-outlives-override", "serves, led by", func(t *testing.T) {
		withWatermarks(t, 3, func(g *group) {
			holder, others := g.split()
			rejoin := g.cut(others[:1], others[1:])
			g.overrideBeside(others[0], holder, others[1])
			g.write(holder, "kept")
			time.Sleep(replacementDelay - OverrideDelay)
			rejoin()
			g.mustStayDown(others...)
		})
	})
}

func TestVotersThatWereGivenUpBesideADemotedOneDoNotGoOnWhenTheyWake(t *testing.T) {
	knownbug.Expect(t, "paused-pair-outlives-override", "acknowledged a write", func(t *testing.T) {
		withWatermarks(t, 3, func(g *group) {
			pair, demoted := slices.Clone(g.hosts[:2]), g.hosts[2]
			replacement := g.addTwin(pair[1])
			g.cut(pair, []*host{demoted, replacement})
			time.Sleep(time.Minute)
			g.start(replacement)
			time.Sleep(replacementDelay)
			for _, h := range []*host{demoted, replacement} {
				_, err := adminCall[struct{}](g.Context(), g.admin(), h.member.Addr, overrideMethod, true)
				g.must(err)
			}
			g.awaitServing(demoted)
			g.write(demoted, "kept")
			wake(pair[0])
			wake(pair[1])
			time.Sleep(10 * time.Second)
			g.mustNotWrite(pair...)
		})
	})
}

// idleWithASchema leaves a voter with a small disk alone for five minutes, with a schema of so many random bytes.
func idleWithASchema(t *testing.T, sizeBytes int) {
	withHosts(t, 1, func(g *group) {
		var overfull atomic.Bool
		h := g.hosts[0]
		h.wrap = func(fs vfs.FS) vfs.FS { return storefault.Sized{FS: fs, TotalBytes: 12 << 20, Overfull: &overfull} }
		g.start(h)
		g.awaitServing(h)
		noise := make([]byte, sizeBytes)
		must.Get(rand.NewChaCha8([32]byte{}).Read(noise))
		schema := change.Body{Kind: change.Schema, Text: "// " + base64.StdEncoding.EncodeToString(noise)}
		must.Get(h.Propose(g.within(time.Minute), change.Proposal{ReadAt: h.Checkpoint().Revision, Body: schema}))
		for range 30 {
			if time.Sleep(10 * time.Second); overfull.Load() {
				g.Fatal("the disk was full")
			}
		}
	})
}

func TestAnIdleVoterWithASmallSchemaKeepsItsReserve(t *testing.T) { idleWithASchema(t, 1<<10) }

func TestAnIdleVoterWithALargeSchemaKeepsItsReserve(t *testing.T) {
	knownbug.Expect(t, "idle-voter-copies-schema", "the disk was full", func(t *testing.T) { idleWithASchema(t, 512<<10) })
}
