package skeleton

import (
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// changeBytes is about what a change takes while it waits, without the text of a condition.
	changeBytes = 128
	// Batches are joined up to joinedChanges, so that little is copied as one grows.
	joinedChanges = 16 * sliceLinks
)

var errBehind = errors.New("it has fallen too far behind the log")

func changesBytes(changes []stamped) int {
	sizeBytes := len(changes) * changeBytes
	for i := range changes {
		sizeBytes += len(changes[i].Caveat) + len(changes[i].Context)
	}
	return sizeBytes
}

// postpone adds to the backlog, unless there is no room for that. The caller holds the keeper's lock.
// Plain batches are joined, since each one that is published wakes all the checks that wait.
func (f *follower) postpone(b batch) error {
	b.sizeBytes = changeBytes + changesBytes(b.changes)
	if f.backlogCharge.resize(f.backlogCharge.sizeBytes+b.sizeBytes) != nil {
		return errBehind
	}
	changes := b.changes
	last := len(f.backlog) - 1
	if last >= 0 && f.backlog[last].isPlain() && b.isPlain() && len(f.backlog[last].changes)+len(changes) <= joinedChanges {
		b.changes, b.sizeBytes, f.backlog = f.backlog[last].changes, f.backlog[last].sizeBytes+b.sizeBytes, f.backlog[:last]
	} else {
		b.changes = nil
	}
	b.changes = slices.Grow(b.changes, len(changes))
	for _, c := range changes {
		c.Payload = detached(c.Payload)
		b.changes = append(b.changes, c)
	}
	f.behind, f.backlog = true, append(f.backlog, b)
	pause.Wake(f.wake)
	return nil
}

// nextBatch takes one from the backlog, and releases the charge of the last, which has been applied.
func (f *follower) nextBatch(appliedBytes int) (b batch, ok bool) {
	f.keeper.mu.Lock()
	defer f.keeper.mu.Unlock()
	_ = f.backlogCharge.resize(max(f.backlogCharge.sizeBytes-appliedBytes, 0)) // All has been released if the graph was dropped.
	if f.behind = len(f.backlog) > 0; !f.behind {
		f.backlog = nil
		return b, false
	}
	b, f.backlog[0], f.backlog = f.backlog[0], batch{}, f.backlog[1:]
	return b, true
}
