package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const definition = `
definition crowd {
	relation parent: crowd
	relation member: user
	relation banned: user
	permission view = (member + parent->view) - banned
}`

// attachment has an arrow to documents, so a node must add all their relationships to its skeleton.
const attachment = `
definition attachment {
	relation doc: doc
	permission view = doc->view
}`

const (
	// arrowDelay leaves time to begin measuring.
	arrowDelay = 15 * time.Second

	updatesPerWrite = 1000
	// Watchers resume so many writes back.
	resumedWrites = 1000
	// A costly check visits a tree with so many branches, each of updatesPerWrite leaves.
	branches     = 20
	importedRows = 10_010
	// The group that is rewritten has so many writes' worth of members.
	memberWrites = 200
	// A bulk call has too many checks to be answered inline, and a large one has all that a call may.
	bulkChecks, largeBulkChecks = 300, 10_000
	bulkTimeout                 = 3 * time.Second
)

var kinds = map[string]struct {
	prepare func(*grpc.ClientConn) (call, error)
	unit    string
}{
	"readers":       {plain(readByPrefix), "scans"},
	"deleters":      {plain(deleteByPrefix), "scans"},
	"preconditions": {plain(writeIfNoPrefix), "scans"},
	"resumers":      {prepareResumers, "updates passed"},
	"watchers":      {prepareWatchers, "checkpoints"},
	"importers":     {plain(importRows), "rows"},
	"regranters":    {prepareRegrants, "rows"},
	"writers":       {plain(writeRows), "rows"},
	"members":       {prepareMembers, "members"},
	"exporters":     {plain(exportAll), "rows"},
	"bulk":          {bulkOf(bulkChecks).prepare, "checks in time"},
	"largebulk":     {bulkOf(largeBulkChecks).prepare, "checks in time"},
	"costly":        {prepareCostly, "checks"},
	"arrow":         {plain(addArrow), "looks at the schema"},
}

func plain(each call) func(*grpc.ClientConn) (call, error) {
	return func(*grpc.ClientConn) (call, error) { return each, nil }
}

func addDefinition(conn *grpc.ClientConn, name, definition string) error {
	schemas := v1.NewSchemaServiceClient(conn)
	schema, err := schemas.ReadSchema(context.Background(), &v1.ReadSchemaRequest{})
	if err == nil && !strings.Contains(schema.GetSchemaText(), "definition "+name) {
		_, err = schemas.WriteSchema(context.Background(), &v1.WriteSchemaRequest{Schema: schema.GetSchemaText() + definition})
	}
	return err
}

func addArrow(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	if !pause.For(ctx, arrowDelay) {
		return ctx.Err()
	}
	return count(progress, 1, addDefinition(conn, "attachment", attachment))
}

// count adds to the progress if there is no error.
func count(progress *atomic.Int64, done int64, err error) error {
	if err == nil {
		progress.Add(done)
	}
	return err
}

// noDocuments selects by a prefix that no id has.
func noDocuments() *v1.RelationshipFilter {
	return &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceIdPrefix: rand.Text()[:8]}
}

func readByPrefix(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	stream, err := v1.NewPermissionsServiceClient(conn).ReadRelationships(ctx, &v1.ReadRelationshipsRequest{RelationshipFilter: noDocuments()})
	for err == nil {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count(progress, 1, err)
}

func deleteByPrefix(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	_, err := v1.NewPermissionsServiceClient(conn).DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: noDocuments()})
	return count(progress, 1, err)
}

func writeIfNoPrefix(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	preconditions := make([]*v1.Precondition, 50)
	for i := range preconditions {
		preconditions[i] = &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: noDocuments()}
	}
	_, err := write(ctx, conn, rows(1, "crowd:guarded#member@user:%d"), preconditions...)
	return count(progress, int64(len(preconditions)), err)
}

func writeRows(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	_, err := write(ctx, conn, rows(updatesPerWrite, "doc:"+rand.Text()+"%d#owner@user:writer"))
	return count(progress, updatesPerWrite, err)
}

// prepareMembers has the clients share the work of a directory sync: they add every member of one group, and then remove each.
func prepareMembers(*grpc.ClientConn) (call, error) {
	var taken atomic.Int64
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		part := taken.Add(1) - 1
		if part >= 2*memberWrites {
			<-ctx.Done()
			return ctx.Err()
		}
		updates := rows(updatesPerWrite, fmt.Sprintf("group:synced#member@user:synced%d-%%d", part%memberWrites))
		for i := range updates {
			updates[i].Delete = part >= memberWrites
		}
		_, err := write(ctx, conn, updates)
		return count(progress, updatesPerWrite, err)
	}, nil
}

func exportAll(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	stream, err := v1.NewPermissionsServiceClient(conn).ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{})
	for err == nil {
		var page *v1.ExportBulkRelationshipsResponse
		page, err = stream.Recv()
		progress.Add(int64(len(page.GetRelationships())))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// rows returns relationships from a format that takes their number.
func rows(n int, format string) []tuple.Update {
	updates := make([]tuple.Update, n)
	for i := range updates {
		updates[i].Tuple = tuple.MustParse(fmt.Sprintf(format, i))
	}
	return updates
}

func write(ctx context.Context, conn *grpc.ClientConn, updates []tuple.Update, preconditions ...*v1.Precondition) (*v1.ZedToken, error) {
	converted, err := wire.Updates(updates)
	if err != nil {
		return nil, err
	}
	reply, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: converted, OptionalPreconditions: preconditions})
	return reply.GetWrittenAt(), err
}

