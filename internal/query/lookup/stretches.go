package lookup

// stretches is firsts that keeps the sequence's order. It lets the first stretch through as it comes. Of each later one,
// a pass notes the ids and ends. The next strikes out those that came earlier, lets the rest through, and notes the next stretch.
type stretches struct {
	capacity int
	ids      map[digest]struct{}
	// offered counts this pass's occurrences. It lets through some of those after from, up to to.
	offered, from, to int
	// noted is the last occurrence after those whose id has been noted, or zero.
	noted int
}

func newStretches(capacity int) *stretches {
	return &stretches{capacity: capacity, ids: map[digest]struct{}{}}
}

func (s *stretches) first(id string) bool {
	key := digestOf(id)
	_, has := s.ids[key]
	switch s.offered++; {
	case s.to == 0:
		if s.ids[key] = struct{}{}; len(s.ids) == s.capacity {
			s.to = s.offered
			clear(s.ids)
		}
		return !has
	case s.offered <= s.to:
		delete(s.ids, key)
		return has && s.offered > s.from
	case !s.isDone():
		s.ids[key], s.noted = struct{}{}, s.offered
	}
	return false
}

func (s *stretches) isDone() bool { return s.noted > 0 && len(s.ids) == s.capacity }

func (s *stretches) nextPass() bool {
	if s.noted == 0 {
		return false
	}
	s.offered, s.from, s.to, s.noted = 0, s.to, s.noted, 0
	return true
}

func (s *stretches) sizeBytes() int { return len(s.ids) * digestBytes }
