package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/reducing"
)

// Token names a snapshot. Store it as it is, beside the content whose permissions it covers.
type Token string

func (t Token) parts() []string {
	if t == "" {
		return nil
	}
	return strings.Split(string(t), token.Separator)
}

func joined(parts []string) Token { return Token(strings.Join(parts, token.Separator)) }

// Join returns a token that stands for the newer of two. A node judges each, so it suits tokens from anywhere.
func Join(a, b Token) Token {
	if a == "" {
		return b
	}
	parts := a.parts()
	for _, part := range b.parts() {
		if !slices.Contains(parts, part) {
			parts = append(parts, part)
		}
	}
	return joined(parts)
}

// Newer returns the later of two tokens, and suits keeping the newest of many. It believes what they say, so
// use Join for one that may have been altered.
//
// Tokens from either side of a restore, a cold start or a change of leader have no order, and nor has one that it
// cannot read. It joins those and drops none, since any of them may name a write that was lost. The result therefore
// grows, and passes 1,024 characters at 30 parts. Pass it through [Client.Reduce] before you store it.
func Newer(a, b Token) Token {
	type part struct {
		text string
		token.Claim
	}
	var read []part
	var kept, unread []string
	for _, text := range Join(a, b).parts() {
		if claim, err := token.Read(text); err != nil {
			unread = append(unread, text)
		} else {
			read = append(read, part{text, claim})
		}
	}
	slices.SortStableFunc(read, func(x, y part) int { return cmp.Compare(y.Revision, x.Revision) })
	for i, p := range read {
		if !slices.ContainsFunc(read[:i], func(later part) bool { return later.Name == p.Name }) {
			kept = append(kept, p.text)
		}
	}
	return joined(append(kept, unread...))
}

// Reduce has a node replace a joined token with a single token that stands for all its parts. A token that is not
// joined is returned as it is, with no call.
//
// The error is INVALID_ARGUMENT if a part is garbled or names a write that was lost. Beside any error it returns the
// token that it was given, which is always safe to keep.
func (c *Client) Reduce(ctx context.Context, t Token) (Token, error) {
	if len(t.parts()) < 2 {
		return t, nil
	}
	response, err := reducing.NewTokenServiceClient(c).Reduce(ctx, &reducing.ReduceRequest{Joined: &v1.ZedToken{Token: string(t)}})
	if err != nil {
		return t, err
	}
	return Token(response.GetReduced().GetToken()), nil
}
