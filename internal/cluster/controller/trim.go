package controller

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// trimInterval also paces word of other regions' reads, so it is well below the replica's notice.
	trimInterval = 20 * time.Second
	// maxTailChanges shortens the tail under heavy writes. A change takes about 100 bytes of a voter's disk.
	maxTailChanges = 20_000_000
)

// tendLog trims the log behind the tail, as far as enough regions could do without it.
func (s *Controller) tendLog(ctx context.Context) {
	head := s.replica.Head()
	expired := s.tail.mark(head.Revision, s.config.LogTail)
	imported := s.tail.earlierImport()
	routes := s.onDuty()
	if routes == nil {
		return
	}
	status, err := s.Status(ctx)
	if err != nil {
		return
	}
	var remote replica.Retention
	for _, region := range status.Regions {
		if region.Name != routes.Self.Region {
			remote = remote.Merge(replica.Retention{Pinned: region.Retention.Pinned})
			s.backup.hearOf(region.Nodes)
		}
	}
	s.mu.Lock()
	s.remote = remote
	s.mu.Unlock()

	through := min(max(s.lastBefore(head.Time-tuple.Time(s.config.LogTail.Microseconds())), expired), status.Saved)
	// A node that the log has moved past gives up its disk. One that crashed as an import was committed may have a needed copy of it.
	if through <= s.tail.trimmed || status.Saved < imported {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if err := s.config.Log.Trim(ctx, through, status.Placement); err != nil {
		s.logger.Debug("the log was not trimmed", "error", err)
		return
	}
	s.tail.trimmed = through
}

// lastBefore returns the last revision whose time is not after t, or zero if this node's history is too short to tell.
func (s *Controller) lastBefore(t tuple.Time) tuple.Revision {
	revision, err := s.replica.Store().RevisionAt(t)
	if err != nil {
		return 0
	}
	if at, err := s.replica.Store().TimeAt(revision); err != nil || at > t {
		return 0
	}
	return revision
}

// tail measures how much the log has grown. All but the atomics belongs to the loop that trims.
type tail struct {
	changes atomic.Int64
	// imported is a revision that no large import has followed, and importedBefore is what it was at the last look.
	imported       atomic.Uint64
	importedBefore tuple.Revision

	marks            []mark
	expired, trimmed tuple.Revision
}

type mark struct {
	at       time.Time
	revision tuple.Revision
	changes  int64
}

// Apply counts each record and each update as one change.
func (t *tail) Apply(records []list.Resolved, head *replica.Snapshot) {
	n := len(records)
	for i := range records {
		n += len(records[i].Updates)
	}
	t.changes.Add(int64(n))
	if slices.ContainsFunc(records, func(r list.Resolved) bool { return r.Kind == change.Import }) {
		t.imported.Store(uint64(head.Revision))
	}
}

// Reset takes any record that was missed for an import. Their changes make the tail longer, until it ages out.
func (t *tail) Reset(head *replica.Snapshot) { t.imported.Store(uint64(head.Revision)) }

// earlierImport returns the last import as of the previous call. Sound nodes have had time to save that one.
func (t *tail) earlierImport() (earlier tuple.Revision) {
	earlier, t.importedBefore = t.importedBefore, tuple.Revision(t.imported.Load())
	return cmp.Or(earlier, t.importedBefore)
}

// mark notes the head, and returns the last noted revision that has fallen out of the tail, by size or by age.
func (t *tail) mark(head tuple.Revision, keep time.Duration) tuple.Revision {
	now := mark{at: time.Now(), revision: head, changes: t.changes.Load()}
	t.marks = append(t.marks, now)
	for now.changes-t.marks[0].changes > maxTailChanges || now.at.Sub(t.marks[0].at) > keep {
		t.expired, t.marks = t.marks[0].revision, t.marks[1:]
	}
	return t.expired
}
