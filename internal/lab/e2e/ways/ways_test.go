package ways

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/server/authzen"
	"quillhouse.example/pemba/internal/server/methods"
)

// way is one way in.
type way struct {
	name string
	// routed is set if the Go client or the proxy carries its calls, and repeatsWrites if the Go client does.
	routed, repeatsWrites bool
	carry                 carrier
}

// carrier makes a call, and returns its whole answer as text, or the first message of one that has no end.
type carrier func(ctx context.Context, c call, token string) (answer string, _ error)

// errNotServed is from a way that does not carry such calls.
var errNotServed = errors.New("not served")

type dialer = func(context.Context, string) (net.Conn, error)

func isEndless(c call) bool {
	return c.Has(methods.Endless) || c.name == healthpb.Health_Watch_FullMethodName
}

// describe returns nil for a call of AuthZEN.
func describe(c call) protoreflect.MethodDescriptor {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(c.name[1:], "/", ".")))
	method, _ := found.(protoreflect.MethodDescriptor)
	return method
}

func newMessage(of protoreflect.MessageDescriptor) proto.Message {
	return must.Get(protoregistry.GlobalTypes.FindMessageByName(of.FullName())).New().Interface()
}

func parse[M proto.Message](text string, into M) M {
	if raw, ok := any(into).(*wrapperspb.BytesValue); ok {
		raw.Value = []byte(text)
	} else {
		must.Do(protojson.Unmarshal([]byte(text), into))
	}
	return into
}

func textOf(m proto.Message) string {
	if raw, ok := m.(*wrapperspb.BytesValue); ok {
		return string(raw.GetValue())
	}
	return strings.ReplaceAll(string(must.Get(protojson.Marshal(m))), " ", "")
}

// overGRPC calls as generated stubs do.
func overGRPC(conn grpc.ClientConnInterface) carrier {
	return func(ctx context.Context, c call, _ string) (answer string, _ error) {
		method := describe(c)
		if method == nil {
			return "", errNotServed
		}
		request, reply := parse(c.request, newMessage(method.Input())), newMessage(method.Output())
		if !method.IsStreamingClient() && !method.IsStreamingServer() {
			err := conn.Invoke(ctx, c.name, request, reply)
			return textOf(reply), err
		}
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer()}, c.name)
		if err != nil {
			return "", err
		}
		if c.request != "" {
			_, _ = stream.SendMsg(request), stream.CloseSend() // RecvMsg has the cause of a failure.
		}
		for {
			switch err := stream.RecvMsg(reply); {
			case errors.Is(err, io.EOF) && !isEndless(c):
				return answer, nil
			case err != nil:
				return answer, err
			}
			if answer += textOf(reply); isEndless(c) {
				return answer, nil
			}
		}
	}
}

// overHTTP leaves a deadline to the server, by its header.
func overHTTP(transport *http.Transport, key string) carrier {
	return func(ctx context.Context, c call, _ string) (string, error) {
		path, lines := c.name, false
		if !strings.HasPrefix(path, authzen.PathPrefix) {
			method := describe(c)
			path, lines = proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule).GetPost(), method.IsStreamingServer()
		}
		if path == "" {
			return "", errNotServed
		}
		deadline, _ := ctx.Deadline()
		patient, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(time.Minute))
		defer cancel()
		request := must.Get(http.NewRequestWithContext(patient, http.MethodPost, "http://pemba"+path, strings.NewReader(c.request)))
		request.Header.Set("Authorization", "Bearer "+key)
		request.Header.Set("Grpc-Timeout", fmt.Sprintf("%dm", time.Until(deadline).Milliseconds()))
		md, _ := metadata.FromOutgoingContext(ctx)
		for name, values := range md {
			request.Header[http.CanonicalHeaderKey(name)] = values
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return "", brokenOff(patient, err)
		}
		defer response.Body.Close()
		answer, err := readAnswer(response, lines, isEndless(c))
		return strings.ReplaceAll(answer, " ", ""), brokenOff(patient, err)
	}
}

// brokenOff gives a failure of the connection the code that gRPC would.
func brokenOff(ctx context.Context, err error) error {
	switch _, hasStatus := status.FromError(err); {
	case hasStatus:
		return err
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.Unavailable, err.Error())
}

func readAnswer(response *http.Response, lines, endless bool) (answer string, _ error) {
	type failure struct {
		Code    codes.Code
		Message string
	}
	for body := bufio.NewReader(response.Body); ; {
		line, err := body.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return answer, err
		}
		var parsed struct {
			failure
			Error *failure
		}
		switch {
		case line == "" && lines && !strings.HasSuffix(answer, " }\n") && response.Header.Get("Pemba-Empty") == "":
			return answer, status.Error(codes.DataLoss, "the stream ended cleanly, without its mark")
		case line == "":
			return answer, nil
		case json.Unmarshal([]byte(line), &parsed) != nil:
			return answer, status.Errorf(codes.DataLoss, "the line %q is not JSON", line)
		case parsed.Error != nil:
			return answer, status.Error(parsed.Error.Code, parsed.Error.Message)
		case response.StatusCode != http.StatusOK:
			return answer, status.Error(max(parsed.Code, codes.Canceled), parsed.Message)
		}
		if answer += line; endless {
			return answer, nil
		}
	}
}

var (
	secretDoc, eveUser = client.Object{Type: "doc", ID: "secret"}, client.Object{Type: "user", ID: "eve"}
	permissionships    = map[bool]string{true: "HAS_PERMISSION", false: "NO_PERMISSION"}
)

// byMethods calls the Go client's own methods, where it has one. Its samples are fixed.
func byMethods(c *client.Client, fully bool) carrier {
	return func(ctx context.Context, k call, token string) (string, error) {
		of := client.Resources{Type: "doc", Permission: "view", Subject: eveUser, Token: client.Token(token), FullyConsistent: fully}
		switch k.name {
		case v1.PermissionsService_CheckPermission_FullMethodName:
			result, err := c.Check(ctx, client.Check{Resource: secretDoc, Permission: "view", Subject: eveUser, Token: of.Token, FullyConsistent: fully})
			return permissionships[result.Allowed], err
		case listing.ListService_Cover_FullMethodName:
			cover, err := c.Cover(ctx, of)
			return fmt.Sprintf("%q", cover.IDs), err
		case listing.ListService_Filter_FullMethodName:
			filtered, err := c.Filter(ctx, of, []string{secretDoc.ID})
			return fmt.Sprintf("%q", filtered.IDs), err
		case listing.ListService_Count_FullMethodName:
			count, err := c.Count(ctx, of, 1)
			return fmt.Sprintf(`"count":%d`, count.Allowed), err
		}
		return "", errNotServed
	}
}

// inSession begins a session from the token for each call.
func inSession(c *client.Client) carrier {
	return func(ctx context.Context, k call, token string) (_ string, err error) {
		switch session := c.Session(client.Token(token)); k.name {
		case v1.PermissionsService_CheckPermission_FullMethodName:
			result, err := session.Check(ctx, client.Check{Resource: secretDoc, Permission: "view", Subject: eveUser})
			return permissionships[result.Allowed], err
		case v1.PermissionsService_WriteRelationships_FullMethodName:
			_, err = session.Write(ctx, parse(k.request, new(v1.WriteRelationshipsRequest)))
		case changing.ChangeService_Change_FullMethodName:
			_, err = session.Change(ctx, parse(k.request, new(client.ChangeRequest)))
		default:
			err = errNotServed
		}
		return "", err
	}
}
