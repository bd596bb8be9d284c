package replica

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Token returns the token of a revision that the head has reached, or that a proposal of this node has been given.
func (r *Replica) Token(revision tuple.Revision) string {
	head := r.Head()
	return head.Lineage.Encode(r.Cluster(), head.Epochs.Stamp(revision))
}

// AppendToken appends what Token returns.
func (r *Replica) AppendToken(dst []byte, revision tuple.Revision) []byte {
	head := r.Head()
	return head.Lineage.Append(dst, r.Cluster(), head.Epochs.Stamp(revision))
}

// Holds reports whether the snapshot holds the record that a token names, and not merely one with its revision.
func (s *Snapshot) Holds(at token.Stamp) bool {
	return at.Revision <= s.Revision && s.Epochs.Stamp(at.Revision) == at
}

// epochGuard stops a node that has run on while the voters' disks were put back, and holds records that they have lost.
type epochGuard struct {
	mu sync.Mutex // guards the fields below
	// inLog is the log's epoch, as a probe last told it, and taken the last snapshot that was allowed to be the head.
	inLog token.Epoch
	taken *Snapshot
	// failed is closed when the two first disagree.
	failed   chan struct{}
	diverged bool
}

var errDiverged = fault.Unavailable("this node holds records that the log has lost, since the voters' data was put back from an older copy: " +
	"restore the voters' newer data, or empty this node's directory to follow the log as it is")

// check returns an error, and ends run, if the head has passed the start of the log's epoch without that record.
// Nor will such a snapshot become the head later.
func (g *epochGuard) check(inLog token.Epoch) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inLog = inLog
	return g.judge(true)
}

// admit is asked before a snapshot becomes the head.
func (g *epochGuard) admit(next *Snapshot) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.taken
	g.taken = next
	return g.judge(last == nil || next.Epochs.Through(last.Revision) == last.Epochs)
}

func (g *epochGuard) judge(continuous bool) error {
	passed := g.taken != nil && g.taken.Revision >= g.inLog.First
	if !g.diverged && (!continuous || passed && g.taken.Epochs.Stamp(g.inLog.First).Epoch != g.inLog.ID) {
		g.diverged = true
		close(g.failed)
	}
	if g.diverged {
		return errDiverged
	}
	return nil
}

func (g *epochGuard) run(ctx context.Context) error {
	select {
	case <-g.failed:
		return errDiverged
	case <-ctx.Done():
		return ctx.Err()
	}
}
