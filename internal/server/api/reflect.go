package api

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/schema/describe"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// chargedSnapshot returns a snapshot once the call has the memory for some work on its schema.
func (s *schemaService) chargedSnapshot(ctx context.Context, at *v1.Consistency, workBytes func(*schema.Schema) int) (*replica.Snapshot, error) {
	snap, err := s.snapshot(ctx, at)
	if err != nil {
		return nil, err
	}
	return snap, budget.Payer(ctx)(workBytes(snap.Schema))
}

// ReflectSchema returns the definitions and caveats that match any of the filters.
func (s *schemaService) ReflectSchema(ctx context.Context, req *v1.ReflectSchemaRequest) (*v1.ReflectSchemaResponse, error) {
	snap, err := s.chargedSnapshot(ctx, req.GetConsistency(), (*schema.Schema).DescriptionBytes)
	if err != nil {
		return nil, err
	}
	definitions, caveats, err := describe.Schema(snap.Schema, req.GetOptionalFilters())
	if err != nil {
		return nil, err
	}
	return &v1.ReflectSchemaResponse{Definitions: definitions, Caveats: caveats, ReadAt: s.token(snap.Revision)}, nil
}

// DiffSchema returns what would change if the given schema were written.
func (s *schemaService) DiffSchema(ctx context.Context, req *v1.DiffSchemaRequest) (*v1.DiffSchemaResponse, error) {
	next, err := schema.CompileInTurns(ctx, req.GetComparisonSchema(), s.turns.diffs, budget.Payer(ctx))
	if err != nil {
		return nil, err
	}
	snap, err := s.chargedSnapshot(ctx, req.GetConsistency(), (*schema.Schema).DescriptionBytes)
	if err != nil {
		return nil, err
	}
	diffs := describe.Diff(snap.Schema, next)
	if err := describe.CheckSize(diffs); err != nil {
		return nil, err
	}
	return &v1.DiffSchemaResponse{Diffs: diffs, ReadAt: s.token(snap.Revision)}, nil
}

// ComputablePermissions returns the permissions and relations that depend on a relation.
func (s *schemaService) ComputablePermissions(ctx context.Context, req *v1.ComputablePermissionsRequest) (*v1.ComputablePermissionsResponse, error) {
	snap, err := s.chargedSnapshot(ctx, req.GetConsistency(), (*schema.Schema).GraphBytes)
	if err != nil {
		return nil, err
	}
	member := schema.Member{Type: req.GetDefinitionName(), Name: req.GetRelationName()}
	permissions, err := describe.Dependents(snap.Schema, member, req.GetOptionalDefinitionNameFilter())
	if err != nil {
		return nil, err
	}
	return &v1.ComputablePermissionsResponse{Permissions: permissions, ReadAt: s.token(snap.Revision)}, nil
}

// DependentRelations returns the relations and permissions that a permission depends on.
func (s *schemaService) DependentRelations(ctx context.Context, req *v1.DependentRelationsRequest) (*v1.DependentRelationsResponse, error) {
	snap, err := s.chargedSnapshot(ctx, req.GetConsistency(), (*schema.Schema).GraphBytes)
	if err != nil {
		return nil, err
	}
	relations, err := describe.Dependencies(snap.Schema, schema.Member{Type: req.GetDefinitionName(), Name: req.GetPermissionName()})
	if err != nil {
		return nil, err
	}
	return &v1.DependentRelationsResponse{Relations: relations, ReadAt: s.token(snap.Revision)}, nil
}
