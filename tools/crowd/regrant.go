package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// An import touches up to regrantedObjects of each type, and gives one of each so many more links.
	regrantedObjects, heavyLinks = 150_000, 20_000
	rowsPerMessage               = 1000
)

// regrantForms has the rows that an import adds for an object, from its id and a new name. No answer
// about the workload's own objects changes: the new groups are empty, or are granted nothing.
// They join no hierarchies either, which would make searches dearer however it was done.
var regrantForms = map[string][]string{
	"group":  {"group:%s#member@group:%s-below-%[1]s#member", "group:%[2]s-above-%[1]s#member@group:%[1]s#member"},
	"folder": {"folder:%s#viewer@group:%s#member"},
	"user":   {"group:%[2]s-all#member@user:%[1]s"},
	"doc":    {"doc:%s#viewer@user:%s"},
}

// prepareRegrants has each client import, again and again, new relationships of objects that exist and are checked.
func prepareRegrants(conn *grpc.ClientConn) (call, error) {
	ids := map[string]map[string]bool{}
	for typeName := range regrantForms {
		ids[typeName] = map[string]bool{}
	}
	for _, typeName := range []string{"group", "folder", "doc"} {
		if err := gatherIDs(conn, typeName, ids); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		all := regrants(ids, "r"+rand.Text()[:8])
		stream, err := v1.NewPermissionsServiceClient(conn).ImportBulkRelationships(ctx)
		for some := range slices.Chunk(all, rowsPerMessage) {
			request := new(v1.ImportBulkRelationshipsRequest)
			for i := 0; i < len(some) && err == nil; i++ {
				var relationship *v1.Relationship
				relationship, err = wire.Relationship(tuple.MustParse(some[i]))
				request.Relationships = append(request.Relationships, relationship)
			}
			if err == nil {
				err = stream.Send(request)
			}
		}
		if err == nil || errors.Is(err, io.EOF) {
			_, err = stream.CloseAndRecv()
		}
		return count(progress, int64(len(all)), err)
	}, nil
}

// gatherIDs exports one type, until it has enough of its objects. It takes the users that it meets too.
func gatherIDs(conn *grpc.ClientConn, typeName string, ids map[string]map[string]bool) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	request := &v1.ExportBulkRelationshipsRequest{OptionalRelationshipFilter: &v1.RelationshipFilter{ResourceType: typeName}}
	stream, err := v1.NewPermissionsServiceClient(conn).ExportBulkRelationships(ctx, request)
	for err == nil && len(ids[typeName]) < regrantedObjects {
		var page *v1.ExportBulkRelationshipsResponse
		page, err = stream.Recv()
		for _, r := range page.GetRelationships() {
			for _, o := range []*v1.ObjectReference{r.GetResource(), r.GetSubject().GetObject()} {
				if known := ids[o.GetObjectType()]; known != nil && len(known) < regrantedObjects && o.GetObjectId() != tuple.Wildcard {
					known[o.GetObjectId()] = true
				}
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func regrants(ids map[string]map[string]bool, name string) (all []string) {
	for typeName, forms := range regrantForms {
		made := 0
		for id := range ids[typeName] {
			for _, form := range forms {
				all = append(all, fmt.Sprintf(form, id, fmt.Sprint(name, "-", made%1000)))
			}
			for i := 0; made == 0 && i < heavyLinks; i++ {
				all = append(all, fmt.Sprintf(forms[0], id, fmt.Sprint(name, "-heavy", i)))
			}
			made++
		}
	}
	return all
}
