package life

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

const (
	// HealthyTime is how long a peer's answer stays good.
	HealthyTime = 2 * time.Second
	// nonMemberTime is how long a voter outside the membership is remembered after it falls silent.
	nonMemberTime = 10 * time.Second
	// maxPastRuns bounds the runs that are remembered of each peer.
	maxPastRuns = 64
)

// Incarnation is one run of a voter. Run is random, since a disk cannot be trusted to count.
type Incarnation struct {
	_          struct{} `cbor:",toarray"`
	Voter, Run uint64
}

// Testimony is what a voter says of its life in answer to a ping.
type Testimony struct {
	recovery.Report
	// Displaced is set while its disk belongs at another address.
	Displaced bool `cbor:",omitempty"`
	// Copied is set while its disk is a copy that nobody has vouched for.
	Copied bool `cbor:",omitempty"`
	// Stranger is set if another process under the asker's name may live on. See Lockset.
	Stranger bool `cbor:",omitempty"`
	// BothStrangers is set if that holds of the voter itself too, and Bound if it will join no other run of the asker's name.
	BothStrangers, Bound bool `cbor:",omitempty"`
	// Saw is how far the asker's log reached when it was last seen to be sound.
	Saw recovery.Position
	// Epochs are those of its history.
	Epochs []byte `cbor:",omitempty"`
	// Applied is the voter's last record, and Diverged is set if the asker's is of another history.
	Applied    token.Stamp
	Diverged   bool
	Membership Membership `cbor:"Roster"`
	// Unapplied are the later memberships in its log.
	Unapplied []Membership `cbor:",omitempty"`
	// Format is the highest level that the voter reads.
	Format format.Level
	// Cold is set until it has applied a sitting leader's batch in this run.
	Cold bool
	// LossAccepted is set while it would write a break if it led.
	LossAccepted bool `cbor:",omitempty"`
	// ToldToFork is set while the operator has had it go on from moved or copied disks. See Machine.Forks.
	ToldToFork bool `cbor:",omitempty"`
	// NotLeading is set unless it is the leader.
	NotLeading bool
	// Awaits names those outside the membership that its cold start waits for.
	Awaits []string
	// Declaration is that of its Note.
	Declaration

	// cluster is the sender's as of the envelope.
	cluster Cluster
}

type peer struct {
	Member
	id       uint64
	pastRuns []uint64
	// lockset is that of its last greeting.
	lockset Lockset
	// activeAt is when the peer last sent anything, and heardAt when it sent said, which may be nil and is immutable.
	activeAt, heardAt time.Duration
	said              *Testimony
	// soundAt is the end of the peer's log when it last called itself sound, in the last cluster that it has named.
	soundAt recovery.Position
	cluster Cluster
	// declared is the Rollback of its Note. That word counts until declaredUntil.
	declared      token.Stamp
	declaredUntil time.Duration
	// missed is a rollback that, by its word, every member has noted, although this voter has not.
	missed token.Stamp
}

func (m *Machine) peer(id uint64) *peer {
	if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return m.peers[i]
	}
	return nil
}

func (p *peer) healthyAt(now time.Duration) bool {
	return p != nil && p.said != nil && now-p.heardAt < HealthyTime
}

func (m *Machine) healthy(p *peer) bool { return p.healthyAt(m.view.Now) }

// Healthy reports whether a peer's present run has answered a ping lately.
func (m *Machine) Healthy(voter uint64, now time.Duration) bool { return m.peer(voter).healthyAt(now) }

// Heard returns when a peer last sent anything, and when it last answered a ping.
func (m *Machine) Heard(voter uint64) (activeAt, answeredAt time.Duration) {
	if p := m.peer(voter); p != nil {
		return p.activeAt, p.heardAt
	}
	return 0, 0
}

// witnesses returns a membership's other voters that have answered lately.
func (m *Machine) witnesses(r Membership) (voters []*peer) {
	for _, s := range r.List {
		if p := m.peer(s.ID()); s.Voting() && m.healthy(p) {
			voters = append(voters, p)
		}
	}
	return voters
}

func (m *Machine) countWitnesses(test func(*Testimony) bool) int {
	return len(slices.DeleteFunc(m.witnesses(m.membership), func(p *peer) bool { return !test(p.said) }))
}

// adoptMembership takes a membership if it is newer, and connects to its members. An address in the configuration
// is preferred to the membership's, and the one that a voter gives itself to both. A member may have none: see binding.
func (m *Machine) adoptMembership(r Membership) {
	if r.Index <= m.membership.Index && len(m.membership.List) > 0 {
		return
	}
	m.membership, m.membershipAt = r, m.view.Now
	for _, s := range m.note.Binding.usable(m.config.Self, r).List {
		m.meet(cmp.Or(m.listing(s.Name), s.Member))
	}
}

// listing returns a voter as the config has it, or else the zero Member.
func (m *Machine) listing(name string) Member {
	if i := slices.IndexFunc(m.config.Listed, func(listed Member) bool { return listed.Name == name }); i >= 0 {
		return m.config.Listed[i]
	}
	return Member{}
}

func (m *Machine) lists(name string) bool { return m.listing(name) != Member{} }

