package resident

import (
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// hotUses is a power of two. One check may use a list several times.
	hotUses = 8
	// While the copies have room, one in sampledUses of all the lists that are put together is copied instead.
	// That finds those whose uses are too far apart to be counted, and a copy costs about as much as so many uses.
	sampledUses = 4
	// A pass takes mostUnpackedBytes from the halo at a time, and an idle source keeps room for keptUnpackedBytes.
	mostUnpackedBytes, keptUnpackedBytes = 2 << 20, 32 << 10
)

// Source is a view as one pass reads it. It implements eval.Lists. The zero value is ready for Reset.
type Source struct {
	// MayGrow, unless it is nil, is asked before each further mostUnpackedBytes, which SizeBytes counts by then. Reset clears it.
	MayGrow func() bool

	view    *View
	scratch store.Scratch
	// unpacked holds the lists that have come from the halo.
	unpacked list.List
	// grownBytes is what MayGrow has been asked for.
	grownBytes int
	// assembled holds some bits of the keys of lists that were put together lately, and in the lowest a count.
	assembled [1 << 12]uint32
	// uses counts those of all such lists.
	uses uint32
}

// Reset points the source at a view, and ends the life of the lists that it has given.
func (s *Source) Reset(v *View) {
	s.view, s.MayGrow, s.grownBytes = v, nil, 0
	s.scratch.Reset()
	if s.unpacked = s.unpacked[:0]; cap(s.unpacked) > keptUnpackedBytes {
		s.unpacked = nil
	}
}

// SizeBytes returns the memory that the lists from the halo take.
func (s *Source) SizeBytes() int {
	if s.grownBytes > 0 {
		return 2*mostUnpackedBytes + s.grownBytes
	}
	return 2 * len(s.unpacked)
}

// makeRoom goes on to new memory if a list may not fit. Those that have been given stay where they are.
func (s *Source) makeRoom() {
	if s.MayGrow == nil || len(s.unpacked)+longBytes <= mostUnpackedBytes {
		return
	}
	if s.grownBytes += mostUnpackedBytes; s.MayGrow() {
		s.unpacked = make(list.List, 0, mostUnpackedBytes)
	} else {
		s.MayGrow = nil
	}
}

// Get returns a list, if it is in memory.
func (s *Source) Get(ref list.Ref) (list.List, bool) {
	v := s.view
	if h := v.cache.Halo; h != nil && h.IsInUse() && ref.Side() == list.Resource && ref.Type(v.Plan).Inner {
		var ok bool
		s.makeRoom()
		start := len(s.unpacked)
		if s.unpacked, _, ok = h.AppendList(s.unpacked, ref.ID, v.Revision, min(longBytes, mostUnpackedBytes-start)); ok {
			return s.unpacked[start:], true
		}
	}
	if v.Layers != nil {
		if l, ok := v.Layers.InPlace(ref, v.Revision); ok {
			return l, true
		}
	}
	return s.copiedOrAssembled(ref)
}

// copiedOrAssembled makes a copy of a list that it has to put together again and again.
func (s *Source) copiedOrAssembled(ref list.Ref) (list.List, bool) {
	v, key := s.view, ref.Key()
	if v.state != nil {
		if l, _, ok := v.state.copies.Get(key, v.Revision); ok {
			return l, true
		}
	}
	if !v.Owns(ref.ID) {
		return nil, false
	}
	l, from, ok := v.Layers.Get(ref, v.Revision, &s.scratch)
	// A check never waits for the lock: the list will be wanted again.
	if ok && v.state != nil && s.deservesCopy(key) && v.state.mu.TryLock() {
		defer v.state.mu.Unlock()
		v.state.adopt(Reading{Key: key, List: l, From: from, Through: v.Revision})
	}
	return l, ok
}

func (s *Source) deservesCopy(key list.Key) bool {
	if s.view.state.roomy.Load() {
		s.uses++
		return s.uses%sampledUses == 0
	}
	return s.isHot(key)
}

// isHot counts a use of a list, and reports whether it has had hotUses before another took its place.
func (s *Source) isHot(key list.Key) bool {
	cell, tag := &s.assembled[key.Lo%uint64(len(s.assembled))], uint32(key.Lo>>32)&^(hotUses-1)
	if *cell&^(hotUses-1) != tag {
		*cell = tag
	}
	*cell++
	return *cell%hotUses == 0
}

// Probe returns a probe's list, if it is in memory.
func (s *Source) Probe(name list.Name) (list.List, bool) {
	r, ok := s.view.Find(&name, &s.scratch)
	return r.List, ok
}
