// Package library keeps documents in PostgreSQL, and who may see them in Pemba.
//
// Shares, groups and the tree of folders are only in Pemba. A document's folder is the one fact that both stores have.
// PostgreSQL decides it, and an outbox carries each change to Pemba (outbox.go). Lists join the two by a cover (list.go).
package library

import (
	"context"
	_ "embed"
	"errors"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/jackc/pgx/v5/pgxpool"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
)

var (
	//go:embed schema.zed
	permissions string
	//go:embed schema.sql
	tables string
)

// Library is the application's two stores. Any number of servers may each have one.
type Library struct {
	DB    *pgxpool.Pool
	Pemba *client.Client
}

// SetUp gives two empty stores their schemas.
func (l Library) SetUp(ctx context.Context) error {
	schemas := v1.NewSchemaServiceClient(l.Pemba)
	if _, err := schemas.ReadSchema(ctx, &v1.ReadSchemaRequest{}); err == nil {
		return errors.New("the cluster has a schema already: use an empty one")
	} else if status.Code(err) != codes.NotFound {
		return err
	}
	if _, err := l.DB.Exec(ctx, tables); err != nil {
		return err
	}
	_, err := schemas.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: permissions})
	return err
}

// Create adds a document. Like Move and Delete, it changes who may see it at the next Deliver.
func (l Library) Create(ctx context.Context, id, folder, title string) error {
	_, err := l.DB.Exec(ctx, "INSERT INTO documents (id, folder, title) VALUES ($1, $2, $3)", id, folder, title)
	return err
}

// Move puts a document in another folder.
func (l Library) Move(ctx context.Context, id, folder string) error {
	_, err := l.DB.Exec(ctx, "UPDATE documents SET folder = $2 WHERE id = $1", id, folder)
	return err
}

// Delete removes a document with its shares. Its id must not be used again.
func (l Library) Delete(ctx context.Context, id string) error {
	_, err := l.DB.Exec(ctx, "DELETE FROM documents WHERE id = $1", id)
	return err
}

// Write changes shares, bans, groups or the tree of folders. PostgreSQL has none of those, so they need no outbox.
func (l Library) Write(ctx context.Context, updates ...*v1.RelationshipUpdate) (client.Token, error) {
	return l.Pemba.Write(ctx, &v1.WriteRelationshipsRequest{Updates: updates})
}

// Add sets a relationship, such as ("folder:team", "viewer", "group:eng#member").
func Add(resource, relation, subject string) *v1.RelationshipUpdate {
	subject, subjectRelation, _ := strings.Cut(subject, "#")
	return &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: &v1.Relationship{
		Resource: object(resource), Relation: relation, Subject: &v1.SubjectReference{Object: object(subject), OptionalRelation: subjectRelation},
	}}
}

// Remove undoes an Add.
func Remove(resource, relation, subject string) *v1.RelationshipUpdate {
	update := Add(resource, relation, subject)
	update.Operation = v1.RelationshipUpdate_OPERATION_DELETE
	return update
}

func object(name string) *v1.ObjectReference {
	objectType, id, _ := strings.Cut(name, ":")
	return &v1.ObjectReference{ObjectType: objectType, ObjectId: id}
}
