package publisher

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// spreadTime covers a record's way from another voter, down the tree, to a busy node, once it is pushed.
	spreadTime = 12 * time.Millisecond
	// Under load a far voter is sometimes later than its distance says. So that counts twice, up to jitterTime more.
	jitterTime = 8 * time.Millisecond
	// shortestSleep is the least that a timer takes in an idle process. A shorter wait is left out.
	shortestSleep = time.Millisecond
	// FollowBytesPerSecond is about how fast a busy node takes in a burst of records, such as follows an election.
	FollowBytesPerSecond = 16 << 20
)

// hold waits until a record that this voter has just learned of is pushed. It returns how much longer the farthest
// node will take to have it, so that a check with its token waits nowhere. Only speed depends on it.
func (s *Server) hold(ctx context.Context, revision tuple.Revision) time.Duration {
	if revision == 0 || s.alone() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, message.MaxBacklog)
	defer cancel()
	b, err := s.window.Await(ctx, revision-1, 0)
	if err != nil {
		return 0
	}
	log := s.log.Status()
	margin := log.DeliveryHaste.Shorten(spreadTime + min(max(log.HeadStart, 0), jitterTime))
	hold := time.Until(b.AppliedBy) + min(log.HeadStart+s.gap.get(log.DeliveryHaste)+margin, message.MaxHold)
	if hold < shortestSleep {
		return 0
	}
	return hold
}

// appliedBy estimates when a node beside the voter will have applied a batch that is pushed now, given that
// moment for the batch before.
func appliedBy(previous time.Time, sizeBytes int) time.Time {
	now := time.Now()
	backlog := max(previous.Sub(now), 0) + time.Duration(sizeBytes)*time.Second/FollowBytesPerSecond
	return now.Add(min(backlog, message.MaxBacklog))
}
