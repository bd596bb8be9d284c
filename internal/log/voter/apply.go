package voter

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// applied is what the committed entries add up to.
type applied struct {
	machine *sequence.Machine
	// owedMemory is nil once the machine is whole.
	owedMemory *memoryRebuild
	// members is the group as of appliedIndex, which is what Raft goes by.
	members                   membership
	appliedIndex, appliedTerm uint64
	// batchTerm is the term of the last batch. A leader's first batch brings the log's time up to date.
	batchTerm uint64
	// batchAppliedAt is the uptime at which it was applied.
	batchAppliedAt time.Duration
	// unapplied holds the changes of members in the log on disk, from about the last that was applied.
	unapplied []membership
	// markedIndex is the last entry for which a mark has been written.
	markedIndex uint64
	// keysStored is a revision that the index of keys has had on disk. No replay or cut begins above it.
	keysStored tuple.Revision
}

// snapshot is the state in a mark.
type snapshot struct {
	// Version is the cluster's format, so that a voter which is too old for it cannot start from here.
	Version format.Level
	State   sequence.State
	Members membership
	// Former is as in memberships. Version 6 did not keep it.
	Former []string `cbor:",omitempty"`
	// LeftAt is too. Version 7 did not keep it.
	LeftAt map[string]uint64 `cbor:",omitempty"`
	// Departed matters only to the voter that wrote it, which was the only one.
	Departed *departed `cbor:",omitempty"`
	// KeysStored matters only to the voter that wrote it. Version 7 did not keep it.
	KeysStored tuple.Revision `cbor:",omitempty"`
}

func decodeSnapshot(data []byte) (*snapshot, error) {
	s := new(snapshot)
	if err := decode(data, s); err != nil {
		return nil, fmt.Errorf("read a snapshot of the log: %w", err)
	}
	if s.Version < format.Level1 || s.Version > format.Newest {
		return nil, fmt.Errorf("the log's snapshot is of version %d, but this program reads only up to version %d: upgrade it", s.Version, format.Newest)
	}
	return s, nil
}

func (c *core) mark() *raftlog.Mark {
	c.markedIndex = c.appliedIndex
	return &raftlog.Mark{
		Index: c.appliedIndex, Term: c.appliedTerm, Revision: uint64(c.machine.Revision),
		State: encode(snapshot{
			Version: max(c.machine.Format(), format.Level1), State: c.machine.State, Members: c.members,
			Former: c.former, LeftAt: c.leftAt, Departed: c.departed.Load(), KeysStored: c.keysStored,
		}),
	}
}

func (v *Voter) newMachine(from sequence.State) *sequence.Machine {
	machine := sequence.NewMachine(from)
	machine.Fit(v.config.MemoryBytes / 3)
	return machine
}

// restore replaces the state with that of a mark.
func (c *core) restore(m raftlog.Mark, s *snapshot) {
	c.machine, c.members, c.former, c.leftAt = c.newMachine(s.State), s.Members, s.Former, s.LeftAt
	c.appliedIndex, c.appliedTerm, c.keysStored = m.Index, m.Term, s.KeysStored
	c.tail.reset(c.machine.State, m.Index)
	c.recallDeparture(s.Departed)
}

func (c *core) apply(entries []*raftpb.Entry) error {
	for _, e := range entries {
		batch, err := batchIn(e)
		if err == nil {
			err = c.applyEntry(e, batch)
		}
		if err != nil {
			return err
		}
	}
	if c.raft != nil {
		c.reads.answer()
		c.takeOffice()
	}
	return nil
}

// isBatch tells a batch from a change of members and from the empty entry with which Raft opens a term.
func isBatch(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 }

// batchIn decodes an entry's batch, or returns nil if it is none.
func batchIn(e *raftpb.Entry) (batch *sequence.Batch, err error) {
	if isBatch(e) {
		batch, err = sequence.DecodeBatch(e.GetData())
	}
	return batch, inEntry(e, err)
}

func (c *core) applyEntry(e *raftpb.Entry, batch *sequence.Batch) (err error) {
	c.appliedIndex, c.appliedTerm = e.GetIndex(), e.GetTerm()
	if e.GetType() == raftpb.EntryConfChange {
		err = c.applyMembers(e)
	} else if batch != nil {
		err = c.applyBatch(e, batch)
	}
	return inEntry(e, err)
}

func inEntry(e *raftpb.Entry, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("apply entry %d of the log: %w", e.GetIndex(), err)
}

func (c *core) applyBatch(e *raftpb.Entry, batch *sequence.Batch) error {
	uptime := c.machine.Uptime
	turned, err := c.machine.Apply(batch)
	if err != nil {
		return err
	}
	if err := c.keys.Add(batch, uptime, &c.machine.State); err != nil {
		return err
	}
	c.batchTerm, c.batchAppliedAt = e.GetTerm(), c.uptime()
	sitting := c.leader != raft.None && c.batchTerm == c.term
	if c.raft != nil {
		c.tell(life.Applied{Term: c.batchTerm, Break: batch.Break})
	}
	if c.sequencer == nil && len(batch.IDs) > 0 {
		c.clock.followLogTime(batch.Time)
	}
	c.inFlightBytes = max(c.inFlightBytes-len(e.GetData()), 0)
	c.tail.append(batch, c.machine.State, c.appliedIndex, c.config.bufferBytes(), sitting)
	c.cadence.add(batch)
	c.requests.settleBatch(batch)
	if turned && c.appliedIndex > c.markedIndex && c.owedMemory == nil {
		c.keysStored = max(c.keysStored, c.keys.Stored(&c.machine.State))
		c.write(raftlog.Write{Mark: c.mark()})
		c.write(c.cut())
	}
	return nil
}

// cut returns the write that frees what no node, and no start of a voter, needs any longer.
func (c *core) cut() raftlog.Write {
	state := &c.machine.State
	at := c.log.MarkAtMost(uint64(min(state.Trimmed, state.RebuiltFrom(), c.keysStored)))
	// A voter that was refilled from a mark below format.Level3 would not know that it lacks keys.
	mayHideKeys := state.Uptime != 0 && at.Revision < uint64(state.FormatRevision)
	if !mayHideKeys {
		if cut, ok := c.log.Cut(at, c.archiveFrom.Load()); ok {
			return cut
		}
	}
	return c.log.Age(c.archiveFrom.Load())
}

// applyMembers applies a change of members. Its entry holds the whole new list.
func (c *core) applyMembers(e *raftpb.Entry) error {
	next, err := decodeMembership(e)
	if err != nil {
		return err
	}
	c.noteDeparture(next)
	c.members, c.former, c.leftAt = next, c.formerAfter(next), c.leftAtAfter(next)
	if c.raft != nil {
		c.committed = next
		c.reconfigure()
		c.tell(life.ViewChanged{})
		c.writeNote() // This syncs the commit, so that a restart does not wait for a voter that has left.
	}
	return nil
}
