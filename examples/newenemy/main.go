// Command newenemy shows how a token keeps someone who has lost access from seeing what is written afterwards.
//
//	pemba local --key secret
//	go run ./examples/newenemy --key secret
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
)

const schema = "definition user {}\n\ndefinition doc {\n\trelation viewer: user\n}"

// document is a row of the application's own database.
type document struct {
	id, text string
	// token is at least as new as every change of permissions that was made before the text was saved.
	token client.Token
}

// save stores new text, if the user may touch the document, together with the token of a fully consistent check.
func save(ctx context.Context, c *client.Client, doc *document, user, text string) error {
	check := viewer(doc, user)
	check.FullyConsistent = true
	result, err := c.Check(ctx, check)
	if err != nil {
		return err
	}
	if !result.Allowed {
		return fmt.Errorf("%s may not change %s", user, doc.id)
	}
	doc.text, doc.token = text, result.Token
	return nil
}

// read judges the user by permissions that are no older than the text.
func read(ctx context.Context, c *client.Client, doc *document, user string) (string, error) {
	check := viewer(doc, user)
	check.Token = doc.token
	if result, err := c.Check(ctx, check); !result.Allowed {
		return "access denied", err
	}
	return doc.text, nil
}

func viewer(doc *document, user string) client.Check {
	return client.Check{Resource: client.Object{Type: "doc", ID: doc.id}, Permission: "viewer", Subject: client.Object{Type: "user", ID: user}}
}

func setViewer(ctx context.Context, c *client.Client, operation v1.RelationshipUpdate_Operation, doc *document, user string) error {
	_, err := c.Write(ctx, &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{{
		Operation: operation,
		Relationship: &v1.Relationship{
			Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: doc.id}, Relation: "viewer",
			Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: user}},
		},
	}}})
	return err
}

// run tells the story, with Ana's application server in one region and Bob's in another.
func run(ctx context.Context, out io.Writer, anas, bobs *client.Client) error {
	doc := &document{id: "new-enemy-example"}
	show := func(user string) func() error {
		return func() error {
			text, err := read(ctx, bobs, doc, user)
			if err == nil {
				fmt.Fprintf(out, "%s reads: %s\n", user, text)
			}
			return err
		}
	}
	for _, step := range []func() error{
		func() error { return installSchema(ctx, anas) },
		func() error { return setViewer(ctx, anas, v1.RelationshipUpdate_OPERATION_TOUCH, doc, "ana") },
		func() error { return setViewer(ctx, anas, v1.RelationshipUpdate_OPERATION_TOUCH, doc, "bob") },
		func() error { return save(ctx, anas, doc, "ana", "the menu for lunch") },
		show("bob"),
		func() error { return setViewer(ctx, anas, v1.RelationshipUpdate_OPERATION_DELETE, doc, "bob") },
		func() error { return save(ctx, anas, doc, "ana", "the plan for Bob's surprise party") },
		show("bob"),
		show("ana"),
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// installSchema never replaces a schema that is already there.
func installSchema(ctx context.Context, c *client.Client) error {
	schemas := v1.NewSchemaServiceClient(c)
	present, err := schemas.ReadSchema(ctx, &v1.ReadSchemaRequest{})
	if status.Code(err) == codes.NotFound {
		_, err = schemas.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: schema})
	} else if err == nil && !strings.Contains(present.GetSchemaText(), "definition doc") {
		err = errors.New("the cluster has a schema without doc#viewer: use an empty cluster")
	}
	return err
}

func main() {
	ana := flag.String("ana", "127.0.0.1:25000", "a node near Ana")
	bob := flag.String("bob", "127.0.0.1:25009", "a node near Bob")
	key := flag.String("key", os.Getenv("PEMBA_KEY"), "the client key")
	flag.Parse()
	var clients []*client.Client
	for _, endpoint := range []string{*ana, *bob} {
		c, err := client.New(client.Config{Endpoints: []string{endpoint}, Key: *key})
		if err != nil {
			log.Fatal(err)
		}
		clients = append(clients, c)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	err := run(ctx, os.Stdout, clients[0], clients[1])
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}
