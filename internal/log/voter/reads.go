package voter

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/model/fault"
)

// maxProbes bounds the probes that are out at once. Reads that arrive meanwhile wait, and share the next.
const maxProbes = 256

// resendTicks is how long a probe goes unanswered before its reads are sent again.
const resendTicks = 30

// maxUnsentReads bounds the reads that wait for a probe.
const maxUnsentReads = 1 << 16

// reading holds the calls of ReadIndex. A call joins only a probe that has not been sent, because the
// answer to an earlier one may predate a write that the caller has seen acknowledged.
type reading struct {
	unsentReads []waiter
	probes      []*probe
	probeCount  uint64
}

type probe struct {
	// name is unique to the probe, across restarts too.
	name    []byte
	waiters []waiter
	sentAt  int
	// index is the commit index that a quorum confirmed, or zero until then.
	index uint64
}

func (c *core) read(w waiter) {
	switch {
	case c.refuse(w):
	case len(c.unsentReads) >= maxUnsentReads:
		w.answer(0, fault.Unavailable("the log has too many reads waiting"))
	default:
		c.unsentReads = append(c.unsentReads, w)
	}
}

// sendReads waits for the term's first batch. Until then the log's time may be old, and a lone voter's Raft
// would answer with whatever commit index happened to reach its disk.
func (c *core) sendReads() {
	if len(c.unsentReads) == 0 || c.leader == raft.None || c.batchTerm != c.term || len(c.probes) >= maxProbes {
		return
	}
	c.probeCount++
	p := &probe{waiters: c.unsentReads, sentAt: c.ticks}
	p.name = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.incarnation), c.probeCount)
	c.probes, c.unsentReads = append(c.probes, p), nil
	c.raft.ReadIndex(p.name)
}

func (c *core) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		// An answer serves the probes sent before its own as well, in case theirs were lost.
		i := slices.IndexFunc(c.probes, func(p *probe) bool { return slices.Equal(p.name, state.RequestCtx) })
		for _, p := range c.probes[:i+1] {
			if p.index == 0 {
				p.index = state.Index
			}
		}
	}
	c.answerReads()
}

func (c *core) answerReads() {
	c.probes = slices.DeleteFunc(c.probes, func(p *probe) bool {
		if p.index == 0 || p.index > c.appliedIndex {
			return false
		}
		for _, w := range p.waiters {
			w.answer(c.machine.Revision, nil)
		}
		return true
	})
}

func (c *core) resendReads() { c.recallProbes(c.ticks) }

// recallProbes gives up on the unconfirmed probes sent by a tick. Their callers wait for the next.
func (c *core) recallProbes(sentBy int) {
	c.probes = slices.DeleteFunc(c.probes, func(p *probe) bool {
		if p.index != 0 || p.sentAt > sentBy {
			return false
		}
		c.unsentReads = append(c.unsentReads, p.waiters...)
		return true
	})
}

func (c *core) tickReads() {
	c.recallProbes(c.ticks - resendTicks)
	c.unsentReads = slices.DeleteFunc(c.unsentReads, waiter.abandoned)
}
