// Package halo keeps the lists of all that a node's own inner objects lead to, where the skeleton has no room for their type.
// With them the owner of a folder answers for the folder's whole chain, so that depth costs no rounds.
//
// Every node sees every write, and edits its halo (follow.go). It reads from their owners the lists that it comes to lack
// (survey.go), forgets those that nothing leads to (sweep.go), and saves the rest for its next start (file.go).
//
// The table has only the newest form of each list. What tells a reader whether that is also the form at its own snapshot
// is the list's stamp, which all inner objects have, kept or not.
//
// Invariant: an inner object's list has not changed after its stamp, up to the node's head or its first gap (gap.go),
// unless the table lacks it and a recent import names it (unstamped.go).
// A stamp rises before its list is replaced, so a list is exact at any such snapshot from a stamp that is read after it.
package halo

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// The forms that lists have lately had may take a part in formerShare of the memory.
const formerShare, mostFormerBytes = 256, 8 << 20

// Scope says which lists belong in the halo. The zero value is none.
type Scope struct {
	// Types names those whose lists are kept, and Slots are those in which the node owns objects.
	Types    []string
	Slots    ident.SlotSet
	MaxBytes int
	// Tangled names the types of which it keeps only what lies below the objects that have been invited.
	Tangled []string
}

func (s *Scope) has(t *plan.Type) bool { return slices.Contains(s.Types, t.Name) }

// isRoot reports whether a relationship is one of the node's own that lead into the halo, given that its resource is the node's.
func (s *Scope) isRoot(kind *plan.Kind) bool {
	return leadsOn(kind) && s.has(kind.Relation.Type) && s.has(kind.Subject) && !slices.Contains(s.Tangled, kind.Subject.Name)
}

// Source is what a halo needs of its node.
type Source interface {
	saved.Log
	// Scope returns what belongs in the halo, or false if that is not known yet.
	Scope() (Scope, bool)
	// EachOwnEdge is EachEdge for some of the node's own slots. It calls visit from one goroutine.
	EachOwnEdge(ctx context.Context, q replica.EdgeQuery, slots ident.SlotSet, visit func([]list.Edge) error) error
	EachEdge(ctx context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error
	// Read fills in the lists of objects as they are at a snapshot, wherever those are held.
	Read(ctx context.Context, at *replica.Snapshot, readings []Reading, maxListBytes int)
	// Reserve is told how much memory the halo takes, now and then.
	Reserve(sizeBytes int)
}

// Reading is a request for an object's list, and then its outcome.
type Reading struct {
	Type *plan.Type
	ID   ident.ID

	Outcome Outcome
	// List has been as it is since the revision From.
	List list.List
	From tuple.Revision
}

// Outcome is how the reading of a list has ended. Its values travel between nodes.
type Outcome uint8

const (
	// Failed means that no owner answered.
	Failed Outcome = iota
	// Postponed means that the owner's reply was full.
	Postponed
	// TooLong means that the list is over the size that was asked for.
	TooLong
	// Given means that the reading has the list.
	Given
)

// Config is what a halo is made from.
type Config struct {
	Source Source
	// MemoryBytes is the node's memory for all lists.
	MemoryBytes int
	// The halo is saved in Dir, unless FS is nil.
	FS  vfs.FS
	Dir string
	// Pacer returns what a piece of background work calls between its steps. Healer does so for the
	// reading of lists, without which checks take more rounds. If it is nil, Pacer does.
	Pacer, Healer func() func()
	Logger        *slog.Logger
}

// Halo is a replica.Observer. It holds no list until it runs.
type Halo struct {
	config Config
	// These wake the loops of survey.go, gap.go and subgraph.go.
	wakeSurvey, wakeGaps, wakeSubgraphs chan struct{}
	demand                              demand
	// yield lets other goroutines run.
	yield func()
	// unsaved records the changes of inner objects since the last save, and keepRecording has it written from then on.
	unsaved       *saved.Changes
	keepRecording sync.Once

	stamps stamps
	// unstamped is never nil. It is replaced, and never changed.
	unstamped atomic.Pointer[[]unstampedImport]
	// The gaps all lie between these two revisions. If there is none, the first is past any.
	gapsFrom, gapsThrough atomic.Uint64
	// table is nil while the scope is empty.
	table atomic.Pointer[table]
	// former holds the forms that the log has lately replaced, for checks that began before.
	former *arena.Table

	mu sync.Mutex // Guards the rest, and writing to all the above.
	// head is the last that the halo was told of.
	head  *replica.Snapshot
	scope Scope
	gaps  []gap
	progress
	counts Counts

	unpacked, edited list.List
	packed           packed
}

// Counts is what a halo has done.
type Counts struct {
	// Read counts the lists that have come from their owners, and Restored those from the saved file.
	Read, Restored           uint64
	Saves, Sweeps, Subgraphs uint64
	// EndedCuts counts the times that a sweep has made room in a halo that was cut.
	EndedCuts uint64
	// Extended counts the objects that Extend has added.
	Extended uint64
}

// New returns an empty halo.
func New(config Config) *Halo {
	if config.Healer == nil {
		config.Healer = config.Pacer
	}
	h := &Halo{config: config, wakeSurvey: make(chan struct{}, 1), wakeGaps: make(chan struct{}, 1), wakeSubgraphs: make(chan struct{}, 1)}
	h.stamps.cells, h.former = newStampCells(config.MemoryBytes), arena.New(min(config.MemoryBytes/formerShare, mostFormerBytes))
	h.yield, h.unsaved = runtime.Gosched, h.file().Changes(config.Source, isStamped, config.MemoryBytes, config.Logger)
	h.unstamped.Store(new([]unstampedImport))
	h.gapsFrom.Store(math.MaxUint64)
	return h
}

// Run fills the halo and keeps it complete, until the context ends.
func (h *Halo) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { h.keepClosingGaps(pace.Heal(ctx)) })
	loops.Go(func() { h.keepSubgraphFresh(ctx) })
	h.keepSurveying(ctx, &loops)
	loops.Wait()
}

