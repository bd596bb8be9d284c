package delta

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// tableSet holds the table of every position that has been added. A schema may have tens of thousands, so a new one is
// put in its place only when a reader wants them.
type tableSet struct {
	// known is the writer's. recent has some of them, by fingerprint.
	known  map[string][]byte
	recent [256][]byte

	// sorted is nil while some are unsorted.
	sorted atomic.Pointer[[][]byte]
	mu     sync.Mutex // guards the rest, and changes of sorted
	// The array of earlier never changes.
	earlier, unsorted [][]byte
}

// noteTable takes a table, and the fingerprint of anything in it.
func (s *tableSet) noteTable(table []byte, fingerprint uint64) {
	recent := &s.recent[fingerprint>>56]
	if bytes.Equal(*recent, table) {
		return
	}
	if *recent = s.known[string(table)]; *recent != nil {
		return
	}
	if s.known == nil {
		s.known = map[string][]byte{}
	}
	*recent = bytes.Clone(table)
	s.known[string(table)] = *recent
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsorted = append(s.unsorted, *recent)
	s.sorted.Store(nil)
}

// Tables returns, in order, all the tables that the rows may be in.
func (s *tableSet) Tables() [][]byte {
	if sorted := s.sorted.Load(); sorted != nil {
		return *sorted
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortFunc(s.unsorted, bytes.Compare)
	all := make([][]byte, 0, len(s.earlier)+len(s.unsorted))
	for _, table := range s.unsorted {
		before, _ := slices.BinarySearchFunc(s.earlier, table, bytes.Compare)
		all, s.earlier = append(append(all, s.earlier[:before]...), table), s.earlier[before:]
	}
	s.earlier, s.unsorted = append(all, s.earlier...), nil
	s.sorted.Store(new(s.earlier))
	return s.earlier
}
