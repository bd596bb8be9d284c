package console

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"quillhouse.example/pemba/internal/server/auth"
)

func TestABrowserIsAskedAgainAfterAKeyThatLacksStatus(t *testing.T) {
	const secret = "a-secret-that-may-only-check"
	path := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(path, []byte("frontend check "+secret+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.NewKeyring("", path)
	if err != nil {
		t.Fatal(err)
	}
	request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetBasicAuth("anyone", secret)
	Config{Keys: keys}.guard(auth.Status, http.NotFound)(reply, request)
	if reply.Code != http.StatusUnauthorized {
		t.Errorf("the browser got %d and no prompt", reply.Code)
	}
}
