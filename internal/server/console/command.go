package console

import (
	"context"
	"fmt"
	"net/http"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// These take the POSTs of the commands of the same names. They are on the clients' port, since `pemba serve` has no other.
const (
	AcceptClockPath   = "/accept-clock"
	AcceptRepeatsPath = "/accept-repeats"
)

// Command is something that an operator tells the cluster. It says what has happened.
type Command func(context.Context) (outcome string, _ error)

func (run Command) serve(w http.ResponseWriter, r *http.Request) {
	outcome, err := run(r.Context())
	reportOutcome(w, outcome, err)
}

// reportOutcome answers an operator's command.
func reportOutcome(w http.ResponseWriter, outcome string, err error) {
	switch {
	case err == nil:
		fmt.Fprintln(w, outcome)
	case fault.From(err).Code == codes.FailedPrecondition:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// bearerOnly refuses basic authentication, which a browser would add to a request that another site had forged.
func bearerOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if _, _, basic := r.BasicAuth(); basic {
			http.Error(w, "give the key as a bearer token", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
