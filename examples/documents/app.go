package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
)

const schema = `definition user {}

definition folder {
	relation viewer: user
	permission view = viewer
}

definition document {
	relation parent: folder
	relation viewer: user
	permission view = viewer + parent->view
}`

// deletionRows is how many grants one round of an offboarding removes.
const deletionRows = 1000

// app is the part of a document application that deals with permissions.
type app struct {
	pemba       *client.Client
	permissions v1.PermissionsServiceClient
	// grant is the relation that sharing writes, and former any other that a grant may still be under. See rename.go.
	grant, former string
}

func newApp(c *client.Client) app {
	return app{pemba: c, permissions: v1.NewPermissionsServiceClient(c), grant: "viewer"}
}

func (a app) share(ctx context.Context, document, user string) (client.Token, error) {
	return a.write(ctx, document, user, touch(row("document:"+document, a.grant, "user:"+user)))
}

func (a app) revoke(ctx context.Context, document, user string) (client.Token, error) {
	return a.write(ctx, document, user, remove(row("document:"+document, a.grant, "user:"+user)))
}

// write changes a grant, and removes it from under its former name in the same step.
func (a app) write(ctx context.Context, document, user string, updates ...*v1.RelationshipUpdate) (client.Token, error) {
	if a.former != "" {
		updates = append(updates, remove(row("document:"+document, a.former, "user:"+user)))
	}
	return a.pemba.Write(ctx, &v1.WriteRelationshipsRequest{Updates: updates})
}

// move fails with FAILED_PRECONDITION if someone else has moved the document first.
func (a app) move(ctx context.Context, document, from, to string) (client.Token, error) {
	old := row("document:"+document, "parent", "folder:"+from)
	return a.pemba.Write(ctx, &v1.WriteRelationshipsRequest{
		OptionalPreconditions: []*v1.Precondition{mustExist(old)},
		Updates:               []*v1.RelationshipUpdate{remove(old), touch(row("document:"+document, "parent", "folder:"+to))},
	})
}

func (a app) mayView(ctx context.Context, document, user string, token client.Token) (bool, error) {
	result, err := a.pemba.Check(ctx, client.Check{
		Resource: client.Object{Type: "document", ID: document}, Permission: "view", Subject: client.Object{Type: "user", ID: user},
		Token: token,
	})
	return result.Allowed, err
}

// list returns a page of a user's documents, and the cursor of the next, which is nil after the last.
func (a app) list(ctx context.Context, user string, token client.Token, size uint32, after *v1.Cursor) (documents []string, next *v1.Cursor, _ error) {
	found, err := all(a.permissions.LookupResources(ctx, &v1.LookupResourcesRequest{
		ResourceObjectType: "document", Permission: "view", Subject: subject("user:" + user),
		Consistency: atLeast(token), OptionalLimit: size, OptionalCursor: after,
	}))
	for _, f := range found {
		if f.GetPermissionship() == v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION {
			documents = append(documents, f.GetResourceObjectId())
		}
	}
	if len(found) == int(size) {
		next = found[size-1].GetAfterResultCursor()
	}
	return documents, next, err
}

// filter returns the hits of a search that a user may see, in their order.
func (a app) filter(ctx context.Context, user string, token client.Token, hits []string) ([]string, error) {
	viewable := client.Resources{Type: "document", Permission: "view", Subject: client.Object{Type: "user", ID: user}, Token: token}
	visible, err := a.pemba.Filter(ctx, viewable, hits)
	return visible.IDs, err
}

// offboard removes every grant of a user. It names the relations that grant, since it must leave any ban.
// The job names it, so that it can be run again. In a rename it takes the name that rows are leaving first.
func (a app) offboard(ctx context.Context, job, user string) (token client.Token, _ error) {
	if user == "" {
		return "", errors.New("an empty id would match every user")
	}
	for _, grant := range [][2]string{{"folder", "viewer"}, {"document", a.former}, {"document", a.grant}} {
		for round, partial := 0, grant[1] != ""; partial; round++ {
			keyed := client.WithIdempotencyKey(ctx, fmt.Sprint(job, a.grant, grant, round))
			deleted, err := a.permissions.DeleteRelationships(keyed, &v1.DeleteRelationshipsRequest{
				RelationshipFilter: &v1.RelationshipFilter{
					ResourceType: grant[0], OptionalRelation: grant[1],
					OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: user},
				},
				OptionalLimit: deletionRows, OptionalAllowPartialDeletions: true,
			})
			if err != nil {
				return "", err
			}
			token, partial = client.Token(deleted.GetDeletedAt().GetToken()), deleted.GetDeletionProgress() == v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL
		}
	}
	return token, nil
}

func object(name string) *v1.ObjectReference {
	objectType, id, _ := strings.Cut(name, ":")
	return &v1.ObjectReference{ObjectType: objectType, ObjectId: id}
}

func subject(name string) *v1.SubjectReference { return &v1.SubjectReference{Object: object(name)} }

func row(resource, relation, subjectName string) *v1.Relationship {
	return &v1.Relationship{Resource: object(resource), Relation: relation, Subject: subject(subjectName)}
}

func touch(r *v1.Relationship) *v1.RelationshipUpdate {
	return &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: r}
}

func remove(r *v1.Relationship) *v1.RelationshipUpdate {
	return &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_DELETE, Relationship: r}
}

func mustExist(r *v1.Relationship) *v1.Precondition {
	who := r.GetSubject()
	return &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{
		ResourceType: r.GetResource().GetObjectType(), OptionalResourceId: r.GetResource().GetObjectId(), OptionalRelation: r.GetRelation(),
		OptionalSubjectFilter: &v1.SubjectFilter{
			SubjectType: who.GetObject().GetObjectType(), OptionalSubjectId: who.GetObject().GetObjectId(),
			OptionalRelation: &v1.SubjectFilter_RelationFilter{Relation: who.GetOptionalRelation()},
		},
	}}
}

func atLeast(token client.Token) *v1.Consistency {
	if token == "" {
		return nil
	}
	return &v1.Consistency{Requirement: &v1.Consistency_AtLeastAsFresh{AtLeastAsFresh: &v1.ZedToken{Token: string(token)}}}
}

// all returns every message of a stream, or none.
func all[T any](stream grpc.ServerStreamingClient[T], err error) (messages []*T, _ error) {
	for err == nil {
		var message *T
		if message, err = stream.Recv(); err == nil {
			messages = append(messages, message)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return messages, nil
}
