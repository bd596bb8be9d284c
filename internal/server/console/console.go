// Package console serves what operators use over HTTP: the status page, metrics and profiles.
//
// Everything but liveness needs a client key, as a bearer token or, for browsers, as the password of HTTP's basic
// authentication. Nothing that takes a browser's credentials can change anything.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"quillhouse.example/pemba/internal/cluster/revocation"
	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/storage/replica"
)

// StatusPath serves a status.Report.
const StatusPath = "/status.json"

// LivePattern is where Live is served.
const LivePattern = "GET /livez"

// Live says only that the process answers, and needs no key. A process that finds itself broken exits.
func Live(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "alive\n") }

//go:embed page
var page embed.FS

// Config names the parts of a node that the console shows.
type Config struct {
	// Decisions may be nil.
	Decisions *decisions.Log
	Keys      *auth.Keyring
	Status    *status.Gatherer
	Meter     *meter.Meter
	Budget    *budget.Budget
	Replica   *replica.Replica
	Engine    *check.Engine
	// API is the JSON API, which authenticates for itself and takes every path that the console does not.
	API     http.Handler
	Serving func() bool
	// Expiries gives the end of each certificate in use, by what it is for.
	Expiries Expiries
	Version  string
	// Commands holds those for administrators, by their paths.
	Commands map[string]Command
	// Promote is node.Node's.
	Promote     func(context.Context, []succession.ID) (succession.Identity, error)
	Revocations *revocation.Confirmer
	// RevisionOf is api.Server's.
	RevisionOf func(ctx context.Context, token string) (tuple.Revision, error)
}

// New returns the handler of all of a node's HTTP.
func New(c Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", c.API)
	mux.HandleFunc(LivePattern, Live)
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /{$}":           func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/index.html") },
		"GET /page/{file}":   http.FileServerFS(page).ServeHTTP,
		"GET " + StatusPath:  c.serveStatus,
		"GET " + ErasurePath: c.serveErasure,
		"POST /explain":      c.explain,
		"GET /metrics":       c.metrics().ServeHTTP,
	} {
		mux.Handle(pattern, c.guard(auth.Status, handler))
	}
	// pprof's page of the command line is left out, since that may hold a key.
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /debug/pprof/":        pprof.Index,
		"GET /debug/pprof/profile": pprof.Profile,
		"GET /debug/pprof/trace":   pprof.Trace,
	} {
		mux.Handle(pattern, c.guard(auth.Administer, handler))
	}
	mux.Handle("POST "+RevocationPath, bearerOnly(c.guard(auth.Administer, c.confirmRevocation)))
	for path, command := range c.Commands {
		mux.Handle("POST "+path, bearerOnly(c.guard(auth.Administer, command.serve)))
	}
	mux.Handle("POST "+PromotePath, bearerOnly(c.guard(auth.Administer, c.promote)))
	return mux
}

// guard admits the keys that have a kind of call.
func (c Config) guard(needs auth.Calls, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, password, fromBrowser := r.BasicAuth()
		if fromBrowser {
			r.Header.Set("Authorization", "Bearer "+password)
		}
		opensPage := fromBrowser && r.URL.Path == "/"
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		key, err := c.Keys.Authorize(r.Header.Get("Authorization"), "")
		isKnown := err == nil
		if isKnown {
			err = key.Require(needs)
		}
		switch {
		case err == nil:
			next(w, r)
		case isKnown && !opensPage:
			http.Error(w, err.Error(), http.StatusForbidden)
		default: // Only this status has a browser ask for another key.
			header.Set("WWW-Authenticate", `Basic realm="Pemba: any user name, and a key as the password"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		}
	}
}

func (c Config) serveStatus(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(c.Status.Report(r.Context())) // It fails only if the client has gone.
}

// explain is the API's check under the browser's credentials. The API itself does not take
// those, because a browser would send them with a write that another site had forged.
//
// It adds the age of the node's newest record, by the node's clock. The check is at that record or a later one.
func (c Config) explain(w http.ResponseWriter, r *http.Request) {
	age := max(0, time.Since(c.Replica.Head().Time.UTC()))
	w.Header().Set("Pemba-Age-Ms", strconv.FormatInt(age.Milliseconds(), 10))
	r = r.Clone(r.Context())
	r.URL.Path, r.URL.RawPath = "/v1/permissions/check", ""
	c.API.ServeHTTP(w, r)
}
