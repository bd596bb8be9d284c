package console

import (
	"encoding/json"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
)

// ErasurePath serves the status.Erasure for the token in the query parameter TokenParameter.
const (
	ErasurePath    = "/erasure.json"
	TokenParameter = "token"
)

func (c Config) serveErasure(w http.ResponseWriter, r *http.Request) {
	erased, err := c.RevisionOf(r.Context(), r.URL.Query().Get(TokenParameter))
	if err != nil {
		http.Error(w, err.Error(), runtime.HTTPStatusFromCode(status.Code(err)))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(c.Status.Report(r.Context()).Erasure(erased)) // It fails only if the client has gone.
}
