package main

import (
	"context"
	"fmt"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// call is one row of the table.
type call struct {
	method, input string
	// request makes the turn's request, after any untimed setup.
	request   func(context.Context, *server) (proto.Message, error)
	stopAfter int
	// once is set for a call that is too slow to repeat.
	once bool
}

func plain(method, input string, request func(*server) proto.Message) call {
	return call{method: method, input: input, request: func(_ context.Context, s *server) (proto.Message, error) { return request(s), nil }}
}

// calls lists the reads first, so that they all see the same data.
func calls() []call {
	return slices.Concat(checks(), lookups(), reads(), writes(), schemaCalls("6 types", smallSchema), schemaCalls("506 types", largeSchema()))
}

func (s *server) fresh() *v1.Consistency { return wire.AtLeast(s.loaded) }

// nth returns the turn's object from a family of the given size.
func (s *server) nth(kind, family string, size int) *v1.ObjectReference {
	return &v1.ObjectReference{ObjectType: kind, ObjectId: fmt.Sprint(family, s.turn%size)}
}

func (s *server) user(family string, size int) *v1.SubjectReference {
	return &v1.SubjectReference{Object: s.nth("user", family, size)}
}

func checks() []call {
	check := func(s *server, c *v1.Consistency, family string, size int) proto.Message {
		return &v1.CheckPermissionRequest{Consistency: c, Resource: s.nth("doc", "d", docs), Permission: "view", Subject: s.user(family, size)}
	}
	bulk := func(n int) call {
		return plain("CheckBulkPermissions", fmt.Sprint(n, " documents"), func(s *server) proto.Message {
			req := &v1.CheckBulkPermissionsRequest{Consistency: s.fresh()}
			for i := range n {
				r := relationship("doc:d%d#view@user:boss%d", (s.turn*n+i)%docs, s.turn%chains)
				req.Items = append(req.Items, &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject})
			}
			return req
		})
	}
	return []call{
		plain("CheckPermission", "direct", func(s *server) proto.Message { return check(s, s.fresh(), "reader", readers) }),
		plain("CheckPermission", "12 folders up", func(s *server) proto.Message { return check(s, s.fresh(), "boss", chains) }),
		plain("CheckPermission", "fully consistent", func(s *server) proto.Message { return check(s, wire.Latest(), "reader", readers) }),
		plain("CheckPermission", "with a condition", func(s *server) proto.Message {
			r := relationship("doc:floor%d#view@user:visitor", s.turn%chains)
			return &v1.CheckPermissionRequest{
				Consistency: s.fresh(), Resource: r.Resource, Permission: r.Relation, Subject: r.Subject,
				Context: &structpb.Struct{Fields: map[string]*structpb.Value{"floor": structpb.NewNumberValue(3)}},
			}
		}),
		plain("CheckPermission", "the same again", func(s *server) proto.Message {
			r := relationship("doc:d1#view@user:boss1")
			return &v1.CheckPermissionRequest{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject}
		}),
		bulk(10), bulk(1000),
	}
}

func lookups() []call {
	resources := func(input, family string, size int) call {
		return plain("LookupResources", input, func(s *server) proto.Message {
			return &v1.LookupResourcesRequest{Consistency: s.fresh(), ResourceObjectType: "doc", Permission: "view", Subject: s.user(family, size)}
		})
	}
	subjects := func(input, family string, size int) call {
		return plain("LookupSubjects", input, func(s *server) proto.Message {
			return &v1.LookupSubjectsRequest{Consistency: s.fresh(), Resource: s.nth("doc", family, size), Permission: "view", SubjectObjectType: "user"}
		})
	}
	expand := func(input, family string, size int) call {
		return plain("ExpandPermissionTree", input, func(s *server) proto.Message {
			return &v1.ExpandPermissionTreeRequest{Consistency: s.fresh(), Resource: s.nth("group", family, size), Permission: "member"}
		})
	}
	return []call{
		resources("10 results", "reader", readers), resources("100, 12 folders down", "boss", chains), resources("10,000 results", "librarian", librarians),
		subjects("10 results", "team", teams), subjects("10,000 results", "crowd", crowds),
		expand("10 subjects", "team", teams), expand("10,000 subjects", "crowd", crowds),
	}
}

