// Package life decides when a voter may take part in Raft, under which name, and with which members.
//
// Raft assumes that a voter keeps its disk, and that one process has each name. Neither holds after a disk is restored
// from a copy or a machine is replaced. A Machine makes up for that. It uses no disk, clock or network: its driver calls
// Step with each event, and carries out the actions that come back, in order. Package voter is one driver, and the
// search in this package's tests is another.
//
// A voter goes through these phases. It may stop in any of them, and a lapse takes it back to Surveying:
//
//	Deferring ⇄ Surveying → CatchingUp → Recovered
//	                ↑           ⇅            │
//	                └────── Withdrawing ←────┘
package life

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/invariants"
)

// Phase is a stage of a voter's life.
type Phase string

// The phases.
const (
	// Surveying waits for enough others to vouch for this run. See package recovery.
	Surveying Phase = "surveying"
	// Deferring leaves the voter's name to a later disk, for as long as anyone hears from that.
	Deferring Phase = "deferring"
	// CatchingUp takes part in Raft, but does not stand, and votes for no log that is below its floor.
	CatchingUp Phase = "catching-up"
	// Recovered holds all that the voter ever acknowledged and that mattered.
	Recovered Phase = "recovered"
	// Withdrawing has learned that those who vouched were not the members, and lets Raft finish its writes.
	Withdrawing Phase = "withdrawing"
	// Stopped is final.
	Stopped Phase = "stopped"
)

// InRaft reports whether Raft runs in a phase.
func (p Phase) InRaft() bool { return p == CatchingUp || p == Recovered || p == Withdrawing }

// View is the state of the voter's log as an event happens.
type View struct {
	// Now is the time since the voter started.
	Now time.Duration
	// Listened is for how long it has been taking calls, since it loaded its disk or last woke from a pause.
	Listened time.Duration
	// Called is set while a call to or from this voter has connected, and its greetings are not over.
	Called bool
	// AnswerIsDue is set while a peer that has taken a call has not had the time to answer, and OthersListen while another voter is Listening.
	AnswerIsDue, OthersListen bool
	// Term is the latest that the voter knows, and Leader is zero if it knows of none.
	Term, Leader uint64
	// Last covers every entry that this run has acknowledged.
	Last recovery.Position
	// History and Members are as of the entry at AppliedIndex.
	AppliedIndex uint64
	History      History
	Members      Membership
	// Unapplied holds the changes of members on the disk that a restart would not apply.
	Unapplied []Membership
}

// Machine is the life of one process. Its first event must be Started. Its other methods answer as of the last Step.
type Machine struct {
	config  Config
	id      uint64
	started time.Time
	random  rand.PCG
	view    View
	actions []Action

	phase Phase
	note  Note
	// noteChanged is set until the step ends, and shared is what envelopes say of the note.
	noteChanged bool
	shared      *Identity
	// warm is set once a sitting leader's batch has been applied in this run, so that the disk is no old copy.
	warm bool
	// lapsed is set from a Lapsed in Raft until the voter is in Raft again, and began is the Now of the last Lapsed.
	lapsed bool
	began  time.Duration
	// copyAccepted is set once the operator has let the log go on from copied disks.
	copyAccepted bool

	// membership is the newest that anyone has told of, since membershipAt: membership.Index >= view.Members.Index.
	membership   Membership
	membershipAt time.Duration
	peers        []*peer
	// expected is the config's list as a survey takes it, and amended is what it would be after a lapse. See listed.go.
	expected, amended Membership
	// runs holds the current run of each peer. It is replaced, never changed, since envelopes share it.
	runs []Incarnation

	// floor is the position below which a log may lack something that this voter acknowledged and forgot, and surveyed
	// is the index of the membership by which it was vouched for. Both count while the phase is InRaft.
	floor    recovery.Position
	surveyed uint64
	// laterDisk is the claim to which the voter is Deferring, since laterDiskAt.
	laterDisk   Claim
	laterDiskAt time.Duration
	// rival says where another process with this voter's name was running, as of rivalAt.
	rival   string
	rivalAt time.Duration

	// laterMembers is the highest index in any LaterMembers, and overruledNodes is set once the operator has overridden that.
	laterMembers   uint64
	overruledNodes bool

	// overridden has the next survey take the word of a majority. It ends there, since a later one may lack a voter.
	// mayFound lets it do so although none of them has data.
	overridden, mayFound bool
	// loss is nil unless the log owes nodes a break. It is replaced, never changed.
	loss *acceptedLoss
}

// Step acts on an event, and returns what the driver must do about it.
func (m *Machine) Step(v View, e Event) []Action {
	if m.phase == Stopped {
		return nil
	}
	m.followChange(m.view.Members, v.Members)
	m.view, m.actions = v, nil
	e.happen(m)
	m.adoptMembership(v.Members)
	m.settleHearsay()
	m.settleRollback()
	m.useDisk()
	m.settleWhole()
	m.setLockset(lastLockset{Voter: m.id, Lockset: m.takenLockset()})
	if m.noteChanged || m.shared.Cluster != v.History.Cluster || m.shared.Lockset != m.takenLockset() {
		m.shared = &Identity{Cluster: v.History.Cluster, Claims: m.note.Claims, Hearsay: m.note.Hearsay, Lockset: m.takenLockset()}
	}
	if m.noteChanged {
		m.noteChanged = false
		m.do(SaveNote{})
	}
	if invariants.Enabled {
		m.check()
	}
	return m.actions
}

func (m *Machine) check() {
	own := m.Claim()
	invariants.Assert(m.phase != Recovered || !m.note.Lossy, "a voter has recovered without entries that it lost")
	invariants.Assert(!m.note.Whole || !m.note.Lossy, "a disk that has lost entries is called whole")
	invariants.Assert(m.phase != Deferring || own.Disk < m.laterDisk.Disk, "disk %d defers to disk %d", own.Disk, m.laterDisk.Disk)
	invariants.Assert(m.membership.Index >= m.view.Members.Index, "membership %d is behind the applied %d", m.membership.Index, m.view.Members.Index)
	invariants.Assert(m.peer(m.id) == nil, "a voter is its own peer")
	if m.named() {
		invariants.Assert(len(m.note.Hearsay) == 0, "a voter that knows its cluster keeps others' claims")
		invariants.Assert(!m.phase.InRaft() || own.Used >= own.Disk, "disk %d is in Raft, and does not say so", own.Disk)
	}
}

func (m *Machine) do(a Action) { m.actions = append(m.actions, a) }

func (m *Machine) say(level slog.Level, message string, args ...any) { m.do(Say{level, message, args}) }

func (m *Machine) enter(next Phase) {
	if m.phase != Stopped {
		m.phase = next
	}
}

func (m *Machine) stop(format string, args ...any) {
	m.enter(Stopped)
	m.do(Stop{fmt.Errorf(format, args...)})
}

// Sound reports whether the voter has Recovered.
func (m *Machine) Sound() bool { return m.phase == Recovered }

// Warm reports whether the voter has followed a leader since it started.
func (m *Machine) Warm() bool { return m.warm }

// Membership returns the newest members that the voter believes in. It may not have applied their entry.
func (m *Machine) Membership() Membership { return m.membership }

// Note returns what the voter must still know after a restart.
func (m *Machine) Note() Note { return m.note }

// Claim returns this run's claim to the voter's name.
func (m *Machine) Claim() Claim { return m.note.Claims.Of(m.id) }

// Preamble returns what a peer must hear before any message that is released now.
func (m *Machine) Preamble() (*Identity, []Incarnation) { return m.shared, m.runs }
