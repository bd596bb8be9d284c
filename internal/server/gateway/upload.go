package gateway

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/methods"
)

// An import may be refused while any amount of it is still to come, and HTTP/1.1 cannot end an upload alone. Some clients
// look at no response until they have sent it all, and others stop sending when they see one. So the whole refusal
// is sent at once, and the rest of the body is then read past.

// refuseUpload reports whether the request is such an import. If so, its response must be written through a sized.
func (x *exchange) refuseUpload(r *http.Request) bool {
	x.refusedUpload = r.ProtoMajor == 1 && !x.bodyEnded && methods.Of(x.method).Memory == budget.Imports && x.control.EnableFullDuplex() == nil
	return x.refusedUpload
}

// discardUpload ends with the body, or when the client stalls.
func (x *exchange) discardUpload() {
	for err := x.await(x.control.Flush); err == nil; {
		_ = x.control.SetReadDeadline(time.Now().Add(budget.Patience))
		_, err = io.CopyN(io.Discard, x.body, writeBytes)
	}
}

// sized gives a response of one write its length, so that it is whole before its handler returns.
type sized struct {
	http.ResponseWriter
	code int
}

func (s *sized) WriteHeader(code int) { s.code = code }

func (s *sized) Write(p []byte) (int, error) {
	header := s.Header()
	header.Del("Transfer-Encoding")
	header.Del("Trailer")
	header.Set("Content-Length", strconv.Itoa(len(p)))
	header.Set("Connection", "close")
	s.ResponseWriter.WriteHeader(s.code)
	return s.ResponseWriter.Write(p)
}
