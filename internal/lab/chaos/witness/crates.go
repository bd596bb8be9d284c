package witness

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// A large write is 15.7 MiB, just under the limit of a message. Its padding repeats, to spare the disk.
const (
	crateCount     = 1000
	paddingRepeats = 630
)

// WriteLarge sends one write that is as large as a write may be, and records it.
func (w *Witness) WriteLarge(ctx context.Context, node *target.Node) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	request := &v1.WriteRelationshipsRequest{}
	for i := range crateCount {
		request.Updates = append(request.Updates, &v1.RelationshipUpdate{
			Operation: v1.RelationshipUpdate_OPERATION_TOUCH,
			Relationship: &v1.Relationship{
				Resource: wire.Object(tuple.Object{Type: "crate", ID: fmt.Sprint("c", i)}), Relation: "holder",
				Subject:        &v1.SubjectReference{Object: wire.Object(tuple.Object{Type: "user", ID: "w0"})},
				OptionalCaveat: padded(strings.Repeat(rand.Text(), paddingRepeats)),
			},
		})
	}
	out := write{sent: w.now()}
	reply, err := permissions(node).WriteRelationships(ctx, request)
	out.Snapshot = target.SnapshotOf(reply.GetWrittenAt())
	w.answered("large write", node, out.sent, err)
	for _, u := range abridged(request.Updates) {
		t, _ := wire.TupleOf(u.Relationship) // It is valid, or the service's refusal has been noted.
		out.updates = append(out.updates, tuple.Update{Tuple: t})
	}
	w.record(out)
}

func padded(padding string) *v1.ContextualizedCaveat {
	return &v1.ContextualizedCaveat{
		CaveatName: "padded", Context: &structpb.Struct{Fields: map[string]*structpb.Value{"padding": structpb.NewStringValue(padding)}},
	}
}

func isCrate(u *v1.RelationshipUpdate) bool {
	return u.GetRelationship().GetResource().GetObjectType() == "crate"
}

// abridged returns crates with a digest in place of their padding, so that a long run's record fits in memory.
func abridged(crates []*v1.RelationshipUpdate) (all []*v1.RelationshipUpdate) {
	for _, u := range crates {
		r := u.GetRelationship()
		digest := sha256.Sum256([]byte(r.GetOptionalCaveat().GetContext().GetFields()["padding"].GetStringValue()))
		all = append(all, &v1.RelationshipUpdate{Operation: u.GetOperation(), Relationship: &v1.Relationship{
			Resource: r.GetResource(), Relation: r.GetRelation(), Subject: r.GetSubject(), OptionalCaveat: padded(fmt.Sprintf("%x", digest)),
		}})
	}
	return all
}
