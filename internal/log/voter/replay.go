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
// It may leave all but the last seconds to a memoryRebuild.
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
	indexed := c.keys.Stored(&s.State)
	keysStored := max(s.KeysStored, indexed)
	oldest := c.log.MarkAtMost(uint64(min(s.State.RebuiltFrom(), keysStored)))
	from, end := oldest, c.log.HardState().GetCommit()+1
	// The index must be given a batch, to learn where the log is.
	if recent := c.log.MarkAtMost(uint64(max(indexed, 1) - 1)); recent.Index > oldest.Index && c.config.isReachable() {
		if s, err = c.snapshotAt(oldest); err != nil {
			return err
		}
		from, c.owedMemory = recent, &memoryRebuild{state: s.State, from: oldest.Index + 1, to: end}
	}
	if s, err = c.snapshotAt(from); err != nil {
		return err
	}
	c.restore(from, s)
	c.keysStored = keysStored
	if err := c.readBatches(from.Index+1, end, c.applyEntry); err != nil {
		return err
	}
	return c.loadUnapplied()
}

// memoryRebuild is the replay of the window and the keys in memory, which is most of a start's work. Until
// Raft runs only the log's state is needed, so a voter that others can call does it while it listens for them.
//
// Invariant: while one is owed, the core's machine lacks old ids and keys, and its OldestKey may be too
// new. So Raft does not start, and no mark or cut is written.
type memoryRebuild struct {
	// state is as it was before the entries.
	state    sequence.State
	from, to uint64
}

// rebuildMemory gives the core a whole machine. Damage that it meets stops the voter, as any while it runs does.
func (v *Voter) rebuildMemory(r *memoryRebuild) {
	machine := v.newMachine(r.state)
	err := v.readBatches(r.from, r.to, func(e *raftpb.Entry, batch *sequence.Batch) (err error) {
		if batch != nil {
			_, err = machine.Apply(batch)
		}
		return inEntry(e, err)
	})
	if err != nil {
		v.stop(err)
		return
	}
	v.post(v.running, func(c *core) { c.machine, c.owedMemory = machine, nil })
}

// readBatches visits the entries from one index up to another. The batch is nil for an entry that is none.
func (v *Voter) readBatches(from, to uint64, visit func(*raftpb.Entry, *sequence.Batch) error) (err error) {
	ctx, stop := context.WithCancel(v.running)
	defer stop()
	stretches := make(chan *stretch, stretchesAhead)
	go v.readAhead(ctx, from, to, stretches)
	for next := range stretches {
		<-next.decoded
		err = cmp.Or(err, next.err)
		for i := 0; i < len(next.entries) && err == nil; i++ {
			err = visit(next.entries[i], next.batches[i])
		}
		if err != nil {
			stop()
		}
	}
	return cmp.Or(err, context.Cause(v.running))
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
