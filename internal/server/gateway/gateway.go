// Package gateway serves the API as JSON over HTTP, on SpiceDB's paths.
//
// grpc-gateway does the routing and the JSON. In place of a gRPC connection it is given a loopback, which
// calls the server's handlers in the same process, so a request costs no second port, hop or encoding.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/authzen"
)

const healthPath = "/healthz"

// Config describes the server behind the gateway.
type Config struct {
	// Register adds the services, whose handlers do their own authentication.
	Register func(grpc.ServiceRegistrar)
	// Authenticate vets an Authorization header, so that no body is read for an anonymous client.
	Authenticate func(header string) error
	// Greet, if set, acts on the headers by which a proxy ties a request to this node. It may wait, and add to the response's.
	Greet func(ctx context.Context, request, response http.Header) error
	// Open returns the grant that a call is charged to.
	Open func(header, method string) *budget.Grant
	// ValidateChecks is for AuthZEN's batches.
	ValidateChecks authzen.Validate
	// MaxMessageBytes bounds the JSON of each message of a request.
	MaxMessageBytes int64
}

// New returns the handler of /v1/..., /healthz, /openapi.json and the paths of AuthZEN.
func New(cfg Config) http.Handler {
	conn := newLoopback()
	cfg.Register(conn)
	codec := newMarshaler(apiFiles()...)
	mux := runtime.NewServeMux(
		runtime.WithHealthzEndpoint(healthpb.NewHealthClient(conn)),
		runtime.WithMarshalerOption(runtime.MIMEWildcard, codec),
		runtime.WithMetadata(passedHeaders),
		runtime.WithMetadata(routed),
		runtime.WithDisablePathLengthFallback(), // It would consume a body that curl has called a form.
		runtime.WithErrorHandler(reportRefusal),
		runtime.WithForwardResponseOption(trailersAsHeaders),
	)
	ctx := context.Background() // Registering uses no context, and cannot fail for a client.
	_ = v1.RegisterPermissionsServiceHandlerClient(ctx, mux, v1.NewPermissionsServiceClient(conn))
	_ = v1.RegisterSchemaServiceHandlerClient(ctx, mux, v1.NewSchemaServiceClient(conn))
	_ = v1.RegisterWatchServiceHandlerClient(ctx, mux, v1.NewWatchServiceClient(conn))
	_ = v1.RegisterExperimentalServiceHandlerClient(ctx, mux, v1.NewExperimentalServiceClient(conn))
	_ = listing.RegisterListServiceHandlerClient(ctx, mux, listing.NewListServiceClient(conn))
	_ = changing.RegisterChangeServiceHandlerClient(ctx, mux, changing.NewChangeServiceClient(conn))
	_ = reducing.RegisterTokenServiceHandlerClient(ctx, mux, reducing.NewTokenServiceClient(conn))
	_ = watching.RegisterWatchedCheckServiceHandlerClient(ctx, mux, watching.NewWatchedCheckServiceClient(conn))
	registerAuthZEN(mux, codec, authzen.Service{
		Permissions: v1.NewPermissionsServiceClient(conn), Schema: v1.NewSchemaServiceClient(conn), Validate: cfg.ValidateChecks,
	})
	public := http.NewServeMux()
	AddDescriptions(public)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handler, pattern := public.Handler(r); pattern != "" {
			handler.ServeHTTP(w, r)
			return
		}
		ServeUpload(w, r, func(w http.ResponseWriter) bool {
			if r.URL.Path != healthPath {
				unknown := cfg.authenticate(r)
				err := cmp.Or(unknown, refuseQuery(r.URL))
				if err == nil && cfg.Greet != nil {
					err = cfg.Greet(r.Context(), r.Header, w.Header())
				}
				if err != nil {
					runtime.HTTPError(r.Context(), mux, codec, w, r, err)
					return unknown == nil
				}
			}
			x := &exchange{ResponseWriter: w, control: http.NewResponseController(w), body: r.Body, cfg: &cfg, ctx: r.Context()}
			x.wantsToken = r.Header.Get(checkstream.HistoryHeader) != ""
			defer func() { x.grant.Close() }()
			r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x))
			r.Body = requestBody{io.NopCloser(withoutBOM(x)), x}
			mux.ServeHTTP(x, r)
			x.finish()
			return true
		})
	})
}

