// Package replica keeps one node's copy of the graph.
package replica

import (
	"context"
	"sync/atomic"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/schema"
	"quillhouse.example/pemba/internal/tuple"
)

// Snapshot is what the log had established by one revision. It is immutable.
type Snapshot struct {
	Revision tuple.Revision
	Time     tuple.Time
	// Schema is nil before the first one is written.
	Schema         *schema.Schema
	SchemaRevision tuple.Revision
}

// Observer hears of every record, whoever owns it. It is called on one goroutine, before the head is published.
type Observer interface {
	// Apply gives the next records in order. A Schema or Import record is always the last of its call.
	Apply(records []change.Record, head *Snapshot)
	// Reset is called first, and after any gap in the records.
	Reset(head *Snapshot)
}

// Cursor is a place in a scan, valid on any node. The empty cursor is the start, and as a result the end.
type Cursor string

// Found is the state of one relationship.
type Found struct {
	Exists  bool
	Payload tuple.Payload
}

// Replica is one node's copy.
type Replica struct {
	head    atomic.Pointer[Snapshot]
	routes  atomic.Pointer[Routes]
	cluster atomic.Pointer[ident.Cluster]
}

var errPending = fault.Unavailable("the replica is not written yet")

// Head returns the newest snapshot that this node has applied. It is never nil.
func (r *Replica) Head() *Snapshot { return r.head.Load() }

// Routes returns the current routes. It is never nil.
func (r *Replica) Routes() *Routes { return r.routes.Load() }

// Cluster returns the cluster's identity, or nil until a new node has heard from the log.
func (r *Replica) Cluster() *ident.Cluster { return r.cluster.Load() }

// Fresh reports whether a Head taken after this call is proved recent enough to answer from.
func (r *Replica) Fresh() bool { return false }

// Await returns the head once it has reached the revision.
func (r *Replica) Await(context.Context, tuple.Revision) (*Snapshot, error) { return nil, errPending }

// Sync returns a snapshot that holds every write acknowledged before the call.
func (r *Replica) Sync(context.Context) (*Snapshot, error) { return nil, errPending }

// At returns the snapshot at exactly the revision, or OUT_OF_RANGE if it is no longer kept.
func (r *Replica) At(context.Context, tuple.Revision) (*Snapshot, error) { return nil, errPending }

// Pin keeps the revision readable, on other nodes too, until release is called.
func (r *Replica) Pin(tuple.Revision) (release func()) { return func() {} }

// Observe adds an observer and resets it to the head.
func (r *Replica) Observe(Observer) {}

// DiskRevision returns the revision that this node's disk has reached.
func (r *Replica) DiskRevision() tuple.Revision { return 0 }

// Scan returns up to limit unexpired relationships that match the filter, from after the cursor.
func (r *Replica) Scan(context.Context, *Snapshot, tuple.Filter, Cursor, int) ([]tuple.Tuple, Cursor, error) {
	return nil, "", errPending
}

// CursorAfter returns the cursor that resumes a scan of the filter just after one of its results.
func (r *Replica) CursorAfter(tuple.Filter, tuple.Key) Cursor { return "" }

// Get returns the state of each relationship. An expired one does not exist.
func (r *Replica) Get(context.Context, *Snapshot, []tuple.Key) ([]Found, error) { return nil, errPending }
