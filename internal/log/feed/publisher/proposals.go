package publisher

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// TakeProposals serves one lane of one node, until the stream ends.
// It never waits for the log, since a frame's timeouts count from when it is read.
func (s *Server) TakeProposals(ctx context.Context, stream *mesh.Stream) {
	stream.ExpectBurst()
	defer context.AfterFunc(s.ctx, stream.Close)()
	caller := s.log.NewCaller(ctx)
	var termFrom atomic.Uint64
	var answering sync.WaitGroup
	defer answering.Wait()
	defer stream.Close()
	answering.Go(func() {
		defer stream.Close()
		s.answer(ctx, caller, stream, &termFrom)
	})
	var proposals []voter.Submission
	for {
		frame, err := stream.Recv()
		if err != nil {
			return
		}
		var from message.Proposer
		if from, proposals, err = message.ParseProposals(frame, proposals[:0]); err != nil {
			return
		}
		termFrom.Store(uint64(from.TermFrom))
		if err := s.admitProposer(from); err != nil {
			caller.Refuse(len(proposals), err)
		} else {
			caller.Propose(proposals)
		}
		clear(proposals)
	}
}

// admitProposer refuses a node whose proposals the log must not take, or not yet.
func (s *Server) admitProposer(from message.Proposer) error {
	if !s.confirmed.Load() { // See confirmOnce.
		return s.errNotServing()
	}
	if err := s.admit(from.Cluster); err != nil {
		return err
	}
	// A node that is too old runs until it has read that far, and its tokens would lack what the format adds.
	if checkpoint := s.log.Checkpoint(); from.Reads < checkpoint.Format() {
		return fault.Unavailable("this node is too old for the cluster's format: upgrade it")
	}
	return nil
}

// answer sends a caller's outcomes, until the voter stops or the stream ends.
func (s *Server) answer(ctx context.Context, caller *voter.Caller, stream *mesh.Stream, termFrom *atomic.Uint64) {
	var outcomes []voter.Outcome
	var frame []byte
	for err := error(nil); err == nil; err = stream.Send(frame) {
		if outcomes, err = caller.Outcomes(outcomes); err != nil {
			return
		}
		a, err := s.complete(ctx, outcomes, tuple.Revision(termFrom.Load()))
		if err != nil {
			return
		}
		frame = message.AppendAnswers(frame[:0], a)
	}
}

// complete adds to outcomes their history, the terms that began after the node's last, and the hold.
func (s *Server) complete(ctx context.Context, outcomes []voter.Outcome, termFrom tuple.Revision) (message.Answers, error) {
	a := message.Answers{Outcomes: outcomes}
	newest := a.Newest()
	if s.log.Checkpoint().Revision < newest { // The receipt is of an idempotency key that another voter has found.
		if _, err := s.probes.Ask(ctx, 0); err != nil {
			return a, err
		}
	}
	a.Hold = s.hold(ctx, newest)
	name, checkpoint := s.log.History()
	a.Cluster, a.Terms = name, checkpoint.Terms.Since(termFrom)
	return a, nil
}

func (s *Server) propose(ctx context.Context, req message.Request) (message.Reply, error) {
	from := message.Proposer{Cluster: req.Cluster, Reads: format.Level(req.Number), TermFrom: req.Revision}
	if err := s.confirmOnce(ctx); err != nil {
		return message.Reply{}, err
	}
	if err := s.admitProposer(from); err != nil {
		return message.Reply{}, err
	}
	receipt, err := s.log.ProposeEncoded(ctx, req.Proposal)
	if err != nil {
		return message.Reply{}, err
	}
	a, err := s.complete(ctx, []voter.Outcome{{Receipt: receipt}}, from.TermFrom)
	if deadline, ok := ctx.Deadline(); ok {
		a.Hold = min(a.Hold, time.Until(deadline)/2)
	}
	pause.For(ctx, a.Hold)
	r := message.Reply{Cluster: a.Cluster, Revision: receipt.Revision, Encoded: message.EncodeNumbers(uint64(receipt.Result))}
	if len(a.Terms) > 0 {
		r.Checkpoint = &change.Checkpoint{Terms: a.Terms}
	}
	return r, err
}
