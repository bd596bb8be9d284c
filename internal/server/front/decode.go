package front

import (
	"context"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
)

// stepBytes of a message take about 100 µs to decode.
const stepBytes = 4 << 10

// PaceDecoding has a call's messages decoded as the work of its handler's context. Call it before receiving any.
// Under any other server than this one it does nothing.
func PaceDecoding(ctx context.Context) {
	if t, ok := grpc.ServerTransportStreamFromContext(ctx).(transport); ok {
		t.paced = ctx
	}
}

// OnArrival has admit called once a request has arrived, and before any work is spent on it. Its error ends the call.
// Under any other server than this one it is called at once.
func OnArrival(ctx context.Context, admit func() error) error {
	t, ok := grpc.ServerTransportStreamFromContext(ctx).(transport)
	if !ok {
		return admit()
	}
	t.onArrival = admit
	return nil
}

// decode pays for a message and decodes it, a few fields at a time.
func (s *stream) decode(message []byte, into proto.Message) error {
	if s.onArrival != nil {
		if err := s.onArrival(); err != nil {
			return err
		}
	}
	step := func() {}
	if len(message) > stepBytes && s.paced != nil {
		step = pace.Pacer(s.paced)
	}
	sizeBytes := copiesBytes(s.wholeBytes, len(message))
	for fields := range steps(message) {
		step()
		sizeBytes += budget.ValueBytes(fields, into.ProtoReflect().Descriptor())
	}
	if err := s.request.Resize(s.ctx, sizeBytes); err != nil {
		return err
	}
	proto.Reset(into)
	for fields := range steps(message) {
		step()
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(fields, into); err != nil {
			return status.Errorf(codes.InvalidArgument, "the request is not a valid message: %v", err)
		}
	}
	return nil
}

// steps cuts a message between its fields. Protobuf defines merging the pieces as decoding the whole.
func steps(message []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		piece, rest := cutPiece(message, stepBytes)
		for yield(piece) && len(rest) > 0 {
			piece, rest = cutPiece(rest, stepBytes)
		}
	}
}
