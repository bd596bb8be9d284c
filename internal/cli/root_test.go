package cli

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestARefusalIsPrintedInTheServersWords(t *testing.T) {
	err := fmt.Errorf("schema.zed: %w", status.Error(codes.PermissionDenied, "the key is read-only"))
	if got := explain(err); got != "schema.zed: the key is read-only" {
		t.Errorf("got %q", got)
	}
}

func TestRestoreTellsACutTokenFromABadTime(t *testing.T) {
	const whole = "AQAAAAAAAAAVfSJK36DqV4nFHPLKzKraPw"
	for until, isToken := range map[string]bool{whole[:33]: true, whole[:12] + "...": true, whole + "x": true, "yesterday": false, "2030-01-07T09:30": false} {
		var out strings.Builder
		code := Main([]string{"restore", t.TempDir(), "--until", until}, &out, &out)
		if code != 1 || strings.Contains(out.String(), "copy the whole token") != isToken {
			t.Errorf("%s: exited with %d: %s", until, code, &out)
		}
	}
}
