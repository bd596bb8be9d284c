package fetch

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
)

const (
	// While a frame is unanswered, requests gather for the next, but for no longer than gatherTime, and only if
	// they have lately come more often than that. So a batch grows with the load, and a wait that would save no packet is not made.
	gatherTime = time.Millisecond
	// A busy node with a hundred peers asks each only every 20 ms. So that time grows by gatherPerNode
	// for each node of the region beyond narrowRegion.
	gatherPerNode = 500 * time.Microsecond
	narrowRegion  = 16

	// A slow peer gets no requests, so it is sent empty frames to learn when it has recovered.
	// Slow peers share one such frame in each pingEvery, so that many of them make no flood.
	pingEvery  = 50 * time.Millisecond
	redialTime = 250 * time.Millisecond
	reviveTime = time.Second
	// maxPending bounds the requests that one peer has yet to answer.
	maxPending = 1 << 16
	// maxOutboxBytes bounds those that gather while the peer is not reading, since they go as one frame.
	maxOutboxBytes = mesh.MaxFrameBytes / 4
	// Any socket's buffer has room for so many frames, and bytes in them.
	bufferedFrames, bufferedBytes = 8, 8 << 10
)

// peerID is a node, at one address.
type peerID struct{ name, addr string }

func idOf(m *placement.Member) peerID { return peerID{m.Name, m.Addr} }

// peer is what the dispatcher knows of another node.
type peer struct {
	source
	peerID
	// far is set if it is in another region, and inCell if it is in this node's cell.
	far, inCell bool
	// last is its health at its last answer or failure.
	last health
	// failingSince is zero unless its link has failed since its last answer.
	failingSince time.Time

	// dialed is set from the start of a dial until the link has failed, and stream once the dial has ended.
	dialed bool
	stream *mesh.Stream
	// Both ends number requests as they pass, so a frame is handed out only when the last has been written.
	writing bool
	outbox  requestFrame
	spare   []byte
	// due is set once the outbox is to be sent, and gathering while the peer is in the dispatcher's list.
	due, gathering bool
	// unanswered holds the frames that have become due, and that the peer has not acknowledged.
	unanswered []dueFrame
	lastDue    time.Time
	// lastWanted is the last event that had a request for it, and usualGap the mean time between those.
	lastWanted time.Time
	usualGap   time.Duration
}

type dueFrame struct {
	since     time.Time
	sizeBytes int
}

// frame is to be written to a peer, which must then be reported as written.
type frame struct {
	peer   *peer
	stream *mesh.Stream
	bytes  []byte
	// mayBlock is set unless the peer has read nearly all that came before.
	mayBlock bool
}

// peerOf returns a member's peer, and dials it if it is time to. It stays down until it has acknowledged a frame.
func (d *dispatcher) peerOf(m *placement.Member) *peer {
	p := d.peers[idOf(m)]
	if p == nil {
		p = &peer{peerID: idOf(m), far: m.Region != d.self.Region, usualGap: 2 * d.gatherLimit()}
		p.inCell = !p.far && m.Cell == d.self.Cell
		p.peer = p
		d.peers[idOf(m)], d.order = p, append(d.order, p)
	}
	if !p.dialed && d.now.Sub(p.lastDue) >= redialTime {
		d.dial(p)
	}
	return p
}

func (d *dispatcher) dial(p *peer) {
	if p.outage(d.now) == 0 { // It may have been up since it was last tried.
		p.failingSince = time.Time{}
	}
	if !d.stopped {
		p.dialed, d.work.dials = true, append(d.work.dials, p)
		d.makeDue(p)
	}
}

func (p *peer) disconnect(now time.Time) {
	p.failingSince = now.Add(-p.outage(now))
	p.last, p.lastDue = down, now
	p.dialed, p.stream, p.due = false, nil, false
	p.pending, p.outbox, p.unanswered = pending{}, requestFrame{}, nil
}

// send adds a request to a peer's outbox, and reports whether it could.
func (d *dispatcher) send(p *peer, fl *flight, q *question) bool {
	if !p.dialed || p.pending.open >= maxPending || len(p.outbox.bytes) >= maxOutboxBytes {
		return false
	}
	p.pending.add(request{fl, q, d.now})
	p.outbox.add(q)
	fl.open++
	d.counts.Remote++
	if q.relation != nil {
		d.counts.Asked++
	}
	if gap := d.now.Sub(p.lastWanted); gap > 0 {
		p.lastWanted, p.usualGap = d.now, (7*p.usualGap+min(gap, 4*d.gatherLimit()))/8
	}
	d.gather(p)
	return true
}

