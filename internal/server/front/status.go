package front

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// By default nginx turns a response with over 4 KiB of headers into a 502, which loses the code too. This leaves room for the other headers.
const maxStatusBytes = 3 << 10

// appendStatus appends a status as headers. One that is too long keeps its code and reason, and loses the ends of its longest texts.
func appendStatus(block []byte, s *status.Status) []byte {
	block = appendField(block, "grpc-status", strconv.Itoa(int(s.Code())))
	for textBytes := maxStatusBytes; ; textBytes /= 2 {
		if whole := appendCause(block, s, textBytes); len(whole)-len(block) <= maxStatusBytes {
			return whole
		} else if textBytes == 0 {
			return block
		}
	}
}

func appendCause(block []byte, s *status.Status, textBytes int) []byte {
	cut := func(text string) string {
		if len(text) > textBytes {
			text = text[:textBytes] + "..."
		}
		return strings.ToValidUTF8(text, "?")
	}
	p := s.Proto() // It is a copy, or nil for OK.
	if p.GetMessage() != "" {
		p.Message = cut(p.Message)
		block = appendField(block, "grpc-message", percentEncode(strings.Trim(p.Message, " ")))
	}
	for _, detail := range p.GetDetails() {
		if info := new(errdetails.ErrorInfo); detail.UnmarshalTo(info) == nil {
			for key, value := range info.Metadata {
				info.Metadata[key] = cut(value)
			}
			_ = detail.MarshalFrom(info) // It was just decoded.
		}
	}
	if details, err := proto.Marshal(p); err == nil && len(p.GetDetails()) > 0 {
		block = appendField(block, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(details))
	}
	return block
}

// percentEncode escapes no more than gRPC requires, since Node's client leaves escaped punctuation as it is.
func percentEncode(text string) string {
	var encoded []byte
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '%' {
			encoded = fmt.Appendf(encoded, "%%%02X", b)
		} else {
			encoded = append(encoded, b)
		}
	}
	return string(encoded)
}
