package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// runCase writes a random history to both servers and compares reads after each step. Then it tries
// bad input, and leaves both servers empty.
func (p *pair) runCase(ctx context.Context, seed uint64) error {
	now := tuple.TimeOf(time.Now().Truncate(24 * time.Hour))
	random := rand.New(rand.NewPCG(seed, 1))
	options := randomcase.Options{Acyclic: true, NoConditions: seed%2 == 0, Now: now, Steps: 3}
	c := randomcase.Generate(seed, options)
	for slices.ContainsFunc(c.Steps, func(s randomcase.Step) bool { return s.Schema != nil && s.Schema.CheckArrows() != nil }) {
		c = randomcase.Generate(random.Uint64(), options) // Only SpiceDB takes a dead arrow that widens access.
	}
	var reads []proto.Message
	for i, step := range c.Steps {
		request := writeOf(step)
		p.where = func() string { return c.Describe(i + 1) }
		p.label = fmt.Sprintf("seed %d, step %d", seed, i)
		if step.Schema != nil {
			p.compare(ctx, &v1.DiffSchemaRequest{Consistency: wire.Latest(), ComparisonSchema: step.Schema.Text})
			p.schema = step.Schema
		}
		if ours, theirs := p.compare(ctx, request); ours.code != codes.OK || theirs.code != codes.OK {
			return fmt.Errorf("step %d was refused: Pemba %v, SpiceDB %v", i, ours, theirs)
		}
		if i == 0 {
			continue
		}
		reads = readsOf(c.Queries[(i-1)*30 : i*30])
		for _, read := range reads {
			p.compare(ctx, read)
		}
	}
	p.label = fmt.Sprintf("seed %d, bad input", seed)
	for _, read := range reads {
		p.compare(ctx, spoil(read, random))
	}
	live, err := p.deleteExpired(ctx, c, now)
	if err != nil {
		return err
	}
	for range 10 {
		p.compare(ctx, &v1.WriteSchemaRequest{Schema: narrow(p.schema.Text, random)})
		if err := p.both(ctx, &v1.WriteSchemaRequest{Schema: p.schema.Text}); err != nil {
			return err
		}
	}
	for _, write := range writesNear(live, random) {
		if ours, theirs := p.compare(ctx, write); (ours.code == codes.OK) != (theirs.code == codes.OK) {
			break // The servers now hold different data.
		}
	}
	if err := p.deleteAll(ctx); err != nil {
		return err
	}
	for range 30 {
		p.compare(ctx, &v1.WriteSchemaRequest{Schema: mistype(p.schema.Text, random)})
		if err := p.both(ctx, &v1.WriteSchemaRequest{}); err != nil {
			return err
		}
	}
	return nil
}

func writeOf(step randomcase.Step) proto.Message {
	if step.Schema != nil {
		return &v1.WriteSchemaRequest{Schema: step.Schema.Text}
	}
	return &v1.WriteRelationshipsRequest{Updates: must.Get(wire.Updates(step.Updates))}
}

// readsOf returns every kind of read around each query.
func readsOf(queries []reference.Query) []proto.Message {
	at := wire.Latest()
	bulk := &v1.CheckBulkPermissionsRequest{Consistency: at}
	reads := []proto.Message{bulk, &v1.ReflectSchemaRequest{Consistency: at}, &v1.ExportBulkRelationshipsRequest{Consistency: at}}
	for i, q := range queries {
		resource, subject, arguments := wire.Object(q.Resource), wire.Subject(q.Subject), must.Get(structpb.NewStruct(q.Context))
		if i < 5 {
			bulk.Items = append(bulk.Items, &v1.CheckBulkPermissionsRequestItem{Resource: resource, Permission: q.Permission, Subject: subject, Context: arguments})
		}
		reads = append(reads,
			&v1.CheckPermissionRequest{Consistency: at, Resource: resource, Permission: q.Permission, Subject: subject, Context: arguments},
			&v1.LookupResourcesRequest{Consistency: at, ResourceObjectType: q.Resource.Type, Permission: q.Permission, Subject: subject, Context: arguments},
			&v1.LookupSubjectsRequest{
				Consistency: at, Resource: resource, Permission: q.Permission, Context: arguments,
				SubjectObjectType: q.Subject.Type, OptionalSubjectRelation: q.Subject.Relation,
			},
			[]proto.Message{
				&v1.ExpandPermissionTreeRequest{Consistency: at, Resource: resource, Permission: q.Permission},
				&v1.ReadRelationshipsRequest{Consistency: at, RelationshipFilter: filterNear(tuple.Key{Resource: q.Resource, Relation: q.Permission, Subject: q.Subject}, i)},
				&v1.DependentRelationsRequest{Consistency: at, DefinitionName: q.Resource.Type, PermissionName: q.Permission},
				&v1.ComputablePermissionsRequest{Consistency: at, DefinitionName: q.Resource.Type, RelationName: q.Permission},
				&v1.ReflectSchemaRequest{Consistency: at, OptionalFilters: []*v1.ReflectionSchemaFilter{
					{OptionalDefinitionNameFilter: q.Resource.Type[:2], OptionalRelationNameFilter: q.Permission[:1]},
				}},
			}[i%5])
	}
	return reads
}

