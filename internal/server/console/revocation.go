package console

import (
	"encoding/json"
	"net/http"

	"quillhouse.example/pemba/internal/cluster/revocation"
)

// RevocationPath takes the POST of a revocation.Confirmation, and returns it one step further.
const RevocationPath = "/confirm-revoked"

const maxConfirmationBytes = 1 << 20

func (c Config) confirmRevocation(w http.ResponseWriter, r *http.Request) {
	var state revocation.Confirmation
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxConfirmationBytes)).Decode(&state)
	if err == nil {
		err = c.Revocations.Advance(r.Context(), &state)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(state) // It fails only if the client has gone.
}
