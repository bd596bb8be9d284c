package voter

import (
	"cmp"
	"context"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/sequence"
)

// Reading, decoding and applying take about as long as each other, so a replay does all three at once.
const stretchesAhead = 3

// replay rebuilds the state, the window, the keys in memory and those that the index had not stored,
// from the committed entries on disk. That is the last two minutes or so, however old the log is.
func (c *core) replay() error {
	newest := c.log.MarkAtMost(math.MaxUint64)
	if c.markedIndex = newest.Index; newest.Index == 0 {
		c.restore(newest, &snapshot{})
		return nil
	}
	s, err := c.snapshotAt(newest)
	if err != nil {
		return err
	}
	keysStored := max(s.KeysStored, c.keys.Stored(&s.State))
	from := c.log.MarkAtMost(uint64(min(s.State.RebuiltFrom(), keysStored)))
	if s, err = c.snapshotAt(from); err != nil {
		return err
	}
	c.restore(from, s)
	c.keysStored = keysStored
	ctx, stop := context.WithCancel(c.running)
	stretches := make(chan *stretch, stretchesAhead)
	go c.readAhead(ctx, from.Index+1, c.log.HardState().GetCommit()+1, stretches)
	for next := range stretches {
		if <-next.decoded; err == nil {
			err = c.applyStretch(next)
		}
		if err != nil {
			stop()
		}
	}
	stop()
	if err = cmp.Or(err, context.Cause(c.running)); err != nil {
		return err
	}
	return c.loadUnapplied()
}

// stretch is about maxMessageBytes of entries, on their way from the disk to the machine.
type stretch struct {
	entries []*raftpb.Entry
	// batches has nil for an entry that is no batch. It and err may be read once decoded is closed.
	batches []*sequence.Batch
	err     error
	decoded chan struct{}
}

// readAhead sends the entries from one index up to another, and then closes the channel.
func (v *Voter) readAhead(ctx context.Context, from, to uint64, stretches chan<- *stretch) {
	defer close(stretches)
	for from < to && ctx.Err() == nil {
		s := &stretch{decoded: make(chan struct{})}
		s.entries, s.err = v.log.ReadDisk(from, to, maxMessageBytes)
		from += uint64(len(s.entries))
		go s.decode()
		stretches <- s
	}
}

func (s *stretch) decode() {
	defer close(s.decoded)
	s.batches = make([]*sequence.Batch, len(s.entries))
	for i := 0; i < len(s.entries) && s.err == nil; i++ {
		s.batches[i], s.err = batchIn(s.entries[i])
	}
}

func (c *core) applyStretch(s *stretch) error {
	err := s.err
	for i := 0; i < len(s.entries) && err == nil; i++ {
		err = c.applyEntry(s.entries[i], s.batches[i])
	}
	return err
}
