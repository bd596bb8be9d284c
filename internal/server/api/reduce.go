package api

import (
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/reducing"
)

// tokenService reduces joined tokens.
type tokenService struct {
	reducing.UnimplementedTokenServiceServer
	*snapshots
}

// Reduce returns the newest part of a joined token, once this node has found that it holds every part. Any history
// that has the newest part then has the others too. It takes a token of any length, so that none is ever past saving.
func (s *tokenService) Reduce(ctx context.Context, req *reducing.ReduceRequest) (*reducing.ReduceResponse, error) {
	joined := req.GetJoined().GetToken()
	if joined == "" {
		return nil, invalidf("joined must have a token")
	}
	want, err := s.freshnessOfParts(ctx, joined)
	if err != nil {
		return nil, err
	}
	if want.mode == token.AfterSpiceDB { // Only the newest snapshot is sure to cover such a part.
		present, err := s.proved.Latest(ctx)
		if err != nil {
			return nil, err
		}
		return &reducing.ReduceResponse{Reduced: s.token(present.Timeless().Revision)}, nil
	}
	if _, err := s.proved.AtLeast(ctx, want.Stamp); err != nil {
		return nil, err
	}
	return &reducing.ReduceResponse{Reduced: &v1.ZedToken{Token: strings.TrimSpace(token.Newest(joined))}}, nil
}
