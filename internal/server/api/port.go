package api

import (
	"cmp"
	"crypto/tls"
	"net/http"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/gateway"
)

// Port returns a client port that serves the API over gRPC, and web over HTTP/1.1. Nil TLS means plaintext.
func (s *Server) Port(web http.Handler, secure *tls.Config, reserve front.Reserve) *front.Server {
	port := front.New(front.Config{
		Identify: s.Identify, Describe: Classify, MethodOf: gateway.MethodOf, Refuse: s.refuseAnonymous, Budget: s.Budget,
		NewBatch: func() front.Batch { return s.newPortBatch() }, MaxMessageBytes: MaxMessageBytes, HTTP: web, TLS: secure,
		Refused:  func(method string, code codes.Code, calls int) { s.Meter.Method(method).Refused(code, calls) },
		Draining: func() bool { return s.draining.Err() != nil },
		CutOff:   func() bool { return !s.Replica.Fresh() },
		Reserve:  reserve,
	})
	s.Register(port)
	s.RegisterInline(port)
	port.RegisterInline(writeMethod, inlineWrites{s, s.Meter.Method(writeMethod)}.start)
	port.RegisterInline(healthpb.Health_Check_FullMethodName, health{server: s}.checkInline)
	return port
}

// Classify returns the account that a method's memory is charged to, and whether it needs no key.
func Classify(method string) (kind budget.Kind, public bool) {
	if strings.HasPrefix(method, "/"+healthpb.Health_ServiceDesc.ServiceName+"/") {
		return budget.Connections, true
	}
	switch method {
	case v1.PermissionsService_CheckPermission_FullMethodName, v1.PermissionsService_CheckBulkPermissions_FullMethodName,
		v1.ExperimentalService_BulkCheckPermission_FullMethodName, checkstream.Method, listing.ListService_Filter_FullMethodName:
		return budget.Checks, false
	case v1.PermissionsService_WriteRelationships_FullMethodName, v1.PermissionsService_DeleteRelationships_FullMethodName,
		v1.SchemaService_WriteSchema_FullMethodName, changing.ChangeService_Change_FullMethodName:
		return budget.Writes, false
	case v1.PermissionsService_ImportBulkRelationships_FullMethodName, v1.ExperimentalService_BulkImportRelationships_FullMethodName,
		loading.StageMethod, loading.StageRowsMethod, loading.JoinMethod, loading.KeepMethod, loading.CommitMethod,
		loading.BeginRestoreMethod, loading.InheritMethod, loading.FinishRestoreMethod:
		return budget.Imports, false
	case v1.PermissionsService_LookupResources_FullMethodName, v1.PermissionsService_LookupSubjects_FullMethodName,
		v1.PermissionsService_ExpandPermissionTree_FullMethodName, listing.ListService_Cover_FullMethodName, listing.ListService_Count_FullMethodName,
		listing.ListService_Grants_FullMethodName:
		return budget.Lookups, false
	case v1.PermissionsService_ExportBulkRelationships_FullMethodName, v1.ExperimentalService_BulkExportRelationships_FullMethodName:
		return budget.Exports, false
	case v1.WatchService_Watch_FullMethodName:
		return budget.Watches, false
	default:
		return budget.Reads, false
	}
}

// refuseAnonymous is the guard's refusal, for a port that starts no handler for a call without a key.
func (s *Server) refuseAnonymous(method, authorization string) *status.Status {
	_, err := s.Keys.Authorize(authorization, method)
	return statusOf(cmp.Or[error](err, fault.Unavailable("the key was added as the call arrived; try again")))
}