// gatherLimit returns the longest that requests wait for the frame before them to be answered.
func (d *dispatcher) gatherLimit() time.Duration {
	return gatherTime + gatherPerNode*time.Duration(max(len(d.routes.Region())-narrowRegion, 0))
}

func (d *dispatcher) gather(p *peer) {
	if !p.gathering {
		p.gathering, d.gathering = true, append(d.gathering, p)
	}
}

// makeDue has the outbox sent as soon as it can be, even if it is empty.
func (d *dispatcher) makeDue(p *peer) {
	if !p.due {
		p.due, p.lastDue, p.unanswered = true, d.now, append(p.unanswered, dueFrame{since: d.now})
	}
	d.gather(p)
	d.wantTick(tickEvery)
}

// flush ends every event. It hands out a frame for each peer whose requests have waited for as long as is worth it.
func (d *dispatcher) flush() {
	if len(d.gathering) == 0 {
		return
	}
	limit := d.gatherLimit()
	d.gathering = slices.DeleteFunc(d.gathering, func(p *peer) bool {
		waits := len(p.unanswered) > 0 && d.now.Sub(p.lastDue) <= limit && p.usualGap < limit
		if p.outbox.count > 0 && !waits {
			d.makeDue(p)
		}
		if p.due && p.stream != nil && !p.writing {
			d.work.frames = append(d.work.frames, p.takeFrame())
		}
		p.gathering = p.outbox.count > 0 && !p.due
		return !p.gathering
	})
}

func (p *peer) takeFrame() frame {
	f := frame{peer: p, stream: p.stream, bytes: p.outbox.bytes, mayBlock: len(p.unanswered) > bufferedFrames}
	p.outbox, p.spare, p.due, p.writing = requestFrame{bytes: p.spare}, nil, false, true
	p.unanswered[len(p.unanswered)-1].sizeBytes = len(f.bytes)
	for i, unread := 0, 0; i < len(p.unanswered) && !f.mayBlock; i++ {
		unread += p.unanswered[i].sizeBytes
		f.mayBlock = unread > bufferedBytes
	}
	return f
}

// opened gives a peer the stream that its dial has led to.
func (d *dispatcher) opened(p *peer, stream *mesh.Stream) {
	p.stream = stream
	d.gather(p)
	d.flush()
}

// written notes that frames have been written, or have failed.
func (d *dispatcher) written(frames []frame) {
	for _, f := range frames {
		f.peer.writing, f.peer.spare = false, reusable(f.bytes)
		d.gather(f.peer)
	}
	d.flush()
}

// acknowledged notes that a peer has read the oldest of its frames. If it is cold, it had better not be asked while another can be.
func (d *dispatcher) acknowledged(p *peer, cold bool) {
	onlyUnsent := len(p.unanswered) == 1 && p.due
	if len(p.unanswered) == 0 || onlyUnsent {
		return // It has not been sent such a frame.
	}
	wait := p.waited(d.now)
	if !p.far {
		d.usual.Note(patience, wait)
	}
	p.last, p.failingSince = good, time.Time{}
	if wait >= d.allowed(p) || cold {
		p.last = slow
	}
	p.unanswered = slices.Delete(p.unanswered, 0, 1)
	if p.outbox.count > 0 {
		d.makeDue(p)
	}
}

// tendPeers tries the peers that get no requests. One in this region is dialed without waiting to need it. Otherwise the
// first checks to need it, however long after its return, would find it down and go to another region.
func (d *dispatcher) tendPeers() {
	var pingGap time.Duration
	for _, p := range d.order {
		if d.health(p) == slow {
			pingGap += pingEvery
		}
	}
	for _, p := range d.order {
		switch idle := d.now.Sub(p.lastDue); {
		case len(p.unanswered) > 0:
			d.wantTick(tickEvery)
		case p.last == slow && idle > pingGap:
			d.makeDue(p)
		case p.last == slow:
			d.wantTick(max(pingGap-idle, tickEvery))
		case p.dialed || !d.isInRegion(p):
		case idle >= reviveTime:
			d.dial(p)
		default:
			d.wantTick(reviveTime - idle)
		}
	}
}
