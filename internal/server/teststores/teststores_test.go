package teststores

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pemba "quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const docs = "definition user {}\ndefinition doc { relation viewer: user }"

func touch(text string) []*v1.RelationshipUpdate {
	return must.Get(wire.Updates([]tuple.Update{{Tuple: tuple.MustParse(text)}}))
}

func seeded(relationship string) Config {
	return Config{Schema: docs, Relationships: touch(relationship), DropAfter: time.Minute, Address: "stores", Logger: slog.New(slog.DiscardHandler)}
}

// client calls one port.
type client struct {
	v1.PermissionsServiceClient
	t      *testing.T
	web    *http.Client
	dialer grpc.DialOption
}

func connect(t *testing.T, s *Stores, readOnly bool) client {
	network, port := mesh.NewMemory().Host(""), s.Port(readOnly, nil)
	listener := must.Get(network.Listen("port"))
	go func() { _ = port.Serve(listener) }()
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return network.Dial(ctx, "port") }
	conn := must.Get(grpc.NewClient("passthrough:///port", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dial)))
	t.Cleanup(func() {
		conn.Close()
		port.Stop(t.Context())
	})
	web := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, "") }}
	return client{v1.NewPermissionsServiceClient(conn), t, &http.Client{Transport: web}, grpc.WithContextDialer(dial)}
}

func (c client) as(token string) context.Context {
	if token == "" {
		return c.t.Context()
	}
	return metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+token)
}

func (c client) share(token, user string) (*v1.WriteRelationshipsResponse, error) {
	return c.WriteRelationships(c.as(token), &v1.WriteRelationshipsRequest{Updates: touch("doc:plan#viewer@user:" + user)})
}

func (c client) expectViewers(token string, at *v1.Consistency, want string) {
	c.t.Helper()
	stream := must.Get(c.LookupSubjects(c.as(token), &v1.LookupSubjectsRequest{
		Consistency: at, Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "plan"}, Permission: "viewer", SubjectObjectType: "user",
	}))
	var viewers []string
	found, err := stream.Recv()
	for ; err == nil; found, err = stream.Recv() {
		viewers = append(viewers, found.GetSubject().GetSubjectObjectId())
	}
	if got := strings.Join(viewers, " "); got != want || !errors.Is(err, io.EOF) {
		c.t.Errorf("the token %q sees %q and %v, want %q", token, got, err, want)
	}
}

func simulate(t *testing.T, test func(*testing.T, *Stores, client)) {
	synctest.Test(t, func(t *testing.T) {
		s := must.Get(New(seeded("doc:plan#viewer@user:ana")))
		t.Cleanup(s.Close)
		test(t, s, connect(t, s, false))
	})
}

func TestEachTokenHasOneSeededStoreOnEveryPort(t *testing.T) {
	simulate(t, func(t *testing.T, s *Stores, c client) {
		must.Get(c.share("first", "bo"))
		must.Get(c.share("", "cy"))
		reader := connect(t, s, true)
		if _, err := reader.share("first", "di"); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a write on the read-only port: %v", err)
		}
		reader.expectViewers("first", wire.Latest(), "ana bo")
		c.expectViewers("", wire.Latest(), "ana cy")

		for token, want := range map[string]bool{"first": true, "second": false} {
			request := must.Get(http.NewRequest(http.MethodPost, "http://port/v1/relationships/read",
				strings.NewReader(`{"consistency": {"fullyConsistent": true}, "relationshipFilter": {"resourceType": "doc"}}`)))
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := c.web.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			body := string(must.Get(io.ReadAll(response.Body)))
			response.Body.Close()
			if !strings.Contains(body, `"ana"`) || strings.Contains(body, `"bo"`) != want {
				t.Errorf("over HTTP the token %q reads %s", token, body)
			}
		}
	})
}

func TestTheGoClientChecksOnItsStream(t *testing.T) {
	simulate(t, func(t *testing.T, _ *Stores, c client) {
		written := must.Get(c.share("first", "bo")).GetWrittenAt()
		own := must.Get(pemba.New(pemba.Config{Endpoints: []string{"127.0.0.1:1"}, Key: "first", DialOptions: []grpc.DialOption{c.dialer}}))
		defer own.Close()
		result, err := own.Check(t.Context(), pemba.Check{
			Resource: pemba.Object{Type: "doc", ID: "plan"}, Permission: "viewer", Subject: pemba.Object{Type: "user", ID: "bo"}, Token: pemba.Token(written.GetToken()),
		})
		if err != nil || !result.Allowed {
			t.Errorf("got %v and %v", result, err)
		}
	})
}

func TestAnIdleStoreStopsItsNodeAndKeepsItsDataUntilItIsDropped(t *testing.T) {
	simulate(t, func(t *testing.T, s *Stores, c client) {
		written := must.Get(c.share("idle", "bo")).GetWrittenAt()
		busy := must.Get(s.acquire("Bearer busy"))
		must.Get(c.share("busy", "cy"))
		idle := must.Get(s.acquire("Bearer idle"))
		first := idle.node
		s.release(idle)

		time.Sleep(2 * stopAfter)
		select {
		case <-first.Done():
		default:
			t.Error("the idle store's node is still running")
		}
		c.expectViewers("idle", wire.AtLeast(written), "ana bo")

		time.Sleep(s.config.DropAfter + stopAfter)
		c.expectViewers("idle", wire.Latest(), "ana")
		c.expectViewers("busy", wire.Latest(), "ana cy")
		s.release(busy)
	})
}

func TestSeedsThatANodeRefusesFailTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := New(seeded("doc:plan#owner@user:ana")); err == nil || !strings.Contains(err.Error(), "owner") {
			t.Errorf("a relationship that the schema lacks: %v", err)
		}
	})
}

func TestAStoresFirstCheckSeesItsSeedWithoutAToken(t *testing.T) {
	simulate(t, func(t *testing.T, _ *Stores, c client) {
		request := &v1.CheckPermissionRequest{
			Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "plan"}, Permission: "viewer",
			Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "ana"}},
		}
		var checking sync.WaitGroup
		for i := range 40 {
			checking.Go(func() {
				if answer, err := c.CheckPermission(c.as(fmt.Sprint(i)), request); answer.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
					t.Errorf("store %d answers %v, %v", i, answer, err)
				}
			})
		}
		checking.Wait()
	})
}

func TestASeedMayBeLargerThanOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := seeded("doc:plan#viewer@user:ana")
		c.Schema = `caveat padded(pad string) { pad != "" }` + "\n" + strings.Replace(docs, ": user", ": user | user with padded", 1)
		for i := range 750 {
			c.Relationships = append(c.Relationships, touch(fmt.Sprintf(`doc:%d#viewer@user:bo[padded:{"pad":"%s"}]`, i, strings.Repeat("x", 24_000)))...)
		}
		c.Relationships = append(c.Relationships, touch("doc:plan#viewer@user:cy")...)
		s := must.Get(New(c))
		t.Cleanup(s.Close)
		connect(t, s, false).expectViewers("a", nil, "ana cy")
	})
}
