package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Slots are merged a shard at a time, so a merge needs a sixty-fourth of the store's memory and disk again.
const (
	shards        = 64
	slotsPerShard = ident.Slots / shards
)

// A shard is one word of a SlotSet.
var _ [shards]uint64 = ident.SlotSet{}

func shardOf(slot ident.Slot) int { return int(slot / slotsPerShard) }

func slotsOfShard(shard int) ident.SlotSet { return shardSlots[shard] }

var shardSlots = func() (sets [shards]ident.SlotSet) {
	for shard := range sets {
		sets[shard] = slotRange(shard*slotsPerShard, slotsPerShard)
	}
	return sets
}()

func slotRange(first, count int) (slots ident.SlotSet) {
	for i := range count {
		slots.Add(ident.Slot(first + i))
	}
	return slots
}

// Layers is what the store is made of at one moment. Its deltas grow, and all else is immutable: a change
// makes another Layers. It is exact for any revision that had been given to Advance when it was current.
type Layers struct {
	// all has the bases first, and then the imports in order.
	all     []*layer
	history []*layer
	cluster ident.Cluster
	limits  list.Limits
	// maxListBytes is list.MaxBytes, unless a test has lowered it.
	maxListBytes int

	plan           *plan.Plan
	schemaRevision tuple.Revision
	// earlier holds the homes of the kinds of all earlier plans that the deltas may have edits from.
	earlier plan.Homes

	// whole slots have had every record, and filling ones get each new one. Those in missedImport lack an import's rows.
	whole, filling, missedImport ident.SlotSet
	deltas                       [shards]shardDelta
	rows                         *delta.Rows
	// stacks follows from the rest.
	stacks [ident.Slots]*stack
}

// shardDelta holds every edit to a shard's lists after the revision since, that their bases lack.
type shardDelta struct {
	*delta.Table
	// resourcesSince <= since is the like for the lists of resources alone.
	since, resourcesSince tuple.Revision
	// written has the last revision that gave the shard a row of each kind, on either side, but for those in Store.written. headMu guards it.
	written map[plan.Tag]tuple.Revision
}

// stack is the layers of some slots of one shard, from the base up.
type stack struct {
	delta *delta.Table
	// base and residents are the base's revision and lists, if there is one.
	base      tuple.Revision
	residents []*residentCell
	layers    []*layer
	// readable is set if the layers and the delta together give the slots' lists, and resourcesReadable if they give those of resources.
	readable, resourcesReadable bool
}

// Layers returns the store's present state, from which checks read.
func (s *Store) Layers() *Layers { return s.layers.Load() }

// Len returns the number of layers, each of which is one file.
func (v *Layers) Len() int { return len(v.all) }

// change publishes the layers as edit leaves a copy of them. The caller holds headMu.
func (s *Store) change(edit func(*Layers)) {
	next := *s.layers.Load()
	next.all, next.history = slices.Clone(next.all), slices.Clone(next.history)
	edit(&next)
	next.restack()
	s.layers.Store(&next)
	pause.Wake(s.layersChanged)
	pause.Wake(s.merger.mergeWanted)
	pause.Wake(s.merger.joinWanted)
}

// restack gives slots one stack if they have the same shard and layers, and are alike in being whole.
func (v *Layers) restack() {
	for shard, d := range v.deltas {
		var kinds [2]*stack
		for slot := range slotsOfShard(shard).All() {
			kind := 0
			if v.whole.Has(slot) && !v.missedImport.Has(slot) {
				kind = 1
			}
			if kinds[kind] == nil {
				kinds[kind] = &stack{delta: d.Table, readable: kind == 1, resourcesReadable: kind == 1}
			}
			v.stacks[slot] = kinds[kind]
		}
	}
	for _, l := range v.all {
		var below, above *stack
		raised := map[*stack]*stack{}
		for slot := range l.Slots.All() {
			if v.stacks[slot] != below {
				if below = v.stacks[slot]; raised[below] == nil {
					raised[below] = below.with(l)
				}
				above = raised[below]
			}
			v.stacks[slot] = above
		}
	}
	for slot, st := range v.stacks {
		d := &v.deltas[shardOf(ident.Slot(slot))]
		st.readable = st.readable && st.base >= d.since
		st.resourcesReadable = st.resourcesReadable && st.base >= d.resourcesSince
	}
}

// with takes over the room at the end of the stack's layers, which nearly always no other slot needs.
func (st *stack) with(l *layer) *stack {
	next := *st
	next.layers, st.layers = append(st.layers, l), slices.Clip(st.layers)
	if l.isBase() {
		next.base, next.residents = l.Last, l.residents
	}
	return &next
}

