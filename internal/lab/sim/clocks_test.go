package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// TestClockSeeds runs each seed with three regions or five, of whose voters a minority have wrong clocks throughout,
// beside demotions, swaps and restarts. Its clients make every kind of call, and expiry is judged by the true time.
func TestClockSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		shape := &testcluster.Options{Regions: 5 - 2*int(seed%2), Nodes: 1, Cells: 1}
		if seed%7 == 6 {
			shape.Nodes = 2
		}
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: clockFaults, shape: shape, clocks: new(clocks), judgesRefusals: true})
	}
}

// The first four seeds take two each. Those with an odd number have three regions.
var clockFaults = withWrongClocks([]fault{
	{"clocks jump ahead in turn", (*world).jumpClocksInTurn, false},
	{"a voter is swapped", (*world).swapAnyVoter, false},

	{"restarts in turn in a long outage", (*world).restartInTurn, false},
	{"most clocks are ahead for a moment", (*world).setMostClocksAhead, false},

	{"a disk is lost as a vote changes", (*world).loseDiskAsVoteChanges, false},
	{"power cut to a few", (*world).crashSome, false},

	{"power cut in a long outage", (*world).cutPowerInOutage, false},
	{"leader killed", (*world).crashLeader, false},

	{"a restart in a long outage", (*world).restartInOutage, false},
	{"an outage of the voters", (*world).crashVoters, false},
})

// withWrongClocks has each fault begin with other clocks wrong.
func withWrongClocks(list []fault) []fault {
	for i, f := range list {
		list[i].begin = func(w *world) func() {
			w.settle()
			w.upsetClocks(w.anyMinority())
			w.wait(0, 2*recoveryTime)
			return f.begin(w)
		}
	}
	return list
}

// vaultSchema has a ban that only setMostClocksAhead writes.
const vaultSchema = "\ndefinition vault { relation banned: user | user with expiration }"

// clocks is the state of the voters' wall clocks.
type clocks struct {
	// ahead holds those of the wrong ones that may be ahead.
	wrong, ahead processes
	// endDispute, if set, ends the disturbance that noteBoot has begun for one of those.
	endDispute func()
	stop       context.CancelFunc
	running    sync.WaitGroup
	// Between mostWrongFrom and mostWrongUntil, the promises about expiry did not hold.
	mostWrongFrom, mostWrongUntil time.Time
}

func (c *clocks) excuses(op *call) bool {
	return c != nil && op.done.After(c.mostWrongFrom) && op.sent.Before(c.mostWrongUntil)
}

// noteBoot allows a dispute if a voter boots with a clock that is ahead, while another is away. The rest could have been frozen.
func (w *world) noteBoot(p *testcluster.Process) {
	isAway := func(d *disturbance) bool {
		return d.until.IsZero() && slices.ContainsFunc(d.of, func(other *testcluster.Process) bool { return other != p && slices.Contains(w.Voters, other) })
	}
	if c := w.clocks; c != nil && c.endDispute == nil && slices.Contains(c.ahead, p) && slices.ContainsFunc(w.disturbances, isAway) {
		c.endDispute = w.disturb(w.Voters...)
	}
}

func (c *clocks) mayBeInDispute() bool { return c != nil && c.endDispute != nil }

func (w *world) anyMinority() processes {
	most := len(w.Voters) / 2
	return w.some(pick(w.random, 1, most, most), w.Voters)
}

func (w *world) correctClocks() {
	c := w.clocks
	if c.stop == nil {
		return
	}
	c.stop()
	c.running.Wait()
	for _, p := range c.wrong {
		p.Skew.Store(0)
	}
	if c.endDispute != nil {
		c.endDispute()
	}
	c.wrong, c.ahead, c.stop, c.endDispute = nil, nil, nil, nil
	time.Sleep(3 * time.Second) // The others go by their last reports for a while.
}

// upsetClocks leaves just these clocks wrong, alike or each in its own way: by a step, by creeping, or by jumping about.
func (w *world) upsetClocks(these processes) {
	w.correctClocks()
	ctx, stop := context.WithCancel(w.Context())
	w.clocks.wrong, w.clocks.stop = these, stop
	steps := []time.Duration{time.Hour, -time.Hour, -time.Hour, 10 * time.Second, -10 * time.Second, 3 * time.Second, -3 * time.Second, -800 * time.Millisecond}
	seed, alike := w.random.Uint64(), w.random.IntN(2) == 0
	for _, p := range these {
		if !alike {
			seed++
		}
		random := rand.New(rand.NewPCG(seed, 0))
		way, step := pick(random, "steps", "steps", "creeps", "jumps about"), pick(random, steps...)
		w.note("the clock of %s %s, by %v", p.Name, way, step)
		if step > 0 || way == "jumps about" {
			w.clocks.ahead = append(w.clocks.ahead, p)
		}
		w.clocks.running.Go(func() {
			switch way {
			case "steps":
				p.Skew.Store(int64(step))
			case "creeps":
				for pause.For(ctx, 200*time.Millisecond) {
					p.Skew.Add(int64(min(max(step/100, -300*time.Millisecond), 300*time.Millisecond)))
				}
			default:
				for pause.For(ctx, between(random, 10*time.Millisecond, 3*time.Second)) {
					p.Skew.Store(int64(pick(random, 0, step, pick(random, steps...))))
				}
			}
		})
	}
}

