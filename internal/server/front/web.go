package front

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
)

func (s *Server) webMethod(path string) *method {
	m := &method{web: true, kind: budget.Reads, changes: s.changesOverHTTP(path)}
	if s.config.MethodOf != nil {
		m.kind, _ = s.config.Describe(s.config.MethodOf(path))
	}
	return m
}

// webRequest returns a request that is not gRPC as net/http would, or nil if it is malformed.
func (o *opening) webRequest() *http.Request {
	r := &http.Request{Method: o.method, Proto: "HTTP/2.0", ProtoMajor: 2, Host: o.authority, RequestURI: o.path, Header: http.Header{}}
	r.ContentLength = o.contentLength
	for name, value := range map[string]string{"Authorization": o.authorization, "Content-Type": o.contentType, "Grpc-Timeout": o.timeout.String()} {
		if value != "" {
			r.Header.Set(name, value)
		}
	}
	for _, f := range o.extra {
		r.Header.Add(f.name, f.value)
	}
	var err error
	if r.URL, err = url.ParseRequestURI(o.path); err != nil {
		return nil
	}
	return r
}

// Bearer returns an authorization header, with a key that a browser sent as a password put in the usual form.
func Bearer(authorization string) string {
	if _, password, ok := (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth(); ok {
		return "Bearer " + password
	}
	return authorization
}

// handleWeb tells the HTTP handler of TLS by the URL's scheme, since net/http never sees the handshake.
// A handler that panics abandons its response.
func (s *Server) handleWeb(w http.ResponseWriter, r *http.Request) {
	defer func() {
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
				_ = fault.Bug(cause)
			}
			panic(http.ErrAbortHandler)
		}
	}()
	if s.config.TLS != nil {
		r.URL.Scheme = "https"
	}
	s.config.HTTP.ServeHTTP(w, r)
}

// serveWeb runs the HTTP handler on a stream of HTTP/2.
func (s *stream) serveWeb(r *http.Request) (err error) {
	w := &webResponse{stream: s, header: http.Header{}, bodiless: r.Method == http.MethodHead}
	defer func() {
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) { // That is how net/http's handlers abandon a response.
				panic(cause)
			}
			w.abort()
		}
	}()
	r.Body, r.RemoteAddr = io.NopCloser(s), s.call.conn.socket.RemoteAddr().String()
	server := s.call.conn.server
	// httputil.ReverseProxy abandons a response that breaks off only if it finds a server in the context.
	r, done := server.timeWeb(r.WithContext(context.WithValue(s.ctx, http.ServerContextKey, server.web)), s.call.arrival)
	defer done()
	server.handleWeb(w, r)
	w.WriteHeader(http.StatusOK)
	return nil
}

// webResponse is an http.ResponseWriter.
type webResponse struct {
	stream   *stream
	header   http.Header
	bodiless bool
}

func (w *webResponse) Header() http.Header { return w.header }

func (w *webResponse) WriteHeader(code int) {
	s, c := w.stream, w.stream.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.headerSent || s.call.closed || c.failed {
		return
	}
	block := appendField(nil, ":status", strconv.Itoa(code))
	for name, values := range w.header {
		switch name = strings.ToLower(name); name {
		case "connection", "transfer-encoding", "trailer": // HTTP/2 forbids the first two, and no trailer is sent.
		default:
			for _, value := range values {
				block = appendField(block, name, value)
			}
		}
	}
	s.headerSent = true
	c.headers(s.call.id, s.call.echo(block), false)
}

func (w *webResponse) Write(p []byte) (int, error) {
	if _, set := w.header["Content-Type"]; !set {
		w.header.Set("Content-Type", http.DetectContentType(p))
	}
	w.WriteHeader(http.StatusOK)
	if w.bodiless {
		return len(p), nil
	}
	if err := w.stream.send(p, true); err != nil {
		w.abort()
		return 0, err
	}
	return len(p), nil
}

func (w *webResponse) Flush() {
	w.WriteHeader(http.StatusOK)
	_ = w.stream.send(nil, true) // The next write reports a failure.
}

// SetWriteDeadline lets a handler end a write that is waiting. Later deadlines are left to the port's own.
func (w *webResponse) SetWriteDeadline(deadline time.Time) error {
	if !deadline.IsZero() && !deadline.After(time.Now()) {
		w.abort()
	}
	return nil
}

func (w *webResponse) abort() {
	call := w.stream.call
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	call.reset(http2.ErrCodeCancel)
}
