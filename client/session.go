package client

import (
	"context"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
)

// Write applies a request's updates atomically and once, and returns their token. It tries other nodes for up to a
// minute. After UNAVAILABLE, a timeout or a cancellation, they may or may not be saved. After any other error they never are.
func (c *Client) Write(ctx context.Context, request *v1.WriteRelationshipsRequest) (Token, error) {
	response, err := v1.NewPermissionsServiceClient(c).WriteRelationships(ctx, request)
	return Token(response.GetWrittenAt().GetToken()), err
}

// Session keeps one user's newest token, so that they see their own writes, and never an answer older
// than one that they have seen. It costs nothing to make, and may be used concurrently.
type Session struct {
	client *Client

	mu     sync.Mutex // guards newest
	newest Token
}

// Session starts a session from the token at which an earlier one ended, or from none.
func (c *Client) Session(from Token) *Session { return &Session{client: c, newest: from} }

// Token returns the session's newest token, to be kept between requests, for instance in a cookie.
func (s *Session) Token() Token {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

// advance keeps a token that a node has just given, in place of those that the node judged it to cover.
func (s *Session) advance(issued, covered Token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	judged := covered.parts()
	others := slices.DeleteFunc(s.newest.parts(), func(part string) bool { return slices.Contains(judged, part) })
	s.newest = Newer(joined(others), issued)
}

const (
	// A session's token has a part for each term in which it has only written. Past sessionParts, a node reduces it.
	sessionParts  = 4
	reduceTimeout = time.Second
)

// shorten reduces a long token. If that fails, the token stays whole: its next check reports any fault in it.
func (s *Session) shorten(ctx context.Context) {
	long := s.Token()
	if len(long.parts()) <= sessionParts {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reduceTimeout)
	defer cancel()
	if reduced, err := s.client.Reduce(ctx, long); err == nil {
		s.advance(reduced, long)
	}
}

// Check is Client.Check with both the check's token and the session's.
func (s *Session) Check(ctx context.Context, check Check) (Result, error) {
	s.shorten(ctx)
	check.Token = Join(check.Token, s.Token())
	result, err := s.client.Check(ctx, check)
	if err == nil {
		s.advance(result.Token, check.Token)
	}
	return result, err
}

// Write is Client.Write, and the session's later checks reflect it.
func (s *Session) Write(ctx context.Context, request *v1.WriteRelationshipsRequest) (Token, error) {
	token, err := s.client.Write(ctx, request)
	return s.wrote(ctx, token, err)
}

func (s *Session) wrote(ctx context.Context, token Token, err error) (Token, error) {
	if err == nil {
		s.advance(token, "")
		s.shorten(ctx)
	}
	return token, err
}
