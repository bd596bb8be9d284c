// Command documents takes a small document application through what docs/guide.md describes.
//
//	pemba serve --data guide-data --key secret
//	go run ./examples/documents --key secret
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
)

// story stops at its first error. Its token is the newest that it has, as a user's session would hold.
type story struct {
	app
	out   io.Writer
	token client.Token
	err   error
}

func (s *story) step(name string, do func() (client.Token, error), show func() (any, error)) {
	if s.err != nil {
		return
	}
	var token client.Token
	var shown any
	if token, s.err = do(); s.err == nil {
		s.token = client.Newer(s.token, token)
		shown, s.err = show()
	}
	if s.err != nil {
		s.err = fmt.Errorf("%s: %w", name, s.err)
		return
	}
	fmt.Fprintf(s.out, "%s: %v\n", name, shown)
}

func run(ctx context.Context, out io.Writer, c *client.Client) error {
	s := &story{app: newApp(c), out: out}
	anaMayView := func(document string) func() (any, error) {
		return func() (any, error) { return s.mayView(ctx, document, "ana", s.token) }
	}
	listOf := func(user string) func() (any, error) {
		return func() (any, error) { return s.listAll(ctx, user) }
	}
	nothing := func() (client.Token, error) { return "", nil }
	job := client.WithIdempotencyKey(ctx, rand.Text())
	sharePlan := func() (client.Token, error) { return s.share(job, "plan", "ana") }

	s.step("at first, ana sees", func() (client.Token, error) { return s.setUp(ctx) }, listOf("ana"))
	s.step("shared, so she may view the plan", sharePlan, anaMayView("plan"))
	s.step("revoked", func() (client.Token, error) { return s.revoke(ctx, "plan", "ana") }, anaMayView("plan"))
	s.step("the share is retried", sharePlan, anaMayView("plan"))
	s.step("the budget is moved to her folder", func() (client.Token, error) { return s.move(ctx, "budget", "private", "team") }, listOf("ana"))
	s.step("her search finds", nothing, func() (any, error) { return s.filter(ctx, "ana", s.token, []string{"notes", "plan", "budget"}) })
	s.step("ana is offboarded", func() (client.Token, error) { return s.offboard(ctx, rand.Text(), "ana") }, listOf("ana"))
	s.step("viewer is renamed, and bob still sees", func() (client.Token, error) { return s.rename(ctx, func(next app) { s.app = next }) }, listOf("bob"))
	return s.err
}

// setUp never replaces a schema that is already there.
func (a app) setUp(ctx context.Context) (client.Token, error) {
	if _, err := v1.NewSchemaServiceClient(a.pemba).ReadSchema(ctx, &v1.ReadSchemaRequest{}); err == nil {
		return "", errors.New("the cluster has a schema already: use an empty one")
	} else if status.Code(err) != codes.NotFound {
		return "", err
	}
	if _, err := a.writeSchema(ctx, schema); err != nil {
		return "", err
	}
	return a.pemba.Write(ctx, &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{
		touch(row("folder:team", "viewer", "user:ana")), touch(row("document:notes", "parent", "folder:team")),
		touch(row("document:menu", "viewer", "user:ana")), touch(row("document:plan", "viewer", "user:bob")),
		touch(row("document:budget", "parent", "folder:private")),
	}})
}

func (s *story) listAll(ctx context.Context, user string) (documents []string, _ error) {
	for cursor := (*v1.Cursor)(nil); ; {
		page, next, err := s.list(ctx, user, s.token, 2, cursor)
		if documents, cursor = append(documents, page...), next; next == nil {
			slices.Sort(documents)
			return documents, err
		}
	}
}

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:50051", "any node")
	key := flag.String("key", os.Getenv("PEMBA_KEY"), "the client key")
	flag.Parse()
	c, err := client.New(client.Config{Endpoints: []string{*endpoint}, Key: *key})
	if err == nil {
		err = run(context.Background(), os.Stdout, c)
	}
	if err != nil {
		log.Fatal(err)
	}
}
