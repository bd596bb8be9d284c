package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/storage/store"
)

// WrittenAtTrailer carries the token of an import, whose response has no field for one.
const WrittenAtTrailer = "pemba-written-at"

// ImportBulkRelationships creates all the relationships of a stream, or none.
func (s *Server) ImportBulkRelationships(stream grpc.ClientStreamingServer[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse]) error {
	key, err := s.idempotencyKeyOf(stream.Context())
	if err != nil {
		return err
	}
	count, rev, err := s.Importer.Import(stream.Context(), key, s.batchesOf(stream))
	if err != nil {
		return err
	}
	stream.SetTrailer(metadata.Pairs(WrittenAtTrailer, s.token(rev).GetToken()))
	return stream.SendAndClose(&v1.ImportBulkRelationshipsResponse{NumLoaded: count})
}

// batchesOf returns a function that reads a stream's next relationships.
func (s *Server) batchesOf(stream grpc.ServerStream) func() ([]tuple.Tuple, error) {
	received := 0
	return func() ([]tuple.Tuple, error) {
		var batch v1.ImportBulkRelationshipsRequest
		switch err := stream.RecvMsg(&batch); {
		case errors.Is(err, io.EOF):
			return nil, cmp.Or(front.ConfirmEnd(stream.Context()), err)
		case err != nil:
			return nil, err
		}
		received += len(batch.GetRelationships())
		return s.importedTuples(stream.Context(), &batch, received-len(batch.GetRelationships()))
	}
}

func (s *Server) importedTuples(ctx context.Context, batch *v1.ImportBulkRelationshipsRequest, earlier int) (_ []tuple.Tuple, err error) {
	tuples := make([]tuple.Tuple, len(batch.GetRelationships()))
	step := pace.Pacer(ctx)
	for i, relationship := range batch.GetRelationships() {
		step()
		if tuples[i], err = s.tupleOf(relationship); err != nil {
			return nil, inItem("relationships", earlier+i, err)
		}
	}
	if err := s.checkImported(ctx, tuples); err != nil {
		return nil, err
	}
	return tuples, nil
}

// loadingService is the service of package loading.
func loadingService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: loading.Service,
		HandlerType: (*any)(nil),
		Methods: []grpc.MethodDesc{
			loadingMethod(loading.KeepMethod, (*Server).keepParts),
			loadingMethod(loading.CommitMethod, (*Server).commitLoad),
			loadingMethod(loading.BackupMethod, (*Server).chooseBackup),
			loadingMethod(loading.BeginRestoreMethod, (*Server).beginRestore),
			loadingMethod(loading.InheritMethod, (*Server).inherit),
			loadingMethod(loading.FinishRestoreMethod, (*Server).finishRestore),
		},
		Streams: []grpc.StreamDesc{{
			StreamName: path.Base(loading.StageMethod), ClientStreams: true,
			Handler: func(impl any, stream grpc.ServerStream) error { return impl.(*Server).stagePart(stream) },
		}},
	}
}

func loadingMethod[Request, Reply any](name string, handle func(*Server, context.Context, Request) (Reply, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: path.Base(name),
		Handler: func(impl any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request, err := loading.Receive[Request](decode)
			if err != nil {
				return nil, err
			}
			reply, err := handle(impl.(*Server), ctx, request)
			if err != nil {
				return nil, err
			}
			return loading.Encode(reply)
		},
	}
}

func (s *Server) stagePart(stream grpc.ServerStream) error {
	part, err := s.Importer.Stage(stream.Context(), s.batchesOf(stream))
	if err != nil {
		return err
	}
	mask, err := s.partMaskOf(stream.Context())
	if err != nil {
		return err
	}
	reply, err := loading.Encode(mask.shown(part)[0])
	if err != nil {
		return err
	}
	return stream.SendMsg(reply)
}

func (s *Server) keepParts(ctx context.Context, request loading.Keep) (struct{}, error) {
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.Importer.Keep(ctx, mask.stored(request.Parts), mask.stored(request.Abandoned))
}

func (s *Server) commitLoad(ctx context.Context, request loading.Commit) (loading.Outcome, error) {
	var batch v1.ImportBulkRelationshipsRequest
	err := proto.Unmarshal(request.Small, &batch)
	rows := len(batch.GetRelationships())
	if err != nil || request.Load == (loading.ID{}) || (rows > 0) == (len(request.Parts) > 0) || rows > loading.SmallRelationships {
		return loading.Outcome{}, fault.New(codes.InvalidArgument, "", "a load needs a name, and either parts or 1 to %d relationships", loading.SmallRelationships)
	}
	if _, err := callerOf(ctx).ask(&batch); err != nil {
		return loading.Outcome{}, err
	}
	load := bulk.Load{Load: store.Load{ID: store.ImportID(request.Load)}, Overwrite: request.Overwrite}
	if request.RecordAs != (loading.ID{}) {
		if request.RecordAs.AnyRun() != request.Load || rows > 0 {
			return loading.Outcome{}, fault.New(codes.InvalidArgument, "", "only a load of parts can be recorded under another id, and its own must stand for that")
		}
		load.ID, load.Named = store.ImportID(request.RecordAs), true
	}
	if request.Since != "" {
		since, err := s.Replica.Head().Lineage.Decode(s.Replica.Cluster(), request.Since)
		if err != nil {
			return loading.Outcome{}, err
		}
		load.Since = since.Revision
	}
	if load.Small, err = s.importedTuples(ctx, &batch, 0); err != nil {
		return loading.Outcome{}, err
	}
	return s.commit(ctx, load, request.Parts)
}

func (s *Server) commit(ctx context.Context, load bulk.Load, parts []loading.ID) (loading.Outcome, error) {
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return loading.Outcome{}, err
	}
	load.Parts = mask.stored(parts)
	rev, repeated, err := s.Importer.Commit(ctx, load)
	if lost, ok := errors.AsType[*bulk.LostError](err); ok {
		return loading.Outcome{Lost: mask.shown(lost.Parts...)}, nil
	}
	return loading.Outcome{WrittenAt: s.token(rev).GetToken(), Repeated: repeated}, err
}
