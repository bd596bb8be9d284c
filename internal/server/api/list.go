package api

import (
	"cmp"
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/cover"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/saved"
)

const (
	maxThrough = 16
	// defaultCount and maxCount are where a count stops.
	defaultCount, maxCount = 1000, 100_000
	// coverPartBytes is where a message of a cover is cut. Its receiver decodes one while the next is sent.
	coverPartBytes = 128 << 10
	// filteredBytes is the memory of one id's check and its outcome.
	filteredBytes = 256
)

// resourcesMessage is a request about the resources of one type, for one subject.
type resourcesMessage interface {
	GetConsistency() *v1.Consistency
	GetResourceObjectType() string
	GetPermission() string
	GetSubject() *v1.SubjectReference
	GetContext() *structpb.Struct
}

// resourcesQueryOf converts all but the request's context, and validates its syntax.
func resourcesQueryOf(m resourcesMessage) (lookup.ResourcesQuery, error) {
	q := lookup.ResourcesQuery{Type: m.GetResourceObjectType(), Permission: m.GetPermission(), Subject: wire.SubjectOf(m.GetSubject())}
	return q, invalid(cmp.Or(tuple.ValidateType("resource type", q.Type), tuple.ValidateRelation("permission", q.Permission), q.Subject.Validate()))
}

// checkResourcesQuery refuses a query that is out of the call's reach, or does not fit the schema.
func checkResourcesQuery(ctx context.Context, p *plan.Plan, q lookup.ResourcesQuery) error {
	s := p.Schema
	err := cmp.Or(s.CheckIDs("", q.Subject.ID), reachOf(ctx, s).CheckSubject(q.Subject.Type, q.Subject.Relation),
		s.CheckQuery(q.Type, q.Permission, q.Subject.Type, q.Subject.Relation), p.Type(q.Type).Relation(q.Permission).CheckListable())
	if err == nil && q.Subject.ID == tuple.Wildcard {
		return fault.New(codes.InvalidArgument, "WILDCARD_NOT_ALLOWED", "the subject of a lookup cannot be a wildcard; name one subject").
			With("field", "subject.object_id")
	}
	return err
}

// openResources returns a request's query, and a view under whose schema that is valid.
func (s *lookupService) openResources(ctx context.Context, m resourcesMessage) (q lookup.ResourcesQuery, v *view, err error) {
	if q, err = resourcesQueryOf(m); err != nil {
		return q, nil, err
	}
	if q.Context, err = contextOf(m.GetContext()); err != nil {
		return q, nil, err
	}
	if v, err = s.open(ctx, m.GetConsistency(), nil); err != nil {
		return q, nil, err
	}
	if err = checkResourcesQuery(ctx, v.Plan, q); err != nil {
		v.close()
		return q, nil, err
	}
	return q, v, nil
}

// Cover streams a description of the resources on which a subject has a permission.
func (s *lookupService) Cover(req *listing.CoverRequest, stream grpc.ServerStreamingServer[listing.CoverResponse]) error {
	ctx := stream.Context()
	if count := len(req.GetThrough()); count > maxThrough {
		return exceeds("", "the number of relations in through", count, maxThrough, "relation_count", "maximum_relations_allowed")
	}
	q, v, err := s.openResources(ctx, req)
	if err != nil {
		return err
	}
	defer v.close()
	for i, name := range req.GetThrough() {
		if err := checkThrough(ctx, v.Schema, schema.Member{Type: q.Type, Name: name}); err != nil {
			return inItem("through", i, err)
		}
	}
	covers := s.covers.Assuming(assumedIn(ctx), s.checkerOf(ctx))
	found, err := covers.Cover(ctx, v.Snapshot, cover.Query{ResourcesQuery: q, Through: req.GetThrough(), Client: callerOf(ctx).keyName})
	for last := false; err == nil && !last; {
		part := takePart(found)
		part.CoveredAt, last = v.token, part.Last
		err = stream.Send(part)
	}
	return err
}

// KeepCoversWarm reads ahead what covers are likely to need, until the context ends. The file remembers what that is.
func (s *Server) KeepCoversWarm(ctx context.Context, file saved.File) {
	s.permissions.covers.KeepWarm(s.Replica.Store().Governor().Context(ctx, pace.Owner{Class: pace.Reads, Key: "all covers"}), s.Replica, file)
}

