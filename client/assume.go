package client

import (
	"context"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Relationship puts a subject, or with SubjectRelation a set of subjects, in a relation of a resource.
type Relationship struct {
	Resource        Object
	Relation        string
	Subject         Object
	SubjectRelation string
}

// Assume returns a context whose checks, lookups and lists are answered as if up to 1,000 further relationships were
// stored, such as the groups in a sign-on token. The key needs assume access. Any other call with that context is refused.
func Assume(ctx context.Context, relationships ...Relationship) (context.Context, error) {
	keys := make([]tuple.Key, len(relationships))
	for i, r := range relationships {
		keys[i] = tuple.Key{Resource: tuple.Object(r.Resource), Relation: r.Relation, Subject: tuple.Subject{Object: tuple.Object(r.Subject), Relation: r.SubjectRelation}}
		if err := keys[i].Validate(); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "relationships[%d]: %v", i, err)
		}
	}
	if len(keys) == 0 {
		return ctx, nil
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	added := metadata.Pairs(wire.AssumeHeader, wire.FormatAssumed(keys))
	if len(md[wire.PlainAssumeHeader]) > 0 { // If the caller has set that header, it must list them all.
		added.Set(wire.PlainAssumeHeader, wire.FormatPlainAssumed(keys))
	}
	return metadata.NewOutgoingContext(ctx, metadata.Join(md, added)), nil
}

// request returns the check as a standard call, which can have headers of its own.
func (check *Check) request() (request *v1.CheckPermissionRequest, err error) {
	of := Resources{Subject: check.Subject, SubjectRelation: check.SubjectRelation, Context: check.Context}
	request = &v1.CheckPermissionRequest{Resource: wire.Object(tuple.Object(check.Resource)), Permission: check.Permission, Subject: of.subject()}
	request.Context, err = of.arguments()
	return request, err
}

func (c *Client) checkAlone(ctx context.Context, request *v1.CheckPermissionRequest) (*checkstream.Reply, error) {
	response, err := v1.NewPermissionsServiceClient(c).CheckPermission(ctx, request)
	reply := &checkstream.Reply{Token: response.GetCheckedAt().GetToken(), Missing: response.GetPartialCaveatInfo().GetMissingRequiredContext()}
	switch response.GetPermissionship() {
	case v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION:
		reply.Outcome = checkstream.Allowed
	case v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION:
		reply.Outcome = checkstream.Conditional
	default:
		reply.Outcome = checkstream.Denied
	}
	return reply, err
}

// startAlone makes a check that cannot share a message with others.
func (c *Client) startAlone(ctx context.Context, check *Check, receiver router.Receiver) {
	request, err := check.request()
	if err != nil {
		receiver.Checked(nil, err)
		return
	}
	token, fully := check.Token, check.FullyConsistent
	go func() {
		bounded, cancel := context.WithTimeout(ctx, router.CheckTimeout)
		defer cancel()
		var reply *checkstream.Reply
		check := func(at *v1.Consistency) (_ Token, err error) {
			request.Consistency = at
			reply, err = c.checkAlone(bounded, request)
			return Token(reply.Token), err
		}
		err := consistently(bounded, token, fully, check, check)
		if deadline, _ := bounded.Deadline(); status.Code(err) == codes.DeadlineExceeded && !endsBy(ctx, deadline) {
			err = c.router.Load().Explain(fault.Unavailable("no node answered in time")) // So does a check that shares a message.
		}
		receiver.Checked(reply, err)
	}()
}

func endsBy(ctx context.Context, moment time.Time) bool {
	deadline, has := ctx.Deadline()
	return has && !deadline.After(moment)
}
