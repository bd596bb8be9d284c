package change

import (
	"context"

	"quillhouse.example/pemba/internal/model/format"
)

type authorKey struct{}

// WithAuthor returns the context of a call that was made with the named client key.
func WithAuthor(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, authorKey{}, name)
}

// AuthorOf returns the Author for what a call proposes while a format is in force.
func AuthorOf(ctx context.Context, inForce format.Level) string {
	if name, ok := ctx.Value(authorKey{}).(string); ok && inForce >= format.Level2 {
		return name
	}
	return ""
}
