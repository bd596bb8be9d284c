package voter

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// maxProbes bounds the probes that are out at once. Reads that arrive meanwhile wait, and share the next.
const maxProbes = 256

// probeTicks is the longest that a voter in a group goes without sending a probe. The answers tell it how late the
// leader's commits are, and serve the reads of any earlier probe that was lost.
const probeTicks = 5

// resendTicks is how long a probe goes unanswered before it is given up. An answer that is any sooner still proves freshness.
const resendTicks = 100

// maxUnsentReads bounds the reads that wait for a probe.
const maxUnsentReads = 1 << 16

// maxReadLag is how old a time ReadIndex accepts. That of a healthy log is idleInterval and a commit old at most.
const maxReadLag = time.Second

// A probe travels through Raft as its name and then a Timing, which the leader fills in.
const nameBytes, timingBytes = 16, 24

// Timing is what the leader knew of time when it was asked for its head.
type Timing struct {
	// Lag bounds how long before that the head was given its time. It grows while the log cannot commit.
	Lag time.Duration
	// Now is the time that a new record would have been given, or zero if that was unknown.
	Now tuple.Time
	// Offset is unknown when Now is.
	Offset Offset
}

// Confirmed is the log's head as a majority has confirmed it.
type Confirmed struct {
	// Revision is committed, and at least that of every write acknowledged before the call.
	Revision tuple.Revision
	Timing
}

// Confirm returns the log's head, which this voter can serve. It waits through elections, but for no commit.
func (v *Voter) Confirm(ctx context.Context) (Confirmed, error) {
	var timing Timing
	if len(v.status.Load().Peers) > 1 { // See vouchFor. A lone voter reads that clock as it answers.
		v.hardware.Refresh()
	}
	head, err := v.await(ctx, func(c *core, w waiter) { c.reads.add(reader{w, &timing}) })
	if err != nil {
		return Confirmed{}, err
	}
	return Confirmed{Revision: head.Revision, Timing: timing}, nil
}

// ConfirmRecent is Confirm, but waits for a revision whose time was at most a second old at the call.
func (v *Voter) ConfirmRecent(ctx context.Context) (Confirmed, error) {
	for called := time.Now(); ; {
		waited := time.Since(called)
		head, err := v.Confirm(ctx)
		if err != nil || head.Lag <= maxReadLag+waited {
			return head, err
		}
		if !pause.For(ctx, tickInterval) {
			return Confirmed{}, ctx.Err()
		}
	}
}

// ReadIndex returns the revision of ConfirmRecent.
func (v *Voter) ReadIndex(ctx context.Context) (tuple.Revision, error) {
	head, err := v.ConfirmRecent(ctx)
	return head.Revision, err
}

// reader is a call of Confirm. Its timing is set before it is answered.
type reader struct {
	waiter
	timing *Timing
}

// reads holds the calls of Confirm. A call joins only a probe that has not been sent, because the
// answer to an earlier one may predate a write that the caller has seen acknowledged.
type reads struct {
	core       *core
	unsent     []reader
	probes     []*probe
	probeCount uint64
	// probedAt is the tick of the last probe.
	probedAt int
	// barrier names a probe of the leader's own, until which it answers no other. See doubt.
	barrier []byte
}

type probe struct {
	// name is unique to the probe, across restarts too.
	name    []byte
	waiters []reader
	// sentAt is a tick, and askedAt the uptime then.
	sentAt  int
	askedAt time.Duration
	// index is the commit index that a quorum confirmed, or zero until then.
	index  uint64
	timing Timing
}

func (rs *reads) add(w reader) {
	switch err := rs.core.refusal(); {
	case err != nil:
		w.answer(0, err)
	case len(rs.unsent) >= maxUnsentReads:
		w.answer(0, fault.Unavailable("the log has too many reads waiting"))
	default:
		rs.unsent = append(rs.unsent, w)
	}
}

