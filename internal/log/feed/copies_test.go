package feed

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// refuseProposals has a voter answer each proposal, on a stream or in a call, with the error that a function returns.
func (s server) refuseProposals(refuse func(context.Context, []byte) error) {
	mesh.Handle(s.endpoint, message.ProposeMethod, func(ctx context.Context, req message.Request) (message.Reply, error) {
		return message.Reply{}, refuse(ctx, req.Proposal)
	})
	s.endpoint.HandleStream(message.ProposalsService, func(ctx context.Context, stream *mesh.Stream) {
		var number uint64
		for frame, err := stream.Recv(); err == nil; frame, err = stream.Recv() {
			_, proposals, _ := message.ParseProposals(frame, nil)
			a := message.Answers{Cluster: s.log.Lineage()}
			for _, p := range proposals {
				a.Outcomes = append(a.Outcomes, voter.Outcome{Number: number, Err: refuse(ctx, p.Encoded)})
				number++
			}
			_ = stream.Send(message.AppendAnswers(nil, a)) // The next Recv fails too.
		}
	})
}

// Each of these refusals tells a writer that nothing has changed, so it would send the write again under another id.
func TestAWriteIsNotRefusedOnceACopyOfItHasBeenCommitted(t *testing.T) {
	t.Parallel()
	for name, refusal := range map[string]error{"busy": change.ErrBusy, "full": change.ErrNoRoom, "too old": change.ErrTooOld} {
		for _, way := range []string{"resent", "raced"} {
			t.Run(way+", then "+name, func(t *testing.T) {
				simulate(t, func(c *cluster) { refuseACommittedWrite(c, refusal, way == "raced") })
			})
		}
	}
}

func refuseACommittedWrite(c *cluster, refusal error, raced bool) {
	const region = "eu-north"
	n, server := c.nodeIn(region), c.servers[region]
	var seen atomic.Bool
	server.refuseProposals(func(ctx context.Context, encoded []byte) error {
		if raced {
			pause.For(ctx, raceHandicap+raceLead/2)
		} else if !seen.Swap(true) {
			_, _ = server.log.ProposeEncoded(ctx, encoded) // The writes are counted below.
			return fault.Unavailable("the voter is stopping")
		}
		return refusal
	})
	time.Sleep(time.Second) // A probe makes a race due.
	_, err := n.Propose(c.Context(), n.proposal(0))
	time.Sleep(2 * time.Second)
	if writes := n.writes.Load(); writes != 1 || err == nil || !strings.Contains(err.Error(), "may or may not be saved") {
		c.Errorf("the log has %d writes, and the writer was told: %v", writes, err)
	}
}
