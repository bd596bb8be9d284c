package voter

import (
	"quillhouse.example/pemba/internal/log/ahead"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// Shelf returns what sends large writes ahead to those whom this voter feeds.
func (v *Voter) Shelf() *ahead.Shelf { return &v.shelf }

// sendAhead holds the next large request in its queue until every voter and node has its body.
func (c *core) sendAhead() {
	q := &c.queues[Large]
	if q.bytes == 0 || q.spreading || q.backlog.bytes > 0 {
		return
	}
	f, term := q.front(), c.term
	r := f.requests[f.taken]
	if !r.unspread {
		return
	}
	q.spreading = true
	c.workers.Go(func() {
		c.shelf.Spread(c.running, change.EncodeBody(&r.prepared.Body))
		c.post(c.running, func(c *core) {
			if c.term == term && q.spreading {
				q.spreading, f.requests[f.taken].unspread = false, false
			}
		})
	})
}

func (c *core) needsSendingAhead(r request) bool {
	return len(r.Proposal) >= ahead.LeastBytes && r.prepared != nil && len(c.members.List) > 1 && c.machine.Format() >= format.Level5
}
