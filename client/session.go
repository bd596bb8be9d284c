package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
)

// Token names a snapshot. Store it as it is, beside the content whose permissions it covers.
type Token string

// revision returns false for a token that Pemba did not issue. Only the node can tell if one is genuine.
func (t Token) revision() (uint64, bool) {
	const format, chars = 1, 12
	var raw [9]byte
	if len(t) < chars {
		return 0, t == ""
	}
	n, err := base64.RawURLEncoding.Decode(raw[:], []byte(t[:chars]))
	return binary.BigEndian.Uint64(raw[1:]), err == nil && n == len(raw) && raw[0] == format
}

// Newer returns the later of two tokens. One that it cannot read wins, so that a node gets to judge it.
func Newer(a, b Token) Token {
	revisionA, knownA := a.revision()
	revisionB, knownB := b.revision()
	if !knownA || knownB && revisionA >= revisionB {
		return a
	}
	return b
}

// Write applies a request's updates atomically and once, and returns their token. It tries other nodes for up to a
// minute. After an error that is still UNAVAILABLE or a timeout, they may or may not have been saved.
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

// advance keeps a token that a node has just issued, if it is newer. It also replaces a token from
// SpiceDB, which the node will have taken as a demand for the very newest data.
func (s *Session) advance(issued Token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.newest.revision(); !known || Newer(s.newest, issued) == issued {
		s.newest = issued
	}
}

// Check is Client.Check with the newer of the check's token and the session's.
func (s *Session) Check(ctx context.Context, check Check) (Result, error) {
	check.Token = Newer(check.Token, s.Token())
	result, err := s.client.Check(ctx, check)
	if err == nil {
		s.advance(result.Token)
	}
	return result, err
}

// Write is Client.Write, and the session's later checks reflect it.
func (s *Session) Write(ctx context.Context, request *v1.WriteRelationshipsRequest) (Token, error) {
	token, err := s.client.Write(ctx, request)
	if err == nil {
		s.advance(token)
	}
	return token, err
}
