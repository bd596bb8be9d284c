package api_test

import (
	"testing"

	"github.com/authzed/authzed-go/pkg/requestmeta"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestTheDebugHeaderGivesATraceToAKeyThatMayHaveOne(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		ctx := requestmeta.AddRequestHeaders(t.Context(), requestmeta.RequestDebugInformation)
		for key, want := range map[string]bool{"reader": true, "front": false} {
			reply := must.Get(connectAs(t, p, key).CheckPermission(ctx, checkRequest(nil, "docs/doc:plan#view@user:ana")))
			if traced := reply.DebugTrace != nil; traced != want {
				t.Errorf("the key %s got %v", key, reply)
			}
		}
	})
}