// stepClocks leaves just these clocks wrong, by a step that they take one after another.
func (w *world) stepClocks(step time.Duration, these ...*testcluster.Process) {
	w.correctClocks()
	w.clocks.wrong, w.clocks.stop = these, func() {}
	for _, p := range these {
		w.note("the clock of %s steps by %v", p.Name, step)
		if p.Skew.Store(int64(step)); step > 0 {
			w.clocks.ahead = append(w.clocks.ahead, p)
		}
		w.wait(0, time.Second)
	}
}

// jumpClocksInTurn ends each round with the leader's, which then has only the reports that reach it first.
func (w *world) jumpClocksInTurn() func() {
	for _, other := range w.some(len(w.Voters), w.Voters) {
		if leader := w.leader(); other != leader {
			w.stepClocks(time.Hour, processes{other, leader}[2-len(w.Voters)/2:]...)
		}
	}
	return func() {}
}

// swapAnyVoter restarts another meanwhile only if a majority is left.
func (w *world) swapAnyVoter() func() {
	if len(w.Voters) > 3 {
		return w.swapVoter()
	}
	old := pick(w.random, w.leader(), pick(w.random, w.Voters...))
	defer w.disturb(old)()
	fresh := w.listVoter(old, false)
	if w.random.IntN(2) == 0 {
		old.Crash()
	}
	w.startVoter(fresh)
	w.changeVoters(voter.MemberChange{Add: &fresh.AsVoter, Remove: old.AsVoter.Name})
	return old.Crash
}

// outlastRightClocks loses as many regions as may be lost, for so long that a voter is demoted. Their clocks were right.
func (w *world) outlastRightClocks() (survivors processes, end func()) {
	if w.random.IntN(3) != 0 || int(w.seed) < len(w.voterFaults)/2 { // The seeds that always run have the hardest case.
		w.stepClocks(-time.Hour, w.anyMinority()...)
	}
	for _, p := range w.Voters {
		w.Await(p.Name+" to vote", func() bool { return p.Voter.Log.Status().Ready() })
	}
	lost := w.regionsOf(w.some(len(w.Voters)/2, without(w.Voters, w.clocks.wrong))...)
	if end = w.crash(lost...); w.random.IntN(2) == 0 {
		end = both(w.isolate(lost), end)
	}
	time.Sleep(life.DemotionTime + 5*time.Second)
	return without(w.Voters, lost), end
}

// restartInTurn has a bare majority hand the lead, and the time, to and fro.
func (w *world) restartInTurn() func() {
	survivors, end := w.outlastRightClocks()
	syncTime := pick(w.random, 0, 400*time.Millisecond)
	for range 10 {
		mend := w.slowDisks(syncTime, survivors...)
		w.wait(time.Second, 3*time.Second)
		p := w.leader()
		if !slices.Contains(survivors, p) {
			p = pick(w.random, survivors...)
		}
		w.crash(p)()
		before := w.log.last()
		w.Await("the log to resume", func() bool { return p.Voter.Log.Status().Serving && w.log.last() > before+5 })
		mend()
	}
	return end
}

// cutPowerInOutage leaves no voter that has kept the time, and perhaps too few right clocks to find it.
func (w *world) cutPowerInOutage() func() {
	survivors, end := w.outlastRightClocks()
	endDispute, restart := w.disturb(survivors...), w.crash(survivors...)
	w.wait(5*time.Second, 15*time.Second)
	restart()
	time.Sleep(maxStaleness)
	return both(end, endDispute)
}

// setMostClocksAhead takes the log's time past the end of a ban. Once they are right again, nothing may go by that time.
func (w *world) setMostClocksAhead() func() {
	const ahead = 30 * time.Second
	w.correctClocks()
	w.calm()
	defer w.disturb(w.Processes()...)()
	ban := &write{updates: testcluster.Touch(fmt.Sprintf("receipt:ban%d#owner@user:0", w.log.last()), "vault:main#banned@user:0")}
	ban.updates[1].Expires = tuple.TimeOf(time.Now().Add(ahead - maxStaleness))
	w.send(ban, w.clients[0], callTimeout, func(ctx context.Context) (*v1.ZedToken, error) { return w.clients[0].Write(ctx, ban.updates) })
	if ban.err != nil {
		w.Fatalf("a ban gave %v", ban.err)
	}

	w.log.allowTimeAhead(ahead, time.Now().Add(2*ahead))
	w.clocks.mostWrongFrom = time.Now()
	w.stepClocks(ahead, w.Voters...)
	time.Sleep(time.Second)
	w.correctClocks()
	w.clocks.mostWrongUntil = time.Now()

	ctx, cancel := context.WithTimeout(w.Context(), callTimeout)
	defer cancel()
	lasting := fmt.Sprintf(schemaText, 0, "+") + strings.Replace(vaultSchema, " | user with expiration", "", 1)
	if _, err := pick(w.random, w.clients...).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: lasting}); err == nil {
		w.Fatal("expiry: a schema has dropped a ban that has not expired")
	}
	time.Sleep(ahead)
	return func() {}
}
