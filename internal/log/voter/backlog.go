package voter

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// backlogTime is the longest that the leader waits for the nodes to apply a record. One that takes longer has lost its lease.
const backlogTime = 5 * time.Second

// backlog is what the leader has appended in one lane, and some node has yet to apply.
//
// A node that trails the log by its lease refuses checks, and voters can commit bytes far faster than nodes apply them.
type backlog struct {
	// batches is in order of revision.
	batches []backlogged
	bytes   int
}

type backlogged struct {
	last  tuple.Revision
	at    time.Duration
	bytes int
}

func (b *backlog) add(next backlogged) {
	b.batches, b.bytes = append(b.batches, next), b.bytes+next.bytes
}

func (b *backlog) drain(applied tuple.Revision, now time.Duration) {
	done := func(batch backlogged) bool { return batch.last <= applied || now-batch.at > backlogTime }
	for ; len(b.batches) > 0 && done(b.batches[0]); b.batches = b.batches[1:] {
		b.bytes -= b.batches[0].bytes
	}
}

// SetFollowed tells the leader of the least revision applied by the nodes that use this voter. Zero means that none do.
func (v *Voter) SetFollowed(revision tuple.Revision) { v.followed.Store(uint64(revision)) }

// followedHere is the revision that this voter and its nodes have all applied.
func (c *core) followedHere() tuple.Revision {
	if nodes := tuple.Revision(c.followed.Load()); nodes != 0 {
		return min(nodes, c.machine.Revision)
	}
	return c.machine.Revision
}

// sendingLarge reports whether a large record is on its way to the nodes, as the leader has just said.
func (c *core) sendingLarge() bool {
	if c.leader == c.id {
		return c.queues[Large].backlog.bytes > 0
	}
	p := c.peers[c.leader]
	return p != nil && p.report != nil && p.report.SendingLarge && c.uptime()-c.reportedAt(p) < forgetTicks*tickInterval
}

func (c *core) drainBacklogs() {
	applied := c.followedHere()
	for _, p := range c.soundVoters() {
		if p.report.Followed != 0 && c.impairment(p.id) <= Slow {
			applied = min(applied, p.report.Followed)
		}
	}
	large := &c.queues[Large]
	before := large.backlog.bytes
	for l := range c.queues {
		c.queues[l].backlog.drain(applied, c.uptime())
	}
	// A node's limit falls only once it has applied a write. So a large one is paid for from now on, at the limit that it
	// has left: what the lane earned meanwhile would send the next to nodes that have no room for it.
	if drained := before - large.backlog.bytes; drained > 0 {
		c.grantCredit()
		large.creditBytes = min(large.creditBytes, c.bytesIn(burstTime)-drained)
	}
}
