// Package noop is a gRPC server that does no work: the limit that a real one is compared with.
// It is grpc-go at its fastest, with generated codecs, stream workers and static windows. It decodes
// every request, allows every check and forgets every write.
package noop

import (
	"context"
	"fmt"
	"runtime"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

const (
	windowBytes   = 16 << 20
	workersByCore = 32
	allowed       = v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
)

// NewServer returns the server, ready to Serve.
func NewServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(codec{}),
		grpc.NumStreamWorkers(uint32(workersByCore*runtime.GOMAXPROCS(0))),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
	)
	// The token is as long as a real one, and has revision 1.
	s := &service{token: &v1.ZedToken{Token: "AQAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAA"}}
	v1.RegisterPermissionsServiceServer(server, s)
	v1.RegisterSchemaServiceServer(server, s)
	return server
}

type service struct {
	v1.UnimplementedPermissionsServiceServer
	v1.UnimplementedSchemaServiceServer
	token *v1.ZedToken
}

func (s *service) CheckPermission(context.Context, *v1.CheckPermissionRequest) (*v1.CheckPermissionResponse, error) {
	return &v1.CheckPermissionResponse{CheckedAt: s.token, Permissionship: allowed}, nil
}

func (s *service) CheckBulkPermissions(_ context.Context, request *v1.CheckBulkPermissionsRequest) (*v1.CheckBulkPermissionsResponse, error) {
	answer := &v1.CheckBulkPermissionsPair_Item{Item: &v1.CheckBulkPermissionsResponseItem{Permissionship: allowed}}
	pairs := make([]v1.CheckBulkPermissionsPair, len(request.GetItems()))
	reply := &v1.CheckBulkPermissionsResponse{CheckedAt: s.token, Pairs: make([]*v1.CheckBulkPermissionsPair, len(pairs))}
	for i, item := range request.GetItems() {
		pairs[i].Request, pairs[i].Response = item, answer
		reply.Pairs[i] = &pairs[i]
	}
	return reply, nil
}

func (s *service) WriteRelationships(context.Context, *v1.WriteRelationshipsRequest) (*v1.WriteRelationshipsResponse, error) {
	return &v1.WriteRelationshipsResponse{WrittenAt: s.token}, nil
}

func (s *service) ReadSchema(context.Context, *v1.ReadSchemaRequest) (*v1.ReadSchemaResponse, error) {
	return &v1.ReadSchemaResponse{ReadAt: s.token}, nil
}

// codec uses the marshalling code that vtprotobuf generated for the API's messages.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	message, ok := v.(interface{ MarshalVT() ([]byte, error) })
	if !ok {
		return nil, fmt.Errorf("%T has no generated codec", v)
	}
	data, err := message.MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	message, ok := v.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return fmt.Errorf("%T has no generated codec", v)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
