package store

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Memory is what the layers take.
type Memory struct {
	// ListBytes is the size of all that checks read, and ResidentBytes that of the part in memory.
	ListBytes, ResidentBytes int
	// ResidentEntries counts the relationships in that part.
	ResidentEntries int
	// IndexBytes find blocks in files, and DeltaBytes hold the edits.
	IndexBytes, DeltaBytes int
	// Depth is the most layers that a slot has.
	Depth int
}

// Memory measures the layers.
func (v *Layers) Memory() Memory {
	m := Memory{DeltaBytes: v.DeltaBytes()}
	for _, l := range v.all {
		for _, t := range l.segment.Tables {
			if m.ListBytes, m.IndexBytes = m.ListBytes+t.ResidentBytes(), m.IndexBytes+t.IndexBytes(); t.Resident() != nil {
				m.ResidentBytes, m.ResidentEntries = m.ResidentBytes+t.ResidentBytes(), m.ResidentEntries+t.Entries
			}
		}
	}
	for _, st := range v.stacks {
		m.Depth = max(m.Depth, len(st.layers))
	}
	return m
}

// Census is what the layers' lists hold. It counts twice what an import has overwritten.
type Census struct {
	// ResourceBytes is the memory that the lists of resources need with IDs, but for those of inner objects.
	ResourceBytes                       int
	SubjectBytes, Subjects, Memberships int
	// PayloadBytes is the least that the memberships' conditions and expiries take. No subject has over MostPayloadBytes of it.
	PayloadBytes, MostPayloadBytes int
}

// TypeCensus is what the layers hold of one type of resource. It counts twice what an import has overwritten.
type TypeCensus struct {
	// Objects is about how many have any relationship. Of those, Lists have a list, with so many Entries in all.
	Objects, Lists, Entries int
}

// CensusOf counts the objects of a type, by its name.
func (v *Layers) CensusOf(typeName string) (c TypeCensus) {
	of := v.plan.Type(typeName)
	for i := 0; of != nil && i < len(v.all); i++ {
		if t := v.all[i].tables[list.RefOf(list.Resource, of, ident.ID{}).Table]; t.Table != nil {
			c = TypeCensus{c.Objects + t.Anchors(), c.Lists + t.Lists, c.Entries + t.Entries}
		}
	}
	return c
}

// largeMerges times the rows that are worth a merge take some tens of milliseconds to lay out afresh.
const largeMerges = 4

// IsLarge reports whether checks would suffer while the lists of a type of resource were laid out afresh.
func (s *Store) IsLarge(typeName string) bool {
	return s.Layers().CensusOf(typeName).Entries/largeMerges >= s.mergeRowsAtLeast
}

// Census counts the lists, but for about as many as have expired by a time.
func (v *Layers) Census(now tuple.Time) (c Census) {
	part := func(count int, share float64) int { return int(float64(count) * share) }
	for _, l := range v.all {
		for i, t := range l.tables {
			if t.Table == nil {
				continue
			}
			switch lists, entries := t.LiveShares(now); {
			case (list.Ref{Table: uint32(i)}).Side() == list.Subject:
				c.SubjectBytes += part(t.ResidentBytes(), entries)
				c.Subjects, c.Memberships = c.Subjects+part(t.Lists, lists), c.Memberships+part(t.Entries, entries)
				all, ofOne := t.PayloadBytes()
				c.PayloadBytes, c.MostPayloadBytes = c.PayloadBytes+part(all, entries), max(c.MostPayloadBytes, part(ofOne, entries))
			case v.plan.Types[i/2].Starts():
				c.ResourceBytes += part(t.ListBytes, entries)
			}
		}
	}
	return c
}
