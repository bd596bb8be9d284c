package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"path"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/platform/budget"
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
		if err := receiveImported(stream, &batch); err != nil {
			return nil, err
		}
		received += len(batch.GetRelationships())
		return s.importedTuples(stream.Context(), &batch, received-len(batch.GetRelationships()))
	}
}

// receiveImported reads the next message of an import. It returns io.EOF only once the client has confirmed the end.
func receiveImported(stream grpc.ServerStream, message any) error {
	err := stream.RecvMsg(message)
	if errors.Is(err, io.EOF) {
		return cmp.Or(front.ConfirmEnd(stream.Context()), err)
	}
	return err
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
			loadingMethod(loading.JoinMethod, (*Server).joinLoad),
			loadingMethod(loading.CommitMethod, (*Server).commitLoad),
			loadingMethod(loading.BackupMethod, (*Server).chooseBackup),
			loadingMethod(loading.BeginRestoreMethod, (*Server).beginRestore),
			loadingMethod(loading.InheritMethod, (*Server).inherit),
			loadingMethod(loading.FinishRestoreMethod, (*Server).finishRestore),
		},
		Streams: []grpc.StreamDesc{
			stagingStream(loading.StageMethod, (*Server).batchesOf),
			stagingStream(loading.StageRowsMethod, (*Server).rowsOf),
		},
	}
}

func stagingStream(name string, readerOf func(*Server, grpc.ServerStream) func() ([]tuple.Tuple, error)) grpc.StreamDesc {
	return grpc.StreamDesc{
		StreamName: path.Base(name), ClientStreams: true,
		Handler: func(impl any, stream grpc.ServerStream) error {
			return impl.(*Server).stagePart(stream, readerOf(impl.(*Server), stream))
		},
	}
}

func loadingMethod[Request, Reply any](name string, handle func(*Server, context.Context, Request) (Reply, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: path.Base(name),
		Handler: func(impl any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request, err := receiveJSON[Request](ctx, decode)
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

// receiveJSON is loading.Receive, and first pays for the values of the text. The port sees it only as bytes.
func receiveJSON[T any](ctx context.Context, recv func(any) error) (T, error) {
	return loading.Receive[T](func(message any) error {
		if err := recv(message); err != nil {
			return err
		}
		return budget.Payer(ctx)(budget.Excess(budget.JSONValueBytes(message.(*wrapperspb.BytesValue).GetValue())))
	})
}

func (s *Server) stagePart(stream grpc.ServerStream, next func() ([]tuple.Tuple, error)) error {
	pile, err := s.pileOf(stream.Context())
	if err != nil {
		return err
	}
	part, err := s.Importer.Stage(stream.Context(), pile, next)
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

// pileOf returns the pile that a call's header names, or zero.
func (s *Server) pileOf(ctx context.Context) (store.ImportID, error) {
	header := metadata.ValueFromIncomingContext(ctx, loading.PileHeader)
	if len(header) == 0 {
		return store.ImportID{}, nil
	}
	var pile loading.ID
	if len(header) > 1 || pile.UnmarshalText([]byte(header[0])) != nil {
		return store.ImportID{}, invalidf("the header %s must be 32 hexadecimal digits", loading.PileHeader)
	}
	mask, err := s.partMaskOf(ctx)
	return mask.pile(pile), err
}

func (s *Server) joinLoad(ctx context.Context, post loading.Post) (loading.Board, error) {
	if post.Load == (loading.ID{}) || !post.Offer.IsValid() {
		return loading.Board{}, invalidf("a post needs the name of its load, and an offer from one of at most %d clients", loading.MaxClients)
	}
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return loading.Board{}, err
	}
	// The commit is authorized and audited as its caller's alone, so each key has boards of its own.
	pile, key := mask.pile(post.Load), callerOf(ctx).lastKey()
	board := sha256.Sum256(append(pile[:], key.Name...))
	poster := bulk.Poster{Key: key.Name, Secret: key.Digest(board[:])}
	return s.Importer.Join(ctx, loading.ID(board[:]), post, poster, s.Keys.Digests(key.Name, board[:]))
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
	if err := budget.Payer(ctx)(budget.Excess(budget.ValueBytes(request.Small, batch.ProtoReflect().Descriptor()))); err != nil {
		return loading.Outcome{}, err
	}
	err := proto.Unmarshal(request.Small, &batch)
	rows := len(batch.GetRelationships())
	if err != nil || request.Load == (loading.ID{}) || (rows > 0) == (len(request.Parts) > 0) || rows > loading.SmallRelationships {
		return loading.Outcome{}, fault.New(codes.InvalidArgument, "", "a load needs a name, and either parts or 1 to %d relationships", loading.SmallRelationships)
	}
	if _, err := callerOf(ctx).ask(&batch); err != nil {
		return loading.Outcome{}, err
	}
	load := bulk.Load{ID: store.ImportID(request.Load), Overwrite: request.Overwrite, Resending: request.Resending}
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
	outcome, err := s.commit(ctx, load, request.Pile, request.Parts)
	if len(outcome.Lost) > 0 { // The commit has waited for this node's disk, to look for the load.
		isRestored := s.Replica.Head().Lineage != "" // Its backup may have lacked their names.
		outcome.AllKnown = !isRestored && s.Replica.Store().HasOnlyLoads(request.Known)
	}
	return outcome, err
}

func (s *Server) commit(ctx context.Context, load bulk.Load, pile loading.ID, parts []loading.ID) (loading.Outcome, error) {
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return loading.Outcome{}, err
	}
	load.Pile, load.Parts = mask.pile(pile), mask.stored(parts)
	rev, repeated, err := s.Importer.Commit(ctx, load)
	if lost, ok := errors.AsType[*bulk.LostError](err); ok {
		return loading.Outcome{Lost: mask.shown(lost.Parts...)}, nil
	}
	return loading.Outcome{WrittenAt: s.token(rev).GetToken(), Repeated: repeated}, err
}
