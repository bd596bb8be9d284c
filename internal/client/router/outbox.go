package router

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// queries are those of one message.
type queries struct {
	encoded []byte
	count   int
}

func (b *queries) add(q *checkstream.Query) {
	b.encoded, b.count = checkstream.AppendQuery(b.encoded, q), b.count+1
}

// outbox holds the queries that a link has yet to send. It does no I/O.
type outbox struct {
	// The last of the batches may still grow.
	batches []queries
	// begun is when the last batch was, from the group's start.
	begun time.Duration
	// spare is the room of a batch that has been sent.
	spare []byte
}

func (o *outbox) hasRoom() bool {
	return len(o.batches) > 0 && len(o.batches[len(o.batches)-1].encoded) < checkstream.BatchBytes
}

func (o *outbox) begin(now time.Duration) {
	o.batches, o.spare, o.begun = append(o.batches, queries{encoded: o.spare[:0]}), nil, now
}

func (o *outbox) add(q *checkstream.Query) { o.batches[len(o.batches)-1].add(q) }

// exchange returns all the batches, and takes the room of those that have been sent.
func (o *outbox) exchange(sent []queries) (batches []queries) {
	batches = o.batches
	*o = outbox{batches: sent[:0]}
	if len(sent) > 0 {
		o.spare = sent[0].encoded
	}
	clear(sent)
	return batches
}

// drop takes out the queries that are no longer wanted, and counts them.
func (o *outbox) drop(unwanted func(id uint64) bool) (dropped int) {
	var all []checkstream.Query
	for i := range o.batches {
		batch := &o.batches[i]
		all, _ = checkstream.ReadQueries(all[:0], string(batch.encoded)) // They were encoded here.
		*batch = queries{encoded: batch.encoded[:0]}
		for j := range all {
			if !unwanted(all[j].ID) {
				batch.add(&all[j])
			}
		}
		dropped += len(all) - batch.count
	}
	o.batches = slices.DeleteFunc(o.batches, func(batch queries) bool { return batch.count == 0 })
	return dropped
}
