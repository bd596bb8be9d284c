package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/peers"
)

const (
	// A request that has had no answer after flightTimeout fails the checks that wait for it.
	flightTimeout = 4 * time.Second
	// Once all its holders have been out for that long, a flight waits only lostTimeout, in which one that is back is found.
	lostTimeout = time.Second
	// A costly request may lie in a source's queue for costlyTimeout, since it is read only in the time that others leave.
	costlyTimeout = 20 * time.Second
	// Other regions are asked after regionWait (longer if every peer is slow), or at once if no owner in this one can be reached.
	regionWait = 150 * time.Millisecond
	// Until then, slowness turns a flight only to the first eagerOwners that are answering. Where many are slow the region
	// is overloaded, and requests that scatter over more links share fewer packets.
	eagerOwners = 2
	// diskWait is longer than a full queue takes a disk that is only busy.
	diskWait = time.Second
	// tickEvery is how often lateness is looked for, while anything is awaited.
	tickEvery = 5 * time.Millisecond
)

var (
	errNoSource = errors.New("no node that holds it can be reached")
	errSilent   = errors.New("no source has answered")
)

// routes says where slots can be read, as replica.Routes does.
type routes interface {
	Serves(ident.Slot) bool
	Owners(ident.Slot) []*placement.Member
	Remote(ident.Slot) []*placement.Member
	Region() []*placement.Member
}

// dispatcher holds every flight and every peer of a node, and decides what is sent where.
//
// A flight goes to its sources in a fixed order: this node's disk, the slot's owners in the region, and those in other
// regions. There is one rule for going on to the next: when a request is late, or every one has failed. See isLate.
type dispatcher struct {
	// The caller sets these before each event.
	now     time.Time
	routes  routes
	self    *placement.Member
	stopped bool
	work    *work

	disk source
	// order holds the same as peers, in a fixed order.
	peers map[peerID]*peer
	order []*peer
	usual peers.Usual
	// gathering holds the peers that have requests to be sent.
	gathering []*peer
	// shared holds the flights that later requests may join, and resting those that every source has refused.
	shared  map[flightKey]*flight
	resting []*flight
	// gaveUpAt is when a flight last waited in vain for holders that were lost.
	gaveUpAt time.Time
	// backlogAt is when a queue was last found to stand at a source, or zero if that is forgotten.
	backlogAt time.Time

	// tickWanted is how soon the events since the last tick need the next, and tickAt is when that is set for. Either may be zero.
	tickWanted time.Duration
	tickAt     time.Time
	counts     Counts
}

// source is this node's disk, or a peer.
type source struct {
	// peer is nil for the disk.
	peer    *peer
	pending pending
	backlog backlog
	// swept is when its requests were last looked through, and wasSlow what it was at the last tick.
	swept   time.Time
	wasSlow bool
}

// work is what the caller must do after an event.
type work struct {
	dials    []*peer
	frames   []frame
	reads    []diskJob
	landings []landing
	// ready is the caller's own.
	ready []Waiter
}

// landing is a flight that is done.
type landing struct {
	flight  *flight
	arrival *Arrival
}

