package feed

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// spreadTime covers a record's way from another voter, down the tree, to a node, once it is pushed.
	spreadTime = 12 * time.Millisecond
	// maxHold keeps one very distant region from slowing every write much.
	maxHold = 150 * time.Millisecond
	// followBytesPerSecond is about how fast a busy node takes in a burst of records, such as follows an election.
	followBytesPerSecond = 16 << 20
	// maxBacklog bounds what a burst adds to the hold.
	maxBacklog = 500 * time.Millisecond
)

// holdAcknowledgement waits until the farthest node should have a record that this voter has just learned of,
// so that a check with its token waits nowhere. Only speed depends on it.
func (s *Server) holdAcknowledgement(ctx context.Context, revision tuple.Revision) {
	b, err := s.window.await(ctx, revision-1, 0) // The batch that holds the record, once it is pushed.
	if err != nil {
		return
	}
	hold := time.Until(b.appliedBy) + min(s.log.Status().HeadStart+s.gap.get()+spreadTime, maxHold)
	if deadline, ok := ctx.Deadline(); ok {
		hold = min(hold, time.Until(deadline)/2)
	}
	pause.For(ctx, hold)
}

// appliedBy estimates when a node beside the voter will have applied a batch that is pushed now, given that
// moment for the batch before.
func appliedBy(previous time.Time, sizeBytes int) time.Time {
	now := time.Now()
	backlog := max(previous.Sub(now), 0) + time.Duration(sizeBytes)*time.Second/followBytesPerSecond
	return now.Add(min(backlog, maxBacklog))
}