// authenticate refuses an unknown key as SpiceDB does or, on its paths, as AuthZEN says.
func (cfg *Config) authenticate(r *http.Request) error {
	err := cfg.Authenticate(r.Header.Get("Authorization"))
	if status.Code(err) == codes.PermissionDenied && strings.HasPrefix(r.URL.Path, authzen.PathPrefix) {
		return status.Error(codes.Unauthenticated, status.Convert(err).Message())
	}
	return err
}

// AddDescriptions adds the documents that describe the API. They need no key.
func AddDescriptions(mux *http.ServeMux) {
	mux.HandleFunc("GET /openapi.json", serveOpenAPI)
	mux.HandleFunc(authzen.DiscoveryPattern, authzen.Discovery)
}

// routed opens the call's grant. This is the one hook that knows the method before the body is read.
func routed(ctx context.Context, r *http.Request) metadata.MD {
	if method, _ := runtime.RPCMethod(ctx); r.URL.Path != healthPath {
		x := exchangeOf(ctx)
		x.method = method
		x.open(x.cfg.Open(r.Header.Get("Authorization"), method), r)
	}
	return nil
}

// reportRefusal gives a body that did not fit its own code, where grpc-gateway would call it invalid,
// and a reused Idempotency-Key the status that the IETF draft asks for. It tells a key that is over its quota when to return.
func reportRefusal(ctx context.Context, mux *runtime.ServeMux, codec runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok && x.refusal != nil {
		err = x.refusal
		x.discardBody()
	}
	err = withStatus(err)
	if fault.ReasonOf(status.Convert(err)) == change.KeyReusedReason {
		err = &runtime.HTTPStatusError{HTTPStatus: http.StatusUnprocessableEntity, Err: err}
	}
	if millis, absent := strconv.Atoi(fault.MetadataOf(status.Convert(err))[fault.RetryAfterMillis]); absent == nil {
		w.Header().Set("Retry-After", strconv.Itoa((millis+999)/1000))
	}
	if status.Code(err) == codes.Unauthenticated {
		w = challenging{w}
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, codec, w, r, err)
}

// challenging names the scheme of a key, where grpc-gateway repeats the error's message.
type challenging struct{ http.ResponseWriter }

func (c challenging) WriteHeader(code int) {
	c.Header().Set("WWW-Authenticate", `Bearer realm="Pemba"`)
	c.ResponseWriter.WriteHeader(code)
}

// withStatus gives a missed deadline its code, as a gRPC server would.
func withStatus(err error) error {
	if _, hasStatus := status.FromError(err); hasStatus || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return status.FromContextError(err).Err()
}

// passedHeaders hands these to the handler as they came. A header matcher would drop a value
// that is not ASCII, and a write would then go unprotected.
func passedHeaders(_ context.Context, r *http.Request) metadata.MD {
	md := metadata.MD{}
	for _, name := range []string{
		"Idempotency-Key", "X-Request-Id", "Traceparent", "Tracestate", wire.NotAfterHeader,
		checkstream.HistoryHeader, checkstream.ClockHeader, checkstream.ArriveByHeader, checkstream.AwaitsPromotionHeader,
	} {
		md.Set(name, r.Header.Values(name)...)
	}
	// Responses name metadata in this way, so a client may too, and none of these is safe to ignore.
	for _, name := range []string{wire.AssumeHeader, wire.PlainAssumeHeader, wire.SchemaReadAtHeader} {
		md.Set(name, slices.Concat(r.Header.Values(name), r.Header.Values(runtime.MetadataHeaderPrefix+name))...)
	}
	return md
}

// trailersAsHeaders shows a call's trailers, such as an import's token, to clients that do not read HTTP's.
func trailersAsHeaders(ctx context.Context, w http.ResponseWriter, _ proto.Message) error {
	md, _ := runtime.ServerMetadataFromContext(ctx)
	for name, values := range md.TrailerMD {
		w.Header()[http.CanonicalHeaderKey(name)] = values
	}
	return nil
}

func apiFiles() []protoreflect.FileDescriptor {
	return []protoreflect.FileDescriptor{
		v1.File_authzed_api_v1_permission_service_proto, v1.File_authzed_api_v1_schema_service_proto,
		v1.File_authzed_api_v1_watch_service_proto, v1.File_authzed_api_v1_experimental_service_proto,
		listing.File_pemba_v1_list_service_proto, changing.File_pemba_v1_change_service_proto, reducing.File_pemba_v1_token_service_proto,
		watching.File_pemba_v1_watched_check_service_proto,
	}
}
