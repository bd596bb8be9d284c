package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// WriteRequest returns the request that makes some updates.
func WriteRequest(w *workload.World, updates []workload.Update) (*v1.WriteRelationshipsRequest, error) {
	spelled := make([]tuple.Update, len(updates))
	for i, u := range updates {
		spelled[i] = tuple.Update{Tuple: w.Spell(u.Tuple), Delete: u.Delete}
	}
	converted, err := wire.Updates(spelled)
	return &v1.WriteRelationshipsRequest{Updates: converted}, err
}

// Write sends one write to the node, once.
func (n *Node) Write(ctx context.Context, w *workload.World, updates []workload.Update) (history.Snapshot, error) {
	request, err := WriteRequest(w, updates)
	if err != nil {
		return history.Snapshot{}, err
	}
	reply, err := v1.NewPermissionsServiceClient(n.conn).WriteRelationships(ctx, request)
	return SnapshotOf(reply.GetWrittenAt()), err
}

// Exists asks any of the nodes whether a tuple is in a snapshot.
func (t *Target) Exists(ctx context.Context, nodes []*Node, k tuple.Key, at history.Snapshot) (present bool, err error) {
	found, err := t.readSubjects(ctx, nodes, at, &v1.RelationshipFilter{
		ResourceType: k.Resource.Type, OptionalResourceId: k.Resource.ID, OptionalRelation: k.Relation,
		OptionalSubjectFilter: &v1.SubjectFilter{
			SubjectType: k.Subject.Type, OptionalSubjectId: k.Subject.ID,
			OptionalRelation: &v1.SubjectFilter_RelationFilter{Relation: k.Subject.Relation},
		},
	})
	return len(found) > 0, err
}

// Subjects asks any node for the subjects of all an object's relationships in a snapshot.
func (t *Target) Subjects(ctx context.Context, of tuple.Object, at history.Snapshot) ([]tuple.Subject, error) {
	return t.readSubjects(ctx, t.Nodes, at, &v1.RelationshipFilter{ResourceType: of.Type, OptionalResourceId: of.ID})
}

func (t *Target) readSubjects(ctx context.Context, nodes []*Node, at history.Snapshot, filter *v1.RelationshipFilter) (found []tuple.Subject, err error) {
	request := &v1.ReadRelationshipsRequest{Consistency: wire.Exactly(&v1.ZedToken{Token: at.Token}), RelationshipFilter: filter}
	err = t.retry(ctx, nodes, callTimeout, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := v1.NewPermissionsServiceClient(conn).ReadRelationships(ctx, request)
		for found = nil; err == nil; {
			var reply *v1.ReadRelationshipsResponse
			if reply, err = stream.Recv(); err == nil {
				found = append(found, wire.SubjectOf(reply.GetRelationship().GetSubject()))
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return found, err
}

// Changes passes on every change to the world's tuples after one snapshot and up to another.
func (t *Target) Changes(ctx context.Context, w *workload.World, after, through history.Snapshot, visit func(history.Change)) error {
	const timeout = 10 * time.Minute
	for after.Revision < through.Revision {
		err := t.retry(ctx, t.Nodes, timeout, func(ctx context.Context, conn *grpc.ClientConn) error {
			stream, err := v1.NewWatchServiceClient(conn).Watch(ctx, &v1.WatchRequest{
				OptionalStartCursor: &v1.ZedToken{Token: after.Token},
				OptionalUpdateKinds: []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_RELATIONSHIP_UPDATES, v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS},
			})
			for err == nil && after.Revision < through.Revision {
				var reply *v1.WatchResponse
				if reply, err = stream.Recv(); err != nil {
					break
				}
				// An import can only have added data that the world computes.
				if after = SnapshotOf(reply.GetChangesThrough()); IsImport(reply) {
					continue
				}
				if change := ChangeOf(w, after.Revision, reply.GetUpdates()); len(change.Updates) > 0 && change.Revision <= through.Revision {
					visit(change)
				}
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("watch: %w", err)
		}
	}
	return nil
}

// ChangeOf returns the part of a Watch message that concerns the world's tuples.
func ChangeOf(w *workload.World, revision tuple.Revision, updates []*v1.RelationshipUpdate) history.Change {
	change := history.Change{Revision: revision}
	for _, u := range updates {
		r := u.GetRelationship()
		key := tuple.Key{Resource: wire.ObjectOf(r.GetResource()), Relation: r.GetRelation(), Subject: wire.SubjectOf(r.GetSubject())}
		if t, ours := w.ParseKey(key); ours {
			change.Updates = append(change.Updates, workload.Update{Tuple: t, Delete: u.GetOperation() == v1.RelationshipUpdate_OPERATION_DELETE})
		}
	}
	return change
}

// IsImport reports whether a Watch message holds rows of a bulk import.
func IsImport(reply *v1.WatchResponse) bool {
	return reply.GetOptionalTransactionMetadata().GetFields()["pemba_import"] != nil
}
