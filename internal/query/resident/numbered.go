package resident

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// One in hotSample of the lists that are not found hot takes its cell, so that few cold ones displace a hot one.
// A list that has only been edited gets its cell back at once.
const hotSample = 4

// Number has the cache keep hot lists with a numbering's numbers, or none if that is nil. It lasts until the next Reset.
func (c *Cache) Number(by list.Numbering) {
	g := c.state.Load().generation
	g.mu.Lock()
	defer g.mu.Unlock()
	switch old := g.hot.Load(); {
	case by == nil:
		g.hot.Store(nil)
	case old == nil || old.by != by:
		g.hot.Store(newHotLists(by, g.applied, c.maxBytes))
	}
}

// hotView is the hot lists that were read from some revision on. The log has told their cells of all later changes.
type hotView struct {
	*hotLists
	first tuple.Revision
}

// hot returns those with a numbering's numbers, if there are any that the view may use.
func (v *View) hot(by list.Numbering) (hotView, bool) {
	if v.state == nil {
		return hotView{}, false
	}
	h := v.state.hot.Load()
	if h == nil || h.by != by {
		return hotView{}, false
	}
	first := max(h.since, tuple.Revision(v.state.imported.Load()))
	return hotView{h, first}, first <= v.Revision
}

// NumberedSource is a Source for a batch, which reads resources' lists best with the skeleton's numbers.
// The zero value is ready for Reset.
type NumberedSource struct {
	Source
	by     list.Numbering
	hot    hotView
	hasHot bool
	// copied holds the lists that have come from hot cells.
	copied list.Numbered
	cold   []list.Ref
	burst  prefetch.Burst
	misses uint32
	// heated holds the lists that are to be numbered together, and ids all that those name.
	heated   []heatedList
	ids      []ident.ID
	numbers  []uint32
	numbered [hotEntries * list.NumberedBytes]byte
}

// heatedList is a resource's list at a revision, which has so many entries.
type heatedList struct {
	cell     *hotCell
	resource ident.ID
	at       tuple.Revision
	list     list.List
	entries  int
}

// Reset points the source at a view, and ends the life of the lists that it has given.
func (s *NumberedSource) Reset(v *View, by list.Numbering) {
	s.fillHeated()
	s.Source.Reset(v)
	s.by, s.copied = by, s.copied[:0]
	s.hot, s.hasHot = v.hot(by)
}

// Release lets go of the numbering.
func (s *NumberedSource) Release() {
	s.fillHeated()
	s.by, s.hot, s.hasHot = nil, hotView{}, false
}

// starts reports whether a list is one that checks begin with. No other is numbered.
func (s *NumberedSource) starts(ref list.Ref) bool {
	return ref.Side() == list.Resource && ref.Type(s.view.Plan).Starts()
}

// Prefetch makes Stored of each of the lists quicker, if it follows soon.
func (s *NumberedSource) Prefetch(refs []list.Ref) {
	if s.hasHot && len(refs) > 1 {
		refs = s.withoutHot(refs)
	}
	s.view.Prefetch(refs)
}

func (s *NumberedSource) withoutHot(refs []list.Ref) []list.Ref {
	for _, ref := range refs {
		cell := s.hot.cell(ref.ID)
		s.burst = prefetch.Append(prefetch.Append(s.burst, cell), &cell.words[hotWords-1])
	}
	s.burst, s.cold = s.burst.Start(), s.cold[:0]
	for _, ref := range refs {
		if cell := s.hot.cell(ref.ID); !cell.holds(cell.state.Load(), ref.ID, s.hot.first, s.view.Revision) {
			s.cold = append(s.cold, ref)
		}
	}
	return s.cold
}

// Stored is Get, but the list may be numbered.
func (s *NumberedSource) Stored(ref list.Ref) (l list.Stored, ok bool) {
	if !s.starts(ref) {
		withIDs, ok := s.Get(ref)
		return list.Stored(withIDs), ok
	}
	if !s.hasHot {
		return s.storedOrCopied(ref)
	}
	cell, start := s.hot.cell(ref.ID), len(s.copied)
	if s.copied, ok = cell.appendList(s.copied, ref.ID, s.hot.first, s.view.Revision); ok {
		return list.Stored(s.copied[start:]), true
	}
	l, ok = s.storedOrCopied(ref)
	s.misses++
	if ok && (s.misses%hotSample == 0 || cell.isOf(ref.ID)) {
		s.heat(cell, ref.ID, l)
	}
	return l, ok
}

func (s *NumberedSource) storedOrCopied(ref list.Ref) (list.Stored, bool) {
	if v := s.view; v.Layers != nil {
		if l, ok := v.Layers.Stored(ref, v.Revision, s.by); ok {
			return l, true
		}
	}
	l, ok := s.copiedOrAssembled(ref)
	return list.Stored(l), ok
}

// heat puts a list in its cell, if it is short and all that it names have numbers. One that has IDs
// waits for fillHeated.
func (s *NumberedSource) heat(cell *hotCell, resource ident.ID, l list.Stored) {
	if l.IsNumbered() {
		if numbered := list.Numbered(l); numbered.Len() <= hotEntries {
			cell.fill(resource, numbered, s.view.Revision)
		}
		return
	}
	if ids, ok := list.List(l).AppendIDs(s.ids); ok && len(ids)-len(s.ids) <= hotEntries {
		s.heated, s.ids = append(s.heated, heatedList{cell, resource, s.view.Revision, list.List(l), len(ids) - len(s.ids)}), ids
	}
}

// fillHeated numbers a batch's lists together, so that their waits for memory overlap.
func (s *NumberedSource) fillHeated() {
	if len(s.heated) == 0 {
		return
	}
	heated, ids := s.heated, s.ids
	s.heated, s.ids, s.numbers = heated[:0], ids[:0], slices.Grow(s.numbers[:0], len(ids))
	defer clear(heated)
	rest := s.numbers[:len(ids)]
	s.by.Number(rest, ids)
	for _, h := range heated {
		numbers := rest[:h.entries]
		if rest = rest[h.entries:]; !slices.Contains(numbers, 0) {
			h.cell.fill(h.resource, h.list.AppendNumbered(s.numbered[:0], numbers), h.at)
		}
	}
}