// prepareResumers has each client watch from long ago, until it sees the last of the writes.
func prepareResumers(conn *grpc.ClientConn) (call, error) {
	ctx, updates := context.Background(), rows(updatesPerWrite, "crowd:old#member@user:%d")
	first, err := write(ctx, conn, updates)
	for i := 0; i < resumedWrites && err == nil; i++ {
		_, err = write(ctx, conn, updates)
	}
	if err == nil {
		_, err = write(ctx, conn, rows(1, "crowd:last#member@user:%d"))
	}
	request := &v1.WatchRequest{OptionalStartCursor: first, OptionalRelationshipFilters: []*v1.RelationshipFilter{{ResourceType: "crowd", OptionalResourceId: "last"}}}
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := v1.NewWatchServiceClient(conn).Watch(ctx, request)
		for message := new(v1.WatchResponse); err == nil && len(message.GetUpdates()) == 0; {
			message, err = stream.Recv()
		}
		return count(progress, resumedWrites*updatesPerWrite, err)
	}, err
}

// prepareWatchers has each client watch 1,000 documents. The writes are the benchmark's.
func prepareWatchers(*grpc.ClientConn) (call, error) {
	request := &v1.WatchRequest{OptionalUpdateKinds: []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS}}
	for range 1000 {
		request.OptionalRelationshipFilters = append(request.OptionalRelationshipFilters, &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: rand.Text()})
	}
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		stream, err := v1.NewWatchServiceClient(conn).Watch(ctx, request)
		for err == nil {
			_, err = stream.Recv()
			err = count(progress, 1, err)
		}
		return err
	}, nil
}

func importRows(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
	stream, err := v1.NewPermissionsServiceClient(conn).ImportBulkRelationships(ctx)
	if err != nil {
		return err
	}
	batch, owner := new(v1.ImportBulkRelationshipsRequest), &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: rand.Text()}}
	for i := range importedRows {
		resource := &v1.ObjectReference{ObjectType: "doc", ObjectId: fmt.Sprint(owner.GetObject().GetObjectId(), i)}
		batch.Relationships = append(batch.Relationships, &v1.Relationship{Resource: resource, Relation: "owner", Subject: owner})
	}
	_ = stream.Send(batch) // The reply has the error.
	_, err = stream.CloseAndRecv()
	return count(progress, importedRows, err)
}

// prepareCostly has each client ask for a user who is both a member of every leaf of a large tree, and banned from it.
func prepareCostly(conn *grpc.ClientConn) (call, error) {
	_, err := write(context.Background(), conn, rows(branches, "crowd:root#parent@crowd:b%d"))
	for branch := 0; branch < branches && err == nil; branch++ {
		leaf := fmt.Sprintf("crowd:b%d-%%d", branch)
		for _, format := range []string{fmt.Sprintf("crowd:b%d#parent@%s", branch, leaf), leaf + "#member@user:asked", leaf + "#banned@user:asked"} {
			if err == nil {
				_, err = write(context.Background(), conn, rows(updatesPerWrite, format))
			}
		}
	}
	request := &v1.CheckPermissionRequest{
		Resource: &v1.ObjectReference{ObjectType: "crowd", ObjectId: "root"}, Permission: "view",
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "asked"}},
	}
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		_, err := v1.NewPermissionsServiceClient(conn).CheckPermission(ctx, request)
		return count(progress, 1, err)
	}, err
}

// bulkOf is the number of checks in each call.
type bulkOf int

// prepare has each client ask about the last of a chain of 30, each link of which has a ban.
func (checks bulkOf) prepare(conn *grpc.ClientConn) (call, error) {
	const depth = 30
	chain := rows(depth, "crowd:c%d#banned@user:other")
	for i := range depth {
		chain = append(chain, tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf("crowd:c%d#parent@crowd:c%d", i, i+1))})
	}
	_, err := write(context.Background(), conn, append(chain, tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf("crowd:c%d#member@user:asked", depth))}))
	item := &v1.CheckBulkPermissionsRequestItem{
		Resource: &v1.ObjectReference{ObjectType: "crowd", ObjectId: "c0"}, Permission: "view",
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "asked"}},
	}
	// Encoding and decoding would cost the client more than the checks cost the node, so both messages are left as bytes.
	encoded, encodeErr := proto.Marshal(&v1.CheckBulkPermissionsRequest{Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{item}, int(checks))})
	request := new(emptypb.Empty)
	request.ProtoReflect().SetUnknown(encoded)
	return func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error {
		ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
		defer cancel()
		return count(progress, int64(checks), conn.Invoke(ctx, v1.PermissionsService_CheckBulkPermissions_FullMethodName, request, new(emptypb.Empty)))
	}, errors.Join(err, encodeErr)
}
