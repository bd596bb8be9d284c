package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const callTimeout = 20 * time.Second

type server struct{ conn *grpc.ClientConn }

func connect(address, key string) (server, error) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithPerRPCCredentials(wire.Bearer(key)), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	return server{conn}, err
}

// reply is all that a call gave back.
type reply struct {
	code            codes.Code
	reason, message string
	messages        []proto.Message
}

func (r reply) String() string {
	if r.code != codes.OK {
		return fmt.Sprintf("%v %s (%s)", r.code, r.reason, r.message)
	}
	return canonical(r.messages)
}

// outcome is the part of a reply that must be the same on both servers.
func (r reply) outcome() string {
	r.message = ""
	return r.String()
}

func failure(s *status.Status) reply {
	r := reply{code: s.Code(), message: s.Message()}
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.GetReason() != "ERROR_REASON_UNSPECIFIED" {
			r.reason = strings.TrimPrefix(info.GetReason(), "ERROR_REASON_")
		}
	}
	return r
}

// methodOf finds the method that takes a request.
func methodOf(request proto.Message) protoreflect.MethodDescriptor {
	for _, file := range []protoreflect.FileDescriptor{
		v1.File_authzed_api_v1_permission_service_proto, v1.File_authzed_api_v1_schema_service_proto,
	} {
		methods := file.Services().Get(0).Methods()
		for i := range methods.Len() {
			if m := methods.Get(i); m.Input() == request.ProtoReflect().Descriptor() {
				return m
			}
		}
	}
	panic(fmt.Sprintf("no method takes a %T", request))
}

// call sends one request to the method that takes it. On the wire every method is a stream.
func (s server) call(ctx context.Context, request proto.Message) reply {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	method := methodOf(request)
	output, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		panic(err)
	}
	name := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	stream, err := s.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, name)
	if err == nil {
		err = stream.SendMsg(request)
	}
	var r reply
	for err == nil {
		message := output.New().Interface()
		if err = stream.RecvMsg(message); err == nil {
			r.messages = append(r.messages, message)
		}
	}
	if !errors.Is(err, io.EOF) {
		return failure(status.Convert(err))
	}
	return r
}

// awaitCall gives a server some time to start.
func (s server) awaitCall(ctx context.Context, request proto.Message) reply {
	r := s.call(ctx, request)
	for tries := 0; r.code == codes.Unavailable && tries < 300 && pause.For(ctx, 100*time.Millisecond); tries++ {
		r = s.call(ctx, request)
	}
	return r
}
