package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// A new cluster's nodes take turns to propose its placement, so that usually only one does.
const (
	proposalTurn = 50 * time.Millisecond
	lastTurn     = 40
)

// proposeInitial gives a new log its first placement. Any node may: the log commits only one.
func (r *Replica) proposeInitial(ctx context.Context) error {
	if len(r.config.Initial) == 0 || r.store.Checkpoint().PlacementRevision != 0 {
		return nil
	}
	initial, err := placement.New(r.config.Initial)
	if err != nil {
		return err
	}
	initial = initial.WithFormat(r.config.Format.Reads())
	turn := min(max(0, slices.Index(initial.Members(), initial.Member(r.config.Self.Name))), lastTurn)
	for delay := time.Duration(turn) * proposalTurn; ; delay = retryPause {
		checkpoint, err := persist(ctx, r.log.Checkpoint)
		if err != nil || checkpoint.PlacementRevision != 0 {
			return err
		}
		if !pause.For(ctx, delay) || r.Routes().Placement != nil {
			return ctx.Err()
		}
		_, err = r.ProposePlacement(ctx, initial, checkpoint.Revision)
		switch {
		case err == nil || errors.Is(err, change.ErrConflict) || ctx.Err() != nil:
		case fault.From(err).Code == codes.FailedPrecondition && initial.Format() > format.Oldest:
			r.logger.Warn("the cluster's first placement will have an earlier format, until every member has been upgraded", "cause", err)
			initial = initial.WithFormat(initial.Format() - 1)
		default:
			r.logger.Warn("the cluster's first placement was not accepted", "error", err)
		}
	}
}

// ProposePlacement commits a placement, unless the log has had another since the given revision.
func (r *Replica) ProposePlacement(ctx context.Context, p *placement.Placement, readAt tuple.Revision) (tuple.Revision, error) {
	return r.proposePlacement(ctx, p, change.Proposal{ReadAt: readAt})
}

// ProposeFewerCopies is ProposePlacement, and conflicts also if the log lacks any row after the revision, because of an import or a trim.
func (r *Replica) ProposeFewerCopies(ctx context.Context, p *placement.Placement, readAt tuple.Revision) (tuple.Revision, error) {
	return r.proposePlacement(ctx, p, change.Proposal{ReadAt: readAt, Absent: []change.Absent{change.NoImport()}})
}

func (r *Replica) proposePlacement(ctx context.Context, p *placement.Placement, proposal change.Proposal) (tuple.Revision, error) {
	encoded, err := p.Encode()
	if err != nil {
		return 0, err
	}
	proposal.Body = change.Body{Kind: change.Placement, Data: encoded}
	_, _ = rand.Read(proposal.ID[:]) // It never fails.
	return r.log.Propose(ctx, proposal)
}
