package fault

import (
	"log/slog"
	"runtime/debug"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/invariants"
)

// Contain turns a panic into an error, when it is deferred. A client would otherwise retry its call on each node until it
// had stopped them all. It is only for work that changes no shared state: a process that may have broken that must stop.
func Contain(err *error) {
	if cause := recover(); cause != nil {
		invariants.Recovered(cause)
		slog.Error("a request hit a bug", "panic", cause, "stack", string(debug.Stack()))
		*err = New(codes.Internal, "", "the request hit a bug in Pemba; the node's log has the details")
	}
}
