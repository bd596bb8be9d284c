package feed

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/model/change"
)

// A voter that has caught up on a long log is so far ahead of its window. Going through all that would keep new records from its nodes.
func TestThePumpSkipsABacklogThatTheWindowCouldNotHold(t *testing.T) {
	simulate(t, func(c *cluster) {
		n, log := c.nodes[0], c.voters[c.leader()]
		start := c.write(n)
		for range windowBytes/batchBytes + 4 {
			_, err := n.Propose(c.Context(), n.proposal(batchBytes))
			c.must(err)
		}
		s := &Server{log: log, gap: pushGap{countNodes: countBytes}}
		s.ctx, s.cancel = context.WithCancel(c.Context())
		defer s.running.Wait()
		defer s.cancel()
		s.window.add(batch{after: start, last: start})
		s.running.Go(s.pump)
		synctest.Wait()
		if b, err := s.window.next(s.ctx, start); err != nil || b.last <= start+windowBytes/batchBytes+1 {
			c.Fatalf("of the backlog after revision %d, the window has %d to %d (%v)", start, b.after, b.last, err)
		}
		revision := c.write(n)
		b, err := s.window.next(s.ctx, revision-1)
		c.must(err)
		if want, _, err := log.Read(s.ctx, revision-1, 1); err != nil || !bytes.HasPrefix(change.SkipRecords(b.records, int(revision-1-b.after)), want) {
			c.Errorf("the next write did not follow (%v)", err)
		}
	})
}
