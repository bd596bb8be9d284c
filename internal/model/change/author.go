package change

import (
	"context"

	"quillhouse.example/pemba/internal/model/format"
)

type authorKey struct{}

type author struct {
	name      string
	permitted func() error
}

// WithAuthor returns the context of a call that was made with the named client key. Permitted says whether that
// key still permits the call.
func WithAuthor(ctx context.Context, name string, permitted func() error) context.Context {
	return context.WithValue(ctx, authorKey{}, author{name, permitted})
}

// Permitted must be asked just before a call's change is proposed.
func Permitted(ctx context.Context) error {
	if a, ok := ctx.Value(authorKey{}).(author); ok {
		return a.permitted()
	}
	return nil
}

// AuthorOf returns the Author for what a call proposes while a format is in force.
func AuthorOf(ctx context.Context, inForce format.Level) string {
	if a, ok := ctx.Value(authorKey{}).(author); ok && inForce >= format.Level2 {
		return a.name
	}
	return ""
}
