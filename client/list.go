package client

import (
	"context"
	"errors"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// coverTries is how often a cover that breaks off is begun. The router repeats only a call that has not begun to answer.
const coverTries = 3

// Resources stands for the resources of a type on which a subject has a permission. Its other fields are as in [Check].
type Resources struct {
	Type            string
	Permission      string
	Subject         Object
	SubjectRelation string
	Context         map[string]any
	Token           Token
	FullyConsistent bool
}

// Cover describes some [Resources] for a database that knows each one's parent. A resource is covered if it matches an
// entry of Through or is in IDs, and is not in ExceptIDs.
type Cover struct {
	// Exact means that the subject has the permission on every covered resource. Either way it has it on no other.
	Exact bool
	// Through matches each resource whose relation names one of the objects with these ids.
	Through        map[Through][]string
	IDs, ExceptIDs []string
	// Token names the snapshot that answered.
	Token Token
}

// Through is a relation of the resources, and a type of object that it names, such as {"parent", "folder"}.
type Through struct{ Relation, ObjectType string }

// Cover returns a whole cover, in terms of the relations that the application keeps a copy of.
// That copy may lag, so pass what it selects through [Client.Filter].
func (c *Client) Cover(ctx context.Context, of Resources, through ...string) (cover Cover, err error) {
	request := &listing.CoverRequest{ResourceObjectType: of.Type, Permission: of.Permission, Subject: of.subject(), Through: through}
	if request.Context, err = of.arguments(); err != nil {
		return Cover{}, err
	}
	ask := func(at *v1.Consistency) (Token, error) {
		request.Consistency = at
		cover, err = c.wholeCover(ctx, request)
		return cover.Token, err
	}
	err = consistently(ctx, of.Token, of.FullyConsistent, ask, ask) // A count would read resources, and fail where a cover does not.
	return cover, err
}

func (c *Client) wholeCover(ctx context.Context, request *listing.CoverRequest) (cover Cover, err error) {
	for try := 1; ; try++ {
		if cover, err = c.receiveCover(ctx, request); err == nil {
			return cover, nil
		}
		if brokeOff := cover.Token != "" && status.Code(err) == codes.Unavailable; !brokeOff || try == coverTries {
			return Cover{}, err
		}
	}
}

// receiveCover returns, beside an error, the parts that came before it.
func (c *Client) receiveCover(ctx context.Context, request *listing.CoverRequest) (Cover, error) {
	cover, whole := Cover{Through: map[Through][]string{}}, false
	stream, err := listing.NewListServiceClient(c).Cover(ctx, request)
	for err == nil {
		var part *listing.CoverResponse
		if part, err = stream.Recv(); err == nil {
			cover.add(part)
			whole = part.GetLast()
		}
	}
	switch {
	case whole:
		return cover, nil
	case errors.Is(err, io.EOF):
		return cover, status.Error(codes.Unavailable, "the cover ended before its last part; ask again")
	}
	return cover, err
}

func (c *Cover) add(part *listing.CoverResponse) {
	c.Exact, c.Token = part.GetExact(), Token(part.GetCoveredAt().GetToken())
	c.IDs, c.ExceptIDs = append(c.IDs, part.GetIds()...), append(c.ExceptIDs, part.GetExceptIds()...)
	for _, entry := range part.GetThrough() {
		key := Through{entry.GetRelation(), entry.GetObjectType()}
		c.Through[key] = append(c.Through[key], entry.GetIds()...)
	}
}

// Filtered is the answer to [Client.Filter]. Its lists keep the order that was given.
type Filtered struct {
	IDs []string
	// ConditionalIDs depend on arguments that conditions lacked. They are not allowed.
	ConditionalIDs []string
	Token          Token
}

// Filter returns those of up to 10,000 ids that are among the resources. It fails if the check of any does.
func (c *Client) Filter(ctx context.Context, of Resources, ids []string) (_ Filtered, err error) {
	request := &listing.FilterRequest{ResourceObjectType: of.Type, Permission: of.Permission, Subject: of.subject()}
	if request.Context, err = of.arguments(); err != nil {
		return Filtered{}, err
	}
	var reply *listing.FilterResponse
	filter := func(ids []string) standardCall {
		return func(at *v1.Consistency) (Token, error) {
			request.Consistency, request.Ids = at, ids
			reply, err = listing.NewListServiceClient(c).Filter(ctx, request)
			return Token(reply.GetCheckedAt().GetToken()), err
		}
	}
	err = consistently(ctx, of.Token, of.FullyConsistent, filter(nil), filter(ids))
	return Filtered{reply.GetIds(), reply.GetConditionalIds(), Token(reply.GetCheckedAt().GetToken())}, err
}

// Count is the answer to [Client.Count].
type Count struct {
	Allowed, Conditional int
	// More means that there are more resources than the limit.
	More  bool
	Token Token
}

// Count counts the resources, up to a limit of at most 100,000. A limit of 0 means 1,000.
func (c *Client) Count(ctx context.Context, of Resources, limit uint32) (_ Count, err error) {
	request := &listing.CountRequest{ResourceObjectType: of.Type, Permission: of.Permission, Subject: of.subject(), OptionalLimit: limit}
	if request.Context, err = of.arguments(); err != nil {
		return Count{}, err
	}
	var reply *listing.CountResponse
	err = consistently(ctx, of.Token, of.FullyConsistent, c.countOne(ctx, of), func(at *v1.Consistency) (Token, error) {
		request.Consistency = at
		reply, err = listing.NewListServiceClient(c).Count(ctx, request)
		return Token(reply.GetCountedAt().GetToken()), err
	})
	return Count{int(reply.GetCount()), int(reply.GetConditionalCount()), reply.GetMore(), Token(reply.GetCountedAt().GetToken())}, err
}

// countOne is the least call that needs the access of a count. It is for a probe, which is fully consistent.
func (c *Client) countOne(ctx context.Context, of Resources) standardCall {
	return func(*v1.Consistency) (Token, error) {
		of.Token = ""
		count, err := c.Count(ctx, of, 1)
		return count.Token, err
	}
}

func (r *Resources) subject() *v1.SubjectReference {
	return wire.Subject(tuple.Subject{Object: tuple.Object(r.Subject), Relation: r.SubjectRelation})
}

func (r *Resources) arguments() (*structpb.Struct, error) {
	arguments, err := structpb.NewStruct(exactFields(r.Context))
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "the context: %v", err)
	}
	return arguments, nil
}
