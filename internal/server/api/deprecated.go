package api

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
)

// deprecated serves the calls of ExperimentalService that became stable under other names. Each one's
// messages have the same wire form as its successor's, so they are converted through that.
type deprecated struct {
	v1.UnimplementedExperimentalServiceServer
	server *Server
}

// message constrains P to a pointer to the message T.
type message[T any] interface {
	*T
	proto.Message
}

// recode returns the message of type T that has the same wire form as from.
func recode[T any, P message[T]](from proto.Message) (P, error) {
	wire, err := proto.Marshal(from)
	if err != nil {
		return nil, err
	}
	to := P(new(T))
	return to, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(wire, to)
}

// recodedBytes is about the memory that recode takes for each byte of the wire form. Parts that a message shares are copied apart.
const recodedBytes = 10

// forward answers a deprecated call with its successor.
func forward[Old, Req any, POld message[Old], PReq message[Req], Resp proto.Message](
	ctx context.Context, old proto.Message, successor func(context.Context, PReq) (Resp, error),
) (POld, error) {
	req, err := recode[Req, PReq](old)
	if err != nil {
		return nil, invalid(err)
	}
	resp, err := successor(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := budget.FromContext(ctx).Await(ctx, budget.Excess(recodedBytes*proto.Size(resp))); err != nil {
		return nil, err
	}
	return recode[Old, POld](resp)
}

func (d deprecated) BulkCheckPermission(ctx context.Context, req *v1.BulkCheckPermissionRequest) (*v1.BulkCheckPermissionResponse, error) {
	return forward[v1.BulkCheckPermissionResponse](ctx, req, d.server.CheckBulkPermissions)
}

func (d deprecated) ExperimentalReflectSchema(ctx context.Context, req *v1.ExperimentalReflectSchemaRequest) (*v1.ExperimentalReflectSchemaResponse, error) {
	return forward[v1.ExperimentalReflectSchemaResponse](ctx, req, d.server.ReflectSchema)
}

func (d deprecated) ExperimentalComputablePermissions(ctx context.Context, req *v1.ExperimentalComputablePermissionsRequest) (*v1.ExperimentalComputablePermissionsResponse, error) {
	return forward[v1.ExperimentalComputablePermissionsResponse](ctx, req, d.server.ComputablePermissions)
}

func (d deprecated) ExperimentalDependentRelations(ctx context.Context, req *v1.ExperimentalDependentRelationsRequest) (*v1.ExperimentalDependentRelationsResponse, error) {
	return forward[v1.ExperimentalDependentRelationsResponse](ctx, req, d.server.DependentRelations)
}

func (d deprecated) ExperimentalDiffSchema(ctx context.Context, req *v1.ExperimentalDiffSchemaRequest) (*v1.ExperimentalDiffSchemaResponse, error) {
	return forward[v1.ExperimentalDiffSchemaResponse](ctx, req, d.server.DiffSchema)
}

func (d deprecated) BulkImportRelationships(stream grpc.ClientStreamingServer[v1.BulkImportRelationshipsRequest, v1.BulkImportRelationshipsResponse]) error {
	return d.server.ImportBulkRelationships(&grpc.GenericServerStream[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse]{ServerStream: stream})
}

func (d deprecated) BulkExportRelationships(old *v1.BulkExportRelationshipsRequest, stream grpc.ServerStreamingServer[v1.BulkExportRelationshipsResponse]) error {
	req, err := recode[v1.ExportBulkRelationshipsRequest](old)
	if err != nil {
		return invalid(err)
	}
	return d.server.ExportBulkRelationships(req, &grpc.GenericServerStream[v1.ExportBulkRelationshipsRequest, v1.ExportBulkRelationshipsResponse]{ServerStream: stream})
}
