package api

import (
	"cmp"
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// rowsPerBatch are decoded at a time, however large their message is.
const rowsPerBatch = 256

// rowReader reads the stream of loading.StageRowsMethod. It holds the rows to all that batchesOf does.
type rowReader struct {
	server *importService
	stream grpc.ServerStream
	step   func()
	// message is what is left of the last one.
	message  tuple.Decoder
	received int
	// asked holds the resource types that the caller's key has been asked for. Any later key must have them too.
	asked map[string]bool
	batch []tuple.Tuple
}

// rowsOf returns a function that reads a stream's next relationships, which are valid until its next call.
func (s *importService) rowsOf(stream grpc.ServerStream) func() ([]tuple.Tuple, error) {
	return (&rowReader{server: s, stream: stream, step: pace.Pacer(stream.Context()), asked: map[string]bool{}}).next
}

func (r *rowReader) next() ([]tuple.Tuple, error) {
	ctx := r.stream.Context()
	for r.message.Len() == 0 {
		var message wrapperspb.BytesValue
		if err := receiveImported(r.stream, &message); err != nil {
			return nil, err
		}
		r.message = tuple.NewDecoder(string(message.GetValue()))
	}
	r.step()
	for r.batch = r.batch[:0]; r.message.Len() > 0 && len(r.batch) < rowsPerBatch; r.received++ {
		t, err := r.decode(ctx)
		if err != nil {
			return nil, inItem("relationships", r.received, err)
		}
		if !r.asked[t.Resource.Type] {
			name := strings.Clone(t.Resource.Type)
			request := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{{Resource: &v1.ObjectReference{ObjectType: name}}}}
			if err := callerOf(ctx).askFurther(request); err != nil {
				return nil, err
			}
			r.asked[name] = true
		}
		r.batch = append(r.batch, t)
	}
	return r.batch, r.server.checkImported(ctx, r.batch)
}

func (r *rowReader) decode(ctx context.Context) (tuple.Tuple, error) {
	t := r.message.Tuple()
	switch {
	case r.message.Err() != nil:
		return t, invalid(r.message.Err())
	case t.Context == "":
		return t, invalid(cmp.Or(t.Validate(), wire.CheckExpiry(t)))
	case t.Caveat == "" || len(t.Context) > tuple.MaxContextBytes:
		return t, invalidf("a context needs a caveat, and may have at most %d bytes", tuple.MaxContextBytes)
	}
	// A context is stored in one encoding only, and must be one that can be read back.
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	if err := held.Resize(ctx, budget.Excess(contextValueBytes(t.Context))); err != nil {
		return t, err
	}
	relationship, err := wire.Relationship(t)
	if err != nil {
		return t, invalid(err)
	}
	return r.server.tupleOf(relationship)
}
