package api

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Every call begins in call.admit and ends in call.release. A path only fills in a call, and does its work in between.
//
//   - A call for a handler (guard.go) has a context, and may wait. Its request is decoded only once it has been
//     admitted, and its handler then waits for the snapshot that the request names. HTTP and AuthZEN come this way.
//   - A call on a fast path (inline.go, inline_write.go, stream_batch.go) has no context, and its request has been
//     scanned. If it can start at once, admit gives it a snapshot, and allocates nothing.
//   - A hand-over (handover.go) has been judged and charged by the node that its client called.
//
// A test keeps the rest of the package from using the keyring and the quotas itself.

// gate holds what admission needs.
type gate struct {
	*evaluator
	*observer
	Keys    *auth.Keyring
	node    *greeter
	version string
	// checkedAt is the last that a fast path has answered with.
	checkedAt      atomic.Pointer[checkedAt]
	slowestAttempt pause.Slowest[writeKind]
}

// method is a row of the table of methods, with all else that can be looked up before a call arrives.
type method struct {
	*gate
	methods.Method
	name  string
	needs auth.Calls
	class pace.Class
	calls *meter.Method
}

func (s *gate) methodNamed(name string) *method {
	return &method{s, methods.Of(name), name, auth.Needs(name), classOf(methods.Of(name)), s.Meter.Method(name)}
}

// headers are those of a request.
type headers interface {
	// Header returns the first value of a header, or nothing.
	Header(name string) string
	HasHeader(name string) bool
}

// call is one call, from its admission to its release.
type call struct {
	caller
	// headers is nil for a check on a stream, which the stream's own headers have brought to the right node.
	headers headers
	began   time.Time
	// ctx and span are nil on a fast path.
	ctx  context.Context
	span trace.Span
	// hasHandler says that a handler can take the call in place of its fast path.
	hasHandler bool

	// admit sets firstKey if that may call the method, and snapshot if a scanned request can start at once.
	firstKey *auth.Key
	snapshot *replica.Snapshot
	// admitted says that admit has succeeded, and inProgress that the key's account has the call among those in progress.
	admitted, inProgress bool

	// outcomes are those of the scanned checks. The path sets them for release.
	outcomes []check.Outcome
}

var (
	errStarting = fault.Unavailable("this node is starting, and has not yet heard from the log")
	// errNeedsHandler leaves a call to its handler, so that every refusal and every wait is written once, there.
	// The call has not been charged, and must not be released.
	errNeedsHandler = errors.New("the call cannot start at once")
)

// admit finds a call's key and snapshot, and charges the key. The group must be flushed soon after.
func (c *call) admit(g *group) error {
	c.admitted, c.snapshot = false, nil // A fast path reuses its calls.
	err := c.judge(g)
	if c.hasHandler && (err != nil || c.snapshot == nil) {
		return errNeedsHandler
	}
	if err == nil && !c.handedOver {
		err = c.charge(g)
	}
	if err == nil && c.ctx != nil {
		err = c.extendContext()
	}
	c.admitted = err == nil
	return err
}

// judge decides whether the call may begin on this node, with no lasting effect.
func (c *call) judge(g *group) (err error) {
	if g.key == nil {
		if g.key, err = c.Keys.Authorize(c.authorization, ""); err != nil {
			return err
		}
	}
	if c.keyName = g.key.Name; !g.key.May(c.needs) {
		return g.key.Require(c.needs)
	}
	c.firstKey, c.permitted = g.key, g.key
	if c.namesHistory = c.headers != nil && c.headers.HasHeader(checkstream.HistoryHeader); c.namesHistory {
		c.expectsNoRestore = expectsNoRestore(c.headers)
		c.epochs = c.Feed.Epochs() // If they change before the comparison below, that fails.
	}
	if c.headers != nil {
		if err := c.node.checkExpected(c.headers); err != nil {
			return err
		}
		// If the client is still waiting, a slow greeting has misled it about this node's clock.
		if !c.deadline.IsZero() && c.deadline.Before(c.began) && c.Effect != methods.OnlyReads && c.headers.HasHeader(checkstream.ClockHeader) {
			return checkstream.ErrLate
		}
	}
	if c.awaitsVerdict() && c.overloaded(c.keyName, false) {
		return errOverloaded
	}
	if c.ctx != nil {
		return c.unlessRestoring(c.ctx, c.Method)
	}
	if err := c.permitScanned(c.firstKey); err != nil {
		return err
	}
	if c.checks != nil {
		c.snapshot = c.snapshotForChecks(g)
	} else {
		c.snapshot = c.snapshotForUpdates()
	}
	return nil
}

