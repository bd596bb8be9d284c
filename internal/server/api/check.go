package api

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// checkService answers checks, by whichever path they come.
type checkService struct {
	*gate
	Endpoint *mesh.Endpoint
	Budget   *budget.Budget
	helpers  *helpers
	// patientCalls counts the calls of peers that wait for their token here.
	patientCalls atomic.Int32
	// takenOver counts the calls of peers, for nobody: the node that the client called counts each too.
	takenOver meter.Method
}

// CheckPermission answers one check. Most such calls never get here: see inline.go.
func (s *checkService) CheckPermission(ctx context.Context, req *v1.CheckPermissionRequest) (*v1.CheckPermissionResponse, error) {
	request, err := checkOf(req)
	if err != nil {
		return nil, err
	}
	requests := []check.Request{request}
	if resp := new(v1.CheckPermissionResponse); s.handOver(ctx, v1.PermissionsService_CheckPermission_FullMethodName, req, requests, resp) {
		return resp, nil
	}
	snap, outcomes, err := s.checkAll(ctx, req, requests)
	if err != nil {
		return nil, err
	}
	if outcomes[0].Err != nil {
		return nil, outcomes[0].Err
	}
	traces, err := s.explain(ctx, req, snap, requests, outcomes)
	if err != nil {
		return nil, err
	}
	item := itemOf(outcomes[0].Result)
	return &v1.CheckPermissionResponse{
		CheckedAt: s.token(snap.Revision), Permissionship: item.Permissionship, PartialCaveatInfo: item.PartialCaveatInfo, DebugTrace: traces[0],
	}, nil
}

// CheckBulkPermissions answers many checks at one snapshot, in order. Bad syntax fails the whole request;
// any other failure is its item's alone.
func (s *checkService) CheckBulkPermissions(ctx context.Context, req *v1.CheckBulkPermissionsRequest) (*v1.CheckBulkPermissionsResponse, error) {
	items := req.GetItems()
	if len(items) > maxBulkChecks {
		return nil, exceeds("TOO_MANY_CHECKS_IN_REQUEST", "the number of checks", len(items), maxBulkChecks, "check_count", "maximum_checks_allowed")
	}
	requests := make([]check.Request, len(items))
	for i, item := range items {
		var err error
		if requests[i], err = checkOf(item); err != nil {
			return nil, inItem("items", i, err)
		}
	}
	if resp := new(v1.CheckBulkPermissionsResponse); s.handOver(ctx, v1.PermissionsService_CheckBulkPermissions_FullMethodName, req, requests, resp) {
		return resp, nil
	}
	snap, outcomes, err := s.checkAll(ctx, req, requests)
	if err != nil {
		return nil, err
	}
	traces, err := s.explain(ctx, req, snap, requests, outcomes)
	if err != nil {
		return nil, err
	}
	pairs := make([]*v1.CheckBulkPermissionsPair, len(items))
	for i, o := range outcomes {
		pairs[i] = pairOf(o, traces[i])
		pairs[i].Request = items[i]
	}
	return &v1.CheckBulkPermissionsResponse{CheckedAt: s.token(snap.Revision), Pairs: pairs}, nil
}

// checkCall is what the requests of the two calls have in common.
type checkCall interface {
	GetConsistency() *v1.Consistency
	GetWithTracing() bool
	MarshalVT() ([]byte, error)
}

func (s *checkService) checkAll(ctx context.Context, call checkCall, requests []check.Request) (snap *replica.Snapshot, outcomes []check.Outcome, err error) {
	client, began := callerOf(ctx).keyName, time.Now()
	defer func() {
		if len(requests) > 0 {
			r := &requests[0]
			s.report(ctx, checked{client, incoming{ctx}, time.Since(began), keyOf(r.Resource, r.Permission, r.Subject), len(requests), outcomes})
		}
	}()
	want, err := s.consistencyOf(ctx, call.GetConsistency())
	if err != nil {
		return nil, nil, err
	}
	if snap, err = s.reach(ctx, want); err != nil {
		return nil, nil, err
	}
	if want.mode == token.MinimizeLatency || want.mode == token.AtLeastAsFresh {
		snap = s.prefer(snap, want.Revision)
	}
	for i := range requests {
		if err := snap.Schema.CheckIDs(requests[i].Resource.ID, requests[i].Subject.ID); err != nil {
			if _, bulk := call.(*v1.CheckBulkPermissionsRequest); bulk {
				err = inItem("items", i, err)
			}
			return nil, nil, err
		}
		requests[i].Client = client
	}
	outcomes, err = s.checkInReach(ctx, snap, requests)
	for i := range outcomes {
		if err := refuseWildcard(&requests[i]); err != nil && outcomes[i].Err == nil {
			outcomes[i] = check.Outcome{Err: err}
		}
		s.count(&outcomes[i])
	}
	return snap, outcomes, err
}

func refuseWildcard(r *check.Request) error {
	if r.Subject.ID != tuple.Wildcard {
		return nil
	}
	return fault.New(codes.InvalidArgument, "WILDCARD_NOT_ALLOWED",
		"the subject of a check cannot be a wildcard; name one subject").With("field", "subject.object_id")
}

func (s *evaluator) count(o *check.Outcome) {
	if o.Err == nil {
		s.Meter.Checked(o.Rounds, 1)
	}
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
	err := validateCheck(anyIDs, &r.Resource, r.Permission, &r.Subject)
	if err == nil {
		r.Context, err = contextOf(m.GetContext())
	}
	return r, err
}

// anyIDs stands for a schema that is not known yet.
var anyIDs = &schema.Schema{ExtendedIDs: true}

// validateCheck refuses a check whose syntax is wrong, or that has an id which a schema does not allow.
func validateCheck(in *schema.Schema, resource *tuple.Object, permission string, subject *tuple.Subject) error {
	validID := tuple.PlainID
	if in.ExtendedIDs {
		validID = tuple.ValidID
	}
	if validID(resource.ID) && validID(subject.ID) && tuple.ValidType(resource.Type) && tuple.ValidType(subject.Type) &&
		tuple.ValidRelation(permission) && (subject.Relation == "" || tuple.ValidRelation(subject.Relation)) {
		return nil // The validators below would agree, but take three times as long.
	}
	syntax := cmp.Or(resource.Validate(), tuple.ValidateRelation("permission", permission), subject.Validate())
	return cmp.Or(invalid(syntax), in.CheckIDs(resource.ID, subject.ID))
}

func permissionshipOf(a check.Answer) v1.CheckPermissionResponse_Permissionship {
	return [...]v1.CheckPermissionResponse_Permissionship{
		check.No:          v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION,
		check.Yes:         v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION,
		check.Conditional: v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION,
	}[a]
}

func itemOf(result check.Result) *v1.CheckBulkPermissionsResponseItem {
	item := &v1.CheckBulkPermissionsResponseItem{Permissionship: permissionshipOf(result.Answer)}
	if result.Answer == check.Conditional {
		item.PartialCaveatInfo = &v1.PartialCaveatInfo{MissingRequiredContext: result.Missing}
	}
	return item
}

// pairOf returns an item's part of a bulk response, without the item's request.
func pairOf(o check.Outcome, trace *v1.DebugInformation) *v1.CheckBulkPermissionsPair {
	if o.Err != nil {
		return &v1.CheckBulkPermissionsPair{Response: &v1.CheckBulkPermissionsPair_Error{Error: statusOf(o.Err).Proto()}}
	}
	item := itemOf(o.Result)
	item.DebugTrace = trace
	return &v1.CheckBulkPermissionsPair{Response: &v1.CheckBulkPermissionsPair_Item{Item: item}}
}
