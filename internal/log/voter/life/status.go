package life

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
)

const (
	// StartingTime is how long after a voter's start nobody is told OverrideAdvice, since the others may be starting too.
	StartingTime = 10 * time.Second
	// OverrideAdvice follows the advice to bring back the voters that are missing.
	OverrideAdvice = "Only if they are lost for good, or never held data, run `pemba voter override`, which can lose acknowledged writes."
	// NewClusterAdvice refuses an override that would found a cluster unasked.
	NewClusterAdvice = "no voter that answers has any data, so this would found a new, empty cluster. Start a voter that has its data, " +
		"and check that the others have the right folders. Only if this is the cluster's first start, add --new-cluster"
	// MoveAdvice follows the news that the log waits because voters' disks are at new addresses.
	MoveAdvice = "If the cluster has moved, or this is a copy of it, check that the config file lists only its own addresses, and run `pemba voter move`."
	// CopyAdvice follows the news that the log waits because most of its disks are copies.
	CopyAdvice = "If any voter has been added since the copy and may still run, list all the voters in the config file, and reconnect them. " +
		"If you have put the whole cluster back, or copied it to new disks, start every voter and run `pemba voter rollback`."
)

// Status is what an operator is told of a voter's life. Package voter's Status explains the fields.
type Status struct {
	Unvouched, Awaiting, DoubtsAddress, Displaced, AmongCopies bool
	Stranger                                                   bool
	FormerAddrs                                                []string
}

// Status describes the voter.
func (m *Machine) Status() Status {
	stranded := m.stranded()
	_, unvouched := m.unvouchedBy()
	awaitsChange := stranded && unvouched
	return Status{
		Unvouched: stranded, Awaiting: len(m.unheard()) > 0 || awaitsChange || m.outgrownByNodesWord(), DoubtsAddress: stranded && m.doubtsAddress(),
		Displaced: m.displaced(), FormerAddrs: m.formerAddrs(), AmongCopies: m.amongCopies(),
		Stranger: !m.phase.InRaft() && m.stranger(m.membership),
	}
}

// NameOf returns the name of this voter or a peer, or else "".
func (m *Machine) NameOf(id uint64) string {
	if p := m.peer(id); p != nil {
		return p.Name
	}
	if id == m.id {
		return m.config.Self.Name
	}
	return ""
}

// stranded reports whether this voter needs one that is missing, or else an override, to recover.
func (m *Machine) stranded() bool {
	if m.Sound() || m.overridden || m.view.Leader != 0 {
		return false
	}
	s := m.gather(m.membership)
	floorInReach := m.phase.InRaft() && !s.floor.Before(m.floor)
	return !m.vouched(s) && !floorInReach
}

// Complaint is the Problem, with its remedy if it will not end by itself.
func (m *Machine) Complaint() string {
	if !m.stranded() || m.view.Now-m.began < StartingTime || m.doubtsAddress() || m.hasRival() {
		return m.Problem()
	}
	advice := OverrideAdvice
	if len(m.displacedVoters()) > 0 {
		advice = MoveAdvice
	} else if m.doubtsCopies() {
		return m.Problem() + ". " + CopyAdvice
	}
	return m.Problem() + "; start or reconnect the others. " + advice
}

// Problem says in plain words why the voter does not serve, or returns "".
func (m *Machine) Problem() string {
	voter := func(format string, args ...any) string {
		return "voter " + m.config.Self.Name + " " + fmt.Sprintf(format, args...)
	}
	switch s := m.gather(m.membership); {
	case m.hasRival():
		return m.rival
	case !m.membership.Has(m.id):
		return voter("is not a member of the log; `pemba voter add` makes it one")
	case m.displaced() && m.phase.InRaft():
		return voter("is at %s with a disk from %s, and is waiting for the log to record that", m.config.Self.Addr, m.note.Binding.Addr)
	case m.displaced():
		return voter("is at %s with a disk from %s, so it waits for enough voters that have not moved to vouch for it, "+
			"or else for `pemba voter move`", m.config.Self.Addr, m.note.Binding.Addr)
	case m.lapsed:
		return voter("was paused for long, frozen or put back, which counts as a restart. It %s", m.describeWait(s))
	case !m.phase.InRaft():
		return voter("%s", m.describeWait(s))
	case !m.Sound():
		return voter("has restarted and is catching up: it has entry %d of %d", m.view.Last.Index, m.floor.Index)
	case m.view.Leader == 0:
		return voter("knows of no leader: it reaches %d of %d voters, and an election needs %d", s.Present(), s.Voters, s.Quorum())
	}
	return ""
}

