package front

import (
	"context"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
)

// pieceBytes of a message take about 100 µs to decode.
const pieceBytes = 4 << 10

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

// decode pays for a message and decodes it, a piece at a time.
func (s *stream) decode(message []byte, into proto.Message) error {
	if s.onArrival != nil {
		if err := s.onArrival(); err != nil {
			return err
		}
	}
	step := func() {}
	if len(message) > pieceBytes && s.paced != nil {
		step = pace.Pacer(s.paced)
	}
	sizeBytes := budget.Copies * len(message)
	for piece := range pieces(message) {
		step()
		sizeBytes += budget.ValueBytes(piece, into.ProtoReflect().Descriptor())
	}
	if err := s.request.Resize(s.ctx, sizeBytes); err != nil {
		return err
	}
	proto.Reset(into)
	for piece := range pieces(message) {
		step()
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(piece, into); err != nil {
			return status.Errorf(codes.InvalidArgument, "the request is not a valid message: %v", err)
		}
	}
	return nil
}

// pieces cuts a message between its fields. Protobuf defines merging them as decoding the whole. Whatever is malformed
// is left in the last piece, for the decoder to find.
func pieces(message []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for end := 0; len(message) > pieceBytes; {
			_, _, size := protowire.ConsumeField(message[end:])
			if size < 0 {
				break
			}
			end += size
			if end < pieceBytes {
				continue
			}
			if !yield(message[:end]) {
				return
			}
			message, end = message[end:], 0
		}
		yield(message)
	}
}
