package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
)

// writing gathers disk writes while the previous group is being synced. Raft's flow control bounds them.
type writing struct {
	toDisk    chan []diskWrite
	unwritten []diskWrite
	diskBusy  bool
	// busySince is the tick at which the disk was given its present group, whose entries take busyBytes.
	busySince, busyBytes int
	// lastSyncTime is the busyTime of the last group that was synced.
	lastSyncTime time.Duration
}

// diskWrite is a write and what must wait for it.
type diskWrite struct {
	raftlog.Write
	// responses are the acknowledgements and votes that promise this write, or one before it.
	responses []*raftpb.Message
	// snapshot is the state in Mark, if the write replaces the log.
	snapshot *snapshot
}

func (w diskWrite) isRafts() bool {
	return w.HardState != nil || w.Replace || len(w.Entries)+len(w.responses) > 0
}

func (c *core) write(w raftlog.Write) { c.unwritten = append(c.unwritten, diskWrite{Write: w}) }

// store queues what Raft asks to have written.
func (c *core) store(m *raftpb.Message) {
	w := diskWrite{Write: raftlog.Write{Entries: m.GetEntries()}}
	for _, r := range m.GetResponses() {
		// A pre-vote promises nothing. Held behind a slow sync, those for all the voters in line would leave together, and split the vote.
		if r.GetType() != raftpb.MsgPreVoteResp || r.GetReject() || r.GetTo() == c.id {
			w.responses = append(w.responses, r)
		} else if !c.abstains() {
			c.sendRaft(r)
		}
	}
	if m.Term != nil {
		w.HardState = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
		w.Sync = raft.MustSync(w.HardState, c.log.HardState(), 0)
	}
	if s := m.GetSnapshot(); !raft.IsEmptySnap(s) {
		var err error
		if w.snapshot, err = decodeSnapshot(s.GetData()); err != nil {
			c.stop(err)
			return
		}
		c.committed, c.counted = w.snapshot.Members, w.snapshot.Members
		w.Replace, w.Mark = true, &raftlog.Mark{
			Index: s.GetMetadata().GetIndex(), Term: s.GetMetadata().GetTerm(), Revision: uint64(w.snapshot.State.Revision), State: s.GetData(),
		}
	}
	w.Sync = w.Sync || w.Replace || len(w.Entries) > 0
	c.unwritten = append(c.unwritten, w)
	if err := c.noteProposed(w.Write); err != nil {
		c.stop(err)
	}
}

func (c *core) flushDisk() {
	if !c.diskBusy && len(c.unwritten) > 0 {
		c.busySince, c.busyBytes = c.ticks, entryBytes(c.unwritten)
		c.toDisk <- c.unwritten
		c.unwritten, c.diskBusy = nil, true
	}
}

func entryBytes(group []diskWrite) (size int) {
	for _, w := range group {
		for _, e := range w.Entries {
			size += len(e.GetData())
		}
	}
	return size
}

// writeDisk commits groups of writes, away from the core, so that a slow sync delays no heartbeat.
func (v *Voter) writeDisk(groups <-chan []diskWrite) {
	for {
		select {
		case group := <-groups:
			writes := make([]raftlog.Write, len(group))
			for i := range group {
				writes[i] = group[i].Write
			}
			if err := v.log.Commit(writes...); err != nil {
				v.stop(err)
				return
			}
			v.post(v.running, func(c *core) { c.written(group) })
		case <-v.running.Done():
			return
		}
	}
}

func (c *core) written(group []diskWrite) {
	if slices.ContainsFunc(group, func(w diskWrite) bool { return w.Sync }) {
		c.lastSyncTime = c.busyTime()
	}
	c.diskBusy = false
	for _, w := range group {
		c.log.Committed(w.Write)
		if err := c.noteUnapplied(w.Write); err != nil {
			c.stop(err)
			return
		}
		if w.snapshot != nil {
			c.restore(*w.Mark, w.snapshot)
			c.requests.skipBatches()
			c.markedIndex = w.Mark.Index
			c.tell(life.ViewChanged{})
		}
		for _, response := range w.responses {
			if c.raft != nil { // The Raft that asked has been stopped, and the next waits for its writes.
				c.route(response)
			}
		}
	}
	c.tell(life.Synced{})
}
