package client

import (
	"context"

	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/listing"
)

// The files in proto/pemba/v1 describe the fields of these messages.
type (
	// GrantsRequest names a permission on a resource.
	GrantsRequest = listing.GrantsRequest
	// GrantsResponse lists its grants and bans.
	GrantsResponse = listing.GrantsResponse
	// Grant is one relationship that bears on it.
	Grant = listing.Grant
	// ChangeRequest is all that one commit does.
	ChangeRequest = changing.ChangeRequest
	// Replacement gives a relation all its subjects.
	Replacement = changing.Replacement
	// NewSubject is one of those.
	NewSubject = changing.NewSubject
)

// The effects of a [Grant]. An exemption lifts a ban.
const (
	EffectGrant     = listing.Grant_EFFECT_GRANT
	EffectBan       = listing.Grant_EFFECT_BAN
	EffectExemption = listing.Grant_EFFECT_EXEMPTION
)

// Grants lists the relationships that give a permission on a resource, or take it away, as a share dialog shows them.
func (c *Client) Grants(ctx context.Context, request *GrantsRequest) (*GrantsResponse, error) {
	return listing.NewListServiceClient(c).Grants(ctx, request)
}

// Change is [Client.Write] for a request that may also replace relations, delete objects and require permissions.
func (c *Client) Change(ctx context.Context, request *ChangeRequest) (Token, error) {
	response, err := changing.NewChangeServiceClient(c).Change(ctx, request)
	return Token(response.GetWrittenAt().GetToken()), err
}

// Change is [Client.Change], and the session's later checks reflect it.
func (s *Session) Change(ctx context.Context, request *ChangeRequest) (Token, error) {
	token, err := s.client.Change(ctx, request)
	return s.wrote(ctx, token, err)
}
