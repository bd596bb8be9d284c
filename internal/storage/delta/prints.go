package delta

// prints holds the fingerprints of one slot's pieces, in order. They are only appended, so a copy can be read without a lock.
//
// They lie in blocks that never move. One array would be copied five times over as it grew, or else leave up to half
// of its memory unused, which is taken from the delta's budget.
type prints struct {
	// No piece's fingerprints cross from one block to the next, and no full block is empty.
	full [][]uint64
	last []uint64
	// capacity is that of all the blocks.
	capacity int
}

// add appends those of one piece.
func (p *prints) add(fingerprints []uint64) {
	if len(p.last)+len(fingerprints) > cap(p.last) {
		if len(p.last) > 0 {
			p.full = append(p.full, p.last)
		}
		p.last = make([]uint64, 0, len(fingerprints)+p.capacity/4)
		p.capacity += cap(p.last)
	}
	p.last = append(p.last, fingerprints...)
}

// printReader takes the fingerprints of one piece after another.
type printReader struct {
	prints
	block []uint64
}

func (r *printReader) next(p piece) []uint64 {
	switch {
	case len(r.block) > 0:
	case len(r.full) > 0:
		r.block, r.full = r.full[0], r.full[1:]
	default:
		r.block, r.last = r.last, nil
	}
	fingerprints := r.block[:p.printed]
	r.block = r.block[p.printed:]
	return fingerprints
}
