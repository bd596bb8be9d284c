package gateway

import (
	"context"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/authzen"
)

// registerAuthZEN adds handlers that do what the generated ones do, so that bodies, headers and errors are treated alike.
func registerAuthZEN(mux *runtime.ServeMux, codec *marshaler, service authzen.Service) {
	for _, e := range authzen.Endpoints() {
		answer := func(r *http.Request) ([]byte, error) {
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			ctx, err := runtime.AnnotateContext(ctx, mux, r, e.Method)
			if err != nil {
				return nil, err
			}
			request := new(structpb.Struct)
			if err := codec.NewDecoder(r.Body).Decode(request); err != nil {
				return nil, status.Errorf(codes.InvalidArgument, "the body must be one JSON object: %v", err)
			}
			return service.Answer(budget.NewContext(ctx, exchangeOf(ctx).grant), e, request)
		}
		_ = mux.HandlePath(http.MethodPost, e.Path, func(w http.ResponseWriter, r *http.Request, _ map[string]string) { // The path is valid.
			body, err := answer(r)
			exchangeOf(r.Context()).withheldBytes = 0 // The response is one object, whatever it was made from.
			if err != nil {
				runtime.HTTPError(r.Context(), mux, codec, w, r, err)
				return
			}
			if len(passedHeaders(r.Context(), r)[wire.AssumeHeader]) > 0 { // The calls behind an answer heed that header or fail.
				w.Header().Set(runtime.MetadataHeaderPrefix+wire.AssumedHeader, "true")
			}
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write(append(body, '\n')) // It fails only if the client has gone.
		})
	}
}