// MayHaveChanged reports false only if an inner object's list has not changed after a revision, up to one that the node has applied.
func (h *Halo) MayHaveChanged(id ident.ID, after, through tuple.Revision) bool {
	spansGap := h.isPastGap(through) && tuple.Revision(h.gapsThrough.Load()) > after
	return spansGap || h.hasChanged(list.Shorten(id), after)
}

// isPastGap must be asked before anything else is read, since a gap closes only once all that it changed has been noted.
func (h *Halo) isPastGap(at tuple.Revision) bool { return uint64(at) >= h.gapsFrom.Load() }

// AppendList appends an object's list at a revision that the node has applied, and returns a revision from which it has
// been so. It reports false, and appends nothing, if the halo lacks that or it is over maxBytes.
func (h *Halo) AppendList(dst list.List, id ident.ID, at tuple.Revision, maxBytes int) (_ list.List, from tuple.Revision, ok bool) {
	t, start := h.table.Load(), len(dst)
	if t == nil || h.isPastGap(at) {
		return dst, 0, false
	}
	dst, ok = t.appendList(dst, id, maxBytes)
	if from = h.stamps.get(list.Shorten(id)); from > at {
		var former []byte
		former, from, ok = h.former.Get(id, at)
		dst = append(dst[:start], former...)
	}
	if !ok || len(dst)-start > maxBytes {
		return dst[:start], 0, false
	}
	return dst, from, true
}

// Invite has the halo keep an object of a tangled type, and all that it leads to, for as long as there is room.
func (h *Halo) Invite(of *plan.Type, id ident.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.table.Load()
	if t == nil || !slices.Contains(t.tangled, of.Name) {
		return
	}
	if n, ok := t.name(of, id); ok {
		t.guests.add(int(n))
		if t.wanting.has(n.index()) {
			pause.Wake(h.wakeSurvey)
		}
	}
}

// Extend has the halo keep an object that none of the node's own leads to, until the next sweep, if it has room to spare.
func (h *Halo) Extend(of *plan.Type, id ident.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.table.Load()
	if t == nil || t.tangled != nil || t.cut || !t.hasSpareRoom() || !h.scope.has(of) {
		return
	}
	if _, _, found := t.find(id); !found {
		t.name(of, id)
		h.loosened++
		h.counts.Extended++
		pause.Wake(h.wakeSurvey)
	}
}

// IsInUse reports whether the halo has a scope.
func (h *Halo) IsInUse() bool { return h.table.Load() != nil }

// Types names those whose lists belong in the halo. The result must not be changed.
func (h *Halo) Types() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.scope.Types
}

// Checks are dearer while the lists that a halo wants are a part in lackingShare of those that it has.
const lackingShare = 8

// State is how a halo is doing.
type State struct {
	Counts
	Bytes, Lists int
	// Wanted counts the lists that it has yet to read.
	Wanted int
	// Filled is set once it has been complete or full. Until then it is Stalled whenever the
	// owners of all that it lacks have been failing for some time. Behind is set while it has a gap.
	Filled, Stalled, Behind bool
	// Lacking is set while it has a gap, or is reading many lists, as after a large import.
	Lacking bool
	// Cut is set if it has left out some lists for want of room.
	Cut bool
}

// State returns the halo's present state.
func (h *Halo) State() State {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := State{Counts: h.counts}
	if t := h.table.Load(); t != nil {
		s.Bytes, s.Lists, s.Wanted = int(t.sizeBytes.Load())+t.marks.sizeBytes()+h.former.Usage().Bytes, t.lists(), h.countWanted(t)
		s.Bytes += h.stamps.subgraph.Load().sizeBytes() + t.image.sizeBytes()
		s.Filled, s.Behind, s.Cut = h.filled, len(h.gaps) > 0, t.cut
		s.Stalled = h.isStalled()
		s.Lacking = !h.isFailing() && (s.Behind || (!t.cut && s.Wanted > max(s.Lists/lackingShare, fewLists)))
	}
	return s
}

func (h *Halo) countWanted(t *table) (count int) {
	for code, name := range t.types {
		if slices.Contains(h.scope.Types, name) {
			count += t.counts[formOf(code, wanted)]
		}
	}
	return count
}

func (h *Halo) locked(step func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	step()
}

// eachBucket runs a step as the writer for each of a table's buckets, and lets the log in between.
func (h *Halo) eachBucket(ctx context.Context, t *table, pace func(), step func(index int)) error {
	for index := 0; index < len(t.buckets) && ctx.Err() == nil; index++ {
		if t.bucket(index).count > 0 {
			h.locked(func() { step(index) })
			pace()
		}
	}
	return ctx.Err()
}
