package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

// maxWait bounds a wait for a revision, whatever the caller's deadline.
const maxWait = 5 * time.Second

// Snapshot is what the log had established by one revision. It is immutable.
type Snapshot struct {
	Revision tuple.Revision
	Time     tuple.Time
	// Schema is nil before the first one is written.
	Schema         *schema.Schema
	SchemaRevision tuple.Revision
	Plan           *plan.Plan
	// Format is the level in force. What belongs to it may be written to the log, and sent to any peer.
	Format format.Level
	// AwaitsUpgrade is set until the log of an earlier release has been raised to format.Oldest.
	AwaitsUpgrade bool
	// Origin changes only with SchemaRevision.
	change.Origin
}

// HasSchema reports whether the schema defines anything.
func (s *Snapshot) HasSchema() bool {
	return s.Schema != nil && len(s.Schema.Definitions)+len(s.Schema.Caveats) > 0
}

// Usable returns an error if nothing may be answered from the snapshot, or written after it.
func (s *Snapshot) Usable() error {
	if s.AwaitsUpgrade {
		return fault.Unavailable("the cluster's data still has an earlier format, which the log raises once an upgraded voter leads; see `pemba status`")
	}
	if s.Restoring {
		return fault.Unavailable("this cluster is being restored from a backup; if `pemba restore` has stopped, run it again with --resume")
	}
	return nil
}

// RestoredAt returns the revision that ended the restore of a Usable snapshot that has an Heir. Every inherited key is older.
func (s *Snapshot) RestoredAt() tuple.Revision { return cmp.Or(s.Heir.EndedAt, s.SchemaRevision) }

// NextSchema returns the body that replaces the schema of a Usable snapshot, and keeps its origin.
func (s *Snapshot) NextSchema(text string) change.Body {
	origin := s.Origin
	origin.Heir.EndedAt = s.RestoredAt()
	return origin.Schema(text)
}

// Head returns the newest snapshot that this node has applied: revision 0 until it has reached the log.
func (r *Replica) Head() *Snapshot { return r.head.Load() }

// Fresh reports whether a Head taken after this call is proved recent enough to answer from.
func (r *Replica) Fresh() bool { return r.IsFresh(r.Head()) }

// IsFresh reports whether a snapshot is proved recent enough to answer from.
func (r *Replica) IsFresh(s *Snapshot) bool {
	if s.Schema != nil && s.Schema.Expires {
		return r.log.Fresh(s.Revision)
	}
	return s.Revision != 0 && r.log.HasWrites(s.Revision)
}

// Await returns the head once it has reached the revision. It gives up after a few seconds.
func (r *Replica) Await(ctx context.Context, revision tuple.Revision) (*Snapshot, error) {
	err := reach(ctx, &r.newHead, "this node", func() tuple.Revision { return r.Head().Revision }, max(revision, 1))
	if err != nil {
		return nil, err
	}
	return r.Head(), nil
}

// DiskRevision returns the revision that this node's disk has reached.
func (r *Replica) DiskRevision() tuple.Revision { return r.store.Applied() }

// AwaitDisk waits until both the head and the disk have reached the revision. It gives up after a few seconds.
func (r *Replica) AwaitDisk(ctx context.Context, revision tuple.Revision) error {
	if _, err := r.Await(ctx, revision); err != nil {
		return err
	}
	r.disk.hurry(revision)
	return reach(ctx, &r.disk.advanced, "this node's disk", r.DiskRevision, revision)
}

