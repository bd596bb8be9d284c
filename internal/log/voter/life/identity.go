package life

import (
	"cmp"
	"fmt"
	"slices"
)

// laterDiskWait is how long a later disk is given to be heard from. A voter that has just started needs a moment.
const laterDiskWait = 2 * HealthyTime

// Claim is one run's title to a voter's name. Of two processes with one name, only the later claim counts.
//
// A run greets the others with its claim. Each keeps the latest that it has heard of for every name, passes those on
// ahead of its other messages, and takes nothing more from a run with an earlier one. It vouches for a run only once
// that run's claim is on its disk. So every majority that could include a replaced run includes a voter that refuses
// it, and that has told the leader or the candidate. A generation is a time only so that a first guess is seldom too
// low: a run that has not been vouched for claims again, above the one that it was refused for.
//
// Claims are ordered first by the disk that they are made with. So the runs of a machine that has been replaced, however
// late they start, come before its replacement's, and no voter that takes one can pass it on as the later.
type Claim struct {
	_                            struct{} `cbor:",toarray"`
	Voter, Disk, Generation, Run uint64
	// Used is the latest disk that has taken part in Raft under the name. Earlier ones lack what that has acknowledged.
	Used uint64
}

func (a Claim) before(b Claim) bool {
	return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Run, b.Run)) < 0
}

// merge returns the later of two claims to a name, with all that either knows of its disks.
func (a Claim) merge(b Claim) Claim {
	if a.before(b) {
		a, b = b, a
	}
	a.Used = max(a.Used, b.Used)
	return a
}

// Claims holds the latest claim to each name. It is replaced, never changed, since envelopes share it.
type Claims []Claim

// Of returns the latest claim to a name, which is the earliest possible if there is none.
func (all Claims) Of(voter uint64) Claim {
	if i := slices.IndexFunc(all, func(c Claim) bool { return c.Voter == voter }); i >= 0 {
		return all[i]
	}
	return Claim{Voter: voter}
}

func (all Claims) with(latest Claim) Claims {
	return append(slices.DeleteFunc(slices.Clone(all), func(c Claim) bool { return c.Voter == latest.Voter }), latest)
}

// Identity is what a stream's receiver must know before it acts on an envelope. It is immutable.
type Identity struct {
	// Cluster is the sender's cluster's name, or zero if it does not know one yet.
	Cluster Cluster
	Claims  Claims
	Hearsay hearsay `cbor:",omitempty"`
	// Lockset is the sender's, while it takes part in Raft.
	Lockset Lockset `cbor:"Seat,omitzero"`
}

// Hello opens a stream. The sender waits until it is accepted before it sends envelopes, so all of
// them were sent after the receiver heard the hello.
type Hello struct {
	From        Member
	To          string
	Incarnation uint64
	// Disk and Generation are those of the sender's claim.
	Disk, Generation uint64
	Lockset          Lockset `cbor:"Seat,omitzero"`
	// Listed are the voters in its config file, if its disk is or has been displaced.
	Listed []Member `cbor:",omitempty"`
	Origin
	Awareness
}

func (h Hello) claim() Claim {
	return Claim{Voter: h.From.ID(), Disk: h.Disk, Generation: h.Generation, Run: h.Incarnation}
}

func (h Hello) happen(m *Machine) {
	m.hearDeclaration(h.From.ID(), h.Cluster, Declaration{})
	if refused := m.judge(h); refused != nil {
		m.do(Refuse{refused})
		return
	}
	p := m.connect(h.From)
	m.hearLockset(p, h.Lockset)
	m.hearClaim(h.Cluster, h.claim())
	m.hearOf(p, h.Incarnation)
}

// Hello returns this run's greeting to a voter.
func (m *Machine) Hello(to string) Hello {
	own := m.Claim()
	return Hello{
		From: m.config.Self, To: to, Incarnation: own.Run, Disk: own.Disk, Generation: own.Generation, Lockset: m.config.Lockset,
		Listed: m.listedAfterMove(), Origin: m.view.History.Origin(), Awareness: m.Awareness(),
	}
}

// Refusal answers a hello that is not accepted.
type Refusal struct {
	// From is the voter that was called. The driver sets it.
	From   uint64 `cbor:"-"`
	Reason string
	// Later is set if another run has a later claim to the name, and Running if another is being heard from.
	Later   *Claim
	Running bool
	// Stranger is set if the caller may be a copy beside the real voter, and will be refused until the operator acts.
	Stranger bool `cbor:",omitempty"`
	Origin
	Awareness
}

func (r *Refusal) Error() string { return r.Reason }