func (w *work) reset() {
	*w = work{emptied(w.dials), emptied(w.frames), emptied(w.reads), emptied(w.landings), emptied(w.ready)}
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

func newDispatcher() dispatcher {
	return dispatcher{peers: map[peerID]*peer{}, shared: map[flightKey]*flight{}}
}

// start begins some flights, or hands their waiters to ones that are under way.
func (d *dispatcher) start(flights []*flight) {
	for _, fl := range flights {
		switch fl.started = d.now; {
		case fl.isShared() && d.join(fl):
		case d.cannotWait(fl):
			d.finish(fl, &Arrival{Err: errBacklog})
		default:
			d.proceed(fl)
		}
	}
	d.flush()
}

func (d *dispatcher) join(fl *flight) bool {
	earlier := d.shared[fl.key]
	if earlier == nil || !fl.mayJoin(earlier) {
		d.shared[fl.key] = fl
		return false
	}
	if fl.relation != nil {
		d.counts.Shared++
	}
	earlier.waiters = append(earlier.waiters, fl.waiters...)
	fl.release()
	return true
}

// proceed asks the next source of a flight that has none open. When all have refused, they are asked again after a
// rest that grows with the wait.
func (d *dispatcher) proceed(fl *flight) {
	d.wantTick(tickEvery)
	switch age := d.now.Sub(fl.started); {
	case age > flightTimeout || d.stopped || d.isHopeless(fl):
		d.giveUp(fl, age)
	case !d.ask(fl):
		fl.asked, fl.restsUntil, d.resting = 0, d.now.Add(age/8), append(d.resting, fl)
	}
}

// isHopeless reports whether a flight's holders are lost, and it or another has just looked for them in vain.
func (d *dispatcher) isHopeless(fl *flight) bool {
	return (d.now.Sub(fl.started) > lostTimeout || d.now.Sub(d.gaveUpAt) < redialTime) && d.outage(fl) > flightTimeout
}

// outage returns for how long no holder of a flight's slot has answered.
func (d *dispatcher) outage(fl *flight) time.Duration {
	slot := fl.key.Slot()
	holders := slices.Concat(d.routes.Owners(slot), d.routes.Remote(slot))
	if d.routes.Serves(slot) || len(holders) == 0 {
		return 0
	}
	shortest := time.Duration(math.MaxInt64)
	for _, m := range holders {
		shortest = min(shortest, d.peers[idOf(m)].outage(d.now))
	}
	return shortest
}

// giveUp fails a flight. If that has taken long for want of its holders, the caller is told not to wait again elsewhere.
// A node that alone is cut off from them soon refuses quickly, and then another is tried.
func (d *dispatcher) giveUp(fl *flight, age time.Duration) {
	err := fault.Unavailable("the check needs a list of a %s that cannot be read now: %v", fl.Type.Name, cmp.Or(fl.err, errNoSource))
	outage := d.outage(fl)
	if age > lostTimeout && outage > flightTimeout {
		d.gaveUpAt = d.now
	}
	if min(age, outage) > 3*lostTimeout/2 {
		err.Reason = fault.Unreachable
	}
	d.finish(fl, &Arrival{Err: err})
}

func (d *dispatcher) finish(fl *flight, a *Arrival) {
	if invariants.Enabled {
		invariants.Assert(!fl.done && fl.open >= 0, "a flight ends twice, or has had more answers than it asked for")
	}
	fl.done, fl.spent = true, fl.open == 0
	if fl.isShared() && d.shared[fl.key] == fl {
		delete(d.shared, fl.key)
	}
	d.work.landings = append(d.work.landings, landing{fl, a})
}

// ask sends the flight to the best source that it has not been to, if there is one. A slow peer
// is better than none, but no use as a second.
func (d *dispatcher) ask(fl *flight) bool {
	slot := fl.key.Slot()
	reachable := d.routes.Serves(slot)
	if fl.asked&1 == 0 && (reachable || fl.outdated) {
		d.work.reads = append(d.work.reads, &diskRead{number: d.disk.pending.next, name: fl.Name, view: fl.view, costly: fl.costly})
		d.disk.pending.add(request{fl, &fl.question, d.now})
		fl.asked, fl.open = fl.asked|1, fl.open+1
		return true
	}
	try := func(members []*placement.Member, firstBit int, worst health, most int) bool {
		for i := 0; i < len(members) && most > 0; i++ {
			bit := uint64(1) << (firstBit + i)
			if bit == 0 || members[i].Name == d.self.Name {
				continue
			}
			p := d.peerOf(members[i])
			h := d.health(p)
			reachable = reachable || h != down
			if h != down && p.waited(d.now) <= regionWait {
				most--
			}
			if fl.asked&bit == 0 && h <= worst && d.send(p, fl, &fl.question) {
				fl.asked |= bit
				return true
			}
		}
		return false
	}
	trySlow := func(members []*placement.Member, firstBit int) bool {
		return fl.open == 0 && try(members, firstBit, slow, len(members))
	}
	near := d.routes.Owners(slot)
	if try(near, 1, good, eagerOwners) || trySlow(near, 1) {
		return true
	}
	if reachable && d.now.Sub(fl.started) < max(regionWait, time.Duration(patience.Factor)*d.usual.Allowed(patience)) {
		return false
	}
	far := d.routes.Remote(slot)
	return try(near, 1, good, len(near)) || try(far, 1+len(near), good, len(far)) || trySlow(far, 1+len(near))
}

// settle takes a source's replies, once they have been judged.
func (d *dispatcher) settle(from *source, replies []reply) {
	if from.backlog.note(replies, d.now) {
		d.backlogAt = d.now
	}
	for i := range replies {
		r := &replies[i]
		switch fl := r.flight; {
		case fl == nil:
		case r.err == nil && !fl.done:
			fl.open--
			d.finish(fl, &r.arrival)
		case r.again != nil && !fl.done && d.send(from.peer, fl, r.again):
			d.missed(fl, r.err)
			if fl.open == 1 { // The peer may have refused for another reason, so the next source does not wait for it.
				d.ask(fl)
			}
		default:
			d.missed(fl, r.err)
		}
	}
	d.flush()
}

// missed notes that a source has not given the answer.
func (d *dispatcher) missed(fl *flight, err error) {
	fl.open--
	fl.err = err
	if !fl.done && fl.open == 0 {
		d.proceed(fl)
	}
}

// failed sends every request of a broken link elsewhere.
func (d *dispatcher) failed(p *peer, cause error) {
	lost := p.pending
	p.disconnect(d.now)
	cause = fmt.Errorf("its owner at %s: %w", p.addr, cause)
	for _, r := range lost.all() {
		d.missed(r.flight, cause)
	}
	d.wantTick(reviveTime)
	d.flush()
}

// abandon ends what no link's failure has, once the dispatcher has stopped, and neither ticks nor reads will come.
func (d *dispatcher) abandon() {
	for number, r := range d.disk.pending.all() {
		d.disk.pending.take(number)
		d.missed(r.flight, errSilent)
	}
	for _, fl := range d.resting {
		d.proceed(fl)
	}
	d.resting = nil
}

// tick does all that depends on the time.
func (d *dispatcher) tick() {
	d.tickAt = time.Time{}
	if d.now.Sub(d.backlogAt) > backlogMemory {
		d.backlogAt = time.Time{}
	}
	d.sweep(&d.disk)
	d.tendPeers()
	for _, p := range d.order {
		d.sweep(&p.source)
	}
	resting := d.resting
	d.resting = nil
	for _, fl := range resting {
		if d.now.Before(fl.restsUntil) {
			d.resting = append(d.resting, fl)
			d.wantTick(tickEvery)
		} else {
			d.proceed(fl)
		}
	}
	d.flush()
}

// isLate reports whether a request is worth making of a second source. All of a slow peer's are. A peer that answers its
// frames may still be stuck on its disk, as this node may be.
func (d *dispatcher) isLate(at *source, r request) bool {
	if at.peer == nil || r.flight.costly {
		return at.wasSlow || d.now.Sub(r.sent) > diskWait
	}
	return at.wasSlow || d.now.Sub(r.sent) > d.allowed(at.peer)+regionWait
}

// sweep looks through a source's requests when it has become slow, and otherwise seldom, since they may be many.
func (d *dispatcher) sweep(at *source) {
	isSlow := at.peer != nil && d.health(at.peer) == slow
	becameSlow := isSlow && !at.wasSlow
	due := becameSlow || d.now.Sub(at.swept) > regionWait
	at.wasSlow = isSlow
	if at.pending.open == 0 {
		return
	}
	d.wantTick(tickEvery)
	if !due {
		return
	}
	at.swept = d.now
	for number, r := range at.pending.all() {
		switch fl := r.flight; {
		case fl.done || d.now.Sub(fl.started) > fl.timeout() || d.isHopeless(fl):
			at.pending.take(number)
			d.missed(fl, cmp.Or(fl.err, errSilent))
		case d.isLate(at, r) && d.ask(fl):
			d.counts.Hedged++
		}
	}
}

func (d *dispatcher) wantTick(within time.Duration) {
	if d.tickWanted == 0 || within < d.tickWanted {
		d.tickWanted = within
	}
}

// nextTick returns how long from now tick must be called, if that is sooner than it last said.
func (d *dispatcher) nextTick() (wait time.Duration, sooner bool) {
	wait, d.tickWanted = d.tickWanted, 0
	if at := d.now.Add(wait); wait > 0 && (d.tickAt.IsZero() || at.Before(d.tickAt)) {
		d.tickAt = at
		return wait, true
	}
	return 0, false
}

func (d *dispatcher) isInRegion(p *peer) bool {
	return slices.ContainsFunc(d.routes.Region(), func(m *placement.Member) bool { return idOf(m) == p.peerID })
}
