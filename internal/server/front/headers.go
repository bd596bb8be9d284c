package front

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// RequestID is the header that a response repeats. Clients know a node's answer by it.
const RequestID = wire.RequestID

// IsRequestID reports whether a value of that header is fit to repeat.
func IsRequestID(id string) bool { return wire.IsRequestID(id) }

// echo completes the headers of a response, and its trailers, where SpiceDB's clients look.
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
	// parts gathers a block that comes in several frames. Each frame counts a byte more, so that empty ones end too.
	parts  []byte
	frames int
	// continues is set until the last of them.
	continues bool
	// bytes measures the decoded headers.
	bytes int

	// pseudo has a bit for the role of each pseudo-header seen, and regular is set once any other has been.
	pseudo    uint
	regular   bool
	malformed bool

	method, authority, path, contentType string
	// contentLength is -1 if none was stated.
	contentLength int64
	request
}

// isGRPC leaves out gRPC-Web, whose type only begins alike.
func (o *opening) isGRPC() bool {
	rest, found := strings.CutPrefix(o.contentType, "application/grpc")
	return found && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// request is what a call keeps of its headers.
type request struct {
	authorization, encoding, requestID string
	timeout                            headerText
	// extra holds the application's own headers.
	extra []field
	// keptBytes is the size of all these.
	keptBytes int
}

func (o *opening) begin(stream uint32, ended bool) {
	*o = opening{stream: stream, ended: ended, contentLength: -1, request: request{extra: o.extra[:0]}}
}

// role is what a header means to the port.
type role uint8

const (
	ownHeader role = iota
	ignoredHeader
	forbiddenHeader
	teHeader
	contentLengthHeader
	contentTypeHeader
	authorizationHeader
	timeoutHeader
	encodingHeader
	requestIDHeader
	// The pseudo-headers come last.
	methodHeader
	schemeHeader
	authorityHeader
	pathHeader
)

var roles = map[string]role{
	":method": methodHeader, ":scheme": schemeHeader, ":authority": authorityHeader, ":path": pathHeader,
	"connection": forbiddenHeader, "keep-alive": forbiddenHeader, "proxy-connection": forbiddenHeader,
	"transfer-encoding": forbiddenHeader, "upgrade": forbiddenHeader,
	"user-agent": ignoredHeader, "grpc-accept-encoding": ignoredHeader,
	"te": teHeader, "content-length": contentLengthHeader, "content-type": contentTypeHeader,
	"authorization": authorizationHeader, "grpc-timeout": timeoutHeader, "grpc-encoding": encodingHeader, RequestID: requestIDHeader,
}

func roleOf(name string) role {
	r, known := roles[name]
	if !known && (!httpguts.ValidHeaderFieldName(name) || strings.ToLower(name) != name) {
		return forbiddenHeader
	}
	return r
}

// allows reports whether HTTP/2 lets a request have such a header with that value.
func (r role) allows(value string) bool {
	return r != forbiddenHeader && (r != teHeader || strings.EqualFold(value, "trailers")) && httpguts.ValidHeaderFieldValue(value)
}

// wellFormed reports whether the block is a request as RFC 9113 defines one.
func (o *opening) wellFormed() bool {
	const required = 1<<methodHeader | 1<<schemeHeader | 1<<pathHeader
	return !o.malformed && o.pseudo&required == required && o.method != "" && o.path != "" && (!o.ended || o.contentLength <= 0)
}

func (o *opening) add(f *field) {
	o.bytes += f.size()
	if o.bytes > maxHeaderBytes {
		return
	}
	if f.role < methodHeader {
		o.regular = true
	} else {
		o.malformed = o.malformed || o.regular || o.pseudo&(1<<f.role) != 0
		o.pseudo |= 1 << f.role
	}
	o.malformed = o.malformed || !f.allowed
	switch f.role {
	case ignoredHeader, forbiddenHeader, teHeader, schemeHeader:
		return
	case contentLengthHeader:
		length, err := strconv.ParseUint(f.value, 10, 63)
		o.malformed = o.malformed || err != nil || (o.contentLength >= 0 && o.contentLength != int64(length))
		o.contentLength = int64(length)
		return
	case methodHeader:
		o.method = f.value
		return
	case authorityHeader:
		o.authority = f.value
		return
	case pathHeader:
		o.path = f.value
		return
	case contentTypeHeader:
		o.contentType = f.value
		return
	case authorizationHeader:
		o.authorization = f.value
	case timeoutHeader:
		o.timeout = headerText{f.value, f.short}
	case encodingHeader:
		o.encoding = f.value
	case requestIDHeader:
		o.requestID, o.extra = f.value, append(o.extra, *f)
	case ownHeader:
		o.extra = append(o.extra, *f)
	}
	o.keptBytes += f.size()
}

func (r *request) metadata() metadata.MD {
	md := metadata.MD{}
	if r.authorization != "" {
		md.Set("authorization", r.authorization)
	}
	for _, f := range r.extra {
		if strings.HasSuffix(f.name, "-bin") {
			decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(f.value, "="))
			if err != nil {
				continue
			}
			f.value = string(decoded)
		}
		md.Append(f.name, f.value)
	}
	return md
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
		block = append(block, byte(min(len(text), longLength)))
		if len(text) >= longLength {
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
