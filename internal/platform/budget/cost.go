package budget

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Estimates of what calls hold.
const (
	// CallBytes is a goroutine with its context and a small message.
	CallBytes = 8 << 10
	// StreamBytes is what a streaming call adds: a second goroutine, deeper stacks and timers.
	StreamBytes = 24 << 10
	// Copies is how many times over a call may hold a message's bytes: as they arrived, decoded, in
	// the handler's own types, and on their way to the log or to a peer.
	Copies = 6
	// PieceBytes is about how much of an import's message is decoded at a time.
	PieceBytes = 256 << 10
	// valueBytes is a decoded message or list item, however short it was on the wire.
	valueBytes = 96
	// maxDepth is past where protobuf's decoder gives up.
	maxDepth = 20_000
)

// Excess returns a size, or zero if CallBytes covers it. That spares the rows of a stream the budget's lock.
func Excess(sizeBytes int) int {
	if sizeBytes <= CallBytes/2 {
		return 0
	}
	return sizeBytes
}

// ValueBytes estimates what decoding a message adds to the Copies of its bytes. That is little for long
// strings, and forty times their size for a list of empty values. It stops at the first malformed field,
// as the decoder will.
func ValueBytes(message []byte, kind protoreflect.MessageDescriptor) int {
	type level struct {
		rest   []byte
		fields protoreflect.FieldDescriptors
	}
	values := 0
	for open := append(make([]level, 0, 8), level{message, kind.Fields()}); len(open) > 0 && len(open) <= maxDepth; {
		l := &open[len(open)-1]
		number, wireType, size := protowire.ConsumeField(l.rest)
		if size < 0 {
			open = open[:len(open)-1]
			continue
		}
		encoded := l.rest[:size]
		l.rest = l.rest[size:]
		switch field := l.fields.ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tagSize:])
			open, values = append(open, level{inner, field.Message().Fields()}), values+1
		case field.IsList():
			values++
		}
	}
	return values * valueBytes
}

// JSONValueBytes is ValueBytes for any piece of a JSON text. Each object and each item of a list is counted
// by the mark that comes before it, so such marks inside strings only make the estimate higher.
func JSONValueBytes(text []byte) (sizeBytes int) {
	for _, mark := range []byte("{[,") {
		sizeBytes += valueBytes * bytes.Count(text, []byte{mark})
	}
	return sizeBytes
}
