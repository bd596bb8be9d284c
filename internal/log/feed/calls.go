package feed

import (
	"context"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// proposeByCall sends a copy that races or hedges a proposal, apart from the lane's stream.
func (c *Client) proposeByCall(ctx context.Context, addr string, p *proposal) (change.Receipt, error) {
	ctx, cancel := context.WithDeadline(ctx, p.expiry)
	defer cancel()
	r, err := c.call(ctx, addr, message.ProposeMethod, message.Request{Revision: c.Terms().Last().First, Number: uint64(format.Newest), Proposal: p.encoded})
	return change.Receipt{Revision: r.Revision, Result: uint32(r.Number())}, change.Restore(err)
}
