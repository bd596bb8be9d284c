package wire

import "golang.org/x/net/http/httpguts"

// RequestID is the header by which a caller names a call. The response repeats it, unless it is over maxRequestIDBytes.
const (
	RequestID         = "x-request-id"
	maxRequestIDBytes = 256
)

// IsRequestID reports whether a value of that header is fit to repeat.
func IsRequestID(id string) bool {
	return id != "" && len(id) <= maxRequestIDBytes && httpguts.ValidHeaderFieldValue(id)
}
