package api

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/grants"
)

const defaultGrants, maxGrants = 1000, 10_000

// Grants lists the relationships that give a permission on a resource, or take it away.
func (s *lookupService) Grants(ctx context.Context, req *listing.GrantsRequest) (*listing.GrantsResponse, error) {
	if err := checkLimit(req.GetOptionalLimit(), maxGrants); err != nil {
		return nil, err
	}
	set, v, err := s.openSet(ctx, req)
	if err != nil {
		return nil, err
	}
	defer v.close()
	graph, _ := s.graphOf(ctx)
	found, more, err := grants.List(ctx, graph, v.Snapshot, grants.Query{
		Set: set, ExpandGroups: req.GetExpandGroups(), Opens: callerOf(ctx).lastKey().Covers, Limit: int(cmp.Or(req.GetOptionalLimit(), defaultGrants)),
	})
	if err != nil {
		return nil, err
	}
	messages, err := grantMessages(ctx, found)
	return &listing.GrantsResponse{ListedAt: v.token, Grants: messages, More: more || len(messages) < len(found)}, err
}

// grantMessages converts as many grants as one reply holds.
func grantMessages(ctx context.Context, found []grants.Grant) (messages []*listing.Grant, _ error) {
	const referenceBytes = 96
	held, step := budget.Part{Grant: budget.FromContext(ctx)}, pace.Pacer(ctx)
	sizeBytes, heldBytes := 0, 0
	for i := range found {
		step()
		m, err := grantMessage(&found[i])
		if err != nil {
			return nil, err
		}
		sizeBytes, heldBytes = sizeBytes+m.SizeVT(), heldBytes+rowBytes+len(m.Through)*referenceBytes+contextValueBytes(found[i].Context)
		if sizeBytes > maxReplyBytes || heldBytes > maxReplyValueBytes {
			break
		}
		if err := held.Resize(ctx, budget.Excess(heldBytes)); err != nil {
			return nil, err
		}
		messages = append(messages, m)
	}
	return messages, nil
}

var effects = [...]listing.Grant_Effect{
	grants.Gives: listing.Grant_EFFECT_GRANT, grants.Ban: listing.Grant_EFFECT_BAN, grants.Exemption: listing.Grant_EFFECT_EXEMPTION,
}

func grantMessage(g *grants.Grant) (m *listing.Grant, err error) {
	terms := g.Terms()
	m = &listing.Grant{Effect: effects[g.Effect], Conditional: terms.Conditional, Partial: g.Partial, Unopened: g.Unopened}
	for _, object := range g.Through() {
		m.Through = append(m.Through, wire.Object(object))
	}
	if terms.Expires != 0 {
		m.ExpiresAt = timestamppb.New(terms.Expires.UTC())
	}
	m.Relationship, err = wire.Relationship(g.Tuple)
	return m, err
}
