package main

import (
	"context"
	"fmt"
	"iter"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const smallSchema = `
definition user {}

definition group {
	relation member: user | group#member
}

definition folder {
	relation parent: folder
	relation viewer: user | group#member
	permission view = viewer + parent->view
}

caveat on_floor(floor int, wanted int) {
	floor == wanted
}

definition doc {
	relation parent: folder
	relation viewer: user | user with on_floor | group#member
	relation banned: user
	permission view = (viewer + parent->view) - banned
}

definition scratch {
	relation holder: user
}
`

// largeSchema is smallSchema and 500 more types.
func largeSchema() string {
	var text strings.Builder
	text.WriteString(smallSchema)
	for i := range 500 {
		fmt.Fprintf(&text, "definition kind%d {\n\trelation parent: folder\n\trelation owner: user | group#member\n\tpermission view = owner + parent->view\n}\n", i)
	}
	return text.String()
}

const (
	docs = 100_000
	// Each of the chains is this many folders deep, and has one viewer at its top.
	chains, chainDepth = 1000, 12
	// Each team has ten members and a document; each crowd has ten thousand, and a document.
	teams, crowds = 1000, 5
	// Each reader sees ten documents, and each librarian ten thousand.
	readers, librarians = docs / 10, docs / 10_000
)

// dataSet returns 376,005 relationships.
func dataSet() []*v1.Relationship {
	var all []*v1.Relationship
	add := func(format string, args ...any) { all = append(all, relationship(format, args...)) }
	for d := range docs {
		add("doc:d%d#viewer@user:reader%d", d, d%readers)
		add("doc:d%d#viewer@user:librarian%d", d, d%librarians)
		add("doc:d%d#parent@folder:c%d_%d", d, d%chains, chainDepth-1)
	}
	for c := range chains {
		add("folder:c%d_0#viewer@user:boss%d", c, c)
		for level := 1; level < chainDepth; level++ {
			add("folder:c%d_%d#parent@folder:c%d_%d", c, level, c, level-1)
		}
		add(`doc:floor%d#viewer@user:visitor[on_floor:{"wanted":3}]`, c)
	}
	for name, size := range map[string]struct{ groups, members int }{"team": {teams, 10}, "crowd": {crowds, 10_000}} {
		for g := range size.groups {
			add("doc:%s%d#viewer@group:%s%d#member", name, g, name, g)
			for m := range size.members {
				add("group:%s%d#member@user:%s%d_%d", name, g, name, g, m)
			}
		}
	}
	return all
}

func load(ctx context.Context, s *server, data iter.Seq[*v1.Relationship]) error {
	if _, err := s.do(ctx, "WriteSchema", &v1.WriteSchemaRequest{Schema: smallSchema}); err != nil {
		return err
	}
	for batch := range batchesOf(data, 25_000) {
		if _, err := s.do(ctx, "ImportBulkRelationships", &v1.ImportBulkRelationshipsRequest{Relationships: batch}); err != nil {
			return err
		}
	}
	var err error
	s.loaded, err = s.touch(ctx, []*v1.Relationship{relationship("scratch:loaded#holder@user:any")})
	return err
}

func batchesOf[T any](items iter.Seq[T], size int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var batch []T
		for item := range items {
			if len(batch) == size {
				if !yield(batch) {
					return
				}
				batch = nil
			}
			batch = append(batch, item)
		}
		yield(batch)
	}
}

func (s *server) touch(ctx context.Context, relationships []*v1.Relationship) (*v1.ZedToken, error) {
	reply, err := s.do(ctx, "WriteRelationships", writeRequest(v1.RelationshipUpdate_OPERATION_TOUCH, relationships))
	if err != nil {
		return nil, err
	}
	return reply.(*v1.WriteRelationshipsResponse).GetWrittenAt(), nil
}

// scratch returns n relationships of one object that no other turn uses.
func (s *server) scratch(n int) []*v1.Relationship {
	relationships := make([]*v1.Relationship, n)
	for i := range relationships {
		relationships[i] = relationship("scratch:s%d#holder@user:u%d", s.turn, i)
	}
	return relationships
}

func writeRequest(operation v1.RelationshipUpdate_Operation, relationships []*v1.Relationship) *v1.WriteRelationshipsRequest {
	req := &v1.WriteRelationshipsRequest{}
	for _, r := range relationships {
		req.Updates = append(req.Updates, &v1.RelationshipUpdate{Operation: operation, Relationship: r})
	}
	return req
}

func relationship(format string, args ...any) *v1.Relationship {
	r, err := wire.Relationship(tuple.MustParse(fmt.Sprintf(format, args...)))
	if err != nil {
		panic(err)
	}
	return r
}
