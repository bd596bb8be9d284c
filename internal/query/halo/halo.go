// Package halo keeps the lists of a node's own inner objects, and of all that those lead to, where the skeleton has no room
// for their type. With them the owner of a folder answers for the folder's whole chain, so that depth costs no rounds.
//
// Every node sees every write, and edits its halo. The halo has only the newest form of each list. What tells a reader
// whether that is also the form at its own snapshot is the list's stamp, which all inner objects have, kept or not.
//
// Invariant: an inner object's list has not changed after its stamp, up to the node's head. A stamp rises before its list
// is replaced, so a list is exact at any snapshot from a stamp that is read after it.
package halo

import (
	"context"
	"log/slog"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// Objects share stamps by a hash, so a write also ends a few ranges that it need not. There is a stamp for each
	// bytesPerStamp of memory, within these bounds.
	bytesPerStamp           = 512
	leastStamps, mostStamps = 1 << 14, 1 << 20
	// Past maxPending objects that the log has led to, a survey is cheaper.
	maxPending = 1 << 16
)

// Scope says which lists belong in the halo. The zero value is none.
type Scope struct {
	Plan *plan.Plan
	// Types are those whose lists are kept, and Slots those in which the node owns objects.
	Types    []*plan.Type
	Slots    ident.SlotSet
	MaxBytes int
}

// Source is what a halo needs of its node.
type Source interface {
	Head() *replica.Snapshot
	// Scope returns what belongs in the halo at a snapshot, or false if that is not known yet.
	Scope(*replica.Snapshot) (Scope, bool)
	// EachOwn visits the node's own objects of a type that lead to others, perhaps more than once.
	EachOwn(ctx context.Context, at *replica.Snapshot, t *plan.Type, slots ident.SlotSet, visit func(ident.ID)) error
	// Read returns lists as they are at a snapshot, wherever they are held.
	Read(ctx context.Context, at *replica.Snapshot, names []list.Name) []Reading
	// Reserve is told how much memory the halo takes, now and then.
	Reserve(sizeBytes int)
}

// Reading is a list and a revision from which it has been so, or why it could not be read.
type Reading struct {
	List list.List
	From tuple.Revision
	Err  error
}

// Halo is a replica.Observer. It holds no list until it runs.
type Halo struct {
	source Source
	logger *slog.Logger
	wake   chan struct{}

	// floor is the least stamp. It rises wherever the node cannot tell which lists have changed.
	floor  atomic.Uint64
	stamps []atomic.Uint64
	// table is nil while the scope is empty.
	table atomic.Pointer[table]
	// tried is set once a survey has ended, well or not, or none was called for.
	tried atomic.Bool

	mu sync.Mutex // Guards the rest, and writing to the table.
	// plan is that of the head.
	plan  *plan.Plan
	scope Scope
	// pending holds objects that the log has led to, and that may be missing. If incomplete is set, so may any other.
	pending    []list.Name
	incomplete bool
	scratch    list.List
}

// New returns an empty halo for a node with so much memory for lists.
func New(source Source, memoryBytes int, logger *slog.Logger) *Halo {
	stamps := 1 << (bits.Len(uint(min(max(memoryBytes/bytesPerStamp, leastStamps), mostStamps))) - 1)
	return &Halo{source: source, logger: logger, wake: make(chan struct{}, 1), stamps: make([]atomic.Uint64, stamps)}
}

func (h *Halo) stamp(id ident.ID) *atomic.Uint64 { return &h.stamps[id.Lo&uint64(len(h.stamps)-1)] }

// Stamp returns a revision after which an inner object's list has not changed, as far as the node has applied the log.
func (h *Halo) Stamp(id ident.ID) tuple.Revision {
	return tuple.Revision(max(h.stamp(id).Load(), h.floor.Load()))
}

// Get returns an object's list at a revision that the node has applied, and a revision from which it has been so.
func (h *Halo) Get(id ident.ID, at tuple.Revision) (l list.List, from tuple.Revision, ok bool) {
	if t := h.table.Load(); t != nil {
		l, ok = t.get(id)
		from = h.Stamp(id)
	}
	return l, from, ok && from <= at
}

