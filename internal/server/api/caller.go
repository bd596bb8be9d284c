package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
)

// maxStreamedTypes is how many types a stream is remembered to have named. Past it, it needs a key for all.
const maxStreamedTypes = 1 << 16

// caller is the secret that one call was sent with, and all that the call has asked for.
//
// A client can keep a call open for as long as it likes, and the key file can change meanwhile. So the secret is
// looked up again at each message, and before each change is proposed, and its key must then permit the whole call.
type caller struct {
	*method
	authorization string
	// handedOver says that a peer has sent the call. That peer judges the key, and this node has only its name.
	handedOver bool
	// A fast path sets one of these to the request that it has scanned.
	checks  *wire.Checks
	updates []tuple.Update
	// keyName is that of the key which the call began with.
	keyName string
	// notAfter holds the values of wire.NotAfterHeader.
	notAfter []string
	// sentAt is the value of checkstream.ClockHeader.
	sentAt string
	exchange
	// deadline is when the caller gives up, or zero.
	deadline time.Time
	// namesHistory is set if the call has said which history it expects, and epochs are then that one's.
	namesHistory bool
	epochs       token.Epochs
	// expectsNoRestore is as the function of that name says.
	expectsNoRestore bool

	mu sync.Mutex // guards the fields below
	// permitted is the last key that was found to meet every need.
	permitted *auth.Key
	asked     []need
	// streamed holds the resource types of a stream of relationships or checks.
	streamed map[string]bool
	attempts attempts
}

// need refuses a key that does not permit some part of a call.
type need func(*auth.Key) error

type callerKey struct{}

func (c *caller) context(ctx context.Context) context.Context {
	return change.WithAuthor(context.WithValue(ctx, callerKey{}, c), c)
}

func (c *caller) KeyName() string { return c.keyName }

// Until is the earlier of the call's Pemba-Not-After and its attempt's deadline. Permitted refuses a header that cannot be read.
// While the log's time is in doubt, the deadline counts from the head alone. The leader then judges
// it by the age of the proposal's snapshot.
func (c *caller) Until(p *change.Proposal) tuple.Time {
	stated, _ := wire.Until(c.notAfter)
	head := c.Replica.Head()
	deadline := c.attemptDeadline(head.Format, p)
	if deadline.IsZero() {
		return stated
	}
	givesUp := c.logTimeAt(deadline, head.Time)
	return min(cmp.Or(stated, givesUp), givesUp)
}

// logTimeAt returns a limit for the log. The head corrects a probe whose answer was read late, so
// that an attempt from a newer snapshot is not rejected again.
func (c *caller) logTimeAt(deadline time.Time, head tuple.Time) tuple.Time {
	limit := max(head+tuple.Time(time.Until(deadline).Microseconds()), 1)
	if c.Feed.CheckTime(head) == nil {
		limit = max(limit, c.Feed.LogTimeAt(deadline))
	}
	return limit
}

// Permitted says whether the call may still make a change. The node's head may be old, so the leader judges Until too.
func (c *caller) Permitted() error {
	return cmp.Or(c.check(), c.Replica.CheckNotDeparted(), wire.CheckInTime(c.notAfter, c.Replica.Head().Time, c.checkTime))
}

// checkTime fails if the log's time is in doubt, and nothing else limits how late the call can be.
// The Go client's tries have deadlines that count from their sending, by this node's clock.
func (c *caller) checkTime(logTime tuple.Time) error {
	doubt := c.Feed.CheckTime(logTime)
	if doubt != nil && !c.deadline.IsZero() && wire.AreAtLogTime(c.notAfter) && c.node.isOwnClock(c.sentAt) {
		return nil
	}
	return doubt
}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// key returns the caller's key as it is now, if that permits all that has been asked.
func (c *caller) key() (*auth.Key, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.keyLocked()
}

// lastKey returns the key as it was at the call's last message. The call must not have been refused.
func (c *caller) lastKey() *auth.Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.permitted
}

func (c *caller) keyLocked() (*auth.Key, error) {
	if c.handedOver {
		return c.permitted, nil
	}
	key, err := c.Keys.Authorize(c.authorization, c.name)
	if err != nil || key == c.permitted {
		return key, err
	}
	if err := c.permitScanned(key); err != nil {
		return nil, err
	}
	for _, met := range c.asked {
		if err := met(key); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.streamed)) {
		if err := key.RequireType(name); err != nil {
			return nil, err
		}
	}
	c.permitted = key
	return key, nil
}