// gives reports whether the layers and the delta together give a list.
func (st *stack) gives(ref list.Ref) bool {
	if ref.Side() == list.Resource {
		return st.resourcesReadable
	}
	return st.readable
}

// resident returns the base's table of a list, if that is in memory.
func (st *stack) resident(ref list.Ref) *segment.Resident {
	if st.residents == nil {
		return nil
	}
	return st.residents[ref.Table].Load()
}

// rebind numbers every layer's tables by the plan, and notes which are in memory.
func (v *Layers) rebind() {
	for i, l := range v.all {
		v.all[i] = l.boundTo(v.plan)
	}
}

// withdraw takes slots from the layers that are selected, and takes out and returns those that have none left.
func withdraw(layers *[]*layer, slots ident.SlotSet, selected func(*layer) bool) (spent []*layer) {
	kept := (*layers)[:0]
	for _, l := range *layers {
		if selected(l) && !l.Slots.Intersect(slots).Empty() {
			l = new(*l)
			if l.Slots = l.Slots.Minus(slots); l.Slots.Empty() {
				spent = append(spent, l)
				continue
			}
		}
		kept = append(kept, l)
	}
	*layers = kept
	return spent
}

// replace puts a layer in the place of all that hold only what it does, for its slots.
func (v *Layers) replace(l *layer, replaced func(*layer) bool, history ...*layer) (spent []*layer) {
	at := 0
	if !l.isBase() {
		at = slices.IndexFunc(v.all, replaced)
	}
	l = l.boundTo(v.plan)
	v.all, v.history = slices.Insert(v.all, at, l), append(v.history, history...)
	return withdraw(&v.all, l.Slots, func(other *layer) bool { return other != l && replaced(other) })
}

// setManifest stores the layers, but for imports that the disk has not reached. The caller holds applyMu.
func (b *batch) setManifest(v *Layers, applied tuple.Revision) {
	reached := slices.DeleteFunc(slices.Clone(v.all), func(l *layer) bool { return l.First > applied })
	b.setCBOR(manifestKey, append(reached, v.history...))
}

// install makes a change to the layers, and durably so before it removes the files that they no longer need.
//
// Readers see the change before it is durable. That is safe because every change leaves each slot's content
// as it was, or concerns slots that are not whole. Records wait for the write, but not for the sync.
func (s *Store) install(edit func(*Layers) (spent []*layer)) error {
	var spent []*layer
	s.applyMu.Lock()
	s.headMu.Lock()
	s.change(func(v *Layers) { spent = s.keepLinked(edit(v)) })
	s.headMu.Unlock()
	err := s.write(pebble.NoSync, func(b *batch) { b.setManifest(s.layers.Load(), s.Applied()) })
	s.applyMu.Unlock()
	if err == nil {
		err = s.syncLog()
	}
	return s.discardUnless(err, spent)
}

// filesOpenedAtOnce keeps a solid-state disk busy.
const filesOpenedAtOnce = 16

// loadLayers opens the segments that the manifest names.
func (s *Store) loadLayers() error {
	head := s.Checkpoint()
	v := &Layers{cluster: head.Cluster, limits: s.limits, maxListBytes: list.MaxBytes, schemaRevision: head.SchemaRevision}
	encoded, err := s.get(manifestKey)
	if err != nil {
		return err
	}
	if v.plan, err = s.compile(head.SchemaRevision, head.SchemaText); err != nil {
		return err
	}
	var files []*layer
	if encoded != nil {
		if err := cbor.Unmarshal(encoded, &files); err != nil {
			return fmt.Errorf("%w: the list of layers: %w", disk.ErrCorrupt, err)
		}
	}
	unnamed := slices.ContainsFunc(files, func(l *layer) bool { return l.ID == 0 })
	var opening errgroup.Group
	opening.SetLimit(filesOpenedAtOnce)
	for _, l := range files {
		opening.Go(func() error { return s.openSegment(l, &v.cluster, !l.isBase() && !l.History, l.recognize) })
	}
	err = opening.Wait()
	for _, l := range files {
		switch {
		case l.segment == nil:
		case l.History:
			v.history = append(v.history, l)
		default:
			v.all = append(v.all, l.boundTo(v.plan))
		}
	}
	v.resetDeltas()
	v.restack()
	s.layers.Store(v)
	s.advanced = head.Revision
	if err != nil || !unnamed {
		return err
	}
	return s.write(pebble.NoSync, func(b *batch) { b.setManifest(v, head.Revision) })
}

func (v *Layers) resetDeltas() {
	for shard := range v.deltas {
		v.deltas[shard] = shardDelta{Table: new(delta.Table), written: map[plan.Tag]tuple.Revision{}}
	}
}

func (s *Store) rebind() {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.change((*Layers).rebind)
}
