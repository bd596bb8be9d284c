package lean

const pageSlots = 256

// ring holds the values of a moving range of numbers. It takes memory a page at a time, so that it is
// small while a server keeps up, and growing it never holds up the caller when one does not.
type ring[T any] struct {
	// Number n is in pages[n/pageSlots%len(pages)]. The pages before first have been made spare.
	pages, spare []*[pageSlots]T
	first        uint64
}

// newRing returns a ring for ranges of up to capacity numbers.
func newRing[T any](capacity int) ring[T] {
	return ring[T]{pages: make([]*[pageSlots]T, capacity/pageSlots+2)}
}

func (r *ring[T]) page(index uint64) **[pageSlots]T { return &r.pages[index%uint64(len(r.pages))] }

func (r *ring[T]) at(n uint64) *T { return &(*r.page(n / pageSlots))[n%pageSlots] }

// add sets the value of n, which is zero or follows the last. Numbers below oldest are no longer needed.
func (r *ring[T]) add(n, oldest uint64, value T) {
	if n%pageSlots == 0 {
		for ; r.first < oldest/pageSlots; r.first++ {
			r.spare = append(r.spare, *r.page(r.first))
		}
		if last := len(r.spare) - 1; last >= 0 {
			*r.page(n / pageSlots), r.spare = r.spare[last], r.spare[:last]
		} else {
			*r.page(n / pageSlots) = new([pageSlots]T)
		}
	}
	*r.at(n) = value
}