// judge returns why a hello must be refused, or nil.
func (m *Machine) judge(h Hello) *Refusal {
	refuse := func(format string, args ...any) *Refusal {
		return &Refusal{Reason: fmt.Sprintf(format, args...), Origin: m.view.History.Origin(), Awareness: m.Awareness()}
	}
	p, held := m.peer(h.From.ID()), m.rivalOf(h)
	replaced := h.claim().before(held)
	switch {
	case h.To != m.config.Self.Name || h.From.Name == m.config.Self.Name || m.Foreign(h.Cluster):
		return refuse("voter %s, looking for %s, has the wrong address or the data of another cluster", h.From.Name, h.To)
	case m.fromACopy(h):
		r := refuse("voter %s at %s has a config file that gives most voters new addresses, but voter %s at %s still has the old ones. "+
			"If the cluster has moved, restart %[3]s with the new file", h.From.Name, h.From.Addr, m.config.Self.Name, m.config.Self.Addr)
		r.Stranger = true
		return r
	case m.discarded(h.history()):
		return refuse("voter %s at %s has a disk from a history that `pemba voter rollback` has discarded: start it with an empty one", h.From.Name, h.From.Addr)
	case m.uninformed(h.Cluster, h.Rollback):
		return refuse("voter %s has an empty disk, and must first hear that the log was put back", h.From.Name)
	case h.forgot(m.note.Declaration) && m.strange(h.From.ID(), h.Lockset):
		r := refuse("voter %s at %s has a disk from before `pemba voter rollback`, and another process has had that name since. "+
			"Stop this one, or if it is to take the other's place, start it with an empty disk", h.From.Name, h.From.Addr)
		r.Stranger = true
		return r
	case h.forgot(m.note.Declaration):
		return refuse("voter %s has a disk from before `pemba voter rollback`. It rejoins by itself once it reaches most of the other voters, "+
			"so start or reconnect those. If it still waits, start it with an empty disk", h.From.Name)
	case h.Incarnation == held.Run:
		return nil
	case m.healthy(p) && p.Addr != h.From.Addr:
		r := refuse("another voter named %s is running at %s", p.Name, p.Addr)
		r.Running = true
		if replaced {
			r.Later = &held
		}
		return r
	case replaced:
		r := refuse("voter %s at %s has been replaced by a later process of that name", h.From.Name, h.From.Addr)
		r.Later, r.Running = &held, h.Disk < held.Disk && m.healthy(p) // The later disk may have the same address.
		return r
	}
	return nil
}

func (r *Refusal) happen(m *Machine) {
	m.hearDeclaration(r.From, r.Cluster, r.Declaration)
	if r.Stranger {
		m.rival, m.rivalAt = r.Reason, m.view.Now
		return
	}
	m.hearMissed(r.From, r.history(), r.Declaration)
	if m.discarded(r.history()) || m.uninformed(r.Cluster, r.Rollback) || r.forgot(m.note.Declaration) {
		return
	}
	if r.Later != nil {
		later := *r.Later
		if !m.named() {
			later.Used = 0 // It may be any cluster's.
		}
		m.hearClaim(noCluster, later)
	}
	switch {
	case !r.Running || m.keepsClaim(): // Those that have vouched for this run will tell the others.
	case m.view.Now >= StartingTime:
		m.stop("%w: stop one of the two for good", r)
	default:
		m.rival, m.rivalAt = r.Reason, m.view.Now
	}
}

// hasRival reports whether this run is being refused because another process has its name.
func (m *Machine) hasRival() bool {
	return !m.phase.InRaft() && m.rival != "" && m.view.Now-m.rivalAt < HealthyTime
}

// hearIdentity takes the claims that a peer passes on.
func (m *Machine) hearIdentity(told *Identity) {
	for _, heard := range told.Claims {
		m.hearClaim(told.Cluster, heard)
	}
	for i := range told.Hearsay {
		m.hearIdentity(&told.Hearsay[i])
	}
}

// hearClaim acts on a claim that was made in a cluster, or by a voter that knows of none.
func (m *Machine) hearClaim(cluster Cluster, heard Claim) {
	if m.Foreign(cluster) {
		return
	}
	held, own := m.held(cluster, heard.Voter), m.Claim()
	// A later disk that was only started, like an empty folder that was given by mistake, has acknowledged nothing.
	if heard.Voter == m.id && !m.phase.InRaft() && heard.Used > held.Used && heard.Used != own.Disk {
		m.setLossy(true)
	}
	m.keep(cluster, heard)
	switch {
	case heard.Voter != m.id:
		if p := m.peer(heard.Voter); p != nil && held.before(heard) {
			m.forgetRun(p)
			m.do(DoubtReads{heard.Run})
		}
	case !own.before(heard):
	case !m.keepsClaim() && heard.Disk > own.Disk && m.view.Last.Index > 0:
		if m.phase != Deferring {
			m.laterDiskAt = m.view.Now
		}
		m.laterDisk = heard
		m.setWhole(false)
		m.enter(Deferring)
	case !m.keepsClaim():
		m.claimAbove(heard)
	default:
		m.stop("a later process named %s has taken its place in the log, so this one must stay stopped", m.config.Self.Name)
	}
}

// keep stores what is new in a claim. This voter's own stays that of its run.
func (m *Machine) keep(cluster Cluster, heard Claim) {
	if cluster != noCluster && !m.named() {
		m.keepApart(cluster, heard)
		return
	}
	held := m.note.Claims.Of(heard.Voter)
	if heard.Voter == m.id {
		heard = Claim{Voter: m.id, Used: heard.Used}
	}
	if latest := held.merge(heard); latest != held {
		m.setClaim(latest)
	}
}

// useDisk says that this disk takes part in Raft, in the envelope of its first acknowledgement. It waits for the cluster's
// name, without which voters that have founded another by mistake would be believed.
func (m *Machine) useDisk() {
	if own := m.Claim(); m.phase.InRaft() && own.Used < own.Disk && m.named() {
		own.Used = own.Disk
		m.setClaim(own)
	}
}

// claimAbove begins a new run, for which nobody has vouched yet.
func (m *Machine) claimAbove(earlier Claim) {
	own, now := m.Claim(), uint64(max(m.started.Add(m.view.Now).UnixMicro(), 0))
	if earlier.Disk > own.Disk || m.view.Last.Index == 0 {
		own.Disk = max(earlier.Disk+1, now)
	}
	own.Generation, own.Run = max(earlier.Generation+1, now), m.random.Uint64()
	m.setClaim(own)
	m.setWhole(false)
	for _, p := range m.peers {
		p.said = nil
	}
	m.enter(Surveying)
	m.do(Reclaim{})
}

func (m *Machine) setClaim(latest Claim) {
	m.note.Claims, m.noteChanged = m.note.Claims.with(latest), true
}