// permitScanned refuses a key that lacks a type of the scanned request.
func (c *caller) permitScanned(key *auth.Key) error {
	switch {
	case !key.Limited():
		return nil
	case c.checks != nil:
		return requireTypes(key, c.checks.Items, func(item wire.Check) string { return item.Resource.Type })
	default:
		return requireTypes(key, c.updates, func(u tuple.Update) string { return u.Resource.Type })
	}
}

func (c *caller) check() error {
	if _, err := c.key(); err != nil || !c.namesHistory {
		return err
	}
	if now := c.Feed.Epochs(); len(now) != len(c.epochs) && len(now.ForksAfter(c.epochs.Last().First)) > 0 {
		return errForked
	}
	if c.expectsNoRestore && c.node.holdsUnpromotedRestore() {
		return errRestored
	}
	return nil
}

// errForked ends a call of a proxy or a Go client, which must not follow a fork. Unlike
// checkstream.ErrOtherHistory, it does not say that the call has changed nothing.
var errForked = fault.Unavailable("the cluster has been declared rolled back since this call began; the client must connect again")

// errRestored does the same for a restore.
var errRestored = fault.Unavailable("a backup has been restored into the cluster since this call began; the client must connect again")

// mayHear returns the outcome of a call, or a refusal if its key no longer permits the call. One that makes changes is
// still told that it has made them, or may have.
func (c *caller) mayHear(outcome error) error {
	if outcome == nil && c.Effect == methods.ChangesOnce {
		c.noteSaved()
	}
	if c.Effect == methods.OnlyReads || (outcome != nil && slices.Contains(tellingCodes, statusOf(outcome).Code())) {
		return cmp.Or(c.check(), outcome)
	}
	return outcome
}

// tellingCodes are those of the errors that can tell of the relationships or the schema.
var tellingCodes = []codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.AlreadyExists, codes.NotFound}

// require adds a need to the call, and returns the key that meets it.
func (c *caller) require(met need) (*auth.Key, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, err := c.keyLocked()
	if err != nil {
		return nil, err
	}
	c.asked = append(c.asked, met)
	if err := met(key); err != nil {
		c.permitted = nil
		return nil, err
	}
	return key, nil
}

// ask adds the call's only request to its needs.
func (c *caller) ask(request any) (*auth.Key, error) {
	c.request = request
	return c.require(func(key *auth.Key) error { return permit(key, c.name, request) })
}

// askFurther judges one of a stream's requests. It keeps only the types that the stream names.
func (c *caller) askFurther(request any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, err := c.keyLocked()
	if err != nil {
		return err
	}
	switch batch := request.(type) {
	case interface{ GetRelationships() []*v1.Relationship }:
		noteTypes(c, batch.GetRelationships())
	case checksMessage:
		noteTypes(c, batch.GetItems())
	}
	return permit(key, c.name, request)
}

func noteTypes[T aboutResource](c *caller, items []T) {
	if c.streamed == nil {
		c.streamed = map[string]bool{}
	}
	for _, item := range items {
		name := resourceType(item)
		if len(c.streamed) >= maxStreamedTypes {
			name = ""
		}
		c.streamed[name] = true
	}
}

// keyedStream fails once its caller's key is withdrawn or no longer permits it.
type keyedStream struct {
	grpc.ServerStream
	ctx     context.Context
	caller  *caller
	desc    grpc.StreamDesc
	hasSent bool
}

func (k *keyedStream) Context() context.Context { return k.ctx }

func (k *keyedStream) SendMsg(m any) error {
	if k.desc.ServerStreams { // Otherwise the call's only reply reports what is already done.
		if err := k.caller.check(); err != nil {
			return err
		}
	}
	if k.caller.logsDecisions() {
		k.caller.results += resultsIn(m)
		k.caller.watched.note(m)
	}
	k.hasSent = true
	return k.ServerStream.SendMsg(m)
}

// RecvMsg looks at the key after the wait.
func (k *keyedStream) RecvMsg(m any) error {
	err := k.ServerStream.RecvMsg(m)
	if err == nil && k.caller.logsDecisions() {
		k.caller.watched.note(m)
	}
	switch {
	case err != nil:
		return cmp.Or(k.caller.check(), err)
	case k.desc.ClientStreams:
		return k.caller.askFurther(m)
	}
	_, err = k.caller.ask(m)
	return err
}
