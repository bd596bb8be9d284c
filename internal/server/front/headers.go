package front

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
)

// RequestID is the header by which a caller names a call. The response repeats it, unless it is over maxRequestIDBytes.
const (
	RequestID         = "x-request-id"
	maxRequestIDBytes = 256
)

// IsRequestID reports whether a value of that header is fit to repeat.
func IsRequestID(id string) bool {
	return id != "" && len(id) <= maxRequestIDBytes && httpguts.ValidHeaderFieldValue(id)
}

// echo completes the first header block of a response.
func (r *request) echo(block []byte) []byte {
	if !IsRequestID(r.requestID) {
		return block
	}
	return appendField(block, RequestID, r.requestID)
}

// opening gathers the headers that open a stream.
type opening struct {
	stream uint32
	ended  bool
	// encodedBytes and bytes measure the headers before and after decoding.
	encodedBytes, bytes int

	method, authority, path, contentType string
	request
}

// isGRPC leaves out gRPC-Web, whose type only begins alike.
func (o *opening) isGRPC() bool {
	rest, found := strings.CutPrefix(o.contentType, "application/grpc")
	return found && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// request is what a call keeps of its headers.
type request struct {
	authorization, timeout, encoding, requestID string
	// extra holds the application's own headers.
	extra []hpack.HeaderField
	// keptBytes is the size of all these.
	keptBytes int
}

func (o *opening) begin(stream uint32, ended bool) {
	*o = opening{stream: stream, ended: ended, request: request{extra: o.extra[:0]}}
}

func (o *opening) add(f hpack.HeaderField) {
	if o.bytes += int(f.Size()); o.bytes > maxHeaderBytes {
		return
	}
	switch f.Name {
	case ":scheme", "te", "user-agent", "grpc-accept-encoding":
		return
	case ":method":
		o.method = f.Value
		return
	case ":authority":
		o.authority = f.Value
		return
	case ":path":
		o.path = f.Value
		return
	case "content-type":
		o.contentType = f.Value
		return
	case RequestID:
		o.requestID, o.extra = f.Value, append(o.extra, f)
	case "authorization":
		o.authorization = f.Value
	case "grpc-timeout":
		o.timeout = f.Value
	case "grpc-encoding":
		o.encoding = f.Value
	default:
		o.extra = append(o.extra, f)
	}
	o.keptBytes += int(f.Size())
}

func (r *request) metadata() metadata.MD {
	md := metadata.MD{}
	if r.authorization != "" {
		md.Set("authorization", r.authorization)
	}
	for _, f := range r.extra {
		if strings.HasSuffix(f.Name, "-bin") {
			decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(f.Value, "="))
			if err != nil {
				continue
			}
			f.Value = string(decoded)
		}
		md.Append(f.Name, f.Value)
	}
	return md
}

// parseTimeout reads a grpc-timeout header. Zero means none, as does one of more than a year.
func parseTimeout(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	unit := strings.IndexByte("HMSmun", text[len(text)-1])
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	switch {
	case unit < 0 || err != nil:
		return 0, fmt.Errorf("the grpc-timeout header %q is malformed", text)
	case time.Duration(count) > 365*24*time.Hour/units[unit]:
		return 0, nil
	}
	return max(time.Duration(count)*units[unit], 1), nil
}

// Responses use no dynamic table, so the same bytes serve every connection.
const (
	emptyTable = 0x20
	// :status 200 and content-type by their static indexes; then grpc-status by name.
	okHeaders  = "\x88\x0f\x10\x10application/grpc"
	okTrailers = "\x00\x0bgrpc-status\x010"
	// An inline reply leaves this out, to save its bytes.
	acceptsGzip = "\x00\x14grpc-accept-encoding\x04gzip"
)

func appendField(block []byte, name, value string) []byte {
	block = append(block, 0)
	for _, text := range [...]string{name, value} {
		const longLength = 127
		if block = append(block, byte(min(len(text), longLength))); len(text) >= longLength {
			block = binary.AppendUvarint(block, uint64(len(text)-longLength))
		}
		block = append(block, text...)
	}
	return block
}

func appendMetadata(block []byte, md metadata.MD) []byte {
	for name, values := range md {
		for _, value := range values {
			if strings.HasSuffix(name, "-bin") {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			block = appendField(block, name, value)
		}
	}
	return block
}