// checkThrough refuses to go through anything but a relation, or to types that the key lacks, whose ids a cover would show.
func checkThrough(ctx context.Context, s *schema.Schema, m schema.Member) error {
	if err := cmp.Or(invalid(tuple.ValidateRelation("relation", m.Name)), s.CheckName(m.Type, m.Name)); err != nil {
		return err
	}
	if s.Member(m).Expr != nil {
		return fault.New(codes.InvalidArgument, "", "%s#%s is a permission; name a relation that the application keeps a copy of, such as parent", m.Type, m.Name)
	}
	_, err := callerOf(ctx).require(func(key *auth.Key) error {
		return requireTypes(key, s.Member(m).Allowed, func(a schema.Allowed) string { return a.Type })
	})
	return err
}

// takePart removes the next message from a cover. Exceptions go first, so a cover that is cut short never holds too much.
func takePart(c *cover.Cover) *listing.CoverResponse {
	roomBytes := coverPartBytes
	take := func(ids *[]string) (taken []string) {
		n := 0
		for ; n < len(*ids) && roomBytes > 0; n++ {
			roomBytes -= len((*ids)[n]) + 2
		}
		taken, *ids = (*ids)[:n], (*ids)[n:]
		return taken
	}
	part := &listing.CoverResponse{Exact: c.Exact, ExceptIds: take(&c.ExceptIDs)}
	part.Ids = take(&c.IDs)
	for len(c.Through) > 0 && roomBytes > 0 {
		next := &c.Through[0]
		part.Through = append(part.Through, &listing.Through{Relation: next.Relation, ObjectType: next.ObjectType, Ids: take(&next.IDs)})
		if len(next.IDs) == 0 {
			c.Through = c.Through[1:]
		}
	}
	part.Last = len(c.ExceptIDs)+len(c.IDs)+len(c.Through) == 0
	return part
}

// Filter returns those of some resources on which a subject has a permission. If one's check fails, so does the call.
func (s *lookupService) Filter(ctx context.Context, req *listing.FilterRequest) (*listing.FilterResponse, error) {
	ids := req.GetIds()
	if len(ids) > maxBulkChecks {
		return nil, exceeds("TOO_MANY_CHECKS_IN_REQUEST", "the number of ids", len(ids), maxBulkChecks, "check_count", "maximum_checks_allowed")
	}
	q, v, err := s.openResources(ctx, req)
	if err != nil {
		return nil, err
	}
	defer v.close()
	if err := budget.FromContext(ctx).Await(ctx, budget.Excess(len(ids)*filteredBytes)); err != nil {
		return nil, err
	}
	requests, client := make([]check.Request, len(ids)), callerOf(ctx).keyName
	for i, id := range ids {
		requests[i] = check.Request{Resource: tuple.Object{Type: q.Type, ID: id}, Permission: q.Permission, Subject: q.Subject, Context: q.Context, Client: client}
		if err := cmp.Or(invalid(requests[i].Resource.Validate()), v.Schema.CheckIDs(id, "")); err != nil {
			return nil, inItem("ids", i, err)
		}
	}
	outcomes, err := s.checkerOf(ctx).CheckAll(ctx, v.Snapshot, requests)
	if err != nil {
		return nil, err
	}
	response := &listing.FilterResponse{CheckedAt: v.token}
	for i := range outcomes {
		o := &outcomes[i]
		s.count(o)
		switch {
		case o.Err != nil:
			return nil, inItem("ids", i, o.Err)
		case o.Answer == check.Yes:
			response.Ids = append(response.Ids, ids[i])
		case o.Answer == check.Conditional:
			response.ConditionalIds = append(response.ConditionalIds, ids[i])
		}
	}
	return response, nil
}

// Count counts the resources on which a subject has a permission, up to a limit.
func (s *lookupService) Count(ctx context.Context, req *listing.CountRequest) (*listing.CountResponse, error) {
	if err := checkLimit(req.GetOptionalLimit(), maxCount); err != nil {
		return nil, err
	}
	q, v, err := s.openResources(ctx, req)
	if err != nil {
		return nil, err
	}
	defer v.close()
	count, err := s.lookupsOf(ctx).Count(ctx, v.Snapshot, q, int(cmp.Or(req.GetOptionalLimit(), defaultCount)))
	if err != nil {
		return nil, err
	}
	return &listing.CountResponse{CountedAt: v.token, Count: uint32(count.Allowed), ConditionalCount: uint32(count.Conditional), More: count.More}, nil
}
