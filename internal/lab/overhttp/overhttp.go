// Package overhttp lets gRPC's generated clients call over HTTP and AuthZEN, so that one judge serves every way in.
package overhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/protocol/listing"
)

var paths = map[string]string{
	v1.PermissionsService_CheckPermission_FullMethodName:    "/v1/permissions/check",
	v1.PermissionsService_WriteRelationships_FullMethodName: "/v1/relationships/write",
	listing.ListService_Filter_FullMethodName:               "/v1/permissions/filter",
}

// Conn makes checks, filters and writes as JSON, with the call's metadata as headers. Its errors are those that gRPC would give.
type Conn struct {
	Addr, Key string
	// Dial is nil for TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Invoke makes one call, on a connection of its own.
func (c Conn) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	return c.post(ctx, paths[method], request.(proto.Message), reply.(proto.Message))
}

// NewStream fails.
func (Conn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Error(codes.Unimplemented, "overhttp makes no streams")
}

func (c Conn) post(ctx context.Context, path string, message, reply proto.Message) error {
	request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Addr+path, bytes.NewReader(must.Get(protojson.Marshal(message)))))
	if headers, found := metadata.FromOutgoingContext(ctx); found {
		request.Header = http.Header(headers)
	}
	request.Header.Set("Authorization", "Bearer "+c.Key)
	request.Close = true // A node may close an idle connection just as it is used again.
	transport := new(http.Transport)
	if c.Dial != nil {
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return c.Dial(ctx, c.Addr) }
	}
	response, err := transport.RoundTrip(request)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if ctx.Err() != nil && err != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if response.StatusCode == http.StatusServiceUnavailable { // That of a node which is stopping or full need not be JSON.
		return status.Error(codes.Unavailable, string(body))
	}
	if response.StatusCode != http.StatusOK {
		var failure struct{ Code codes.Code }
		_ = json.Unmarshal(body, &failure) // Anything else is unknown.
		return status.Error(max(failure.Code, codes.Unknown), string(body))
	}
	return protojson.Unmarshal(body, reply)
}

// AuthZEN makes only checks. Of their consistency it sends only the token of at_least_as_fresh, since it has no other modes.
type AuthZEN struct{ Conn }

// Invoke makes one evaluation.
func (a AuthZEN) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	type object = map[string]any
	entity := func(o *v1.ObjectReference) object { return object{"type": o.ObjectType, "id": o.ObjectId} }
	check, checked := request.(*v1.CheckPermissionRequest), reply.(*v1.CheckPermissionResponse)
	question := object{"subject": entity(check.Subject.Object), "action": object{"name": check.Permission}, "resource": entity(check.Resource)}
	if least := check.Consistency.GetAtLeastAsFresh(); least != nil {
		question["context"] = object{"pemba_token": least.Token}
	}
	var answer structpb.Struct
	if err := a.post(ctx, "/access/v1/evaluation", must.Get(structpb.NewStruct(question)), &answer); err != nil {
		return err
	}
	checked.CheckedAt = &v1.ZedToken{Token: answer.GetFields()["context"].GetStructValue().GetFields()["pemba_token"].GetStringValue()}
	if checked.Permissionship = v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION; answer.GetFields()["decision"].GetBoolValue() {
		checked.Permissionship = v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
	}
	return nil
}
