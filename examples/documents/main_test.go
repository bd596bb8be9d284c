package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connect(t *testing.T, p *testcluster.Process, options ...grpc.DialOption) *client.Client {
	c := must(client.New(client.Config{Endpoints: []string{p.API}, Key: testcluster.Key, DialOptions: options}))
	t.Cleanup(c.Close)
	return c
}

func TestTheGuideShowsThisProgramAndItsOutput(t *testing.T) {
	var out strings.Builder
	if err := run(t.Context(), &out, connect(t, testcluster.Start(t, testcluster.Options{Regions: 3, Loopback: true}).Nodes[0])); err != nil {
		t.Fatal(err)
	}
	guide := string(must(os.ReadFile("../../docs/guide.md")))
	if !strings.Contains(guide, "--key secret\n"+out.String()+"```") || !strings.Contains(guide, schema) {
		t.Errorf("the guide lacks the schema, or this output:\n%s", out.String())
	}
	var source string
	for _, file := range []string{"app.go", "main.go", "rename.go", "../postgres/library/list.go", "../postgres/library/outbox.go"} {
		source += strings.Join(strings.Fields(string(must(os.ReadFile(file)))), " ")
	}
	for _, block := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		if !strings.Contains(source, strings.Join(strings.Fields(block[1]), " ")) {
			t.Errorf("the program lacks:\n%s", block[1])
		}
	}
}

func TestARenameLosesNoRevocation(t *testing.T) {
	p, ctx := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0], t.Context()
	server := newApp(connect(t, p))
	must(server.setUp(ctx))
	const users = 6
	for i := range users {
		must(server.share(ctx, "plan", fmt.Sprint(i)))
	}
	revoked := 0
	revokeOne := func(by app) {
		must(by.revoke(ctx, "plan", fmt.Sprint(revoked)))
		revoked++
	}
	afterTheRead := sync.OnceFunc(func() { revokeOne(server) })
	race := grpc.WithUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if strings.HasSuffix(method, "WriteRelationships") {
			afterTheRead()
		}
		return invoke(ctx, method, req, reply, conn, options...)
	})
	token := must(newApp(connect(t, p, race)).rename(ctx, func(next app) {
		// While a release spreads, one server may share and another, still on the last, revoke.
		next.pemba = server.pemba
		must(next.share(ctx, "plan", fmt.Sprint(revoked)))
		revokeOne(server)
		server = next
	}))
	for i := range users {
		if allowed := must(server.mayView(ctx, "plan", fmt.Sprint(i), token)); allowed != (i >= revoked) || revoked != 4 {
			t.Errorf("after %d revocations, user %d is allowed: %v", revoked, i, allowed)
		}
	}
}

func TestOffboardingRemovesOneUsersGrantsAndNothingElse(t *testing.T) {
	p := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admin, server := p.Client(), newApp(connect(t, p))
	admin.MustWriteSchema(strings.Replace(schema, "relation parent: folder", "relation parent: folder\nrelation banned: user", 1))
	kept := []string{"document:plan#banned@user:ana", "document:plan#viewer@user:bob"}
	admin.MustWrite(testcluster.Touch(kept...))
	for i := range 3 {
		var rows []string
		for j := range deletionRows - 1 {
			rows = append(rows, fmt.Sprintf("document:%d-%d#viewer@user:ana", i, j))
		}
		admin.MustWrite(testcluster.Touch(rows...))
	}
	if _, err := server.offboard(ctx, "job-1", ""); err == nil {
		t.Error("an empty id was taken for a user")
	}
	token := must(server.offboard(client.WithIdempotencyKey(ctx, "job-2"), "job-2", "ana"))
	if left, _, err := server.list(ctx, "ana", token, 10, nil); len(left) > 0 || err != nil {
		t.Errorf("ana still sees %q (%v)", left, err)
	}
	must(server.share(ctx, "menu", "ana"))
	must(server.offboard(ctx, "job-2", "ana")) // The queue runs it again, after she has come back.
	for _, row := range append(kept, "document:menu#viewer@user:ana") {
		if !admin.MustAllow(wire.Latest(), row) {
			t.Errorf("%s is gone", row)
		}
	}
}

func TestAnOffboardingThatIsRunAgainAfterARenameFindsTheMovedGrant(t *testing.T) {
	p, ctx := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0], t.Context()
	server := newApp(connect(t, p))
	must(server.setUp(ctx))
	must(server.share(ctx, "plan", "ana"))
	dies := grpc.WithUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if deletion, ok := req.(*v1.DeleteRelationshipsRequest); ok {
			if filter := deletion.GetRelationshipFilter(); filter.GetResourceType() == "document" && filter.GetOptionalRelation() == "viewer" {
				return errors.New("the job died")
			}
		}
		return invoke(ctx, method, req, reply, conn, options...)
	})
	must(server.rename(ctx, func(next app) {
		if server = next; next.former == "reader" {
			job := newApp(connect(t, p, dies))
			job.grant, job.former = next.grant, next.former
			if _, err := job.offboard(ctx, "job", "ana"); err == nil {
				t.Error("the job did not die")
			}
		}
	}))
	must(server.offboard(ctx, "job", "ana"))
	if p.Client().MustAllow(wire.Latest(), "document:plan#view@user:ana") {
		t.Error("ana kept her grant")
	}
}

// The table's second step is followed as it is printed.
func TestAServerAtTheSecondStepOfARenameCanShortenAGrant(t *testing.T) {
	step := regexp.MustCompile(`(?m)^\| 2 \|([^|]*)`).FindStringSubmatch(string(must(os.ReadFile("../../docs/guide.md"))))[1]
	c := testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
	c.MustWriteSchema(`use expiration
		definition user {}
		definition document { relation viewer: user with expiration
			relation reader: user
			permission view = viewer + reader }`)
	c.MustWrite(testcluster.Touch("document:plan#reader@user:ana"))
	shortened := testcluster.Touch("document:plan#viewer@user:ana[expiration:2001-01-01T00:00:00Z]")
	if strings.Contains(step, "shares") {
		shortened = append(shortened, testcluster.Delete("document:plan#reader@user:ana")...)
	}
	if c.MustAllow(wire.AtLeast(c.MustWrite(shortened)), "document:plan#view@user:ana") {
		t.Errorf("the grant outlasts its expiry, after%s", step)
	}
}

func TestTheSearchKeyOfTheManualHearsOfAUserLeavingAGroup(t *testing.T) {
	line := regexp.MustCompile(`(?m)^search +\S+`).FindString(string(must(os.ReadFile("../../docs/keys.md"))))
	file := filepath.Join(t.TempDir(), "keys")
	must(0, os.WriteFile(file, []byte(line+" secret\n"), 0o600))
	keys := must(auth.NewKeyring(testcluster.Key, file))
	p := testcluster.Start(t, testcluster.Options{Loopback: true, Configure: func(c *node.Config) { c.Keys = keys }}).Nodes[0]
	admin := p.Client()
	start := admin.MustWriteSchema(schema + "\ndefinition group { relation member: user }")
	admin.MustWrite(testcluster.Delete("group:eng#member@user:ana"))
	watch := must(testcluster.Connect(t, p.API, "secret").Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: start}))
	if heard, err := watch.Recv(); len(heard.GetUpdates()) != 1 {
		t.Errorf("%q heard %v (%v)", line, heard, err)
	}
}
