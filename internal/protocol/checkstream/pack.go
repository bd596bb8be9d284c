package checkstream

import (
	"fmt"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// MaxQueryBytes bounds the queries of one message.
	MaxQueryBytes = 2 * BatchBytes
	// Compression halves a message for about a microsecond a check. That pays only where a link is near
	// what a network carries smoothly, which one message of compressFromBytes each millisecond is.
	compressFromBytes = 3 << 10
)

// Under Terms.Level2, a client's message that is not a ping begins with one of these.
const (
	plainQueries byte = iota
	zstdQueries
)

// wrapperTag begins a BytesValue that is not empty.
const wrapperTag = 1<<3 | byte(protowire.BytesType)

// AppendWrapped appends the BytesValue that holds a message.
func AppendWrapped(b, message []byte) []byte {
	return tuple.AppendString(append(b, wrapperTag), message)
}

// Unwrap returns the message in a BytesValue, if that is encoded as protobuf libraries do it.
func Unwrap(encoded string) (message string, ok bool) {
	if encoded == "" {
		return "", true
	}
	d := tuple.NewDecoder(encoded)
	tag, message := d.Byte(), d.Text()
	return message, tag == wrapperTag && d.Finish() == nil
}

// Packer makes a client's messages. It is for one goroutine.
type Packer struct {
	Terms
	encoder *zstd.Encoder
	message []byte
}

// Pack returns the message that carries some queries. It is valid until the next call.
func (p *Packer) Pack(queries []byte) []byte {
	switch {
	case !p.Level2 || len(queries) == 0:
		return queries
	case len(queries) < compressFromBytes:
		p.message = append(append(p.message[:0], plainQueries), queries...)
		return p.message
	}
	if p.encoder == nil {
		// The options are valid.
		p.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(MaxQueryBytes))
	}
	p.message = p.encoder.EncodeAll(queries, append(p.message[:0], zstdQueries))
	return p.message
}

// Unpack returns the queries of a client's message.
func (t Terms) Unpack(message string) (queries string, err error) {
	switch {
	case !t.Level2 || message == "":
		queries = message
	case message[0] == plainQueries:
		queries = message[1:]
	case message[0] == zstdQueries:
		return decompress(message[1:])
	default:
		return "", ErrMalformed
	}
	if len(queries) > MaxQueryBytes {
		return "", fmt.Errorf("a batch of checks is %d bytes, but the maximum is %d", len(queries), MaxQueryBytes)
	}
	return queries, nil
}

// The options are valid.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxQueryBytes))

func decompress(frame string) (string, error) {
	// The decoder only reads the frame, and nothing else has the bytes that it returns.
	plain, err := decoder.DecodeAll(unsafe.Slice(unsafe.StringData(frame), len(frame)), nil)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return unsafe.String(unsafe.SliceData(plain), len(plain)), nil
}