// snapshotForChecks returns nil unless the scanned checks are all valid, and can start at once.
func (c *call) snapshotForChecks(g *group) *replica.Snapshot {
	at := g.preferredSnapshot(c.gate)
	if at == nil || at.Schema == nil {
		return nil
	}
	if c.checks.Token != "" {
		var least newestToken
		if c.judgeToken(g.head, c.checks.Token, &least) != nil || least.ofSpiceDB != "" {
			return nil
		}
		if least.Revision > at.Revision {
			at = c.prefer(g.head, least.Revision)
		}
	}
	reach := c.firstKey.Reach(at.Schema)
	for i := range c.checks.Items {
		item := &c.checks.Items[i]
		if validateCheck(at.Schema, &item.Resource, item.Permission, &item.Subject) != nil || item.Subject.ID == tuple.Wildcard || !inReach(reach, item.Subject) {
			return nil
		}
	}
	return at
}

// snapshotForUpdates returns nil unless the scanned updates are valid. A write needs only a voter, so the head may be old.
func (c *call) snapshotForUpdates() *replica.Snapshot {
	head := c.Replica.Head()
	if !head.HasSchema() || head.Restoring {
		return nil
	}
	reach := c.firstKey.Reach(head.Schema)
	for i := range c.updates {
		if u := &c.updates[i]; !inReach(reach, u.Subject) || u.Validate() != nil {
			return nil
		}
	}
	return head
}

// charge takes the call's requests from its key's quota. For a handler that is only the first, until owe is told of more.
func (c *call) charge(g *group) (err error) {
	switch {
	case c.Has(methods.CarriesCalls):
		return nil
	case c.Has(methods.RateOnly), c.ctx == nil && c.firstKey.Quota == pace.Quota{}: // That spares a fast path a shared counter.
		err = c.firstKey.Spend(1)
	default:
		err = c.firstKey.Begin(cmp.Or(c.ctx, context.Background()))
		c.inProgress = err == nil
	}
	if err != nil {
		return err
	}
	items := len(c.updates)
	if c.checks != nil {
		items = len(c.checks.Items)
	}
	if items > 1 {
		c.firstKey.Account.Owe(c.firstKey.Quota, items-1)
	}
	if g.class != c.class {
		g.flush()
	}
	g.class, g.requests = c.class, g.requests+max(1, items)
	return nil
}

// owe charges for the further items of a request that a handler has decoded.
func (c *call) owe(request any) {
	if items := itemsIn(request); items > 1 {
		c.firstKey.Account.Owe(c.firstKey.Quota, items-1)
		c.firstKey.Account.Count(c.class, items-1)
	}
}

// awaitRate charges for the items of a stream's further request. It waits for the key's rate, since a refusal would end the stream.
func (c *caller) awaitRate(ctx context.Context, items int) error {
	for {
		key, err := c.key()
		if err != nil {
			return err
		}
		wait := key.Account.Spend(key.Quota, max(items, 1))
		if wait == 0 {
			return nil
		}
		if !pause.For(ctx, min(wait, time.Second)) {
			return ctx.Err()
		}
	}
}

// watchQuota charges a key one request a second for each check that a stream watches.
type watchQuota struct {
	*caller
	account *pace.Account
	held    int
	paidAt  time.Time
}

