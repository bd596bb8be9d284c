package store

import (
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Get puts a list together from at most so many parts, and copies at most so many bytes.
const (
	quickParts = 12
	quickBytes = 4 << 10
)

// Scratch is the memory of lists that had to be put together. The zero value is ready for use.
type Scratch struct {
	bytes  []byte
	edits  []list.Edit
	uppers []upperList
}

// upperList is what a layer above the base adds to a list.
type upperList struct {
	list.List
	last tuple.Revision
}

// keptScratchBytes is the most that a Scratch holds on to.
const keptScratchBytes = 64 << 10

// Reset ends the life of the lists.
func (s *Scratch) Reset() {
	if s.bytes = s.bytes[:0]; cap(s.bytes) > keptScratchBytes || cap(s.edits) > quickBytes {
		*s = Scratch{}
	}
}

// SchemaRevision returns the revision of the schema whose plan names and lays out the lists.
func (v *Layers) SchemaRevision() tuple.Revision { return v.schemaRevision }

// Holds reports whether the slot is whole.
func (v *Layers) Holds(slot ident.Slot) bool { return v.whole.Has(slot) }

// InPlace is Get for a list that is whole in one table and has IDs. It leaves out the range.
func (v *Layers) InPlace(ref list.Ref, at tuple.Revision) (list.List, bool) {
	l, ok := v.Stored(ref, at, nil)
	return list.List(l), ok
}

// Stored is InPlace, for a caller that can also read the lists that have one numbering's numbers.
func (v *Layers) Stored(ref list.Ref, at tuple.Revision, by list.Numbering) (list.Stored, bool) {
	st := v.stacks[ref.ID.Slot()]
	resident := st.resident(ref)
	if resident == nil || !st.gives(ref) || st.base > at || st.mayAddTo(ref) {
		return nil, false
	}
	l := resident.Stored(ref.ID)
	if l.IsNumbered() && resident.Numbering() != by {
		return nil, false
	}
	return l, true
}

// mayAddTo reports whether a list may have parts above the base.
func (st *stack) mayAddTo(ref list.Ref) bool {
	for _, upper := range st.layers[1:] {
		if t := &upper.tables[ref.Table]; t.Table != nil && t.filter.MayHold(ref.ID) {
			return true
		}
	}
	return st.delta.MayHave(ref.Key())
}

// Get returns a list at a revision, and one since which it has been the same, if it is in memory and takes
// little work. Otherwise it reports false. It takes no lock and never waits.
func (v *Layers) Get(ref list.Ref, at tuple.Revision, scratch *Scratch) (_ list.List, from tuple.Revision, ok bool) {
	st := v.stacks[ref.ID.Slot()]
	if l, ok := v.InPlace(ref, at); ok {
		return l, v.since(st), true
	}
	chain := st.delta.Newest(ref.Key())
	if chain.Len() > quickParts {
		return nil, 0, false
	}
	l, from, ok, _ := v.assemble(ref, at, chain, scratch, nil)
	return l, from, ok
}

// since returns the earliest revision that the stack's lists can be exact for. A layer is laid out by the plan of the day
// that it is written, whatever its revisions, so it may lack a kind that an earlier schema had.
func (v *Layers) since(st *stack) tuple.Revision { return max(st.base, v.schemaRevision) }

// Read is Get for a list of any cost, in memory or not. It reports false only if the list must be built from rows.
func (s *Store) Read(v *Layers, ref list.Ref, at tuple.Revision, reader *segment.ListReader) (_ list.List, from tuple.Revision, ok bool, _ error) {
	if err := s.Err(); err != nil {
		return nil, 0, false, err
	}
	defer reader.Reset()
	l, from, ok, err := v.assemble(ref, at, v.stacks[ref.ID.Slot()].delta.Newest(ref.Key()), new(Scratch), reader)
	if err != nil && !errors.Is(err, list.ErrTooLong) {
		err = s.failure.Check(err)
	}
	return l, from, ok, err
}

// AddToBatch adds the blocks that Read needs for a list. It reports false unless reading those is most of Read's work.
func (v *Layers) AddToBatch(batch *segment.Batch, ref list.Ref, at tuple.Revision) bool {
	st, before := v.stacks[ref.ID.Slot()], batch.Len()
	if !st.gives(ref) || st.delta.Newest(ref.Key()).Len() > quickParts {
		return false
	}
	for _, l := range st.layers {
		switch t := &l.tables[ref.Table]; {
		case l.First <= at && l.Last > at:
			return false
		case l.First > at || t.Table == nil || !t.filter.MayHold(ref.ID):
		case t.stale || t.LongListBytes(ref.ID) > quickBytes:
			return false
		case t.Resident() == nil && !batch.Add(t.Table, ref.ID):
			return false
		}
	}
	return batch.Len() > before
}

// ReadBatch reads a batch's blocks.
func (s *Store) ReadBatch(batch *segment.Batch) { batch.Read(s.readsDirectly.Load()) }

// assemble applies to a base's list what the imports add, and then the edits. Without a reader it must be quick.
func (v *Layers) assemble(ref list.Ref, at tuple.Revision, chain delta.Chain, scratch *Scratch, reader *segment.ListReader) (l list.List, from tuple.Revision, ok bool, _ error) {
	st, quick := v.stacks[ref.ID.Slot()], reader == nil
	if !st.gives(ref) {
		return nil, 0, false, nil
	}
	from, uppers, size := v.since(st), scratch.uppers[:0], 0
	for _, layer := range st.layers {
		if layer.First > at {
			break
		}
		if layer.Last > at {
			return nil, 0, false, nil
		}
		part, ok, err := layer.list(ref, scratch, reader)
		switch {
		case !ok:
			return nil, 0, false, err
		case layer.isBase():
			l = part
		case len(part) > 0:
			uppers, from = append(uppers, upperList{part, layer.Last}), max(from, layer.Last)
		}
		size += len(part)
	}
	scratch.uppers = uppers[:0]
	defer clear(uppers)
	if len(l) == 0 && len(uppers) == 1 && chain.Empty() {
		return uppers[0].List, from, true, nil
	}
	if len(uppers) == 0 && chain.Empty() {
		return l, from, true, nil
	}
	if quick && size > quickBytes {
		return nil, 0, false, nil
	}

	limit := func(tag plan.Tag) int { return v.limits.Of(ref.Side(), v.plan.Tagged(tag)) }
	edits := scratch.edits[:0]
	for _, upper := range uppers {
		// No import may pass one that has become edits. Len understates a long chain, which at worst leaves a run to be probed.
		if !quick && len(edits) == 0 {
			if len(l) == 0 {
				l = upper.List
				continue
			}
			if merged, ok := list.Union(l, upper.List, limit, chain.Len()); ok {
				l = merged
				continue
			}
		}
		edits = upper.AppendEdits(edits, limit)
	}
	imported := len(edits)
	var e delta.Edit
	for parts := len(uppers); !chain.Empty(); parts++ {
		if chain.Next(&e); (quick && parts >= quickParts) || precedesImport(&e, uppers) {
			return nil, 0, false, nil
		}
		if st.base < e.Revision && e.Revision <= at {
			e.Limit = limit(e.Tag)
			edits, from = append(edits, e.Edit), max(from, e.Revision)
		}
	}
	slices.Reverse(edits[imported:])
	start := len(scratch.bytes)
	scratch.bytes, scratch.edits = list.Apply(scratch.bytes, l, edits), edits[:0]
	return slices.Clip(scratch.bytes[start:]), from, true, nil
}

// precedesImport reports whether an import may have set an entry after an edit did. Only the rows tell for sure.
func precedesImport(e *delta.Edit, uppers []upperList) bool {
	for _, upper := range uppers {
		if e.Revision < upper.last {
			if _, found := upper.Find(e.Tag).Search(e.ID); found {
				return true
			}
		}
	}
	return false
}

// list returns the layer's part of a list. Without a reader, it reports false unless that is in memory.
func (l *layer) list(ref list.Ref, scratch *Scratch, reader *segment.ListReader) (_ list.List, ok bool, _ error) {
	t := &l.tables[ref.Table]
	if t.Table == nil || !t.filter.MayHold(ref.ID) {
		return nil, true, nil
	}
	if !t.stale && slices.Contains(t.TooLong, ref.ID) {
		return nil, false, list.ErrTooLong
	}
	if resident := t.Resident(); resident != nil && !t.stale {
		return resident.Get(ref.ID, &scratch.bytes), true, nil
	}
	if t.stale || reader == nil || !l.segment.Acquire() {
		return nil, false, nil
	}
	defer l.segment.Release()
	part, err := reader.Take(t.Table, ref.ID)
	return part, err == nil, err
}

// So much at most is prefetched for one list: bytes of its base, and the filters of the largest layers above.
const prefetchBytes, prefetchLayers = 512, 4

// PrefetchLists is how many lists are prefetched together.
const PrefetchLists = 128

// Prefetch makes InPlace quicker for at most PrefetchLists, if it follows soon. It appends those that are not in place to others.
//
// It has a short loop for each load of a lookup that waits for the one before, so that all the lists' waits overlap.
func (v *Layers) Prefetch(refs, others []list.Ref) []list.Ref {
	var stacks [PrefetchLists]*stack
	var residents [PrefetchLists]*segment.Resident
	var buckets [PrefetchLists]*[2]uint32
	burst := make(prefetch.Burst, 0, 2*PrefetchLists)
	for i := range refs {
		stacks[i] = v.stacks[refs[i].ID.Slot()]
		residents[i] = stacks[i].resident(refs[i])
	}
	for i := range refs {
		if residents[i] != nil {
			burst = prefetch.Append(prefetch.Append(burst, residents[i]), stacks[i].delta)
		}
	}
	burst = burst.Start()
	for i, ref := range refs {
		if residents[i] != nil {
			buckets[i] = residents[i].Bucket(ref.ID)
			burst = prefetch.Append(prefetch.Append(burst, buckets[i]), stacks[i].delta.FilterWord(ref.Key()))
			for _, upper := range stacks[i].layers[1:min(len(stacks[i].layers), 1+prefetchLayers)] {
				burst = prefetch.Append(burst, upper.tables[ref.Table].filter.Word(ref.ID))
			}
			burst = burst.StartIfFull()
		}
	}
	burst = burst.Start()
	for i, ref := range refs {
		if residents[i] != nil {
			burst = prefetch.AppendSlice(burst, residents[i].Records(buckets[i], ref.ID), prefetchBytes)
			if cell := stacks[i].delta.Cell(ref.Key()); cell != nil {
				burst = prefetch.Append(burst, cell)
			}
			burst = burst.StartIfFull()
		}
	}
	burst.Start()
	for i, ref := range refs {
		if residents[i] == nil || stacks[i].mayAddTo(ref) {
			others = append(others, ref)
		}
	}
	return others
}

// PrefetchParts follows Prefetch, for lists that will be put together. It goes down their chains of
// edits together, and loads the IDs that their numbers stand for.
func (v *Layers) PrefetchParts(refs []list.Ref) {
	chains, burst := make([]delta.Chain, 0, PrefetchLists/2), make(prefetch.Burst, 0, PrefetchLists)
	for _, ref := range refs {
		if st := v.stacks[ref.ID.Slot()]; st.gives(ref) {
			if chain := st.delta.Likely(ref.Key()); !chain.Empty() {
				chains, burst = append(chains, chain), chain.AppendFirst(burst)
			}
		}
	}
	burst = burst.Start()
	for _, ref := range refs {
		if resident := v.stacks[ref.ID.Slot()].resident(ref); resident != nil {
			if l := resident.Stored(ref.ID); l.IsNumbered() {
				list.Numbered(l).LoadIDs(resident.Numbering())
			}
		}
	}
	for len(chains) > 1 {
		longer := chains[:0]
		for _, chain := range chains {
			if rest := chain.Rest(); !rest.Empty() && chain.Len() <= quickParts {
				longer, burst = append(longer, rest), rest.AppendFirst(burst)
			}
		}
		chains, burst = longer, burst.Start()
	}
}
