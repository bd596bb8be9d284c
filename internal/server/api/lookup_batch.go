package api

import (
	"cmp"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/query/lookup"
)

const (
	maxLookupBatch = 1000
	// lookupBatchBytes ends a batch early, so that long ids do not make it large. Each result takes batchedResultBytes of memory more.
	lookupBatchBytes, batchedResultBytes = 64 << 10, 128
)

// batchSizeOf returns a request's optional_response_batch_size, which the linked version of authzed-go leaves among its unknown fields.
func batchSizeOf(req *v1.LookupResourcesRequest) (int, error) {
	var newer listing.BatchedLookupRequest
	if err := proto.Unmarshal(req.ProtoReflect().GetUnknown(), &newer); err != nil {
		return 0, invalid(err)
	}
	size := int(newer.GetOptionalResponseBatchSize())
	if size > maxLookupBatch {
		return 0, exceeds("EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "the response batch size", size, maxLookupBatch, "limit_provided", "maximum_limit_allowed")
	}
	return size, nil
}

// lookupBatcher sends the results of a lookup several to a message, with one cursor for each message.
type lookupBatcher struct {
	stream grpc.ServerStream
	view   *view
	size   int

	results   []*listing.LookupResult
	sizeBytes int
	position  []byte
}

// send runs a lookup, and sends all that it emits.
func (b *lookupBatcher) send(run func(emit func(lookup.Found) error) error) error {
	ctx := b.stream.Context()
	if err := budget.FromContext(ctx).Await(ctx, lookupBatchBytes+b.size*batchedResultBytes); err != nil {
		return err
	}
	err := run(b.add)
	return cmp.Or(err, b.flush())
}

func (b *lookupBatcher) add(found lookup.Found) error {
	result := &listing.LookupResult{ResourceObjectId: found.ID}
	result.Permissionship, result.PartialCaveatInfo = lookupOutcomeOf(found.Result)
	b.results, b.position = append(b.results, result), append(b.position[:0], found.Position...)
	if b.sizeBytes += result.SizeVT(); len(b.results) == b.size || b.sizeBytes >= lookupBatchBytes {
		return b.flush()
	}
	return nil
}

func (b *lookupBatcher) flush() error {
	if len(b.results) == 0 {
		return nil
	}
	batch := &listing.LookupBatch{Results: b.results, AfterCursor: b.view.cursor(b.position)}
	b.results, b.sizeBytes = nil, 0
	return b.stream.SendMsg(&listing.BatchedLookupResponse{LookedUpAt: b.view.token, Batched: batch})
}
