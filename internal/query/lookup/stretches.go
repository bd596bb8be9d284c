package lookup

import (
	"crypto/sha256"
	"encoding/binary"
)

// digest stands for an id.
type digest [2]uint64

const digestBytes = 40 // with the map's overhead

func digestOf(id string) digest {
	sum := sha256.Sum256([]byte(id))
	return digest{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// stretches picks the first occurrence of each id in a sequence, in order and in bounded memory, provided that the
// sequence can be replayed. It lets the first stretch of ids through as it comes. Of each later one,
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

// first reports whether to let this occurrence through. Over all passes it does so once for each id.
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

// canHold reports whether a sequence of so many ids takes only one pass.
func (s *stretches) canHold(ids int) bool { return ids < s.capacity }

// has reports whether an id has occurred, in a sequence that it canHold.
func (s *stretches) has(id string) bool {
	_, has := s.ids[digestOf(id)]
	return has
}

// isDone reports whether the rest of this pass is of no use.
func (s *stretches) isDone() bool { return s.noted > 0 && len(s.ids) == s.capacity }

// nextPass is called at the end of a pass, and reports whether the sequence must be replayed.
func (s *stretches) nextPass() bool {
	if s.noted == 0 {
		return false
	}
	s.offered, s.from, s.to, s.noted = 0, s.to, s.noted, 0
	return true
}

func (s *stretches) sizeBytes() int { return len(s.ids) * digestBytes }
