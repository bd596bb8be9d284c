// Package proved is the only way from a call to a snapshot.
//
// A node's head may be hours old, may lack the caller's token, or may bear a time that is known to be wrong.
// Invariant: a Snapshot holds its call's token and is proved recent, and gives its rows only while its time is beyond doubt.
// Nothing else may give an answer or a final error. A test keeps package api from going round this one.
package proved

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// timeout bounds the wait for a snapshot that this node has not reached.
const timeout = 5 * time.Second

// catchUpTime is how long a call with a token waits at a node that has only just found the log again.
const catchUpTime = 2 * time.Second

// Snapshot stands for the present. Only a Source makes one.
type Snapshot struct {
	at *replica.Snapshot
	// doubt is set if anything can expire, and the snapshot's time may be wrong.
	doubt error
}

// Rows returns the snapshot to read relationships at, unless their expiry cannot be judged.
func (s Snapshot) Rows() (*replica.Snapshot, error) {
	if s.doubt != nil {
		return nil, s.doubt
	}
	return s.at, nil
}

// Timeless returns the snapshot for a use that no expiry bears on, such as its schema, its format or its place in the log.
func (s Snapshot) Timeless() *replica.Snapshot { return s.at }

// Log is a node's end of the log. *feed.Client implements it.
type Log interface {
	Terms() token.Terms
	CheckTime(tuple.Time) error
	JustCommitted() bool
	ReadHardwareClock()
	FrozenSince(tuple.Revision) bool
}

// Source proves a node's snapshots.
type Source struct {
	replica *replica.Replica
	log     Log
}

// NewSource returns the source for a replica that follows a log.
func NewSource(r *replica.Replica, log Log) Source { return Source{r, log} }

func (s Source) prove(recent *replica.Snapshot) Snapshot {
	if recent == nil || recent.Schema == nil || !recent.Schema.Expires {
		return Snapshot{at: recent}
	}
	return Snapshot{recent, s.log.CheckTime(recent.Time)}
}

// Now returns the snapshot at which a call with no token could read relationships at once, or nil if there is none.
// To spare each call a reading of the hardware clock, it holds only for calls that arrived before the last Recheck.
// Any other call must wait for the next Recheck, and see that its snapshot is StillProved.
func (s Source) Now() *replica.Snapshot {
	if head := s.freshHead(); head != nil && s.StillProved(head) {
		return head
	}
	return nil
}

// Recheck looks whether the node has been frozen with its clock, on behalf of all calls that have arrived.
func (s Source) Recheck() { s.log.ReadHardwareClock() }

// StillProved reports whether the last Recheck has borne out a snapshot that Now or Rather gave before it.
func (s Source) StillProved(at *replica.Snapshot) bool { return !s.log.FrozenSince(at.Revision) }

// Available reports whether such a call would get a snapshot, though it may have to wait for a probe.
func (s Source) Available() bool { return s.freshHead() != nil }

func (s Source) freshHead() *replica.Snapshot {
	if !s.replica.Fresh() {
		return nil
	}
	head := s.replica.Head()
	if head.Restoring || head.AwaitsUpgrade || s.prove(head).doubt != nil {
		return nil
	}
	return head
}

// Rather returns an earlier snapshot with the same schema in place of one from Now, if that may stand for the present too.
func (s Source) Rather(earlier, now *replica.Snapshot) *replica.Snapshot {
	if earlier != now && s.replica.IsFresh(earlier) && s.StillProved(earlier) && s.prove(earlier).doubt == nil {
		return earlier
	}
	return now
}

// AtLeast returns a recent snapshot that holds a token's record.
func (s Source) AtLeast(ctx context.Context, at token.Stamp) (Snapshot, error) {
	if !s.replica.Fresh() && (at.Revision == 0 || !s.catchesUp(ctx)) {
		return Snapshot{}, fault.Unavailable("this node cannot prove that its data is under 5 s old, as it is behind the log or cut off from it; try another")
	}
	if s.Recheck(); !s.StillProved(s.replica.Head()) { // The call waits, so that a clock which only jumped refuses none.
		if head, err := s.sync(ctx); err != nil {
			return s.prove(head), err
		}
	}
	head, err := s.holding(ctx, at)
	return s.prove(head), err
}

