package main

import (
	"context"
	"maps"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/tuple"
)

type answer = v1.CheckPermissionResponse_Permissionship

const (
	no          = v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION
	yes         = v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
	conditional = v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION
)

// listing is what a lookup says of each id that it mentions.
type listing map[string]answer

// add keeps the better answer for an id that is listed twice.
func (l listing) add(id string, p v1.LookupPermissionship) {
	if p == v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION {
		l[id] = yes
	} else if l[id] != yes {
		l[id] = conditional
	}
}

func (l listing) of(id string) answer {
	for _, key := range []string{id, tuple.Wildcard} {
		if a, listed := l[key]; listed {
			return a
		}
	}
	return no
}

func resourcesIn(r reply) listing {
	l := listing{}
	for _, m := range r.messages {
		found := m.(*v1.LookupResourcesResponse)
		l.add(found.GetResourceObjectId(), found.GetPermissionship())
	}
	return l
}

func subjectsIn(r reply) listing {
	l, excluded := listing{}, listing{}
	for _, m := range r.messages {
		found := m.(*v1.LookupSubjectsResponse)
		l.add(found.GetSubject().GetSubjectObjectId(), found.GetSubject().GetPermissionship())
		for _, e := range found.GetExcludedSubjects() {
			excluded.add(e.GetSubjectObjectId(), e.GetPermissionship())
		}
	}
	for id, a := range excluded {
		if _, listed := l[id]; !listed {
			l[id] = map[answer]answer{yes: no, conditional: conditional}[a]
		}
	}
	return l
}

func (d difference) resources(ctx context.Context, r *v1.LookupResourcesRequest) string {
	return d.arbitrate(ctx, resourcesIn, func(id string) *v1.CheckPermissionRequest {
		return &v1.CheckPermissionRequest{
			Consistency: r.GetConsistency(), Permission: r.GetPermission(), Subject: r.GetSubject(), Context: r.GetContext(),
			Resource: &v1.ObjectReference{ObjectType: r.GetResourceObjectType(), ObjectId: id},
		}
	})
}

func (d difference) subjects(ctx context.Context, r *v1.LookupSubjectsRequest) string {
	return d.arbitrate(ctx, subjectsIn, func(id string) *v1.CheckPermissionRequest {
		if id == tuple.Wildcard {
			id = "nobody"
		}
		return &v1.CheckPermissionRequest{
			Consistency: r.GetConsistency(), Resource: r.GetResource(), Permission: r.GetPermission(), Context: r.GetContext(),
			Subject: &v1.SubjectReference{
				Object: &v1.ObjectReference{ObjectType: r.GetSubjectObjectType(), ObjectId: id}, OptionalRelation: r.GetOptionalSubjectRelation(),
			},
		}
	})
}

// arbitrate asks SpiceDB's own checks about each id that the two lookups dispute. The difference is
// listed only if they side with Pemba every time.
func (d difference) arbitrate(ctx context.Context, read func(reply) listing, check func(id string) *v1.CheckPermissionRequest) string {
	if d.ours.code != codes.OK || d.theirs.code != codes.OK {
		return ""
	}
	ours, theirs := read(d.ours), read(d.theirs)
	ids := maps.Clone(ours)
	maps.Copy(ids, theirs)
	name := "a lookup gives each id the same answer, in another form"
	for id := range ids {
		if ours.of(id) == theirs.of(id) {
			continue
		}
		name = "SpiceDB's lookup disagrees with its own checks"
		request := check(id)
		r := d.spicedb.call(ctx, request)
		if r.code != codes.OK || r.messages[0].(*v1.CheckPermissionResponse).GetPermissionship() != ours.of(id) {
			return d.check(request.GetSubject())
		}
	}
	return name
}
