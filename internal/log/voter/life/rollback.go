package life

import (
	"cmp"
	"log/slog"

	"quillhouse.example/pemba/internal/model/token"
)

// After every disk has been put back from a copy, a voter's disk from after the copy may still start. The others cannot
// tell its history from one that goes on out of their reach, so they would yield to its claims and its members. The operator
// therefore declares the rollback. The note then names a record that came after it, and a history without that is not heard.

// Rollback is the operator's word that every history but the running log's has been discarded.
type Rollback struct{}

func (Rollback) happen(m *Machine) {
	switch name, epochs := m.config.Self.Name, m.view.History.Epochs; {
	case !m.Sound() || !m.warm || m.view.Leader == 0:
		m.refuse("voter %s follows no leader: start the voters that were put back, and run this again once the log has one", name)
	case epochs == "":
		m.refuse("the log of voter %s has never been started cold, so it has not been put back", name)
	default:
		m.learnRollback(epochs.Stamp(epochs.Last().First))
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

// hearDeclaration notes which rollback a peer with data goes by. One that has any refuses an empty voter that lacks it.
// So a peer that only greets counts as having none, once any other word of its has lapsed.
func (m *Machine) hearDeclaration(from uint64, cluster Cluster, first token.Stamp) {
	p := m.peer(from)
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
			counts[p.declared]++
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
// It may have heard from the discarded history, so it drops what it would pass on, and has every peer greet it again.
func (m *Machine) trustRollback() {
	if m.named() {
		return
	}
	first := m.commonDeclaration()
	onlyLapsed := first.Revision == 0 && m.phase.InRaft()
	if first == m.note.Rollback || onlyLapsed {
		return
	}
	m.note.Rollback, m.noteChanged = first, true
	if first.Revision != 0 && !m.phase.InRaft() {
		m.note.Hearsay, m.roster = nil, RosterOf(m.config.Listed)
	}
	for _, p := range m.peers {
		m.forgetRun(p)
		m.do(Connect{p.Member})
	}
}

// settleRollback drops a declaration that was taken on trust, if it turns out to be another log's.
func (m *Machine) settleRollback() {
	if m.view.History.lacks(m.note.Rollback) {
		m.note.Rollback, m.noteChanged = token.Stamp{}, true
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
	return cluster == noCluster && m.note.Rollback.Revision != 0 && declared != m.note.Rollback
}
