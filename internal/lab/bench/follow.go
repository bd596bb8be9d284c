package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// followEvery is how often a run reads the log. It stays that far behind, so that acknowledgements have time to arrive.
	followEvery = 10 * time.Second
	// One watch reads two gaps that are within nearRevisions, since a node sends about that many at once anyway.
	nearRevisions = 4096
	// maxAhead bounds the memory that a token with a wild revision can take.
	maxAhead = 1 << 30
)

// readLog passes on the changes after one snapshot and through another, as target.Target.Changes does.
type readLog = func(ctx context.Context, w *workload.World, after, through history.Snapshot, visit func(history.Change)) error

// follower accounts for every revision of the log while a run lasts, since the log may be trimmed before the run ends.
//
// Revisions are dense, and the generators know what their acknowledged writes did. So only the gaps between those are
// read. A watch of the whole log would take a large part of one node's time, and the run would measure its own verifier.
type follower struct {
	world *workload.World
	read  readLog

	mu sync.Mutex // guards the next three fields
	// Bit n of acknowledged stands for revision base+n.
	base         tuple.Revision
	acknowledged []uint64
	// cursors holds snapshots from which a watch can start. The oldest is not after through.
	cursors []history.Snapshot

	reading sync.Mutex // guards the rest, and is taken before mu
	// through is the last revision that is accounted for, and found holds the changes in the gaps until then.
	through tuple.Revision
	found   []history.Change
	// trimmed is set if the log no longer held a gap.
	trimmed error
}

func newFollower(w *workload.World, read readLog, from history.Snapshot) *follower {
	return &follower{world: w, read: read, base: from.Revision, cursors: []history.Snapshot{from}, through: from.Revision}
}

// note takes some writes, and a snapshot that may be zero.
func (f *follower) note(writes []history.Write, cursor history.Snapshot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range writes {
		if n := w.Revision - f.base; w.Revision > f.base && n < maxAhead {
			if missing := int(n/64) + 1 - len(f.acknowledged); missing > 0 {
				f.acknowledged = append(f.acknowledged, make([]uint64, missing)...)
			}
			f.acknowledged[n/64] |= 1 << (n % 64)
		}
	}
	if cursor.Revision > f.base {
		f.cursors = append(f.cursors, cursor)
	}
}

// follow reads the gaps now and then, until ctx ends. What one try cannot read, the next does.
func (f *follower) follow(ctx context.Context) {
	for settled := tuple.Revision(0); pause.For(ctx, followEvery); {
		f.mu.Lock()
		newest := slices.MaxFunc(f.cursors, bySnapshot).Revision
		f.mu.Unlock()
		_ = f.advance(ctx, settled)
		settled = newest
	}
}

func bySnapshot(a, b history.Snapshot) int { return cmp.Compare(a.Revision, b.Revision) }

// watch is a stretch of the log, and the gaps in it.
type watch struct {
	after history.Snapshot
	gaps  []tuple.Revision
}

func (w *watch) last() tuple.Revision { return w.gaps[len(w.gaps)-1] }

// plan returns the watches that cover the gaps after f.through and through a revision.
func (f *follower) plan(through tuple.Revision) (watches []watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slices.SortFunc(f.cursors, bySnapshot)
	for len(f.cursors) > 1 && f.cursors[1].Revision <= f.through {
		f.cursors = f.cursors[1:]
	}
	passed := min(int((f.through-f.base)/64), len(f.acknowledged))
	f.base, f.acknowledged = f.base+64*tuple.Revision(passed), f.acknowledged[passed:]

	cursors := f.cursors
	for revision := f.through + 1; revision <= through; revision++ {
		if n := revision - f.base; int(n/64) < len(f.acknowledged) && f.acknowledged[n/64]&(1<<(n%64)) != 0 {
			continue
		}
		for len(cursors) > 1 && cursors[1].Revision < revision {
			cursors = cursors[1:]
		}
		if len(watches) == 0 || cursors[0].Revision > watches[len(watches)-1].last()+nearRevisions {
			watches = append(watches, watch{after: cursors[0]})
		}
		last := &watches[len(watches)-1]
		last.gaps = append(last.gaps, revision)
	}
	return watches
}

// advance accounts for the log through a revision. It passes over gaps that have been trimmed.
func (f *follower) advance(ctx context.Context, through tuple.Revision) error {
	f.reading.Lock()
	defer f.reading.Unlock()
	for _, w := range f.plan(through) {
		err := f.read(ctx, f.world, w.after, history.Snapshot{Revision: w.last()}, func(c history.Change) {
			if _, inGap := slices.BinarySearch(w.gaps, c.Revision); inGap {
				f.found, f.through = append(f.found, c), c.Revision-1
			}
		})
		if status.Code(err) == codes.OutOfRange {
			f.trimmed = err
		} else if err != nil {
			// The last commit may have come in part, so the next try reads it again.
			f.found = slices.DeleteFunc(f.found, func(c history.Change) bool { return c.Revision > f.through })
			return err
		}
		f.through = w.last()
	}
	f.through = max(f.through, through)
	return nil
}

// changes is a readLog that may leave out acknowledged writes.
func (f *follower) changes(ctx context.Context, _ *workload.World, after, through history.Snapshot, visit func(history.Change)) error {
	if err := f.advance(ctx, through.Revision); err != nil {
		return err
	}
	f.reading.Lock()
	defer f.reading.Unlock()
	for _, c := range f.found {
		if c.Revision > after.Revision && c.Revision <= through.Revision {
			visit(c)
		}
	}
	return f.trimmed
}
