package cli

import (
	"strings"
	"testing"
)

func TestServeRefusesAnEmptyDataFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	var out strings.Builder
	// The address would end a server that went on.
	if code := Main([]string{"serve", "--data=", "--key", "secret", "--listen", "127.0.0.1:none"}, &out, &out); code == 0 || !strings.Contains(out.String(), "--data is empty") {
		t.Errorf("it exited with %d: %s", code, &out)
	}
}
