package resident

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// ScoutBatch is how many checks are worth scouting for together.
	ScoutBatch = 32
	// A scout goes at most scoutFanOut ways from one list, and to scoutLists for each that it starts from.
	scoutFanOut = 64
	scoutLists  = 32
)

// Scout runs ahead of a batch of checks, and brings the lists that they will probably read into the
// processor's cache. One check is a chain of loads that each wait for the last, but the chains of
// many checks can advance in step. It affects nothing but speed. The zero value is ready for use.
type Scout struct {
	read, walk []list.Ref
	source     Source
	// seen has a few bits of the keys that were scouted lately. Their lists, and those beyond them,
	// are probably still in the cache.
	seen [1 << 12]uint16
}

func (s *Scout) isNew(key list.Key) bool {
	cell, tag := &s.seen[key.Lo%uint64(len(s.seen))], uint16(key.Lo>>48)
	if *cell == tag {
		return false
	}
	*cell = tag
	return true
}

// Read queues one list.
func (s *Scout) Read(ref list.Ref) { s.read = append(s.read, ref) }

// Walk queues a resource's list, and those that it leads to.
func (s *Scout) Walk(ref list.Ref) {
	if s.isNew(ref.ID) {
		s.walk = append(s.walk, ref)
	}
}

// WalkFrom queues the lists that a resource's list leads to.
func (s *Scout) WalkFrom(l list.List, p *plan.Plan, groups bool) {
	ways := 0
	for kind, id := range l.Onward(p) {
		if ways++; ways > scoutFanOut {
			return
		}
		if groups || kind.Userset == nil || !kind.Relation.Nests {
			s.Walk(list.RefOf(list.Resource, kind.Subject, id))
		}
	}
}

// hint returns a list, or what it was lately if that is quicker to find.
func (s *Scout) hint(v *View, ref list.Ref) list.List {
	if v.Layers != nil {
		if l, ok := v.Layers.Hint(ref); ok {
			return l
		}
	}
	l, _ := s.source.Get(ref)
	return l
}

// Run empties the queues, whose lists must have been named under the view's plan. Without groups, it keeps out of the usersets of relations that Nest.
func (s *Scout) Run(v *View, groups bool) {
	s.source.Reset(v)
	defer s.source.Reset(nil)
	s.source.Prefetch(s.read)
	limit := scoutLists * len(s.walk)
	for next := 0; len(s.walk)-next > 1 && next < limit; {
		level := s.walk[next:]
		s.source.Prefetch(level)
		for _, ref := range level {
			if groups && v.Nests != nil && v.Nests.MayKnow(ref.ID) {
				continue // A closure answers for what is below it, which would use up the whole limit.
			}
			s.WalkFrom(s.hint(v, ref), v.Plan, groups)
		}
		next += len(level)
	}
	s.read, s.walk = s.read[:0], s.walk[:0]
}