// State is how a halo is doing.
type State struct {
	Bytes, Relationships int
	// Filling is set until the halo has been filled for the first time, or that has failed.
	Filling bool
}

// State returns the halo's present state.
func (h *Halo) State() State {
	s := State{Filling: !h.tried.Load()}
	if t := h.table.Load(); t != nil {
		s.Bytes, s.Relationships = int(t.sizeBytes.Load()), int(t.weight.Load())
	}
	return s
}

// Reset implements replica.Observer.
func (h *Halo) Reset(head *replica.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.plan = head.Plan
	h.drop(head.Revision)
}

// drop gives up every list, since any may have changed at the revision.
func (h *Halo) drop(revision tuple.Revision) {
	h.floor.Store(uint64(revision))
	h.table.Store(nil)
	h.scope, h.pending = Scope{}, nil
	pause.Wake(h.wake)
}

// Apply implements replica.Observer.
func (h *Halo) Apply(records []list.Resolved, head *replica.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range records {
		for j := range records[i].Changes {
			if c := &records[i].Changes[j]; isStamped(c.Kind) {
				h.stamp(c.ResourceID).Store(uint64(records[i].Revision))
				h.edit(c)
			}
		}
	}
	if last := records[len(records)-1].Record; last.Kind == change.Import {
		h.applyImport(last)
	}
	if head.Plan != h.plan {
		h.replan(head)
	}
	if len(h.pending) > maxPending {
		h.pending, h.incomplete = nil, true
	}
	if len(h.pending) > 0 {
		pause.Wake(h.wake)
	}
}

func isStamped(kind *plan.Kind) bool { return list.Resource.Holds(kind) && kind.Relation.Type.Inner }

func (h *Halo) edit(c *list.Change) {
	t := h.table.Load()
	if t == nil {
		return
	}
	l, kept := t.get(c.ResourceID)
	if kept {
		_, e := c.Edit(list.Resource, list.Limits{Resource: math.MaxInt})
		h.scratch = list.Apply(h.scratch[:0], l, []list.Edit{e})
		t.set(c.ResourceID, h.scratch)
	}
	switch {
	case c.Delete:
	case kept && h.scope.follows(c.Kind):
		h.pending = append(h.pending, list.Name{Type: c.Kind.Subject, ID: c.SubjectID})
	case !kept && h.scope.Slots.Has(c.ResourceID.Slot()) && slices.Contains(h.scope.Types, c.Kind.Relation.Type):
		h.pending = append(h.pending, list.Name{Type: c.Kind.Relation.Type, ID: c.ResourceID})
	}
}

// follows reports whether the subjects of a kind's relationships belong in the halo with their resource.
func (s *Scope) follows(kind *plan.Kind) bool {
	return kind != nil && kind.Walked && !kind.Wildcard && slices.Contains(s.Types, kind.Subject)
}

// applyImport gives up the lists that an import changes. Its rows do not pass through the log, so they cannot be edited.
func (h *Halo) applyImport(record *change.Record) {
	load, _ := store.LoadOf(record) // One that cannot be read names no lists.
	touched := list.DecodeTouched(load.Touched, h.plan)
	if touched == nil {
		h.drop(record.Revision)
		return
	}
	if !slices.ContainsFunc(h.plan.Kinds, func(kind *plan.Kind) bool { return isStamped(kind) && touched.Kinds()[kind] }) {
		return
	}
	h.floor.Store(uint64(record.Revision))
	if t := h.table.Load(); t != nil {
		for _, key := range touched.Keys() {
			t.rewrite(t.index(key), func(id ident.ID) bool { return list.Shorten(id) == key })
		}
		h.incomplete = true
		pause.Wake(h.wake)
	}
}

// replan keeps the lists if they mean the same under the head's plan, and the log will go on editing them.
func (h *Halo) replan(head *replica.Snapshot) {
	before := h.plan
	h.plan = head.Plan
	ceases := func(t *plan.Type) bool {
		next := h.plan.Type(t.Name)
		return t.Inner && (next == nil || !next.Inner)
	}
	if !h.plan.Keeps(before) || slices.ContainsFunc(before.Types, ceases) {
		h.drop(head.Revision)
		return
	}
	h.floor.Store(uint64(head.Revision))
	h.pending = nil
	pause.Wake(h.wake)
}
