package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

type addresses struct{ grpc, http string }

type server struct {
	addresses
	conn          *grpc.ClientConn
	authorization string
	// loaded is a token that holds the whole data set.
	loaded *v1.ZedToken
	// turn counts the timed calls, so that each can ask about different objects.
	turn int
	// replies is empty unless it is the bare server, and then says what that is to send.
	replies string
}

func connect(a addresses, key string) (*server, error) {
	conn, err := grpc.NewClient(a.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(64<<20)))
	return &server{addresses: a, conn: conn, authorization: "Bearer " + key}, err
}

// describe finds a method of the API by its name.
func describe(name string) protoreflect.MethodDescriptor {
	for _, file := range []protoreflect.FileDescriptor{
		v1.File_authzed_api_v1_permission_service_proto, v1.File_authzed_api_v1_schema_service_proto, v1.File_authzed_api_v1_watch_service_proto,
	} {
		if method := file.Services().Get(0).Methods().ByName(protoreflect.Name(name)); method != nil {
			return method
		}
	}
	panic("no method " + name)
}

// outcome is one call's time, from sending the request to receiving the last reply, and what came back.
type outcome struct {
	elapsed time.Duration
	// shape adds up the replies, the items in their lists, their counts and their enumerations.
	shape uint64
	last  proto.Message
	// The server sent so many messages, of sizeBytes in all.
	messages, sizeBytes int
}

func newReply(method protoreflect.MethodDescriptor) proto.Message {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		panic(err)
	}
	return kind.New().Interface()
}

func (o *outcome) add(reply proto.Message, sizeBytes int) {
	o.last, o.shape, o.messages, o.sizeBytes = reply, o.shape+1, o.messages+1, o.sizeBytes+sizeBytes
	reply.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsList():
			o.shape += uint64(value.List().Len())
		case field.Kind() == protoreflect.EnumKind:
			o.shape += uint64(value.Enum())
		case field.Kind() == protoreflect.Uint64Kind:
			o.shape += value.Uint()
		}
		return true
	})
}

// A transport makes one call, leaving the client's own encoding and decoding out of the time.
// It stops after stopAfter replies, unless that is zero.
type transport func(s *server, ctx context.Context, method protoreflect.MethodDescriptor, req proto.Message, stopAfter int) (outcome, error)

// verbatim is a gRPC codec for messages that are encoded before the clock starts and decoded after it stops.
type verbatim struct{}

func (verbatim) Name() string { return "proto" }

func (verbatim) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (verbatim) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

func (s *server) overGRPC(ctx context.Context, method protoreflect.MethodDescriptor, req proto.Message, stopAfter int) (o outcome, err error) {
	body, err := proto.Marshal(req)
	if err != nil {
		return o, err
	}
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", s.authorization, repliesHeader, s.replies))
	defer cancel()
	desc := &grpc.StreamDesc{ServerStreams: method.IsStreamingServer(), ClientStreams: method.IsStreamingClient()}
	start := time.Now()
	stream, err := s.conn.NewStream(ctx, desc, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), grpc.ForceCodecV2(verbatim{}))
	if err != nil {
		return o, err
	}
	if err := errors.Join(stream.SendMsg(body), stream.CloseSend()); err != nil {
		return o, err
	}
	var messages [][]byte
	for stopAfter == 0 || len(messages) < stopAfter {
		var message []byte
		if err := stream.RecvMsg(&message); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return o, err
		}
		messages = append(messages, message)
	}
	o.elapsed = time.Since(start)
	if s.replies != "" {
		return o, nil
	}
	for _, message := range messages {
		reply := newReply(method)
		if err := proto.Unmarshal(message, reply); err != nil {
			return o, err
		}
		o.add(reply, len(message))
	}
	return o, nil
}

func (s *server) overHTTP(ctx context.Context, method protoreflect.MethodDescriptor, req proto.Message, stopAfter int) (o outcome, err error) {
	body, err := protojson.Marshal(req)
	if err != nil {
		return o, err
	}
	path := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule).GetPost()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.http+path, bytes.NewReader(body))
	if err != nil {
		return o, err
	}
	post.Header.Set("Authorization", s.authorization)
	post.Header.Set(repliesHeader, s.replies)
	start := time.Now()
	resp, err := http.DefaultClient.Do(post)
	if err != nil {
		return o, err
	}
	defer resp.Body.Close()
	var lines [][]byte
	scanner := bufio.NewScanner(resp.Body)
	scanner.Buffer(make([]byte, 0, 32<<10), 256<<20)
	for (stopAfter == 0 || len(lines) < stopAfter) && scanner.Scan() {
		lines = append(lines, bytes.Clone(scanner.Bytes()))
	}
	o.elapsed = time.Since(start)
	if s.replies != "" {
		return o, scanner.Err()
	}
	for _, line := range lines {
		sizeBytes := len(line)
		streamed := struct{ Result json.RawMessage }{}
		if method.IsStreamingServer() && json.Unmarshal(line, &streamed) == nil && streamed.Result != nil {
			line = streamed.Result
		}
		reply := newReply(method)
		if err := protojson.Unmarshal(line, reply); err != nil {
			return o, fmt.Errorf("%s: %.300s", resp.Status, line)
		}
		o.add(reply, sizeBytes)
	}
	return o, scanner.Err()
}

// do makes an untimed call and returns its last reply.
func (s *server) do(ctx context.Context, method string, req proto.Message) (proto.Message, error) {
	o, err := s.overGRPC(ctx, describe(method), req, 0)
	return o.last, err
}
