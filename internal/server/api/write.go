package api

import (
	"cmp"
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/dunglas/httpsfv"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// writeService writes, changes and deletes relationships.
type writeService struct {
	changing.UnimplementedChangeServiceServer
	*gate
	retries idempotency
	writer  *write.Writer
}

// WriteRelationships applies a set of updates atomically.
func (s *writeService) WriteRelationships(ctx context.Context, req *v1.WriteRelationshipsRequest) (*v1.WriteRelationshipsResponse, error) {
	if n := len(req.GetUpdates()); n > maxUpdates {
		return nil, exceeds("TOO_MANY_UPDATES_IN_REQUEST", "the number of updates", n, maxUpdates, "update_count", "maximum_updates_allowed")
	}
	var request write.Request
	if err := s.fillWrite(ctx, &request, req, maxPreconditions); err != nil {
		return nil, err
	}
	rev, err := s.writer.Write(ctx, request)
	if err != nil {
		return nil, err
	}
	return &v1.WriteRelationshipsResponse{WrittenAt: s.token(rev)}, nil
}

// writeMessage is what a write and a change have in common.
type writeMessage interface {
	GetUpdates() []*v1.RelationshipUpdate
	GetOptionalPreconditions() []*v1.Precondition
	GetOptionalTransactionMetadata() *structpb.Struct
}

func (s *writeService) fillWrite(ctx context.Context, request *write.Request, req writeMessage, mostPreconditions int) error {
	*request = write.Request{Updates: make([]tuple.Update, len(req.GetUpdates())), Exact: true}
	step := pace.Pacer(ctx)
	for i, update := range req.GetUpdates() {
		if (i+1)%updatesPerStep == 0 {
			step()
		}
		t, err := s.tupleOf(update.GetRelationship())
		if err != nil {
			return inItem("updates", i, err)
		}
		request.Updates[i].Tuple = t
		switch update.GetOperation() {
		case v1.RelationshipUpdate_OPERATION_TOUCH:
		case v1.RelationshipUpdate_OPERATION_CREATE:
			request.Creates = append(request.Creates, t.Key)
		case v1.RelationshipUpdate_OPERATION_DELETE:
			request.Updates[i].Delete = true
		default:
			return inItem("updates", i, invalidf("the operation must be CREATE, TOUCH or DELETE"))
		}
	}
	var err error
	if request.Preconditions, err = preconditionsOf(req.GetOptionalPreconditions(), mostPreconditions); err != nil {
		return err
	}
	if request.Metadata, err = metadataOf(req.GetOptionalTransactionMetadata()); err != nil {
		return err
	}
	if request.IdempotencyKey, err = s.retries.idempotencyKeyOf(ctx); err != nil {
		return err
	}
	request.Admit = admitInReach(ctx, request)
	return nil
}

// admitInReach refuses a request that names a subject beyond the reach of the call's key. It also says which update has an id
// that the schema does not allow.
func admitInReach(ctx context.Context, request *write.Request) write.Admit {
	return func(in *schema.Schema) error {
		for i, u := range request.Updates {
			if err := in.CheckIDs(u.Resource.ID, u.Subject.ID); err != nil {
				return inItem("updates", i, err)
			}
		}
		reach := reachOf(ctx, in)
		return cmp.Or(checkSubjects(reach, request.Updates, updateSubject), checkSubjects(reach, request.Preconditions, preconditionSubject))
	}
}

// DeleteRelationships removes the relationships that match a filter, atomically.
func (s *writeService) DeleteRelationships(ctx context.Context, req *v1.DeleteRelationshipsRequest) (*v1.DeleteRelationshipsResponse, error) {
	deletion := write.Deletion{Limit: int(req.GetOptionalLimit()), AllowPartial: req.GetOptionalAllowPartialDeletions()}
	err := checkLimit(req.GetOptionalLimit(), maxLimit)
	if err != nil {
		return nil, err
	}
	if deletion.Filter, err = filterOf(req.GetRelationshipFilter()); err != nil {
		return nil, err
	}
	if deletion.Preconditions, err = preconditionsOf(req.GetOptionalPreconditions(), maxPreconditions); err != nil {
		return nil, err
	}
	if deletion.Metadata, err = metadataOf(req.GetOptionalTransactionMetadata()); err != nil {
		return nil, err
	}
	if deletion.IdempotencyKey, err = s.retries.idempotencyKeyOf(ctx); err != nil {
		return nil, err
	}
	query := token.QueryOf(s.Replica.Cluster(), "delete", deletion.Filter.String())
	if req.GetOptionalCursor() != nil {
		if deletion.Limit == 0 || !deletion.AllowPartial {
			return nil, invalidf("a deletion with a cursor needs optional_limit and optional_allow_partial_deletions")
		}
		if err := s.continueDeletion(ctx, &deletion, req.GetOptionalCursor(), query); err != nil {
			return nil, err
		}
	}
	deletion.Admit = func(in *schema.Schema) error {
		reach, f := reachOf(ctx, in), deletion.Filter
		return cmp.Or(reach.CheckSubject(f.SubjectType, f.SubjectRelation), checkSubjects(reach, deletion.Preconditions, preconditionSubject))
	}
	deleted, err := s.writer.Delete(ctx, deletion)
	if err != nil {
		return nil, err
	}
	response := &v1.DeleteRelationshipsResponse{
		DeletedAt: s.token(deleted.Revision), RelationshipsDeletedCount: uint64(deleted.Count),
		DeletionProgress: v1.DeleteRelationshipsResponse_DELETION_PROGRESS_COMPLETE,
	}
	if deleted.Partial {
		response.DeletionProgress = v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL
		if deletion.Limit != 0 {
			response.AfterResultCursor = &v1.Cursor{Token: s.encodeCursor(token.Cursor{Revision: deleted.Revision, Query: query, Position: []byte(deleted.Round)})}
		}
	}
	return response, nil
}

const maxIdempotencyKeyBytes = 255

// idempotency reads the keys by which a repeated request is known.
type idempotency struct {
	*snapshots
	Keys *auth.Keyring
}

// idempotencyKeyOf reads a call's Idempotency-Key, if it has one, bare or in the IETF draft's quotes. It belongs
// to the name of the caller's key and not to its secret, which may be replaced between a request and its repeat.
func (s idempotency) idempotencyKeyOf(ctx context.Context) (write.IdempotencyKey, error) {
	values := metadata.ValueFromIncomingContext(ctx, wire.IdempotencyKey)
	if len(values) == 0 {
		return write.IdempotencyKey{}, nil
	}
	client, err := callerOf(ctx).key()
	if err != nil {
		return write.IdempotencyKey{}, err
	}
	var head *replica.Snapshot
	err = s.proved.Judge(ctx, func(snap *replica.Snapshot) error {
		head = snap
		return snap.Usable()
	})
	if err != nil {
		return write.IdempotencyKey{}, err
	}
	key, err := parseIdempotencyKey(values)
	return s.bind(key, client.Name, head), err
}

// bind gives a key, unless it is empty, its client and the names that the client may have had before a restore.
func (s idempotency) bind(key write.IdempotencyKey, client string, head *replica.Snapshot) write.IdempotencyKey {
	if key.Key != "" {
		key.Client, key.Former, key.RestoredAt = client, s.formerNames(formerClients(head), client), head.RestoredAt()
	}
	return key
}

func parseIdempotencyKey(values []string) (write.IdempotencyKey, error) {
	if len(values) == 0 {
		return write.IdempotencyKey{}, nil
	}
	key := write.IdempotencyKey{Key: values[0]}
	if strings.HasPrefix(key.Key, `"`) {
		item, err := httpsfv.UnmarshalItem([]string{key.Key})
		if err != nil {
			return key, invalidf("the header Idempotency-Key begins with a quote, but is not a string as RFC 9651 defines it: %v", err)
		}
		key.Quoted = key.Key
		key.Key, _ = item.Value.(string)
	}
	if len(values) > 1 || key.Key == "" || len(key.Key) > maxIdempotencyKeyBytes {
		return key, invalidf("the header Idempotency-Key must have one value, of 1 to %d bytes", maxIdempotencyKeyBytes)
	}
	return key, nil
}

func tooManyPreconditions(count, most int) error {
	return exceeds("TOO_MANY_PRECONDITIONS_IN_REQUEST", "the number of preconditions", count, most, "precondition_count", "maximum_preconditions_allowed")
}

func preconditionsOf(in []*v1.Precondition, most int) ([]write.Precondition, error) {
	if len(in) > most {
		return nil, tooManyPreconditions(len(in), most)
	}
	preconditions := make([]write.Precondition, len(in))
	for i, p := range in {
		mustMatch := p.GetOperation() == v1.Precondition_OPERATION_MUST_MATCH
		filter, err := filterOf(p.GetFilter())
		switch {
		case !mustMatch && p.GetOperation() != v1.Precondition_OPERATION_MUST_NOT_MATCH:
			err = invalidf("the operation must be MUST_MATCH or MUST_NOT_MATCH")
		case p.GetFilter() != nil && p.GetFilter().SizeVT() == 0:
			err = fault.New(codes.InvalidArgument, "INVALID_FILTER", "the precondition's filter is empty; it must set at least one field")
		}
		if err != nil {
			return nil, inItem("optional_preconditions", i, err)
		}
		preconditions[i] = write.Precondition{Filter: filter, MustMatch: mustMatch}
	}
	return preconditions, nil
}

// metadataOf encodes a write's metadata for the log, in the same form as a caveat's context.
func metadataOf(fields *structpb.Struct) ([]byte, error) {
	if err := wire.CheckNesting("the transaction metadata", fields); err != nil {
		return nil, err
	}
	encoded, err := tuple.EncodeContext(fields)
	if len(encoded) > maxMetadataBytes {
		return nil, exceeds("TRANSACTION_METADATA_TOO_LARGE", "the size in bytes of the transaction metadata", len(encoded), maxMetadataBytes,
			"metadata_byte_size", "maximum_allowed_metadata_byte_size")
	}
	return []byte(encoded), invalid(err)
}