func reach(ctx context.Context, changed *pause.Signal, who string, current func() tuple.Revision, want tuple.Revision) error {
	if current() >= want {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	err := changed.Until(limited, func() bool { return current() >= want })
	if err != nil && ctx.Err() == nil {
		return fault.Unavailable("%s has not reached revision %d: it is at %d", who, want, current())
	}
	return err
}

// Sync returns a snapshot that holds every write acknowledged before the call.
func (r *Replica) Sync(ctx context.Context) (*Snapshot, error) {
	committed, err := r.log.Probe(ctx)
	if err != nil {
		return nil, err
	}
	return r.Await(ctx, committed)
}

// At returns the snapshot at exactly the revision for a new read, or OUT_OF_RANGE if it has left the history.
func (r *Replica) At(ctx context.Context, revision tuple.Revision) (*Snapshot, error) {
	snapshot, err := r.Kept(ctx, revision)
	head := r.Head()
	if revision < min(head.Revision, r.history.horizon()) || (err == nil && snapshot.Time < before(head.Time, r.config.History)) {
		return nil, errTooOld(revision)
	}
	return snapshot, err
}

// Kept is At for a read that is in progress, which may go on until its snapshot is removed.
func (r *Replica) Kept(ctx context.Context, revision tuple.Revision) (*Snapshot, error) {
	head, err := r.Await(ctx, revision)
	if err != nil || head.Revision == revision {
		return head, err
	}
	if err := r.AwaitDisk(ctx, revision); err != nil {
		return nil, err
	}
	snapshot := new(*head)
	snapshot.Revision = revision
	snapshot.Time, err = r.store.TimeAt(revision)
	if err == nil && revision < head.SchemaRevision {
		err = r.setPastSchema(ctx, snapshot)
	}
	if err == nil && revision < r.Routes().Revision {
		var then change.Checkpoint
		_, then.Placement, err = r.store.PlacementAt(revision)
		snapshot.Format = then.Format()
	}
	switch {
	case revision < max(1, r.store.Oldest()):
		return nil, errTooOld(revision)
	case errors.Is(err, store.ErrCompacted):
		return nil, fault.Unavailable("this node is still copying the history that revision %d is part of", revision)
	case err != nil:
		return nil, err
	}
	return snapshot, nil
}

// AsOf returns the last snapshot, up to a current one, whose time is not after t. It is OUT_OF_RANGE if none is kept.
func (r *Replica) AsOf(ctx context.Context, current *Snapshot, t tuple.Time) (*Snapshot, error) {
	if t >= current.Time {
		return current, nil
	}
	if err := r.AwaitDisk(ctx, current.Revision); err != nil {
		return nil, err
	}
	revision, err := r.store.RevisionAt(t)
	if err != nil {
		return nil, err
	}
	if _, err := r.store.TimeAt(revision + 1); err != nil {
		return nil, fault.Unavailable("this node is still copying the history of that time")
	}
	snapshot, err := r.At(ctx, revision)
	if (err == nil && snapshot.Time > t) || (err != nil && fault.From(err).Code == codes.OutOfRange) {
		return nil, fault.New(codes.OutOfRange, "", "%s is before the start of the cluster's history, which is kept for up to %v",
			t.UTC().Format(time.RFC3339), r.config.History)
	}
	return snapshot, err
}

func errTooOld(revision tuple.Revision) error {
	return fault.New(codes.OutOfRange, "", "the snapshot at revision %d is older than the history that is kept; "+
		"use at_least_as_fresh, which accepts a token of any age", revision)
}

func before(t tuple.Time, d time.Duration) tuple.Time { return t - tuple.Time(d.Microseconds()) }

// schemaCache keeps the last few schemas used, compiled, so that one revision's plan is usually one pointer.
type schemaCache struct {
	room   schemaRoom
	mu     sync.Mutex // guards recent
	recent []cachedSchema
}

type cachedSchema struct {
	revision tuple.Revision
	// sizeBytes is zero until the plan has been compiled.
	sizeBytes int
	// plan compiles it once, however many callers wait.
	plan func() (*plan.Plan, error)
}

// noPlan is that of revision 0.
var noPlan = plan.Compile(nil)

// set gives a snapshot the schema that the revision set.
func (c *schemaCache) set(s *Snapshot, revision tuple.Revision, stored string) error {
	p, err := c.compile(revision, stored)
	if err == nil {
		s.SchemaRevision, s.Schema, s.Plan = revision, p.Schema, p
		s.Origin, _, err = change.SplitSchema(stored)
	}
	return err
}

func (c *schemaCache) compile(revision tuple.Revision, stored string) (*plan.Plan, error) {
	if revision == 0 {
		return noPlan, nil
	}
	p, err := c.entry(revision, stored).plan()
	if errors.As(err, new(schemaTooLargeError)) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("this version of pemba cannot compile the schema of revision %d, so upgrade it: %w", revision, err)
	}
	return p, nil
}

func (c *schemaCache) entry(revision tuple.Revision, stored string) cachedSchema {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.recent, func(s cachedSchema) bool { return s.revision == revision }); i >= 0 {
		return c.recent[i]
	}
	added := cachedSchema{revision: revision, plan: sync.OnceValues(func() (*plan.Plan, error) {
		p, err := store.CompileIf(revision, stored, func(s *schema.Schema) error { return c.room.admit(revision, s) })
		if err == nil {
			c.weigh(revision, p.SizeBytes())
		}
		return p, err
	})}
	c.recent = append(c.recent, added)
	c.trim()
	return added
}

// weigh notes the size of a plan that has been compiled.
func (c *schemaCache) weigh(revision tuple.Revision, sizeBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.recent {
		if c.recent[i].revision == revision {
			c.recent[i].sizeBytes = sizeBytes
		}
	}
	c.trim()
}

func (c *schemaCache) trim() {
	for plan.AreTooMany(len(c.recent), c.sizeBytes()) {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
}

func (c *schemaCache) sizeBytes() (sum int) {
	for _, s := range c.recent {
		sum += s.sizeBytes
	}
	return sum
}