// meet connects to another voter, unless it is known already.
func (m *Machine) meet(other Member) {
	if other.ID() != m.id && m.peer(other.ID()) == nil {
		m.connect(other)
	}
}

func (m *Machine) connect(to Member) *peer {
	p := m.peer(to.ID())
	if p == nil {
		p = &peer{id: to.ID(), activeAt: m.view.Now}
		m.peers = append(m.peers, p)
	} else if p.Addr == to.Addr {
		return p
	}
	p.Member = to
	m.do(Connect{to})
	return p
}

// dropNonMembers forgets the voters outside the membership that have fallen silent.
func (m *Machine) dropNonMembers() {
	m.peers = slices.DeleteFunc(m.peers, func(p *peer) bool {
		if m.view.Now-p.activeAt <= nonMemberTime || m.membership.Has(p.id) {
			return false
		}
		m.runs = m.runsWithout(p.id)
		m.do(Disconnect{p.id})
		return true
	})
}

func (e Received) happen(m *Machine) {
	if e.Identity != nil {
		m.setLockset(lastLockset{Voter: e.From.Voter, Lockset: e.Identity.Lockset})
		m.hearIdentity(e.Identity)
	}
	p := m.peer(e.From.Voter)
	if differ(p.cluster, e.Cluster) {
		p.soundAt = recovery.Position{}
	}
	p.activeAt, p.cluster = m.view.Now, cmp.Or(e.Cluster, p.cluster)
	m.setRun(e.From)
	for _, i := range e.Runs {
		if other := m.peer(i.Voter); other != nil {
			m.hearOf(other, i.Run)
		}
	}
}

// hearOf notes a run of a peer. If it is new, nothing that the peer promised before counts any longer.
//
// This closes the gap that package recovery leaves. Say a voter acknowledges an entry, loses its disk, and is
// vouched for by three others that do not have the entry yet. If one of them then acknowledged it too, the
// leader would commit with a quorum of which only two hold it. But that witness has heard of the restart, and
// every envelope says so, so the leader discounts the first acknowledgement before it counts the second.
func (m *Machine) hearOf(p *peer, run uint64) {
	if slices.Contains(p.pastRuns, run) {
		return
	}
	if len(p.pastRuns) == 0 {
		m.setRun(Incarnation{Voter: p.id, Run: run})
	}
	p.pastRuns = append(slices.Clip(p.pastRuns[max(len(p.pastRuns)+1-maxPastRuns, 0):]), run)
	m.forgetRun(p)
}

func (m *Machine) forgetRun(p *peer) {
	p.said = nil
	m.do(Discount{p.id})
}

func (m *Machine) setRun(current Incarnation) {
	if !slices.Contains(m.runs, current) {
		m.runs = append(m.runsWithout(current.Voter), current)
	}
}

func (m *Machine) runsWithout(voter uint64) []Incarnation {
	return slices.DeleteFunc(slices.Clone(m.runs), func(i Incarnation) bool { return i.Voter == voter })
}

// Testify answers the ping of a peer that has applied a record. It may be sent only once the peer's claim and any pledge are on disk.
func (m *Machine) Testify(asker uint64, applied token.Stamp, reads format.Level) Testimony {
	told := m.note.Binding.usable(m.config.Self, m.membership)
	if told.Index == m.view.Members.Index {
		told.Epochs = []byte(m.view.History.Epochs)
	}
	return Testimony{
		Report: m.ownReport(), Displaced: m.displaced(), Saw: m.peer(asker).soundAt, Format: reads, Epochs: []byte(m.view.History.Epochs),
		Applied: m.view.History.Last, Diverged: m.view.History.lacks(applied), Membership: told, Unapplied: slices.Clone(m.view.Unapplied),
		Stranger: m.doubts(m.peer(asker)), BothStrangers: m.bothStrangers(m.peer(asker)), Bound: m.boundTo(m.peer(asker)), Copied: m.Copied() && !m.phase.InRaft(),
		Cold: !m.warm, LossAccepted: m.loss != nil, NotLeading: m.view.Leader != m.id, Awaits: m.awaited(), Declaration: m.note.Declaration,
		ToldToFork: m.toldToFork(),
	}
}

func (e Answered) happen(m *Machine) {
	p, t := m.peer(e.From), &e.Testimony
	t.cluster, t.Membership.Cluster = e.Cluster, cmp.Or(t.Membership.Cluster, e.Cluster)
	t.Diverged = t.Diverged || m.view.History.lacks(t.Applied)
	p.said, p.heardAt = t, m.view.Now
	if t.Standing == recovery.Sound {
		p.soundAt = t.Last
	}
	if m.standing() == recovery.Suspect && m.view.Last.Before(t.Saw) {
		m.setLossy(true)
		m.say(slog.LevelWarn, "this voter's disk is older than another voter last saw it", "witness", p.Name)
	}
	m.followMemberships()
	m.learnAddresses(t.Membership)
	m.hearDeclaration(e.From, e.Cluster, t.Declaration)
	m.learnRollback(t.Rollback)
	m.learnUnanimity(t.Declaration)
	if t.Diverged {
		m.checkHistory()
	}
}

// Diverged reports whether a peer is known to have another history, so that nothing it says in Raft may count.
func (m *Machine) Diverged(voter uint64) bool {
	said := m.peer(voter).said
	return said != nil && said.Diverged
}
