// Package wire converts between tuples and the messages of authzed.api.v1, for the service and for its own clients.
package wire

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Object converts an object.
func Object(o tuple.Object) *v1.ObjectReference {
	return &v1.ObjectReference{ObjectType: o.Type, ObjectId: o.ID}
}

// Subject converts a subject.
func Subject(s tuple.Subject) *v1.SubjectReference {
	return &v1.SubjectReference{Object: Object(s.Object), OptionalRelation: s.Relation}
}

// Subjects converts many subjects with three allocations.
func Subjects(subjects []tuple.Subject) []*v1.SubjectReference {
	n := len(subjects)
	pointers, refs, objects := make([]*v1.SubjectReference, n), make([]v1.SubjectReference, n), make([]v1.ObjectReference, n)
	for i, s := range subjects {
		objects[i].ObjectType, objects[i].ObjectId = s.Type, s.ID
		refs[i].Object, refs[i].OptionalRelation = &objects[i], s.Relation
		pointers[i] = &refs[i]
	}
	return pointers
}

// Relationship converts a tuple. The message and its parts are one allocation.
func Relationship(t tuple.Tuple) (*v1.Relationship, error) {
	parts := new(struct {
		relationship     v1.Relationship
		resource, object v1.ObjectReference
		subject          v1.SubjectReference
	})
	parts.resource.ObjectType, parts.resource.ObjectId = t.Resource.Type, t.Resource.ID
	parts.object.ObjectType, parts.object.ObjectId = t.Subject.Type, t.Subject.ID
	parts.subject.Object, parts.subject.OptionalRelation = &parts.object, t.Subject.Relation
	r := &parts.relationship
	r.Resource, r.Relation, r.Subject = &parts.resource, t.Relation, &parts.subject
	if t.Caveat != "" {
		arguments, err := tuple.DecodeContext(t.Context)
		if err != nil {
			return nil, err
		}
		r.OptionalCaveat = &v1.ContextualizedCaveat{CaveatName: t.Caveat, Context: arguments}
	}
	if t.Expires != 0 {
		r.OptionalExpiresAt = timestamppb.New(t.Expires.UTC())
	}
	return r, nil
}

// Updates converts updates, each to a TOUCH or a DELETE.
func Updates(updates []tuple.Update) ([]*v1.RelationshipUpdate, error) {
	converted := make([]*v1.RelationshipUpdate, len(updates))
	for i, u := range updates {
		r, err := Relationship(u.Tuple)
		if err != nil {
			return nil, err
		}
		converted[i] = &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: r}
		if u.Delete {
			converted[i].Operation = v1.RelationshipUpdate_OPERATION_DELETE
		}
	}
	return converted, nil
}

// AtLeast asks for a snapshot no older than the token's.
func AtLeast(token *v1.ZedToken) *v1.Consistency {
	return &v1.Consistency{Requirement: &v1.Consistency_AtLeastAsFresh{AtLeastAsFresh: token}}
}

// Exactly asks for the token's snapshot.
func Exactly(token *v1.ZedToken) *v1.Consistency {
	return &v1.Consistency{Requirement: &v1.Consistency_AtExactSnapshot{AtExactSnapshot: token}}
}

// Latest asks for a snapshot that holds every write acknowledged so far.
func Latest() *v1.Consistency {
	return &v1.Consistency{Requirement: &v1.Consistency_FullyConsistent{FullyConsistent: true}}
}

// Bearer is a client key as gRPC's PerRPCCredentials, with or without TLS.
type Bearer string

// GetRequestMetadata returns the header that carries the key.
func (b Bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

// RequireTransportSecurity leaves that choice to whoever dials.
func (Bearer) RequireTransportSecurity() bool { return false }

// Filter converts a filter.
func Filter(f tuple.Filter) *v1.RelationshipFilter {
	m := &v1.RelationshipFilter{
		ResourceType: f.ResourceType, OptionalResourceId: f.ResourceID, OptionalResourceIdPrefix: f.ResourceIDPrefix, OptionalRelation: f.Relation,
	}
	if f.SubjectType != "" {
		m.OptionalSubjectFilter = &v1.SubjectFilter{SubjectType: f.SubjectType, OptionalSubjectId: f.SubjectID}
		if f.HasSubjectRelation {
			m.OptionalSubjectFilter.OptionalRelation = &v1.SubjectFilter_RelationFilter{Relation: f.SubjectRelation}
		}
	}
	return m
}
