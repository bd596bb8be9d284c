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

	"go.etcd.io/raft/v3"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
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

var errShortOfRoom = errors.New("its disk is short of space")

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

func (v *Voter) otherMembers() []Peer {
	return slices.DeleteFunc(slices.Clone(v.Status().Peers), func(p Peer) bool { return p.Learner || p.Name == v.config.Name })
}

// askInTurn asks some voters, the least impaired first and of those the nearest, until one has what is wanted. If none
// has, it returns the errors of those that might have: the ones that are down, and the ones that are up.
func askInTurn(peers []Peer, ask func(Peer) (has bool, _ error)) (down, failed error) {
	slices.SortStableFunc(peers, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(a.Impairment, b.Impairment), cmp.Compare(a.RoundTrip, b.RoundTrip))
	})
	for _, p := range peers {
		switch has, err := ask(p); {
		case err != nil && p.Impairment <= Slow:
			failed = errors.Join(failed, err)
		case err != nil:
			down = errors.Join(down, fmt.Errorf("voter %s is down, and may have more", p.Name))
		case has:
			return nil, nil
		}
	}
	return down, failed
}

func (v *Voter) keysAreStuck() bool { return v.keysCopy.cause() != "" && v.keys.Incomplete() != 0 }

// keysAreLost reports whether all the voters have answered, some keys are with none, and those have not been given up.
func (v *Voter) keysAreLost() bool {
	tries := v.keysCopy.latest.Load()
	return tries != nil && errors.Is(tries.cause, errKeysLost) && v.keysAreStuck() && uint64(v.keys.Incomplete()) != v.keysCopy.skipped.Load()
}

// stuckCopy says which copy keeps failing, why, and what to do, or returns "".
func (v *Voter) stuckCopy() string {
	name := v.config.Name
	if v.keysAreLost() {
		return fmt.Sprintf("%s lacks idempotency keys, and no other voter has them, so writes that have a key fail. "+
			"Stop the jobs that may retry writes of the last day, and run `pemba accept-repeats`. A retry may then be applied twice", name)
	}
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
	refuse := func(why string) (string, error) {
		return "", fault.New(codes.FailedPrecondition, "", "voter %s %s", v.config.Name, why)
	}
	switch status := v.Status(); {
	case status.Recovering: // The log that it is about to get would begin another copy.
		return refuse("has not caught up, so it does not know yet what it lacks: run this once `pemba status` says that its copy fails")
	case v.keysAreStuck():
		v.keysCopy.skipped.Store(uint64(v.keys.Incomplete()))
		outcome = "goes on without the idempotency keys that no voter within reach has, so the retry of an earlier write may be applied twice"
	case v.lacksTrail():
		v.trail.skipped.Store(v.tail.resets.Load())
		outcome = "no longer waits for the audit trail. It still copies what it can, and the rest is lost when the last voter that has it leaves"
	case status.CopyingKeys && v.shortOfRoom():
		return refuse("leaves idempotency keys to the others while its disk is short of space. No change of the voters waits for it, and it copies them once it has room")
	default:
		return refuse("has no copy to skip: `pemba status` names any voter that has")
	}
	v.config.Logger.Warn("at the operator's command, the voter " + outcome)
	return fmt.Sprintf("%s %s.", v.config.Name, outcome), nil
}

func (c *core) mayNeedKeysOf(id, successor uint64) bool {
	return c.mayNeed(id, successor, c.lacksKeys(), func(r *report) bool { return r.LacksKeys })
}

// mayNeedTrailOf is never true of a learner, since nobody copies from one.
func (c *core) mayNeedTrailOf(id, successor uint64) bool {
	return c.members.Restored().Votes(id) && c.mayNeed(id, successor, c.lacksTrail(), func(r *report) bool { return r.LacksTrail })
}

// mayNeed reports whether a member must stay for a copy, given a successor that is about to vote, if there is one.
//
// It must if no other voter is known to have finished that copy. One that has only just gone silent is not known to have:
// it may come back empty, and a removal would commit then. While it is up, it also stays for any member that is still
// copying, unless its successor votes already. One that is short of space copies nothing, for however long that lasts,
// and one that has not begun can as well copy from the successor.
func (c *core) mayNeed(id, successor uint64, lackingHere bool, lacking func(*report) bool) bool {
	var kept, copying bool
	for _, s := range c.members.List {
		switch p := c.peers[s.ID()]; {
		case s.ID() == id || !c.isUp(s.ID()):
		case p == nil:
			kept, copying = kept || !lackingHere, copying || (lackingHere && !c.shortOfRoom())
		case lacking(p.report):
			copying = copying || (p.report.Least == change.Adding && (successor == raft.None || c.sound(p)))
		case (!s.Learner || s.ID() == successor) && c.inTouch(p):
			kept = true
		}
	}
	return !kept || (copying && c.isUp(id) && !c.members.Replacing(id))
}