// filterNear returns one of several filters that select the key.
func filterNear(k tuple.Key, choice int) *v1.RelationshipFilter {
	subject := &v1.SubjectFilter{SubjectType: k.Subject.Type, OptionalSubjectId: k.Subject.ID}
	exact := &v1.SubjectFilter{SubjectType: k.Subject.Type, OptionalRelation: &v1.SubjectFilter_RelationFilter{Relation: k.Subject.Relation}}
	return []*v1.RelationshipFilter{
		{ResourceType: k.Resource.Type, OptionalResourceId: k.Resource.ID},
		{ResourceType: k.Resource.Type, OptionalRelation: k.Relation, OptionalSubjectFilter: exact},
		{OptionalSubjectFilter: subject},
		{OptionalResourceIdPrefix: k.Resource.ID[:1], OptionalRelation: k.Relation},
	}[choice%4]
}

// writesNear returns creations, conditional writes, deletions and imports that involve the updates, half of them spoilt.
func writesNear(updates []tuple.Update, random *rand.Rand) (writes []proto.Message) {
	for range min(100, 10*len(updates)) {
		some := []tuple.Update{pick(random, updates), pick(random, updates)}
		batch, filter := must.Get(wire.Updates(some)), filterNear(some[1].Key, random.IntN(4))
		batch[0].Operation = v1.RelationshipUpdate_Operation(1 + random.IntN(3))
		preconditions := []*v1.Precondition{{Operation: v1.Precondition_Operation(1 + random.IntN(2)), Filter: filter}}
		write := pick(random, []proto.Message{
			&v1.WriteRelationshipsRequest{Updates: batch},
			&v1.WriteRelationshipsRequest{Updates: batch[:1], OptionalPreconditions: preconditions},
			&v1.DeleteRelationshipsRequest{RelationshipFilter: filter, OptionalLimit: uint32(random.IntN(4))},
			&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{batch[0].GetRelationship()}},
		})
		if random.IntN(2) == 0 {
			write = spoil(write, random)
		}
		writes = append(writes, write)
	}
	return append(writes, &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest()})
}

// deleteExpired returns the case's other updates. SpiceDB counts an expired relationship that it has
// not yet collected as one that exists, for CREATE and for the count of a deletion.
func (p *pair) deleteExpired(ctx context.Context, c *randomcase.Case, now tuple.Time) (live []tuple.Update, err error) {
	var expired []tuple.Update
	for _, t := range c.History().Tuples(tuple.Revision(len(c.Steps)), 0) {
		if t.ExpiredAt(now) {
			expired = append(expired, tuple.Update{Tuple: t, Delete: true})
		} else {
			live = append(live, tuple.Update{Tuple: t})
		}
	}
	return live, p.both(ctx, writeOf(randomcase.Step{Updates: expired}))
}

func (p *pair) deleteAll(ctx context.Context) error {
	for _, d := range p.schema.Definitions {
		if err := p.both(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: d.Name}}); err != nil {
			return err
		}
	}
	return p.both(ctx, &v1.WriteSchemaRequest{})
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
