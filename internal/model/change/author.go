package change

import (
	"context"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Author is the client's call that makes a change.
type Author interface {
	// KeyName is that of the client key that the call was made with.
	KeyName() string
	// Permitted says whether that key still permits the call. It must be asked just before each change is proposed.
	Permitted() error
	// Until is the log's time from which a proposal of the call may not be committed, or zero.
	Until(*Proposal) tuple.Time
	// Leases returns nil, or a function that makes a lease for this proposal from the present moment.
	// The caller must be seen to wait after each is made.
	Leases(*Proposal) func() Lease
}

type authorKey struct{}

type clusterItself struct{}

func (clusterItself) KeyName() string               { return "" }
func (clusterItself) Permitted() error              { return nil }
func (clusterItself) Until(*Proposal) tuple.Time    { return 0 }
func (clusterItself) Leases(*Proposal) func() Lease { return nil }

// WithAuthor returns the context of a client's call.
func WithAuthor(ctx context.Context, a Author) context.Context {
	return context.WithValue(ctx, authorKey{}, a)
}

// AuthorIn returns a context's author. The cluster's own changes have one without a name, who may do anything.
func AuthorIn(ctx context.Context) Author {
	if a, ok := ctx.Value(authorKey{}).(Author); ok {
		return a
	}
	return clusterItself{}
}

// Permitted asks the context's author.
func Permitted(ctx context.Context) error { return AuthorIn(ctx).Permitted() }
