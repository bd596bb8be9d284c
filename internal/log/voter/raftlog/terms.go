package raftlog

// knownTerms has, for each term, the first and last of its entries that have been read from disk. Terms never fall
// along a log, so all the entries between have that term too.
//
// Raft asks for a term at each heartbeat of a follower that is behind, and to read it would be to read its whole entry.
type knownTerms map[uint64]struct{ first, last uint64 }

func (k knownTerms) note(index, term uint64) {
	span, found := k[term]
	if !found {
		span.first = index
	}
	span.first, span.last = min(span.first, index), max(span.last, index)
	k[term] = span
}

func (k knownTerms) at(index uint64) (term uint64, found bool) {
	for term, span := range k {
		if span.first <= index && index <= span.last {
			return term, true
		}
	}
	return 0, false
}
