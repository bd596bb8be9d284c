package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// Object names one thing, such as {"doc", "plan"}.
type Object struct{ Type, ID string }

// Check asks whether a subject has a permission on a resource.
type Check struct {
	Resource   Object
	Permission string
	Subject    Object
	// SubjectRelation makes the subject a set, such as a group's members.
	SubjectRelation string
	// Context holds arguments for conditions, as JSON could. Integers keep all their 64 bits.
	Context map[string]any
	// Token, if set, makes the answer reflect the write that it came from. Any answer is at most 5 s stale.
	Token Token
	// FullyConsistent makes the answer reflect every acknowledged write, at the cost of a trip between regions.
	FullyConsistent bool
}

// Result is the answer to a check. Beside an error it is zero, which does not allow.
type Result struct {
	Allowed bool
	// Missing names the arguments that conditions lacked. If there are any, Allowed is false.
	Missing []string
	// Token names the snapshot that answered.
	Token Token
}

// Check answers one check. Concurrent calls share messages. Its errors have gRPC statuses.
func (c *Client) Check(ctx context.Context, check Check) (Result, error) {
	answered, _ := c.idleWaits.Get().(wait)
	if answered == nil {
		answered = make(wait, 1)
	}
	c.start(ctx, &check, answered)
	select {
	case o := <-answered:
		c.idleWaits.Put(answered)
		return o.Result, o.err
	case <-ctx.Done():
		return Result{}, c.router.Load().Explain(ctx.Err())
	}
}

// Start is Check for callers with too many checks to give each a goroutine. It calls done exactly once,
// perhaps before it returns, and done must not block. Ending ctx stops further tries, and its deadline the current one too.
func (c *Client) Start(ctx context.Context, check Check, done func(Result, error)) {
	c.start(ctx, &check, callback(done))
}

func (c *Client) start(ctx context.Context, check *Check, receiver router.Receiver) {
	if router.Assumes(ctx) {
		c.startAlone(ctx, check, receiver)
		return
	}
	k := router.Check{Expires: time.Now().Add(router.CheckTimeout), Context: ctx, Receiver: receiver}
	if err := check.fill(&k.Query); err != nil {
		receiver.Checked(nil, err)
		return
	}
	c.router.Load().Start(&k, nil)
}

func (check *Check) fill(q *checkstream.Query) (err error) {
	q.Resource, q.Relation = tuple.Object(check.Resource), check.Permission
	q.Subject.Object, q.Subject.Relation = tuple.Object(check.Subject), check.SubjectRelation
	q.Token, q.FullyConsistent = string(check.Token), check.FullyConsistent
	if len(check.Context) > 0 {
		if q.Context, err = encodeArguments(check.Context); err != nil {
			return status.Errorf(codes.InvalidArgument, "the check's context: %v", err)
		}
	}
	return nil
}

func resultOf(answer *checkstream.Reply, err error) Result {
	if err != nil {
		return Result{}
	}
	return Result{Allowed: answer.Outcome == checkstream.Allowed, Missing: answer.Missing, Token: Token(answer.Token)}
}

// callback takes the end of a check that Start began.
type callback func(Result, error)

func (done callback) Checked(answer *checkstream.Reply, err error) { done(resultOf(answer, err), err) }

// wait takes the end of a check that Check began, and has room for it.
type wait chan outcome

// Cancelled implements router.Cancellable.
func (wait) Cancelled(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }

type outcome struct {
	Result
	err error
}

func (w wait) Checked(answer *checkstream.Reply, err error) { w <- outcome{resultOf(answer, err), err} }
