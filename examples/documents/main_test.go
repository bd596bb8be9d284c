package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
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
	for _, file := range []string{"app.go", "main.go", "rename.go"} {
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
