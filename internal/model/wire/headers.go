package wire

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const restoreHeader = "pemba-restore"

// Restoring marks a WriteSchema as the return of a schema that was stored before. It may then
// have an arrow that a new schema is refused for.
func Restoring(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, restoreHeader, "true")
}

// IsRestoring reports whether a handler's caller used Restoring.
func IsRestoring(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, restoreHeader)) > 0
}
