package api

import (
	"context"
	"encoding/hex"
	"runtime"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// schemaService reads, writes and describes the schema.
type schemaService struct {
	v1.UnimplementedSchemaServiceServer
	*snapshots
	retries idempotency
	writer  *write.Writer
	turns   schemaTurns
	rooms   schemaRooms
}

// ReadSchema returns the newest schema, as it was written.
func (s *schemaService) ReadSchema(ctx context.Context, _ *v1.ReadSchemaRequest) (*v1.ReadSchemaResponse, error) {
	present, err := s.proved.Latest(ctx)
	if err != nil {
		return nil, err
	}
	snap := present.Timeless()
	if !snap.HasSchema() {
		return nil, fault.New(codes.NotFound, "", "no schema has been defined; call WriteSchema first")
	}
	name := snap.Lineage.Name(s.Replica.Cluster())
	header := metadata.Pairs(loading.ClusterHeader, hex.EncodeToString(name[:]))
	if len(metadata.ValueFromIncomingContext(ctx, loading.EpochNamesHeader)) > 0 {
		header.Set(loading.EpochNamesHeader, hex.EncodeToString(s.Feed.Terms().Names(name, loading.MaxEpochNames)))
	}
	_ = grpc.SetHeader(ctx, header) // It fails only once the call has ended.
	return &v1.ReadSchemaResponse{SchemaText: snap.Schema.Text, ReadAt: s.token(snap.Revision)}, nil
}

// WriteSchema replaces the schema or, if the key is limited to types, the part that has those.
func (s *schemaService) WriteSchema(ctx context.Context, req *v1.WriteSchemaRequest) (*v1.WriteSchemaResponse, error) {
	text := req.GetSchema()
	if len(text) > maxSchemaBytes {
		return nil, invalidf("the schema is %d bytes, but the maximum is %d", len(text), maxSchemaBytes)
	}
	retry, err := s.retries.idempotencyKeyOf(ctx)
	if err != nil {
		return nil, err
	}
	key := callerOf(ctx).lastKey()
	if _, err := callerOf(ctx).require(key.RequireSameTypes); err != nil { // The types decide what the text replaces.
		return nil, err
	}
	replace := s.replaceWhole
	if key.Limited() {
		replace = s.replacePart
	}
	rev, err := replace(ctx, schemaWrite{text, key, retry})
	if err != nil {
		return nil, err
	}
	return &v1.WriteSchemaResponse{WrittenAt: s.token(rev)}, nil
}

// schemaWrite is a call of WriteSchema.
type schemaWrite struct {
	text  string
	key   *auth.Key
	retry write.IdempotencyKey
}

func (s *schemaService) replaceWhole(ctx context.Context, w schemaWrite) (tuple.Revision, error) {
	next, err := schema.CompileInTurns(ctx, w.text, s.turns.writes, budget.Payer(ctx))
	if err == nil {
		err = next.CheckArrows()
	}
	if err != nil {
		return 0, err
	}
	return s.commit(ctx, w, func(*schema.Schema) (*schema.Schema, error) { return next, nil })
}

func (s *schemaService) replacePart(ctx context.Context, w schemaWrite) (tuple.Revision, error) {
	part, err := schema.ParsePartInTurns(ctx, w.text, w.key.Covers, s.turns.writes, budget.Payer(ctx))
	if err != nil {
		return 0, err
	}
	select {
	case s.turns.merge <- struct{}{}:
		defer func() { <-s.turns.merge }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	rev, err := s.commit(ctx, w, func(old *schema.Schema) (*schema.Schema, error) { return part.Merge(old, held.Payer(ctx)) })
	if err == nil {
		_, _ = s.Replica.Await(ctx, rev) // This only spares the next merge an attempt.
	}
	return rev, err
}

// commit writes what next makes of the schema, if the call's condition holds.
func (s *schemaService) commit(ctx context.Context, w schemaWrite, next func(old *schema.Schema) (*schema.Schema, error)) (tuple.Revision, error) {
	readAt, room := incoming{ctx}.Header(wire.SchemaReadAtHeader), s.rooms.newCheck(ctx)
	return s.writer.EditSchema(ctx, write.SchemaEdit{Text: w.text, ReadAt: readAt, Partial: w.key.Limited(), Apply: func(at *replica.Snapshot) (*schema.Schema, error) {
		if err := s.requireUnchanged(ctx, readAt, at); err != nil {
			return nil, err
		}
		changed, err := next(at.Schema)
		if err != nil {
			return nil, err
		}
		return changed, room.require(at.Schema, changed)
	}}, w.retry)
}

// schemaTurns holds compiling caveats to a part of the cores. Writes have their own, since a read-only key can ask for diffs.
// A node merges one part at a time, because of all that are merged with one schema only the first can commit.
type schemaTurns struct{ writes, diffs, merge chan struct{} }

func newSchemaTurns() schemaTurns {
	places := max(1, runtime.GOMAXPROCS(0)/4)
	return schemaTurns{writes: make(chan struct{}, places), diffs: make(chan struct{}, places), merge: make(chan struct{}, 1)}
}
