package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// The idempotency keys and the audit trail outlast the log's entries, so Raft does not bring them to a voter that is new
// or refilled. It copies them (keys.go, trail.go), and a voter that it may need for that does not leave the log meanwhile.
// A copy that fails is tried for ever. Only the operator can give it up, by skipCopy.

const (
	// lastingTime is how long a copy must have failed before status reports it.
	lastingTime = 5 * time.Second
	// pageTimeout bounds a call for one page of a copy.
	pageTimeout = 30 * time.Second
)

// copier is the progress of one kind of copy. One goroutine calls run and note, and any may call the rest.
type copier struct {
	latest atomic.Pointer[failedTries]
	// skipped names the gap that the operator last gave up: a revision of the keys, or a count of the log's resets.
	skipped atomic.Uint64
}

type failedTries struct {
	since time.Time
	cause error
}

// run tries the copy whenever it is due, until the context ends. It looks at every interval.
func (f *copier) run(ctx context.Context, interval time.Duration, due func(sinceLastTry time.Duration) bool, try func() error) {
	var tried time.Time
	for running := true; running; running = pause.For(ctx, interval) {
		if due(time.Since(tried)) {
			f.note(try())
			tried = time.Now()
		}
	}
}

// note takes the outcome of a try.
func (f *copier) note(err error) {
	if err == nil {
		f.latest.Store(nil)
		return
	}
	f.latest.Store(&failedTries{since: time.Now().Add(-f.age()), cause: err})
}

// age is how long every try has failed.
func (f *copier) age() time.Duration {
	if tries := f.latest.Load(); tries != nil {
		return time.Since(tries.since)
	}
	return 0
}

// cause returns the last try's error on one line, or "" unless they have failed for lastingTime.
func (f *copier) cause() string {
	if tries := f.latest.Load(); tries != nil && time.Since(tries.since) >= lastingTime {
		return strings.ReplaceAll(tries.cause.Error(), "\n", "; ")
	}
	return ""
}

// askInTurn asks the other voters, the healthy first and of those the nearest, until one has what is wanted. If none has,
// it returns the errors of those that might have: the ones that are down, and the ones that are up.
func (v *Voter) askInTurn(ask func(Peer) (has bool, _ error)) (down, failed error) {
	peers := slices.DeleteFunc(slices.Clone(v.Status().Peers), func(p Peer) bool { return p.Learner || p.Name == v.config.Name })
	slices.SortStableFunc(peers, comparePeers)
	for _, p := range peers {
		switch has, err := ask(p); {
		case err != nil && p.Healthy:
			failed = errors.Join(failed, err)
		case err != nil:
			down = errors.Join(down, fmt.Errorf("voter %s is down, and may have more", p.Name))
		case has:
			return nil, nil
		}
	}
	return down, failed
}

// comparePeers puts the healthy first, and of those the nearest.
func comparePeers(a, b Peer) int {
	if a.Healthy == b.Healthy {
		return cmp.Compare(a.RoundTrip, b.RoundTrip)
	}
	if a.Healthy {
		return -1
	}
	return 1
}

func (v *Voter) keysAreStuck() bool { return v.keysCopy.cause() != "" && v.keys.Incomplete() != 0 }

// stuckCopy says which copy keeps failing, why, and what to do, or returns "".
func (v *Voter) stuckCopy() string {
	name := v.config.Name
	if v.keysAreStuck() {
		return fmt.Sprintf("%s lacks idempotency keys (%s), so writes that have a key fail there. Start or reconnect what is down. "+
			"If it is lost, run `pemba voter skip-copy %s`, after which the retry of an earlier write may be applied twice", name, v.keysCopy.cause(), name)
	}
	if cause := v.trail.cause(); cause != "" && v.lacksTrail() {
		return fmt.Sprintf("%s lacks a part of the audit trail (%s). Mend that, or run `pemba voter skip-copy %s` to go on without that part", name, cause, name)
	}
	return ""
}

// skipCopy gives up the keys if they are stuck, and otherwise the wait for the trail. It says what that has cost.
func (v *Voter) skipCopy() (outcome string, _ error) {
	switch {
	case v.keysAreStuck():
		v.keysCopy.skipped.Store(uint64(v.keys.Incomplete()))
		outcome = "goes on without the idempotency keys that only voters which are down may have"
	case v.lacksTrail():
		v.trail.skipped.Store(v.tail.resets.Load())
		outcome = "no longer waits for the audit trail. It still copies what it can, and the rest is lost when the last voter that has it leaves"
	default:
		return "", fault.New(codes.FailedPrecondition, "", "voter %s has no copy to skip: `pemba status` names any voter that has", v.config.Name)
	}
	v.config.Logger.Warn("at the operator's command, the voter " + outcome)
	return fmt.Sprintf("%s %s.", v.config.Name, outcome), nil
}

func (c *core) mayNeedKeysOf(id uint64) bool {
	return c.mayNeed(id, c.lacksKeys(), func(r *report) bool { return r.LacksKeys })
}

// mayNeedTrailOf is never true of a learner, since nobody copies from one.
func (c *core) mayNeedTrailOf(id uint64) bool {
	return c.members.Restored().Votes(id) && c.mayNeed(id, c.lacksTrail(), func(r *report) bool { return r.LacksTrail })
}

// mayNeed reports whether no other voter is known to have finished a copy, or this one is up and a member is still copying.
// One that has only just gone silent is not known to have: it may come back empty, and a removal would commit then.
func (c *core) mayNeed(id uint64, lackingHere bool, lacking func(*report) bool) bool {
	var kept, copying bool
	for _, s := range c.members.List {
		switch p := c.peers[s.ID()]; {
		case s.ID() == id:
		case p == nil:
			kept, copying = kept || !lackingHere, copying || lackingHere
		case !c.healthy(p):
		case lacking(p.report):
			copying = true
		case !s.Learner && c.inTouch(p):
			kept = true
		}
	}
	if !kept {
		return true
	}
	leaver := c.peers[id]
	leaverIsUp := leaver == nil || c.healthy(leaver)
	return copying && leaverIsUp
}