// describeWait says why a voter has not been vouched for.
func (m *Machine) describeWait(s findings) string {
	if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.missed.Revision > m.note.Rollback.Revision }); i >= 0 {
		return fmt.Sprintf("is refused by %s for having a disk from before `pemba voter rollback`, and rejoins once it reaches %d voters that say so",
			m.peers[i].Name, recovery.Survey{Voters: m.view.Members.Voters()}.Needed())
	}
	other, _ := m.unvouchedBy()
	switch unheard, missing := m.unheard(), m.missingFrom(other); {
	case len(unheard) > 0:
		return fmt.Sprintf("has a disk that may be a copy from before the voters changed, so it must hear from %s. If they are gone for good, "+
			"take them out of every voter's list, and if that is not enough run `pemba voter override`", strings.Join(unheard, ", "))
	case len(missing) > 0:
		return "has restarted during a change of the voters, so it must hear from " + strings.Join(missing, ", ")
	case m.doubtsAddress() && len(m.displacedVoters()) > 0:
		return "waits because a disk is at a new address for " + strings.Join(m.displacedVoters(), ", ") + ", until `pemba voter move` is run"
	case m.doubtsAddress():
		moved, _ := m.doubtfulRelocation()
		return moved.advice()
	case m.outgrownByNodesWord():
		return "has a disk from before the voters changed, as a node knows. List all the voters, and start it with an empty disk. " +
			"If you put the whole cluster back on purpose, stop the nodes that have run since before that, and restart it"
	case m.doubtsCopies():
		return "finds that too many of the disks are copies, so it waits for `pemba voter rollback`"
	case m.membership.OnlyVoter(m.id):
		return "is starting"
	case m.view.AppliedIndex == 0 && s.Witnesses(recovery.Suspect) == 0:
		return fmt.Sprintf("has no data, and a first start needs all %d voters, with the same list of voters, but %d answer", s.Voters, s.Present())
	case m.Resumed() && s.Present() < s.Quorum():
		return fmt.Sprintf("has restarted and lost nothing, but it reaches %d of %d voters, and the log needs %d", s.Present(), s.Voters, s.Quorum())
	case m.Resumed():
		return fmt.Sprintf("has restarted and lost nothing, but too many of the %d voters that answer may have old or empty disks", s.Present())
	case s.Witnesses(recovery.Suspect) < s.Needed():
		return fmt.Sprintf("has restarted and needs %d other voters with their data to vouch for it, but %d do", s.Needed(), s.Witnesses(recovery.Suspect))
	case s.Present() >= s.Voters:
		return "has restarted, and has heard from every voter, but cannot yet tell that it has every acknowledged write"
	}
	return fmt.Sprintf("has restarted and needs all %d voters, since others have restarted too and any disk may be an old copy, but %d answer",
		s.Voters, s.Present())
}

// doubtsAddress reports whether enough voters answer, but for an unexpected address.
func (m *Machine) doubtsAddress() bool {
	_, doubted := m.doubtfulRelocation()
	return doubted && m.witnessed(m.gather(m.membership))
}

// missingFrom names a membership's other voters that do not answer.
func (m *Machine) missingFrom(r Membership) (names []string) {
	for _, s := range r.List {
		if s.Voting() && s.ID() != m.id && !m.healthy(m.peer(s.ID())) {
			names = append(names, s.Name)
		}
	}
	return names
}