// catchesUp reports whether a node that is not proved recent soon has the latest snapshot. A write needs only a voter, so
// its token can come back before the node's next proof. Any other such node is probably cut off, and must refuse at once.
func (s Source) catchesUp(ctx context.Context) bool {
	if !s.log.JustCommitted() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	_, err := s.replica.Sync(ctx)
	return err == nil
}

// Latest returns a snapshot that holds every write acknowledged so far. During a restore it returns an error as well.
func (s Source) Latest(ctx context.Context) (Snapshot, error) {
	head, err := s.sync(ctx)
	return s.prove(head), err
}

// Past returns a latest snapshot whose time is after a moment. Only then has the log ended that moment:
// a write that is still being committed may bear an earlier time.
func (s Source) Past(ctx context.Context, moment tuple.Time) (Snapshot, error) {
	head, err := s.sync(ctx)
	if err == nil && head.Time <= moment {
		head, err = await(ctx, "a snapshot from after that time", func(ctx context.Context) (later *replica.Snapshot, err error) {
			for later = head; err == nil && later.Time <= moment; {
				later, err = s.replica.Await(ctx, later.Revision+1)
			}
			return later, err
		})
	}
	return s.prove(head), err
}

// Judge returns a refusal only if the latest snapshot bears it out. What the node's own head passes costs no wait, so
// it must be judged again where it is used, or be such that no later record refuses it.
func (s Source) Judge(ctx context.Context, refusal func(*replica.Snapshot) error) error {
	if refusal(s.replica.Head()) == nil {
		return nil
	}
	head, err := s.sync(ctx)
	if err != nil {
		return err
	}
	return refusal(head)
}

// Exactly returns the snapshot at a revision, which stands only for its own time.
func (s Source) Exactly(ctx context.Context, revision tuple.Revision) (*replica.Snapshot, error) {
	snap, err := await(ctx, "the requested snapshot", func(ctx context.Context) (*replica.Snapshot, error) { return s.replica.At(ctx, revision) })
	if snap != nil && snap.Restoring && !s.replica.Head().Restoring { // The retry of a write from before the restore is given such a token.
		return nil, token.ErrBeforeRestore
	}
	return snap, err
}

// Reach waits until the node has the record that a token names, or refuses the token if the log has lost that.
func (s Source) Reach(ctx context.Context, at token.Stamp) error {
	_, err := s.holding(ctx, at)
	return err
}

// Holds reports whether a snapshot holds the record that a token names, and not merely one with its revision.
func (s Source) Holds(snapshot *replica.Snapshot, at token.Stamp) bool {
	return at.Revision <= snapshot.Revision && s.log.Terms().Has(at)
}

func (s Source) holding(ctx context.Context, at token.Stamp) (head *replica.Snapshot, err error) {
	head = s.replica.Head()
	if at.Revision > head.Revision && s.log.Terms().Expects(at) {
		head, err = await(ctx, "the token's revision", func(ctx context.Context) (*replica.Snapshot, error) { return s.replica.Await(ctx, at.Revision) })
	}
	// One lost term in 32,768 passes for a coming one. A node that is fresh after that wait has probably met such a term.
	misled := err != nil && ctx.Err() == nil && !s.log.Terms().Has(at) && s.replica.Fresh()
	if misled || (err == nil && !s.Holds(head, at)) {
		head, err = s.sync(ctx) // The token may be of an epoch that this node has yet to hear of.
	}
	switch {
	case err != nil:
		return nil, err
	case !s.Holds(head, at):
		return nil, token.ErrLost
	}
	return head, head.Usable()
}

func (s Source) sync(ctx context.Context) (*replica.Snapshot, error) {
	return await(ctx, "the head of the log", s.replica.Sync)
}

func await(ctx context.Context, goal string, wait func(context.Context) (*replica.Snapshot, error)) (*replica.Snapshot, error) {
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	snap, err := wait(bounded)
	switch {
	case err == nil:
		return snap, snap.Usable()
	case bounded.Err() != nil && ctx.Err() == nil:
		return nil, fault.Unavailable("this node did not reach %s within %v; try another", goal, timeout)
	}
	return nil, err
}
