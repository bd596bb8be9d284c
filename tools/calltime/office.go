package main

import (
	"fmt"
	"iter"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The office is the larger data set. Each department has a tree with a tenth of the folders, and each folder has ten documents.
const officeDocs, departments = 2_000_000, 10

// officeData yields 4.3 million relationships.
func officeData() iter.Seq[*v1.Relationship] {
	return func(yield func(*v1.Relationship) bool) {
		more := true
		add := func(format string, args ...any) { more = more && yield(relationship(format, args...)) }
		for d := range officeDocs {
			add("doc:p%d_%d#parent@folder:f%d", d/25, d%25, d/10)
			add("doc:p%d_%d#viewer@user:u%d", d/25, d%25, d%(officeDocs/50))
		}
		for f := departments; f < officeDocs/10; f++ {
			add("folder:f%d#parent@folder:f%d", f, (f/departments-1)/8*departments+f%departments)
		}
		for u := range 100_000 {
			add("group:g%d#member@user:m%d", u/2000, u)
		}
		add("folder:f0#viewer@user:manager")
		add("folder:f1#viewer@group:g0#member")
	}
}

// officeCalls each repeat one request, which favours SpiceDB's cache.
func officeCalls() []call {
	// The first of these is in the manager's department, and the second in the group's.
	small, large := relationship("doc:p4000_0#view@user:manager"), relationship("doc:p4000_10#view@user:u7")
	check := func(input string, at *v1.Consistency) call {
		return repeated("CheckPermission", input, &v1.CheckPermissionRequest{Consistency: at, Resource: small.Resource, Permission: "view", Subject: small.Subject})
	}
	bulk := func(n int) call {
		req := new(v1.CheckBulkPermissionsRequest)
		for i := range n {
			r := relationship("doc:p%d_%d#view@user:manager", 7*i, i%25)
			req.Items = append(req.Items, &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject})
		}
		return repeated("CheckBulkPermissions", fmt.Sprint(n), req)
	}
	resources := func(input string, subject *v1.SubjectReference) call {
		return repeated("LookupResources", input, &v1.LookupResourcesRequest{ResourceObjectType: "doc", Permission: "view", Subject: subject})
	}
	subjects := func(input string, resource *v1.ObjectReference) call {
		return repeated("LookupSubjects", input, &v1.LookupSubjectsRequest{Resource: resource, Permission: "view", SubjectObjectType: "user"})
	}
	read := func(input string, f tuple.Filter) call {
		return repeated("ReadRelationships", input, &v1.ReadRelationshipsRequest{RelationshipFilter: wire.Filter(f)})
	}
	everything := resources("200,000", small.Subject)
	everything.once = true
	return []call{
		check("", nil), check("fully consistent", wire.Latest()), bulk(50), bulk(10_000), resources("50", large.Subject),
		subjects("2", small.Resource), subjects("2,001", large.Resource),
		repeated("ExpandPermissionTree", "", &v1.ExpandPermissionTreeRequest{Resource: small.Resource, Permission: "view"}),
		read("an object", tuple.Filter{ResourceType: "doc", ResourceID: "p4000_0"}),
		read("a subject", tuple.Filter{ResourceType: "doc", SubjectType: "user", SubjectID: "u7"}),
		read("all bans", tuple.Filter{ResourceType: "doc", Relation: "banned"}),
		read("shared with groups", tuple.Filter{ResourceType: "doc", SubjectType: "group"}),
		read("by prefix", tuple.Filter{ResourceType: "doc", ResourceIDPrefix: "p4000_", Relation: "viewer"}),
		repeated("ExportBulkRelationships", "100,000", &v1.ExportBulkRelationshipsRequest{OptionalRelationshipFilter: &v1.RelationshipFilter{ResourceType: "group"}}),
		touching(1), touching(1000), everything,
	}
}

func repeated(method, input string, request proto.Message) call {
	return plain(method, input, func(*server) proto.Message { return request })
}
