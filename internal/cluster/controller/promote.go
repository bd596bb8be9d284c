package controller

import (
	"context"
	"math"
	"math/rand/v2"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Promote declares the cluster to be the successor of the named ones or, if none is named, of those that its data came from.
// It is given a function that returns the log's epochs.
func (s *Controller) Promote(ctx context.Context, epochs func() token.Epochs, named []succession.ID) (succession.Identity, error) {
	err := s.edit(ctx, func(routes *replica.Routes) (*placement.Placement, error) {
		switch {
		case routes.Placement == nil:
			return nil, fault.Unavailable("the cluster has not been founded yet")
		case s.replica.Head().Restoring:
			return nil, fault.New(codes.FailedPrecondition, "", "the restore is unfinished; finish it with `pemba restore --resume`")
		case s.replica.Head().AwaitsUpgrade:
			return nil, s.replica.Head().Usable()
		}
		after := max(s.replica.Head().Revision, routes.Revision)
		promotion, isNews := s.replica.Succession(epochs()).Promote(1+rand.Uint32N(math.MaxUint32), after, named)
		if !isNews {
			return nil, nil
		}
		return routes.Placement.WithPromotion(promotion), nil
	})
	if err != nil {
		return succession.Identity{}, err
	}
	return s.replica.Succession(epochs()).Identity(), nil
}