func reads() []call {
	members := func(s *server, family string, size int) *v1.RelationshipFilter {
		return &v1.RelationshipFilter{ResourceType: "group", OptionalResourceId: s.nth("group", family, size).ObjectId}
	}
	return []call{
		plain("ReadRelationships", "10 rows", func(s *server) proto.Message {
			return &v1.ReadRelationshipsRequest{Consistency: s.fresh(), RelationshipFilter: members(s, "team", teams)}
		}),
		plain("ReadRelationships", "10 rows, by subject", func(s *server) proto.Message {
			return &v1.ReadRelationshipsRequest{Consistency: s.fresh(), RelationshipFilter: &v1.RelationshipFilter{
				ResourceType: "doc", OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: s.user("reader", readers).Object.ObjectId},
			}}
		}),
		plain("ReadRelationships", "first 100 of a type", func(s *server) proto.Message {
			return &v1.ReadRelationshipsRequest{Consistency: s.fresh(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 100}
		}),
		plain("ReadRelationships", "10,000 rows", func(s *server) proto.Message {
			return &v1.ReadRelationshipsRequest{Consistency: s.fresh(), RelationshipFilter: members(s, "crowd", crowds)}
		}),
		plain("ExportBulkRelationships", "10 rows", func(s *server) proto.Message {
			return &v1.ExportBulkRelationshipsRequest{Consistency: s.fresh(), OptionalRelationshipFilter: members(s, "team", teams)}
		}),
		plain("ExportBulkRelationships", "60,000 rows", func(s *server) proto.Message {
			return &v1.ExportBulkRelationshipsRequest{Consistency: s.fresh(), OptionalRelationshipFilter: &v1.RelationshipFilter{ResourceType: "group"}}
		}),
	}
}

func touching(n int) call {
	return plain("WriteRelationships", fmt.Sprint("touch ", n), func(s *server) proto.Message {
		return writeRequest(v1.RelationshipUpdate_OPERATION_TOUCH, s.scratch(n))
	})
}

func writes() (all []call) {
	for _, n := range []int{1, 1000} {
		all = append(all,
			touching(n),
			plain("WriteRelationships", fmt.Sprint("create ", n, ", a precondition"), func(s *server) proto.Message {
				req := writeRequest(v1.RelationshipUpdate_OPERATION_CREATE, s.scratch(n))
				req.OptionalPreconditions = []*v1.Precondition{{
					Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "scratch", OptionalResourceId: "loaded"},
				}}
				return req
			}),
			call{method: "DeleteRelationships", input: fmt.Sprint(n, " matching"), request: func(ctx context.Context, s *server) (proto.Message, error) {
				relationships := s.scratch(n)
				_, err := s.touch(ctx, relationships)
				return &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{
					ResourceType: "scratch", OptionalResourceId: relationships[0].Resource.ObjectId,
				}}, err
			}},
			call{method: "Watch", input: fmt.Sprint("catch up on ", n), stopAfter: 1, request: func(ctx context.Context, s *server) (proto.Message, error) {
				relationships := s.scratch(n + 1)
				before, err := s.touch(ctx, relationships[:1])
				if err != nil {
					return nil, err
				}
				_, err = s.touch(ctx, relationships[1:])
				return &v1.WatchRequest{OptionalStartCursor: before}, err
			}},
		)
	}
	for _, n := range []int{10, 25_000} {
		all = append(all, plain("ImportBulkRelationships", fmt.Sprint(n, " rows"), func(s *server) proto.Message {
			return &v1.ImportBulkRelationshipsRequest{Relationships: s.scratch(n)}
		}))
	}
	return all
}

// schemaCalls starts with the write that the others depend on.
func schemaCalls(input, text string) []call {
	withPermission := func(n int) string {
		return fmt.Sprintf("%s\ndefinition extra {\n\tpermission can%d = nil\n}\n", text, n)
	}
	return []call{
		plain("WriteSchema", input, func(s *server) proto.Message { return &v1.WriteSchemaRequest{Schema: withPermission(s.turn)} }),
		plain("ReadSchema", input, func(*server) proto.Message { return &v1.ReadSchemaRequest{} }),
		plain("ReflectSchema", input, func(*server) proto.Message { return &v1.ReflectSchemaRequest{Consistency: wire.Latest()} }),
		plain("DiffSchema", input, func(*server) proto.Message {
			return &v1.DiffSchemaRequest{Consistency: wire.Latest(), ComparisonSchema: withPermission(0)}
		}),
		plain("ComputablePermissions", input, func(*server) proto.Message {
			return &v1.ComputablePermissionsRequest{Consistency: wire.Latest(), DefinitionName: "folder", RelationName: "viewer"}
		}),
		plain("DependentRelations", input, func(*server) proto.Message {
			return &v1.DependentRelationsRequest{Consistency: wire.Latest(), DefinitionName: "doc", PermissionName: "view"}
		}),
	}
}
