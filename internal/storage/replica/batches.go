package replica

import (
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
)

const (
	// A transfer is of no use until it is whole, and a fill is planned again only between transfers. So each
	// carries as many slots as should take transferTime, judging by the one before.
	transferTime             = 15 * time.Second
	firstBatch, largestBatch = 4, 256
	// The last transfers are smaller, down to a part in tailShare of that, so that all end together.
	tailShare = 32
)

// batchQueue divides the slots that one peer is to send into transfers. It is safe for concurrent use.
type batchQueue struct {
	workers int

	mu   sync.Mutex // guards the rest
	left []ident.Slot
	// timely is how many slots should take transferTime.
	timely int
}

// take returns the slots of the next transfer, or none.
func (q *batchQueue) take() (batch ident.SlotSet) {
	q.mu.Lock()
	defer q.mu.Unlock()
	size := min(max(len(q.left)/q.workers, q.timely/tailShare, 1), q.timely, largestBatch, len(q.left))
	for _, slot := range q.left[:size] {
		batch.Add(slot)
	}
	q.left = q.left[size:]
	return batch
}

// noteTime learns from a transfer of so many slots.
func (q *batchQueue) noteTime(slots int, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.timely = int(min(1+time.Duration(slots)*transferTime/(1+took), largestBatch*tailShare))
}

// abandon leaves nothing to take.
func (q *batchQueue) abandon() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.left = nil
}
