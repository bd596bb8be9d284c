package api

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/schema/describe"
)

// ReflectSchema returns the definitions and caveats that match any of the filters.
func (s *Server) ReflectSchema(ctx context.Context, req *v1.ReflectSchemaRequest) (*v1.ReflectSchemaResponse, error) {
	snap, err := s.snapshot(ctx, req.GetConsistency())
	if err == nil && snap.Schema != nil {
		err = chargeSchema(ctx, snap.Schema.Text)
	}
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
func (s *Server) DiffSchema(ctx context.Context, req *v1.DiffSchemaRequest) (*v1.DiffSchemaResponse, error) {
	if err := chargeSchema(ctx, req.GetComparisonSchema()); err != nil {
		return nil, err
	}
	next, err := schema.CompileInTurns(ctx, req.GetComparisonSchema(), s.turns.diffs)
	if err != nil {
		return nil, err
	}
	snap, err := s.snapshot(ctx, req.GetConsistency())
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
func (s *Server) ComputablePermissions(ctx context.Context, req *v1.ComputablePermissionsRequest) (*v1.ComputablePermissionsResponse, error) {
	snap, err := s.snapshot(ctx, req.GetConsistency())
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
func (s *Server) DependentRelations(ctx context.Context, req *v1.DependentRelationsRequest) (*v1.DependentRelationsResponse, error) {
	snap, err := s.snapshot(ctx, req.GetConsistency())
	if err != nil {
		return nil, err
	}
	relations, err := describe.Dependencies(snap.Schema, schema.Member{Type: req.GetDefinitionName(), Name: req.GetPermissionName()})
	if err != nil {
		return nil, err
	}
	return &v1.DependentRelationsResponse{Relations: relations, ReadAt: s.token(snap.Revision)}, nil
}