func (c *caller) newWatchQuota() *watchQuota {
	return &watchQuota{caller: c, account: c.lastKey().Account, paidAt: time.Now()}
}

// hold is called at least once a second. It fails if the key now watches more checks than its rate pays for.
func (q *watchQuota) hold(checks int) error {
	key, err := q.key()
	if err != nil {
		return err
	}
	total := q.account.Watch(checks - q.held)
	if q.held = checks; time.Since(q.paidAt) >= time.Second {
		q.paidAt = q.paidAt.Add(time.Since(q.paidAt).Truncate(time.Second))
		q.account.Owe(key.Quota, checks)
		q.account.Count(q.class, checks)
	}
	return key.RequireRoomToWatch(total)
}

func (q *watchQuota) release() { q.account.Watch(-q.held) }

// extendContext gives a handler its caller, its place with the governor and the relationships that it has brought.
func (c *call) extendContext() (err error) {
	ctx := c.context(c.ctx)
	if !c.handedOver {
		ctx, err = c.govern(ctx, pace.Owner{Class: c.class, Key: c.keyName})
	}
	if err == nil {
		ctx, err = c.withAssumed(ctx, c.Method)
	}
	if err == nil {
		err = c.admitSchemaCondition(ctx, c.Method)
	}
	if err == nil {
		c.ctx = ctx
	}
	return err
}

// release gives back a call's charges, counts and reports it, and returns its outcome as its client may see it. It follows
// a refusal too. It must come before the reply, or the client's next call could find the key's quota still taken.
//
// The group is nil unless the call's checks were all answered at once, by the goroutine that flushes that group.
func (c *call) release(outcome error, prompt *group) (failure *status.Status) {
	if c.inProgress {
		c.inProgress = false
		c.firstKey.Account.End()
	}
	if c.admitted && prompt == nil {
		outcome = c.mayHear(outcome)
	}
	if c.admitted && outcome != nil {
		outcome = conceal(cmp.Or(c.lastKey(), c.firstKey), c.name, outcome)
	}
	if outcome != nil {
		failure = statusOf(outcome)
	}
	took := time.Since(c.began)
	if prompt != nil && failure == nil {
		prompt.addAnswered(c, took)
	} else {
		c.calls.Observe(failure.Code(), took)
	}
	if c.Tracer != nil || c.isSlow(took) {
		c.reportEnd(failure.Code(), took)
	}
	if c.logsDecisions() {
		c.recordDecisions(failure)
	}
	return failure
}

// group is what some calls have in common. They have one secret, and had all been sent before the first was admitted,
// so whatever is found out for the first holds for each.
type group struct {
	key *auth.Key
	// head is the proved snapshot, or nil if there is none, and preferred is where a check with no token had best be answered.
	head, preferred *replica.Snapshot
	looked          bool

	// The counts gather here until flush, since every core adds to the same counters.
	class    pace.Class
	requests int
	answered answered
}

// answered counts the calls of one method that were read together, and were answered at once.
type answered struct {
	method        *method
	began         time.Time
	took          time.Duration // by the last
	calls, checks int
}

func (g *group) preferredSnapshot(s *gate) *replica.Snapshot {
	if !g.looked {
		if g.head, g.looked = s.proved.Now(), true; g.head != nil {
			g.preferred = s.prefer(g.head, 0)
		}
	}
	return g.preferred
}

func (g *group) addAnswered(c *call, took time.Duration) {
	a := &g.answered
	if c.method != a.method || !c.began.Equal(a.began) {
		g.flush()
		a.method, a.began = c.method, c.began
	}
	a.took, a.calls, a.checks = took, a.calls+1, a.checks+len(c.outcomes)
}

func (g *group) flush() {
	if g.requests > 0 {
		g.key.Account.Count(g.class, g.requests)
	}
	if a := &g.answered; a.calls > 0 {
		a.method.calls.ObserveAll(codes.OK, a.took, a.calls)
		a.method.Meter.Checked(0, a.checks)
	}
	g.requests, g.answered.calls, g.answered.checks = 0, 0, 0
}
