package feed

import (
	"bytes"
	"context"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/pause"
)

// The third release makes a call for each proposal. This file is both ends of that, for a cluster that is being upgraded.

// upgradePoll is how often a node asks whether such a voter has been upgraded.
const upgradePoll = 5 * time.Second

func (s *Server) propose(ctx context.Context, req request) (reply, error) {
	receipt, err := s.log.ProposeEncoded(ctx, req.Proposal)
	if err != nil {
		return reply{}, err
	}
	hold, _ := s.hold(ctx, receipt.Revision) // The commit stands, whatever ended the wait.
	if deadline, ok := ctx.Deadline(); ok {
		hold = min(hold, time.Until(deadline)/2)
	}
	pause.For(ctx, hold)
	return reply{Revision: receipt.Revision, Encoded: encodeNumber(uint64(receipt.Result))}, nil
}

type callLink struct {
	client   *Client
	addr     string
	ctx      context.Context
	fail     context.CancelCauseFunc
	sent     uint64
	outcomes chan voter.Outcome
	running  sync.WaitGroup
}

func (c *Client) linkByCalls(ctx context.Context, outdated func(), addr string) (link, error) {
	if _, err := c.call(ctx, addr, pingMethod, request{}); err != nil {
		return nil, err
	}
	k := &callLink{client: c, addr: addr, outcomes: make(chan voter.Outcome, 1024)}
	k.ctx, k.fail = context.WithCancelCause(c.ctx)
	k.running.Go(func() {
		for pause.For(k.ctx, upgradePoll) {
			if stream, err := c.openProposals(k.ctx, addr); err == nil {
				stream.Close()
				outdated()
			}
		}
	})
	return k, nil
}

func (k *callLink) send(proposals []*proposal) error {
	for _, p := range proposals {
		number, encoded := k.sent, bytes.Clone(p.encoded)
		k.sent++
		go func() {
			r, err := k.client.call(k.ctx, k.addr, proposeMethod, request{Proposal: encoded})
			if err != nil && !definite(err) {
				k.fail(err)
				return
			}
			select {
			case k.outcomes <- voter.Outcome{Number: number, Receipt: change.Receipt{Revision: r.Revision, Result: uint32(r.number())}, Err: change.Restore(err)}:
			case <-k.ctx.Done():
			}
		}()
	}
	return nil
}

func (k *callLink) receive(last answers) (answers, error) {
	select {
	case o := <-k.outcomes:
		a := answers{outcomes: append(last.outcomes[:0], o)}
		for range len(k.outcomes) {
			a.outcomes = append(a.outcomes, <-k.outcomes)
		}
		return a, nil
	case <-k.ctx.Done():
		return answers{}, context.Cause(k.ctx)
	}
}

func (k *callLink) close() {
	k.fail(nil)
	k.running.Wait()
}
