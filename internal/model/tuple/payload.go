package tuple

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

// MaxContextBytes bounds the Context of a relationship that a client writes. It is SpiceDB's default.
const MaxContextBytes = 25_000

// MaxRequestContextBytes bounds the context of a check, as a message.
const MaxRequestContextBytes = 4096

// MaxJSONLevels bounds the nesting of a request in JSON, the request itself included.
const MaxJSONLevels = 128

// maxStoredLevels is more than the largest metadata can have, at two bytes for each. Earlier releases did not bound nesting.
const maxStoredLevels = 1 << 15

// TimeOf converts an instant, dropping what is finer than a microsecond.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// Expiry returns the value of Payload.Expires for an instant. It is never zero, which means never.
func Expiry(t time.Time) Time {
	if expires := TimeOf(t); expires != 0 {
		return expires
	}
	return -1
}

// UTC returns the instant as a time.Time.
func (t Time) UTC() time.Time { return time.UnixMicro(int64(t)).UTC() }

// EncodeContext returns the value of Payload.Context for a caveat's arguments. It is empty if there are none.
func EncodeContext(arguments *structpb.Struct) (string, error) {
	if len(arguments.GetFields()) == 0 {
		return "", nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(arguments)
	if err != nil {
		return "", fmt.Errorf("encode caveat context: %w", err)
	}
	return string(encoded), nil
}

// DecodeContext reverses EncodeContext. It returns nil for an empty context.
func DecodeContext(encoded string) (*structpb.Struct, error) {
	var arguments *structpb.Struct
	if encoded != "" {
		arguments = &structpb.Struct{}
		if err := (proto.UnmarshalOptions{RecursionLimit: maxStoredLevels}).Unmarshal([]byte(encoded), arguments); err != nil {
			return nil, fmt.Errorf("decode caveat context: %w", err)
		}
	}
	return arguments, nil
}
