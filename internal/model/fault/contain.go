package fault

import (
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/invariants"
)

var bugs atomic.Uint64

// Bug logs and counts a panic that has just been recovered, and returns the error for the call that met it. A client would
// otherwise retry that call on each node until it had stopped them all. It is only for work that changes no shared state:
// a process that may have broken that must stop.
func Bug(cause any, attrs ...any) error {
	bugs.Add(1)
	invariants.Recovered(cause)
	slog.With(attrs...).Error("a request hit a bug", "panic", cause, "stack", string(debug.Stack()))
	return New(codes.Internal, "", "the request hit a bug in Pemba; the node's log has the details")
}

// Bugs returns how often this process has called Bug.
func Bugs() uint64 { return bugs.Load() }

// Contain turns a panic into Bug's error, when it is deferred.
func Contain(err *error) {
	if cause := recover(); cause != nil {
		*err = Bug(cause)
	}
}
