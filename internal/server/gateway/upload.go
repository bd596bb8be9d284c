package gateway

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/server/methods"
)

// ServeUpload runs a handler, which reports whether its caller may have a valid key. It must have ended its call when it returns.
//
// An import may be refused while any amount of it is still to come, and HTTP/1.1 cannot end an upload alone. Some clients
// look at no response until they have sent it all, and others stop sending when they see one. So the whole refusal
// is sent at once, and the rest of such a caller's body is then read past, until it ends or stalls.
func ServeUpload(w http.ResponseWriter, r *http.Request, handler func(http.ResponseWriter) (hasKey bool)) {
	if r.ProtoMajor != 1 || methods.Of(MethodOf(r.URL.Path)).Memory != budget.Imports {
		handler(w)
		return
	}
	held, body := &heldRefusal{ResponseWriter: w}, r.Body
	hasKey := handler(held)
	if held.code == 0 {
		return
	}
	control := http.NewResponseController(w)
	readsPast := hasKey && control.EnableFullDuplex() == nil
	_ = control.SetWriteDeadline(time.Now().Add(budget.Patience))
	for err := cmp.Or(held.send(), control.Flush()); readsPast && err == nil; {
		_ = control.SetReadDeadline(time.Now().Add(budget.Patience))
		_, err = io.CopyN(io.Discard, body, writeBytes)
	}
}

// heldRefusal keeps a response that reports an error, and passes on any other.
type heldRefusal struct {
	http.ResponseWriter
	code int
	text []byte
}

func (h *heldRefusal) Unwrap() http.ResponseWriter { return h.ResponseWriter }

func (h *heldRefusal) WriteHeader(code int) {
	if code >= http.StatusBadRequest {
		h.code = code
	} else {
		h.ResponseWriter.WriteHeader(code)
	}
}

func (h *heldRefusal) Write(p []byte) (int, error) {
	if h.code == 0 {
		return h.ResponseWriter.Write(p)
	}
	h.text = append(h.text, p...)
	return len(p), nil
}

// Flush does nothing, since an import has only one reply.
func (h *heldRefusal) Flush() {}

// send gives the refusal a length, so that it is whole before the request has ended.
func (h *heldRefusal) send() error {
	header := h.Header()
	header.Del("Transfer-Encoding")
	header.Del("Trailer")
	header.Set("Content-Length", strconv.Itoa(len(h.text)))
	header.Set("Connection", "close")
	h.ResponseWriter.WriteHeader(h.code)
	_, err := h.ResponseWriter.Write(h.text)
	return err
}
