package witness

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/overhttp"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Further is what a witness needs for the calls and the ways in that SpiceDB's gRPC lacks.
type Further struct {
	// Client is the Go client, which retries its writes.
	Client grpc.ClientConnInterface
	// AssumingKey may read, and assume relationships. It is sent over HTTP.
	AssumingKey string
}

const (
	coverCall   = "cover"
	grantsCall  = "list of grants"
	assumedCall = "filter with an assumed ban"
	httpCall    = "check over HTTP"
	authzenCall = "check by AuthZEN"
)

var furtherReads = []string{coverCall, grantsCall, assumedCall, httpCall, authzenCall}

// sender makes one write.
type sender func(context.Context, grpc.ClientConnInterface, *v1.WriteRelationshipsRequest) (*v1.ZedToken, error)

func asWrite(ctx context.Context, conn grpc.ClientConnInterface, request *v1.WriteRelationshipsRequest) (*v1.ZedToken, error) {
	reply, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, request)
	return reply.GetWrittenAt(), err
}

// asChange makes a register's swap as a replacement that requires the old value.
func asChange(ctx context.Context, conn grpc.ClientConnInterface, swap *v1.WriteRelationshipsRequest) (*v1.ZedToken, error) {
	old, next := swap.Updates[0].Relationship, swap.Updates[1].Relationship
	reply, err := changing.NewChangeServiceClient(conn).Change(ctx, &changing.ChangeRequest{
		RequiredPermissions: []*v1.CheckBulkPermissionsRequestItem{{Resource: old.Resource, Permission: old.Relation, Subject: old.Subject}},
		Replace:             []*changing.Replacement{{Resource: next.Resource, Relation: next.Relation, Subjects: []*changing.NewSubject{{Object: next.Subject.Object}}}},
	})
	return reply.GetWrittenAt(), err
}

// way is how a write is sent.
type way struct {
	what string
	node *target.Node
	conn grpc.ClientConnInterface
	send sender
}

func directly(node *target.Node) way { return way{"write", node, node.Conn(), asWrite} }

// swapFurther swaps a register by a change or through the Go client, and looks for that in the audit trail.
func (w *Witness) swapFurther(ctx context.Context, random *rand.Rand, node *target.Node) {
	anywhere := &target.Node{Name: "the Go client"}
	by := []way{
		{"change", node, node.Conn(), asChange},
		{"retried change", anywhere, w.Further.Client, asChange},
		{"retried write", anywhere, w.Further.Client, asWrite},
	}[random.IntN(3)]
	var out write
	w.onRegister(random, node, func(op *operation) bool {
		out = w.swap(ctx, random, by, op)
		return true
	})
	if out.Revision != 0 {
		w.audit(ctx, node, out)
	}
}

func (w *Witness) audit(ctx context.Context, node *target.Node, out write) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), CallTimeout)
	defer cancel()
	sent := w.now()
	stream, err := node.Conn().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, trail.ListMethod)
	if err == nil {
		_ = stream.SendMsg(must.Get(loading.Encode(trail.Request{First: out.Token, Last: out.Token}))) // A failure shows in the reply.
	}
	var listed []tuple.Update
	err = each(&grpc.GenericClientStream[any, wrapperspb.BytesValue]{ClientStream: stream}, err, func(message *wrapperspb.BytesValue) {
		var entry trail.Entry
		_ = json.Unmarshal(message.GetValue(), &entry) // One that is garbled lists nothing.
		for i, row := range slices.Concat(entry.Touched, entry.Deleted) {
			listed = append(listed, tuple.Update{Tuple: tuple.MustParse(row), Delete: i >= len(entry.Touched)})
		}
	})
	if w.answered("listing of the trail", node, sent, err) && signature(listed) != signature(out.updates) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.result.fail(WrongTrail, "%s lists %q at revision %d, which is %q", node.Name, signature(listed), out.Revision, signature(out.updates))
	}
}

// askFurther returns the token of the answer.
func (r *reading) askFurther(ctx context.Context, f *Further, node *target.Node, c *v1.Consistency) (*v1.ZedToken, error) {
	k, lists := readKey(r.question.page, r.question.person), listing.NewListServiceClient(node.Conn())
	reads := func(ids ...string) (keys []string) {
		for _, id := range ids {
			keys = append(keys, tuple.Key{Resource: tuple.Object{Type: k.Resource.Type, ID: id}, Relation: k.Relation, Subject: k.Subject}.String())
		}
		return keys
	}
	overHTTP := overhttp.Conn{Addr: node.Addr, Key: f.AssumingKey}
	switch r.question.kind {
	case coverCall:
		var last *listing.CoverResponse
		stream, err := lists.Cover(ctx, &listing.CoverRequest{
			Consistency: c, ResourceObjectType: k.Resource.Type, Permission: k.Relation, Subject: wire.Subject(k.Subject), Through: []string{"binder"},
		})
		err = each(stream, err, func(part *listing.CoverResponse) {
			last, r.got, r.except = part, append(r.got, reads(part.GetIds()...)...), append(r.except, reads(part.GetExceptIds()...)...)
			for _, through := range part.GetThrough() {
				r.binders = append(r.binders, through.GetIds()...)
			}
		})
		return last.GetCoveredAt(), err
	case grantsCall:
		reply, err := lists.Grants(ctx, &listing.GrantsRequest{Consistency: c, Resource: wire.Object(k.Resource), Permission: k.Relation})
		for _, grant := range reply.GetGrants() {
			r.got = append(r.got, keyOf(grant.GetRelationship()).String())
		}
		return reply.GetListedAt(), err
	case assumedCall:
		request := &listing.FilterRequest{Consistency: c, ResourceObjectType: k.Resource.Type, Permission: k.Relation, Subject: wire.Subject(k.Subject)}
		for page := range pages {
			request.Ids = append(request.Ids, readKey(page, 0).Resource.ID)
		}
		team := tuple.Object{Type: "team", ID: "assumed"}
		assumed := []tuple.Key{
			{Resource: k.Resource, Relation: "banned", Subject: tuple.Subject{Object: team, Relation: "member"}},
			{Resource: team, Relation: "member", Subject: k.Subject},
		}
		ctx = metadata.AppendToOutgoingContext(ctx, wire.AssumeHeader, wire.FormatAssumed(assumed), wire.PlainAssumeHeader, wire.FormatPlainAssumed(assumed))
		reply, err := listing.NewListServiceClient(overHTTP).Filter(ctx, request)
		r.got = reads(reply.GetIds()...)
		return reply.GetCheckedAt(), err
	default:
		var conn grpc.ClientConnInterface = overHTTP
		if r.question.kind == authzenCall { // It has no other modes than these two.
			if conn, r.mode, c = (overhttp.AuthZEN{Conn: overHTTP}), noToken, nil; r.token.Revision != 0 {
				r.mode, c = atLeast, wire.AtLeast(&v1.ZedToken{Token: r.token.Token})
			}
		}
		reply, err := v1.NewPermissionsServiceClient(conn).CheckPermission(ctx, checkRequest(k, c))
		if reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
			r.got = reads(k.Resource.ID)
		}
		return reply.GetCheckedAt(), err
	}
}
