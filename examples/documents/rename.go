package main

import (
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/client"
)

// The schema while document#viewer is renamed to reader, and afterwards.
var (
	bothNames = withGrants("relation viewer: user\n\trelation reader: user\n\tpermission view = viewer + reader")
	newName   = withGrants("relation reader: user\n\tpermission view = reader")
)

func withGrants(declarations string) string {
	return strings.Replace(schema, "relation viewer: user\n\tpermission view = viewer +", declarations+" +", 1)
}

// rename takes the steps in order. Each deployment must have reached all of the application's servers before the next step.
func (a app) rename(ctx context.Context, deploy func(app)) (client.Token, error) {
	release := func(grant, former string) {
		a.grant, a.former = grant, former
		deploy(a)
	}
	if _, err := a.writeSchema(ctx, bothNames); err != nil {
		return "", err
	}
	release("viewer", "reader")
	release("reader", "viewer")
	if err := a.moveGrants(ctx); err != nil {
		return "", err
	}
	release("reader", "")
	return a.writeSchema(ctx, newName)
}

// moveGrants puts each grant under its new name, unless it has been revoked since it was read.
func (a app) moveGrants(ctx context.Context) error {
	for {
		page, err := all(a.permissions.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "document", OptionalRelation: a.former}, OptionalLimit: 100,
			Consistency: &v1.Consistency{Requirement: &v1.Consistency_FullyConsistent{FullyConsistent: true}},
		}))
		if len(page) == 0 {
			return err
		}
		var request v1.WriteRelationshipsRequest
		for _, found := range page {
			old, renamed := found.GetRelationship(), proto.CloneOf(found.GetRelationship())
			renamed.Relation = a.grant
			request.OptionalPreconditions = append(request.OptionalPreconditions, mustExist(old))
			request.Updates = append(request.Updates, remove(old), touch(renamed))
		}
		if _, err := a.pemba.Write(ctx, &request); err != nil && status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
}

func (a app) writeSchema(ctx context.Context, text string) (client.Token, error) {
	written, err := v1.NewSchemaServiceClient(a.pemba).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
	return client.Token(written.GetWrittenAt().GetToken()), err
}
