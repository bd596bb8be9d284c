package client

import (
	"context"
	"sync"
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
	type outcome struct {
		Result
		err error
	}
	answered := make(chan outcome, 1)
	c.Start(ctx, check, func(result Result, err error) { answered <- outcome{result, err} })
	select {
	case o := <-answered:
		return o.Result, o.err
	case <-ctx.Done():
		return Result{}, c.router.Explain(ctx.Err())
	}
}

// Start is Check for callers with too many checks to give each a goroutine. It calls done exactly once,
// perhaps before it returns, and done must not block. Ending ctx stops further tries, but not the current one.
func (c *Client) Start(ctx context.Context, check Check, done func(Result, error)) {
	query, err := check.query()
	if err != nil {
		done(Result{}, err)
		return
	}
	k := idleCalls.Get().(*call)
	k.check, k.done = router.Check{Query: query, Expires: time.Now().Add(router.CheckTimeout), Context: ctx, Receiver: k}, done
	c.router.Start(&k.check, nil)
}

func (check *Check) query() (checkstream.Query, error) {
	q := checkstream.Query{Token: string(check.Token), FullyConsistent: check.FullyConsistent, Key: tuple.Key{
		Resource: tuple.Object(check.Resource), Relation: check.Permission,
		Subject: tuple.Subject{Object: tuple.Object(check.Subject), Relation: check.SubjectRelation},
	}}
	if len(check.Context) > 0 {
		var err error
		if q.Context, err = encodeArguments(check.Context); err != nil {
			return q, status.Errorf(codes.InvalidArgument, "the check's context: %v", err)
		}
	}
	return q, nil
}

// call is a check in flight.
type call struct {
	check router.Check
	done  func(Result, error)
}

var idleCalls = sync.Pool{New: func() any { return new(call) }}

func (k *call) Checked(answer *checkstream.Reply, err error) {
	done := k.done
	*k = call{}
	idleCalls.Put(k)
	if err != nil {
		done(Result{}, err)
		return
	}
	done(Result{Allowed: answer.Outcome == checkstream.Allowed, Missing: answer.Missing, Token: Token(answer.Token)}, nil)
}
