package api

import (
	"context"
	"sync"
	"sync/atomic"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/check"
	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/replica"
	"quillhouse.example/pemba/internal/tuple"
	"quillhouse.example/pemba/internal/wire"
)

// concurrentBulkChecks bounds how many checks of one bulk request are in progress at once.
const concurrentBulkChecks = 64

// CheckPermission answers one check.
func (s *Server) CheckPermission(ctx context.Context, req *v1.CheckPermissionRequest) (*v1.CheckPermissionResponse, error) {
	request, err := checkOf(req)
	if err != nil {
		return nil, err
	}
	snap, err := s.snapshot(ctx, req.GetConsistency())
	if err != nil {
		return nil, err
	}
	result, err := s.check(ctx, snap, request)
	if err != nil {
		return nil, err
	}
	permissionship, missing := outcomeOf(result)
	return &v1.CheckPermissionResponse{CheckedAt: s.token(snap.Revision), Permissionship: permissionship, PartialCaveatInfo: missing}, nil
}

// CheckBulkPermissions answers many checks at one snapshot, in order. Bad syntax fails the whole request;
// any other failure is its item's alone.
func (s *Server) CheckBulkPermissions(ctx context.Context, req *v1.CheckBulkPermissionsRequest) (*v1.CheckBulkPermissionsResponse, error) {
	items := req.GetItems()
	if len(items) > maxBulkChecks {
		return nil, exceeds("UNSPECIFIED", "the number of checks", len(items), maxBulkChecks, "check_count", "maximum_checks_allowed")
	}
	requests := make([]check.Request, len(items))
	for i, item := range items {
		var err error
		if requests[i], err = checkOf(item); err != nil {
			return nil, inItem("items", i, err)
		}
	}
	snap, err := s.snapshot(ctx, req.GetConsistency())
	if err != nil {
		return nil, err
	}
	pairs := make([]*v1.CheckBulkPermissionsPair, len(items))
	var taken atomic.Int32
	var workers sync.WaitGroup
	for range min(len(items), concurrentBulkChecks) {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(items) && ctx.Err() == nil; i = int(taken.Add(1)) - 1 {
				result, err := s.check(ctx, snap, requests[i])
				pairs[i] = pairOf(items[i], result, err)
			}
		})
	}
	workers.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return &v1.CheckBulkPermissionsResponse{CheckedAt: s.token(snap.Revision), Pairs: pairs}, nil
}

// checkMessage is what a single check and an item of a bulk check have in common.
type checkMessage interface {
	GetResource() *v1.ObjectReference
	GetPermission() string
	GetSubject() *v1.SubjectReference
	GetContext() *structpb.Struct
}

// checkOf converts a check and validates its syntax.
func checkOf(m checkMessage) (check.Request, error) {
	r := check.Request{Resource: wire.ObjectOf(m.GetResource()), Permission: m.GetPermission(), Subject: wire.SubjectOf(m.GetSubject())}
	if err := r.Resource.Validate(); err != nil {
		return r, invalid(err)
	}
	if err := tuple.ValidateRelation("permission", r.Permission); err != nil {
		return r, invalid(err)
	}
	if err := r.Subject.Validate(); err != nil {
		return r, invalid(err)
	}
	var err error
	r.Context, err = contextOf(m.GetContext())
	return r, err
}

func (s *Server) check(ctx context.Context, snap *replica.Snapshot, r check.Request) (check.Result, error) {
	if err := snap.Schema.CheckQuery(r.Resource.Type, r.Permission, r.Subject.Type, r.Subject.Relation); err != nil {
		return check.Result{}, err
	}
	if r.Subject.ID == tuple.Wildcard {
		return check.Result{}, fault.New(codes.InvalidArgument, "WILDCARD_NOT_ALLOWED",
			"the subject of a check cannot be a wildcard; name one subject").With("field", "subject.object_id")
	}
	result, err := s.Checker.Check(ctx, snap, r)
	if err == nil {
		s.Meter.Checked(result.Rounds, 1)
	}
	return result, err
}

func outcomeOf(result check.Result) (v1.CheckPermissionResponse_Permissionship, *v1.PartialCaveatInfo) {
	switch result.Answer {
	case check.Yes:
		return v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION, nil
	case check.Conditional:
		return v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION, &v1.PartialCaveatInfo{MissingRequiredContext: result.Missing}
	default:
		return v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION, nil
	}
}

func pairOf(item *v1.CheckBulkPermissionsRequestItem, result check.Result, err error) *v1.CheckBulkPermissionsPair {
	if err != nil {
		return &v1.CheckBulkPermissionsPair{Request: item, Response: &v1.CheckBulkPermissionsPair_Error{Error: statusOf(err).Proto()}}
	}
	permissionship, missing := outcomeOf(result)
	return &v1.CheckBulkPermissionsPair{Request: item, Response: &v1.CheckBulkPermissionsPair_Item{
		Item: &v1.CheckBulkPermissionsResponseItem{Permissionship: permissionship, PartialCaveatInfo: missing},
	}}
}