// send waits for the term's first batch. Until then the log's time may be old, and a lone voter's Raft
// would answer with whatever commit index happened to reach its disk.
func (rs *reads) send() {
	if !rs.needsProbe() || rs.core.leader == raft.None || rs.core.batchTerm != rs.core.term {
		return
	}
	rs.probeCount++
	rs.probedAt = rs.core.ticks
	p := &probe{waiters: rs.unsent, sentAt: rs.core.ticks, askedAt: rs.core.uptime()}
	p.name = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rs.core.life.Claim().Run), rs.probeCount)
	rs.probes, rs.unsent = append(rs.probes, p), nil
	question := slices.Concat(p.name, make([]byte, timingBytes))
	rs.tellTiming(question)
	rs.core.raft.ReadIndex(question)
}

func (rs *reads) needsProbe() bool {
	if len(rs.core.peers) > 0 && rs.core.ticks-rs.probedAt >= probeTicks {
		return len(rs.probes) < maxProbes+resendTicks/probeTicks // All of the others may have been lost.
	}
	return len(rs.unsent) > 0 && len(rs.probes) < maxProbes
}

// tellTiming fills in the timing of a probe that Raft is about to give this voter's commit index.
func (rs *reads) tellTiming(question []byte) {
	if len(question) == nameBytes+timingBytes && rs.core.raft.BasicStatus().RaftState == raft.StateLeader {
		_, _ = binary.Encode(question[nameBytes:], binary.BigEndian, rs.core.timingNow()) // There is room.
	}
}

func (rs *reads) confirm(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != nameBytes+timingBytes {
			continue
		}
		name, timing := state.RequestCtx[:nameBytes], Timing{}
		_, _ = binary.Decode(state.RequestCtx[nameBytes:], binary.BigEndian, &timing) // It is long enough.
		// An answer serves the probes sent before its own as well, in case theirs were lost.
		i := slices.IndexFunc(rs.probes, func(p *probe) bool { return slices.Equal(p.name, name) })
		for _, p := range rs.probes[:i+1] {
			if p.index == 0 {
				p.index, p.timing = state.Index, timing
			}
		}
	}
	rs.answer()
}

func (rs *reads) answer() {
	rs.probes = slices.DeleteFunc(rs.probes, func(p *probe) bool {
		if p.index == 0 || p.index > rs.core.appliedIndex {
			return false
		}
		rs.core.fitness.Proved(p.askedAt - max(p.timing.Lag-idleInterval, 0))
		timing := rs.core.vouchFor(p.timing)
		for _, w := range p.waiters {
			*w.timing = timing
			w.answer(rs.core.machine.Revision, nil)
		}
		return true
	})
}

// doubt makes a leader distrust the probes that are out, which a voter may have confirmed after it was replaced.
// Raft cannot drop one confirmation, but it confirms in order, so a later probe proves them all.
func (rs *reads) doubt(replacement uint64) {
	if rs.core.raft != nil && rs.core.leads() {
		rs.barrier = binary.BigEndian.AppendUint64(nil, replacement)
		rs.core.raft.ReadIndex(rs.barrier)
	}
}

// dropDoubtful discards the answers that come before the barrier's. The answers to later probes serve their callers.
func (rs *reads) dropDoubtful(ready *raft.Ready) {
	if slices.ContainsFunc(ready.ReadStates, func(s raft.ReadState) bool { return slices.Equal(s.RequestCtx, rs.barrier) }) {
		rs.barrier = nil
	}
	if rs.barrier != nil {
		ready.ReadStates = nil
		ready.Messages = slices.DeleteFunc(ready.Messages, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgReadIndexResp })
	}
}

func (rs *reads) resend() {
	rs.barrier = nil
	rs.recallProbes(rs.core.ticks)
}

// recallProbes gives up on the unconfirmed probes sent by a tick. Their callers wait for the next.
func (rs *reads) recallProbes(sentBy int) {
	rs.probes = slices.DeleteFunc(rs.probes, func(p *probe) bool {
		if p.index != 0 || p.sentAt > sentBy {
			return false
		}
		rs.unsent = append(rs.unsent, p.waiters...)
		return true
	})
}

func (rs *reads) tick() {
	rs.recallProbes(rs.core.ticks - resendTicks)
	rs.unsent = slices.DeleteFunc(rs.unsent, reader.abandoned)
}
