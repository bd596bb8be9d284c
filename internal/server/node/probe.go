package node

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"quillhouse.example/pemba/internal/server/console"
)

// Probes need no key, so they get few connections, for little time.
const (
	maxProbes    = 32
	probeTimeout = 2 * time.Second
)

// ServeProbes answers an orchestrator, since a voter has no port for clients.
func (v *Voter) ServeProbes(listener net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc(console.LivePattern, console.Live)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if v.Log.Status().Ready() {
			_, _ = io.WriteString(w, "voting\n")
		} else {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}
	})
	serve, stop := ProbeServer(listener, mux)
	v.closeAtEnd(stop)
	v.run(func(context.Context) error { return serve() })
}

// ProbeServer returns a function that serves probes, and one that makes it return nil.
func ProbeServer(listener net.Listener, handler http.Handler) (serve func() error, stop func()) {
	server := &http.Server{Handler: handler, ReadTimeout: probeTimeout, WriteTimeout: probeTimeout, MaxHeaderBytes: 4 << 10}
	server.SetKeepAlivesEnabled(false)
	serve = func() error {
		if err := server.Serve(netutil.LimitListener(listener, maxProbes)); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return serve, func() { _ = server.Close() }
}
