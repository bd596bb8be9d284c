package voter

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/life"
)

// maxGuessBytes bounds the entries that a follower is sent before it is known to need them.
const maxGuessBytes = 64 << 10

// usualForwardBytes is about what a busy follower forwards at once.
const usualForwardBytes = 6 << 10

// greet accepts a stream from another voter.
func (c *core) greet(h hello, in *inbound) error {
	if refused := c.ask(h.Hello); refused != nil {
		if c.ticks >= c.quietUntil {
			c.quietUntil = c.ticks + complainTicks
			c.config.Logger.Error("refused a voter", "cause", refused)
		}
		return refused
	}
	if c.running.Err() != nil {
		return errStopped
	}
	in.peer = c.peers[h.From.ID()]
	in.epoch = in.peer.epoch
	if in.acceptance = []byte{}; h.BootClock != 0 {
		in.acceptance = encode(welcome{Welcome: true, ExpectedAge: c.bootClocks.Expect(h.BootClock, c.sinceBoot())})
	}
	return nil
}

// open acts on an envelope from a peer.
func (c *core) open(in *inbound, e *envelope) {
	p := in.peer
	if e.Identity != nil {
		in.cluster = e.Identity.Cluster
	}
	if in.epoch != p.epoch || c.life.Foreign(in.cluster) {
		in.stream.Close()
		return
	}
	c.tell(life.Received{From: incarnation{Voter: p.id, Run: in.incarnation}, Cluster: in.cluster, Identity: e.Identity, Runs: e.Runs})
	if c.life.Diverged(p.id) {
		e.messages = nil
	}
	for _, m := range e.messages {
		c.election.noteCandidacy(m)
		if c.noteDismissal(m); !c.election.heeds(p, m) {
			continue
		}
		if err := c.admit(p, m); err != nil {
			c.stop(err)
		}
	}
	for _, r := range e.Requests {
		c.enqueue(r)
	}
	if e.Report != nil {
		c.hearReport(p, in.cluster, e.Report)
	}
	if e.Ping != nil {
		c.answerPing(p, *e.Ping)
	}
}

func (c *core) sendRaft(m *raftpb.Message) {
	p := c.peers[m.GetTo()]
	if p == nil {
		return
	}
	c.election.noteCandidacy(m)
	l := p.control
	if m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgSnap {
		l = p.bulk
	}
	// Until Raft knows where a follower's log ends, as after an election, it sends its guess again for each answer to a
	// heartbeat. An append without entries finds that out as well, for one more round trip.
	if m.GetType() == raftpb.MsgApp && proto.Size(m) > maxGuessBytes && c.progressOf(p.id).State == tracker.StateProbe {
		m.Entries = nil
	}
	e := c.envelopeFor(p, l, proto.Size(m))
	e.messages = append(e.messages, m)
	if m.GetType() == raftpb.MsgSnap {
		// A snapshot is one small message. If it is lost, Raft's next probe finds that out.
		c.raft.ReportSnapshot(p.id, raft.SnapshotFinish)
	}
}

func (c *core) sendRequest(p *peer, l *link, r request) {
	e := c.envelopeFor(p, l, r.footprint())
	if r.Trim == nil && r.lane() == Small {
		e.Proposals = protowire.AppendBytes(slices.Grow(e.Proposals, max(usualForwardBytes-len(e.Proposals), 0)), r.Proposal)
	} else {
		e.Requests = append(e.Requests, r)
	}
}

// envelopeFor returns the envelope to which size more bytes for a link should be added.
func (c *core) envelopeFor(p *peer, l *link, size int) *envelope {
	if l.filling != nil && l.filling.bytes+size > maxMessageBytes {
		c.flushLink(p, l)
	}
	if l.filling == nil {
		l.filling = new(envelope)
	}
	l.filling.bytes += size
	return l.filling
}

// flushPeers sends the round's envelopes.
func (c *core) flushPeers() {
	for _, p := range c.peers {
		c.flushLink(p, p.control)
		c.flushLink(p, p.heavy)
		c.flushLink(p, p.bulk)
	}
}

func (c *core) flushLink(p *peer, l *link) {
	e := l.filling
	if e == nil {
		return
	}
	l.filling = nil
	e.Identity, e.Runs = c.life.Preamble()
	if !l.send(e) && l == p.bulk && c.raft != nil {
		c.raft.ReportUnreachable(p.id)
	}
}

// lostEntries sends again what the bulk link may have lost when it broke.
func (c *core) lostEntries(p *peer) {
	if c.raft != nil {
		c.raft.ReportUnreachable(p.id)
	}
	c.lostRequests(p, p.bulk)
}

func (c *core) lostRequests(p *peer, broken *link) {
	if p.id == c.requests.sentTo {
		c.requests.resend(func(sent *pending) bool { return p.linkFor(sent.request) == broken })
	}
}
