package feed

import (
	"context"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// Below format.Level4 a voter may know no streams of proposals, so each proposal is a call. This file is the node's end of that.
// The copy that races a proposal is always a call.

// SetFormat gives the client a way to tell the cluster's format. Until then it assumes the newest.
func (c *Client) SetFormat(inForce func() format.Level) { c.format.Store(&inForce) }

func (c *Client) formatInForce() format.Level {
	if inForce := c.format.Load(); inForce != nil {
		return (*inForce)()
	}
	return format.Newest
}

func (c *Client) takesStreams() bool { return c.formatInForce() >= format.Level4 }

func (c *Client) proposeByCall(ctx context.Context, addr string, p *proposal) (change.Receipt, error) {
	ctx, cancel := context.WithDeadline(ctx, p.expiry)
	defer cancel()
	r, err := c.call(ctx, addr, message.ProposeMethod, message.Request{Revision: c.Terms().Last().First, Number: uint64(format.Newest), Proposal: p.encoded})
	return change.Receipt{Revision: r.Revision, Result: uint32(r.Number())}, change.Restore(err)
}

type callLink struct {
	client   *Client
	addr     string
	ctx      context.Context
	cancel   context.CancelFunc
	sent     uint64
	outcomes chan voter.Outcome
}

func (c *Client) linkByCalls(addr string) link {
	k := &callLink{client: c, addr: addr, outcomes: make(chan voter.Outcome, 1024)}
	k.ctx, k.cancel = context.WithCancel(c.ctx)
	return k
}

func (k *callLink) send(proposals []*proposal) error {
	for _, p := range proposals {
		go k.call(k.sent, p)
		k.sent++
	}
	return nil
}

func (k *callLink) call(number uint64, p *proposal) {
	receipt, err := k.client.proposeByCall(k.ctx, k.addr, p)
	select {
	case k.outcomes <- voter.Outcome{Number: number, Receipt: receipt, Err: err}:
	case <-k.ctx.Done():
	}
}

func (k *callLink) receive(last message.Answers) (message.Answers, error) {
	select {
	case o := <-k.outcomes:
		a := message.Answers{Outcomes: append(last.Outcomes[:0], o)}
		for range len(k.outcomes) {
			a.Outcomes = append(a.Outcomes, <-k.outcomes)
		}
		return a, nil
	case <-k.ctx.Done():
		return message.Answers{}, k.ctx.Err()
	}
}

func (k *callLink) outdated() bool { return k.client.takesStreams() }

func (k *callLink) close() { k.cancel() }
