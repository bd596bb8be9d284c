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
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// ReadSchema returns the newest schema, as it was written.
func (s *Server) ReadSchema(ctx context.Context, _ *v1.ReadSchemaRequest) (*v1.ReadSchemaResponse, error) {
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

// WriteSchema replaces the schema, unless the new one has a dead arrow that widens access.
func (s *Server) WriteSchema(ctx context.Context, req *v1.WriteSchemaRequest) (*v1.WriteSchemaResponse, error) {
	if size := len(req.GetSchema()); size > maxSchemaBytes {
		return nil, invalidf("the schema is %d bytes, but the maximum is %d", size, maxSchemaBytes)
	}
	compiled, err := schema.CompileInTurns(ctx, req.GetSchema(), s.turns.writes, budget.Payer(ctx))
	if err == nil {
		err = compiled.CheckArrows()
	}
	if err != nil {
		return nil, err
	}
	key, err := s.idempotencyKeyOf(ctx)
	if err != nil {
		return nil, err
	}
	rev, err := s.writer.Schema(ctx, req.GetSchema(), key)
	if err != nil {
		return nil, err
	}
	return &v1.WriteSchemaResponse{WrittenAt: s.token(rev)}, nil
}

// schemaTurns holds compiling caveats to a part of the cores. Writes have their own, since a read-only key can ask for diffs.
type schemaTurns struct{ writes, diffs chan struct{} }

func newSchemaTurns() schemaTurns {
	places := max(1, runtime.GOMAXPROCS(0)/4)
	return schemaTurns{writes: make(chan struct{}, places), diffs: make(chan struct{}, places)}
}
