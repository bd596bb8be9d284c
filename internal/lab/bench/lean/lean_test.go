package lean

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// echo answers a check with its permission as the token, unless the permission says otherwise.
type echo struct {
	v1.UnimplementedPermissionsServiceServer
}

func (echo) CheckPermission(ctx context.Context, r *v1.CheckPermissionRequest) (*v1.CheckPermissionResponse, error) {
	_, bounded := ctx.Deadline()
	switch {
	case !bounded || fmt.Sprint(metadata.ValueFromIncomingContext(ctx, "authorization")) != "[Bearer key]":
		return nil, status.Error(codes.Unauthenticated, "a header was lost")
	case r.GetPermission() == "refuse":
		return nil, status.Error(codes.ResourceExhausted, "refused")
	case r.GetPermission() == "key":
		return &v1.CheckPermissionResponse{CheckedAt: &v1.ZedToken{Token: strings.Join(metadata.ValueFromIncomingContext(ctx, wire.IdempotencyKey), ",")}}, nil
	case r.GetPermission() == "hang":
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &v1.CheckPermissionResponse{CheckedAt: &v1.ZedToken{Token: r.GetPermission()}}, nil
}

type session struct {
	*Conn[string]
	server *grpc.Server
	// ends gets each call's code. A reply that is not the call's own is DataLoss.
	ends chan codes.Code
}

func connect(t *testing.T, capacity int, options ...func(*Config[string])) *session {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &session{server: grpc.NewServer(grpc.MaxConcurrentStreams(16)), ends: make(chan codes.Code, 10_000)}
	v1.RegisterPermissionsServiceServer(s.server, echo{})
	go func() { _ = s.server.Serve(listener) }()
	t.Cleanup(s.server.Stop)
	origin := time.Now()
	config := Config[string]{
		Addr: listener.Addr().String(), Method: v1.PermissionsService_CheckPermission_FullMethodName, Key: "key", Capacity: capacity,
		Now: func() time.Duration { return time.Since(origin) },
		Encode: func(dst []byte, call *string) []byte {
			dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &v1.CheckPermissionRequest{Permission: *call})
			return dst
		},
		Done: func(call *string, reply []byte, code codes.Code) {
			var r v1.CheckPermissionResponse
			if code == codes.OK && (proto.Unmarshal(reply, &r) != nil || r.GetCheckedAt().GetToken() != *call) {
				code = codes.DataLoss
			}
			s.ends <- code
		},
	}
	for _, set := range options {
		set(&config)
	}
	if s.Conn, err = Dial(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func (s *session) expect(t *testing.T, want map[codes.Code]int) {
	t.Helper()
	for s.Flush(); !s.Idle(); s.Flush() {
		time.Sleep(100 * time.Microsecond)
	}
	got := map[codes.Code]int{}
	for len(s.ends) > 0 {
		got[<-s.ends]++
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("the calls ended with %v, want %v", got, want)
	}
}

// This passes the limit on streams, the flow-control window, the frame size and the header table many times over.
func TestEveryCallGetsItsOwnReply(t *testing.T) {
	s := connect(t, 4096)
	for i := range 2000 {
		call := fmt.Sprint(i)
		switch i % 100 {
		case 0:
			call = strings.Repeat(call+" ", 8000)
		case 1:
			call = "refuse"
		}
		s.Start(call, time.Minute+time.Duration(i)*time.Microsecond)
	}
	s.expect(t, map[codes.Code]int{codes.OK: 1980, codes.ResourceExhausted: 20})
}

func TestEachIdempotentCallHasAKeyOfItsOwn(t *testing.T) {
	const calls = 500
	keys := map[string]bool{}
	for range 2 {
		s := connect(t, calls, func(c *Config[string]) {
			c.Idempotent, c.Done = true, func(_ *string, reply []byte, _ codes.Code) {
				var r v1.CheckPermissionResponse
				if proto.Unmarshal(reply, &r) == nil && len(r.GetCheckedAt().GetToken()) == len(rand.Text()) {
					keys[r.GetCheckedAt().GetToken()] = true
				}
			}
		})
		for range calls {
			s.Start("key", time.Minute)
		}
		s.expect(t, nil)
	}
	if len(keys) != 2*calls {
		t.Errorf("%d calls had %d different keys", 2*calls, len(keys))
	}
}

func TestCallsEndWhenTheServerDoesNotAnswer(t *testing.T) {
	s := connect(t, 4)
	s.Start("hang", s.Now()+20*time.Millisecond)
	s.expect(t, map[codes.Code]int{codes.DeadlineExceeded: 1})
	for range 6 {
		s.Start("hang", time.Minute)
	}
	s.Flush()
	s.server.Stop()
	s.expect(t, map[codes.Code]int{codes.DeadlineExceeded: 2, codes.Unavailable: 4})
	s.Start("late", time.Minute)
	s.expect(t, map[codes.Code]int{codes.Unavailable: 1})
	if s.Usable() {
		t.Error("a closed connection says that it is usable")
	}
}

func TestARingKeepsItsRangeAsThatGrowsAndShrinks(t *testing.T) {
	for _, capacity := range []int{1, pageSlots - 1, pageSlots, 3*pageSlots + 7} {
		r, oldest := newRing[uint64](capacity), uint64(0)
		for n := range uint64(20 * pageSlots) {
			if n%2000 == 0 {
				oldest = n
			} else if int(n-oldest) == capacity {
				oldest++
			}
			r.add(n, oldest, n)
			for i := oldest; i <= n; i++ {
				if *r.at(i) != i {
					t.Fatalf("with room for %d, and %d to %d held, %d is %d", capacity, oldest, n, i, *r.at(i))
				}
			}
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x05\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00" + "\x00\x00\x01\x01\x05\x00\x00\x00\x01\x88"))
	f.Add([]byte("\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		ends := 0
		c := &Conn[int]{calls: newRing[pending[int]](1), sent: 1, started: 1}
		c.calls.add(0, 0, pending[int]{live: true})
		c.Done, c.controller = func(*int, []byte, codes.Code) { ends++ }, http2.NewFramer(&c.control, nil)
		if _, _ = newReceiver(c).frames(data); ends > 1 {
			t.Fatal("one call ended twice")
		}
	})
}
