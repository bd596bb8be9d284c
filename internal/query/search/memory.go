package search

import "quillhouse.example/pemba/internal/storage/skeleton"

const (
	// A reader is charged at its pauses, for what it has filled. But one record may have millions
	// of links, so whatever takes over unaskedBytes at once is charged first.
	unaskedBytes = 64 << 10

	markBytes, stateBytes, wayBytes = 8, 8, 80
)

// SizeBytes estimates the memory that the searches since Reset have filled, or are about to, with
// the slack of slices that double.
func (r *Reader) SizeBytes() int {
	cells, states := r.marks.size(), len(r.queue)+len(r.deferred)+len(r.roots)+2*len(r.seeds)
	scratchBytes := r.walked.SizeBytes() + r.searched.SizeBytes() + r.climbed.SizeBytes()
	if m := &r.bidirectional; m.begun {
		cells += m.marks.size() + m.marks.count
		states += 2 * (len(m.below) + len(m.beside) + len(m.roots) + len(m.sown) + len(m.climbed) + len(m.seeds))
		scratchBytes += m.scratch.SizeBytes()
	}
	climbBytes := r.groups.sizeBytes()
	for i := range r.scopeCount {
		climbBytes += r.scopes[i].sizeBytes()
	}
	filledBytes := cells*markBytes + 2*(states*stateBytes+len(r.ways)*wayBytes) + r.walked.SizeBytes() + scratchBytes
	return r.comingBytes + climbBytes + filledBytes
}

// affords reports whether a search may take more memory. If not, it has been refused. A nil reader
// stands for a batch, whose searches are short.
func (r *Reader) affords(sizeBytes int) bool {
	if r == nil || sizeBytes <= unaskedBytes {
		return true
	}
	r.comingBytes = sizeBytes
	r.refused = r.refused || !r.budget.Affords(sizeBytes)
	r.comingBytes = 0
	return !r.refused
}

// read returns all the links of a record, or none if the search is refused the memory for them.
func (r *Reader) read(into *skeleton.Scratch, v *skeleton.View, words *skeleton.SlabTable, at skeleton.Entry) skeleton.Links {
	if r != nil && at.Weight(words) > firstEffort {
		all := into.Stored(words, at)
		edits := at.Weight(words) - all.Len()
		if !r.affords(skeleton.GatheredBytes(edits) + all.ReadBytes(edits)) {
			return v.Graph.NoLinks()
		}
	}
	return into.Read(words, at, v.Revision)
}

// addWay keeps a way, unless the search is refused the memory for it.
func (r *Reader) addWay(w Way) {
	if len(r.ways) < cap(r.ways) || r.affords(2*len(r.ways)*wayBytes) {
		r.ways = append(r.ways, w)
	}
}
