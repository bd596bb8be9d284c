package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/cluster/revocation"
	"quillhouse.example/pemba/internal/lab/must"
)

func TestConfirmRevokedSucceedsOnlyOnceNothingIsAwaited(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keyFile, []byte("job check new\n"), 0o600))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var state revocation.Confirmation
		must.Do(json.NewDecoder(r.Body).Decode(&state))
		switch {
		case len(state.Key.Kept) == 0:
			state.Waiting = []string{"node a still accepts the key"}
		case state.DroppedBy == 0:
			state.DroppedBy, state.Waiting = 7, []string{"the log"}
		default:
			state.Waiting, state.Remaining = nil, []string{"default", "job"}
		}
		must.Do(json.NewEncoder(w).Encode(state))
	}))
	defer node.Close()
	for _, c := range []struct {
		args      []string
		confirmed bool
		says      string
	}{
		{[]string{"job", "--keep", keyFile}, true, "The keys that remain are named: default, job."},
		{[]string{"jbo", "--keep", keyFile}, false, `gives no key named "jbo"`},
		{[]string{"job", "--timeout", "500ms"}, false, "the revocation is not confirmed: the --timeout of 500ms has passed"},
	} {
		var out strings.Builder
		code := Main(append([]string{"confirm-revoked", "--endpoint", node.Listener.Addr().String(), "--key", "secret"}, c.args...), &out, &out)
		if (code == 0) != c.confirmed || !strings.Contains(out.String(), c.says) {
			t.Errorf("%q ended with %d, and said: %s", c.args, code, &out)
		}
	}
}
