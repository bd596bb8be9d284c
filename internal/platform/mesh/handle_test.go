package mesh

import (
	"context"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestAPanicInAReadFailsOnlyItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemory()
		server, client := must.Get(Listen(network.Host("server"), "server", nil)), must.Get(Listen(network.Host("client"), "", nil))
		defer server.Close()
		defer client.Close()
		HandleRead(server, "divide", func(_ context.Context, by int) (int, error) { return 6 / by, nil })
		if _, err := Call[int, int](t.Context(), client, "server", "divide", 0); err == nil {
			t.Error("a call that panicked gave no error")
		}
		if got, err := Call[int, int](t.Context(), client, "server", "divide", 2); got != 3 {
			t.Errorf("the next call gave %d, %v", got, err)
		}
	})
}
