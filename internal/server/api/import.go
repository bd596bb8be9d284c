package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"path"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/storage/store"
)

// importService imports relationships, and restores backups.
type importService struct {
	*snapshots
	Keys     *auth.Keyring
	Importer *bulk.Importer
	retries  idempotency
	trail    *audit.Trail
	rooms    schemaRooms
}

// ImportBulkRelationships creates all the relationships of a stream, or none.
func (s *importService) ImportBulkRelationships(stream grpc.ClientStreamingServer[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse]) error {
	key, err := s.retries.idempotencyKeyOf(stream.Context())
	if err != nil {
		return err
	}
	count, rev, err := s.Importer.Import(stream.Context(), key, s.batchesOf(stream))
	if err != nil {
		return err
	}
	stream.SetTrailer(metadata.Pairs(wire.WrittenAtTrailer, s.token(rev).GetToken()))
	return stream.SendAndClose(&v1.ImportBulkRelationshipsResponse{NumLoaded: count})
}

// batchesOf returns a function that reads a stream's next relationships.
func (s *importService) batchesOf(stream grpc.ServerStream) func() ([]tuple.Tuple, error) {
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

func (s *importService) importedTuples(ctx context.Context, batch *v1.ImportBulkRelationshipsRequest, earlier int) (_ []tuple.Tuple, err error) {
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

func loadingMethod[Request, Reply any](name string, handle func(*importService, context.Context, Request) (Reply, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: path.Base(name),
		Handler: func(impl any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request, err := receiveJSON[Request](ctx, decode)
			if err != nil {
				return nil, err
			}
			reply, err := handle(impl.(*importService), ctx, request)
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

func (s *importService) stageBatches(stream grpc.ServerStream) error {
	return s.stagePart(stream, s.batchesOf(stream))
}

func (s *importService) stageRows(stream grpc.ServerStream) error {
	return s.stagePart(stream, s.rowsOf(stream))
}

func (s *importService) stagePart(stream grpc.ServerStream, next func() ([]tuple.Tuple, error)) error {
	spill, err := s.spillOf(stream.Context())
	if err != nil {
		return err
	}
	part, err := s.Importer.Stage(stream.Context(), spill, next)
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

// spillOf returns the spill that a call's header names, or zero.
func (s *importService) spillOf(ctx context.Context) (store.ImportID, error) {
	header := metadata.ValueFromIncomingContext(ctx, loading.SpillHeader)
	if len(header) == 0 {
		return store.ImportID{}, nil
	}
	var spill loading.ID
	if len(header) > 1 || spill.UnmarshalText([]byte(header[0])) != nil {
		return store.ImportID{}, invalidf("the header %s must be 32 hexadecimal digits", loading.SpillHeader)
	}
	mask, err := s.partMaskOf(ctx)
	return mask.spill(spill), err
}

func (s *importService) joinLoad(ctx context.Context, post loading.Post) (loading.Board, error) {
	if post.Load == (loading.ID{}) || !post.Offer.IsValid() {
		return loading.Board{}, invalidf("a post needs the name of its load, and an offer from one of at most %d clients", loading.MaxClients)
	}
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return loading.Board{}, err
	}
	// The commit is authorized and audited as its caller's alone, so each key has boards of its own.
	spill, key := mask.spill(post.Load), callerOf(ctx).lastKey()
	board := sha256.Sum256(append(spill[:], key.Name...))
	poster := bulk.Poster{Key: key.Name, Secret: key.Digest(board[:]), Purpose: board[:]}
	return s.Importer.Join(ctx, loading.ID(board[:]), post, poster, s.Keys.Digests(key.Name, board[:]))
}

// requireOfferers ends a commit once a secret is withdrawn with which another machine has offered some of its parts.
func (s *importService) requireOfferers(c *caller, parts []loading.ID) error {
	others := s.Importer.PostersOf(c.keyName, parts)
	if own := c.lastKey(); own != nil {
		maps.DeleteFunc(others, func(_ bulk.SecretDigest, p bulk.Poster) bool { return own.Digest(p.Purpose) == p.Secret })
	}
	_, err := c.require(func(key *auth.Key) error {
		for _, p := range others {
			if !slices.Contains(s.Keys.Digests(key.Name, p.Purpose), p.Secret) {
				return fault.New(codes.PermissionDenied, "", "the secret of one of the load's machines has been withdrawn or changed; run every part again")
			}
		}
		return nil
	})
	return err
}

func (s *importService) keepParts(ctx context.Context, request loading.Keep) (struct{}, error) {
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.Importer.Keep(ctx, mask.stored(request.Parts), mask.stored(request.Abandoned))
}

func (s *importService) commitLoad(ctx context.Context, request loading.Commit) (loading.Outcome, error) {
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
	outcome, err := s.commit(ctx, load, request.Spill, request.Parts)
	if len(outcome.Lost) > 0 { // The commit has waited for this node's disk, to look for the load.
		isRestored := s.Replica.Head().Lineage != "" // Its backup may have lacked their names.
		outcome.AllKnown = !isRestored && s.Replica.Store().HasOnlyLoads(request.Known)
	}
	return outcome, err
}

func (s *importService) commit(ctx context.Context, load bulk.Load, spill loading.ID, parts []loading.ID) (loading.Outcome, error) {
	mask, err := s.partMaskOf(ctx)
	if err != nil {
		return loading.Outcome{}, err
	}
	if err := s.requireOfferers(callerOf(ctx), parts); err != nil {
		return loading.Outcome{}, err
	}
	load.Spill, load.Parts = mask.spill(spill), mask.stored(parts)
	rev, repeated, err := s.Importer.Commit(ctx, load)
	if lost, ok := errors.AsType[*bulk.LostError](err); ok {
		return loading.Outcome{Lost: mask.shown(lost.Parts...)}, nil
	}
	if err == nil {
		s.setWrittenAt(ctx, rev)
	}
	return loading.Outcome{WrittenAt: s.token(rev).GetToken(), Repeated: repeated}, err
}

// setWrittenAt shows a call's token to a proxy, which does not read the messages of Pemba's own commands.
func (s *snapshots) setWrittenAt(ctx context.Context, rev tuple.Revision) {
	_ = grpc.SetTrailer(ctx, metadata.Pairs(wire.WrittenAtTrailer, s.token(rev).GetToken())) // It fails only once the caller has gone.
}
