package mesh

import (
	"context"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/invariants"
)

func TestAPanicInAReadFailsOnlyItsCallUnlessInvariantsAreChecked(t *testing.T) {
	e := must.Get(Listen(NewMemory().Host("server"), "server", nil))
	defer e.Close()
	HandleRead(e, "divide", func(_ context.Context, by int) (int, error) { return 6 / by, nil })
	var reply *message
	defer func() {
		if isFatal := recover() != nil; isFatal != invariants.Enabled || (!isFatal && reply.Err == nil) {
			t.Errorf("it was fatal: %v, and the reply is %v", isFatal, reply)
		}
	}()
	request := must.Get(messageOf(0))
	request.Method = "divide"
	reply = e.answer(t.Context(), request)
}
