package saved

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Log is the node's, as a replica.Replica provides it.
type Log interface {
	Identify(context.Context, tuple.Revision) (string, error)
	Replay(ctx context.Context, after tuple.Revision, through *replica.Snapshot, visit func(*list.Resolved) error) error
}

var errOtherHistory = errors.New("it is of another cluster, or of another history of this one")

// Stamp names the snapshot that something was saved at.
type Stamp struct {
	// Identity is what Log.Identify gave for the revision.
	Identity                 string
	Revision, SchemaRevision tuple.Revision
	Fingerprint              uint64
}

// StampOf waits until the node's disk has the snapshot.
func StampOf(ctx context.Context, log Log, s *replica.Snapshot) (Stamp, error) {
	identity, err := log.Identify(ctx, s.Revision)
	return Stamp{identity, s.Revision, s.SchemaRevision, s.Plan.Fingerprint}, err
}

// Confirm returns an error unless the snapshot is one of the log's history. The node may first have to reach it.
func (s Stamp) Confirm(ctx context.Context, log Log) error {
	switch identity, err := log.Identify(ctx, s.Revision); {
	case err != nil:
		return fmt.Errorf("its revision %d cannot be confirmed: %w", s.Revision, err)
	case identity != s.Identity:
		return errOtherHistory
	default:
		return nil
	}
}

// LeadsTo follows Confirm. It returns an error unless the log can be replayed from the snapshot to a head, whose schema may be a later one.
func (s Stamp) LeadsTo(head *replica.Snapshot) error {
	switch {
	case head.Revision < s.Revision:
		return errOtherHistory
	case s.SchemaRevision == head.SchemaRevision && s.Fingerprint != head.Plan.Fingerprint:
		return errors.New("it was made by a release that lays out lists differently")
	default:
		return nil
	}
}

// Staleness is how much a restart would have to do, beyond reading the last file.
type Staleness uint8

// The degrees of staleness.
const (
	// Slight staleness matters only because the log is not kept for ever.
	Slight Staleness = iota
	// Behind is by an import, or by ManyRevisions.
	Behind
	// Outdated is by a new schema, or because much has been read from the cell since.
	Outdated
)

// ManyRevisions take a noticeable time to replay.
const ManyRevisions = 1 << 16

// IdlePause is the time between saves of what is only slightly stale.
const IdlePause = 20 * time.Minute

// Saving takes at most one part in saveShare of the time.
const saveShare = 20

// Schedule is when the last attempt to save ended, and what it took. The zero value has a save due.
type Schedule struct {
	Ended time.Time
	Took  time.Duration
	// Owed is the rest after which its writes average mostBytesPerSecond.
	Owed time.Duration
}

// Attempt times one save, but for its rests. Those can be nearly all of it on a busy node, and cost nothing. One goroutine uses it.
type Attempt struct {
	began        time.Time
	rested       time.Duration
	writtenBytes int
}

// Begin begins one.
func Begin() *Attempt { return &Attempt{began: time.Now()} }

// Rest runs a step that gives way to others. The attempt may be nil.
func (a *Attempt) Rest(step func()) {
	began := time.Now()
	if step(); a != nil {
		a.rested += time.Since(began)
	}
}

// End returns the schedule of the next.
func (a *Attempt) End() Schedule {
	elapsed, leastTime := time.Since(a.began), time.Duration(float64(a.writtenBytes)/mostBytesPerSecond*float64(time.Second))
	return Schedule{Ended: time.Now(), Took: elapsed - a.rested, Owed: leastTime - elapsed}
}

// IsDue reports whether it is time to save again.
func (s Schedule) IsDue(staleness Staleness) bool {
	rest := [...]time.Duration{Slight: IdlePause, Behind: time.Minute, Outdated: time.Second}[staleness]
	return time.Since(s.Ended) >= max(rest, (saveShare-1)*s.Took, s.Owed)
}
