package life

import (
	"cmp"
	"log/slog"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// After every disk has been put back from a copy, a voter's disk from after the copy may still start. The others cannot
// tell its history from one that goes on out of their reach, so they would yield to its claims and its members. The operator
// therefore declares the rollback. The note then names a record that came after it, and a history without that is not heard.
//
// A voter that lacks the declaration still hears such a history, and would pass on its claims. So there is a second round,
// once every member has the declaration on disk. From then on, a voter that starts without it is known to have an old disk.
// It is refused until it has taken the declaration and dropped the claims that it holds. That is safe because it has not
// been vouched for: it forgets no more than if its disk had been put back a moment later.

// Declaration is what a voter has noted of declared rollbacks.
type Declaration struct {
	// Rollback is a record that came after the last one, if there was one.
	Rollback token.Stamp `cbor:",omitzero"`
	// Unanimous is the revision of the last such record that every member has had on disk: Unanimous <= Rollback.Revision.
	Unanimous tuple.Revision `cbor:",omitempty"`
}

// Awareness says whether the sender of a greeting or a refusal may have heard from a discarded history.
type Awareness struct {
	Declaration
	// Unvouched is set unless it takes part in Raft.
	Unvouched bool `cbor:",omitempty"`
}

// Awareness returns this voter's.
func (m *Machine) Awareness() Awareness { return Awareness{m.note.Declaration, !m.phase.InRaft()} }

// Rollback is the operator's word that every history but the running log's has been discarded.
type Rollback struct {
	// NotedByAll is set in the second round, to the record that every member has noted in the first.
	NotedByAll token.Stamp `cbor:",omitzero"`
}

// AskedToFork comes before the declaration. It changes nothing, and is refused if that would be.
type AskedToFork struct{}

func (AskedToFork) happen(m *Machine) { m.admitRollback() }

// admitRollback refuses, and returns false, unless there can be a rollback to declare.
func (m *Machine) admitRollback() bool {
	switch name := m.config.Self.Name; {
	case !m.Sound() || !m.warm || m.view.Leader == 0:
		m.refuse("voter %s follows no leader: start the voters that were put back, and run this again once the log has one", name)
	case m.view.History.Epochs == "":
		m.refuse("there is no rollback to declare: voter %s and its peers have never restarted together, so their disks have not all been put back. "+
			"Check that the config file is that of the cluster which you restored", name)
	default:
		return true
	}
	return false
}

func (e Rollback) happen(m *Machine) {
	switch name, epochs := m.config.Self.Name, m.view.History.Epochs; {
	case !m.admitRollback():
	case e.NotedByAll.Revision != 0 && e.NotedByAll != epochs.Stamp(epochs.Last().First):
		m.refuse("voter %s and its peers restarted while this command ran, so it has not finished: run it again", name)
	default:
		m.learnRollback(epochs.Stamp(epochs.Last().First))
		m.learnUnanimity(Declaration{e.NotedByAll, e.NotedByAll.Revision})
	}
}

// learnRollback keeps a declaration, once this voter's own history has its record.
func (m *Machine) learnRollback(first token.Stamp) {
	own := m.view.History
	if first.Revision > m.note.Rollback.Revision && first.Revision <= own.Last.Revision && !own.lacks(first) {
		m.note.Rollback, m.noteChanged = first, true
		m.say(slog.LevelInfo, "the log has been put back, so voters of another history are refused", "revision", first.Revision)
	}
}

// learnUnanimity keeps the word that every member has noted this voter's declaration.
func (m *Machine) learnUnanimity(told Declaration) {
	if told.Rollback == m.note.Rollback && told.Unanimous > m.note.Unanimous {
		m.note.Declaration, m.noteChanged = told, true
	}
}

// hearMissed has a voter with an old disk take the declaration that it has forgotten. Any one peer may be a stray, so it
// needs the word of as many as must vouch for it.
func (m *Machine) hearMissed(from uint64, theirs History, told Declaration) {
	sender, own := m.peer(from), m.view.History
	mayBeOwn := m.named() && theirs.Cluster == own.Cluster && !own.lacks(told.Rollback) && !theirs.lacks(own.Last)
	if sender == nil || !mayBeOwn || !m.Awareness().forgot(told) {
		return
	}
	sender.missed = told.Rollback
	witnesses := 0
	for _, p := range m.peers {
		if p.missed == told.Rollback {
			witnesses++
		}
	}
	if witnesses < (recovery.Survey{Voters: m.view.Members.Voters()}).Needed() {
		return
	}
	m.say(slog.LevelWarn, "this voter's disk is from before a declared rollback", "revision", told.Rollback.Revision)
	m.note.Claims = Claims{m.Claim()}
	m.takeOnTrust(told)
}

// hearDeclaration notes which rollback a peer with data goes by. One that has any refuses an empty voter that lacks it.
// So a peer that only greets counts as having none, once any other word of its has lapsed.
func (m *Machine) hearDeclaration(from uint64, cluster Cluster, told Declaration) {
	p, first := m.peer(from), told.Rollback
	if p == nil || cluster == noCluster {
		return
	}
	if first.Revision != 0 || p.declared.Revision == 0 || m.view.Now >= p.declaredUntil {
		p.declared, p.declaredUntil = first, m.view.Now+HealthyTime
	}
}

// commonDeclaration returns what most peers have lately declared, which may be nothing. A declaration wins a tie.
func (m *Machine) commonDeclaration() (common token.Stamp) {
	counts := map[token.Stamp]int{}
	for _, p := range m.peers {
		if m.view.Now < p.declaredUntil {
			counts[p.declared] += m.weightOf(p)
		}
	}
	for first, count := range counts {
		if cmp.Or(cmp.Compare(count, counts[common]), cmp.Compare(first.Revision, common.Revision), cmp.Compare(first.Epoch, common.Epoch)) > 0 {
			common = first
		}
	}
	return common
}

// trustRollback has an empty voter take a declaration on the word of most peers, since any one of them may be a stray.
func (m *Machine) trustRollback() {
	if m.named() {
		return
	}
	first := m.commonDeclaration()
	onlyLapsed := first.Revision == 0 && m.phase.InRaft()
	if first == m.note.Rollback || onlyLapsed {
		return
	}
	m.takeOnTrust(Declaration{Rollback: first})
}

// takeOnTrust notes a declaration that this voter's own history does not bear out. It may have heard from the discarded
// history, so it drops what it would pass on, and has every peer greet it again.
func (m *Machine) takeOnTrust(told Declaration) {
	m.note.Declaration, m.noteChanged = told, true
	m.setWhole(false)
	if told.Rollback.Revision != 0 && !m.phase.InRaft() {
		m.note.Hearsay, m.membership = nil, MembershipOf(m.config.Listed)
	}
	for _, p := range m.peers {
		m.forgetRun(p)
		m.do(Connect{p.Member})
	}
}

// settleRollback drops a declaration that was taken on trust, if it turns out to be another log's.
func (m *Machine) settleRollback() {
	if m.view.History.lacks(m.note.Rollback) {
		m.note.Declaration, m.noteChanged = Declaration{}, true
	}
}

// discarded reports whether a history parted from this voter's before a declared rollback.
func (m *Machine) discarded(other History) bool {
	kept := History{Epochs: m.view.History.Epochs, Last: m.note.Rollback}
	// A power cut may have left the note ahead of what is applied, and so of the epochs that are known.
	knowsEpochs := kept.Last.Revision <= m.view.History.Last.Revision
	partedEarlier := knowsEpochs && kept.lacks(other.Last)
	return other.lacks(kept.Last) || partedEarlier
}

// uninformed reports whether a peer is empty and lacks this voter's declaration. What it says may be from the discarded history.
func (m *Machine) uninformed(cluster Cluster, declared token.Stamp) bool {
	// A voter that has left hears of no later declaration, and a cold start waits for its answer for as long as it calls.
	outlived := !m.membership.Has(m.id) && declared.Revision > m.note.Rollback.Revision
	return cluster == noCluster && m.note.Rollback.Revision != 0 && declared != m.note.Rollback && !outlived
}

// forgot reports whether a voter is starting without a declaration that every member has noted. One that is in Raft all the
// same runs beside the real log, on old disks, and must be heard so that it learns that it has to stop.
func (a Awareness) forgot(known Declaration) bool {
	return a.Unvouched && a.Rollback.Revision < known.Unanimous
}
