package life

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// Say that c is down, of the voters a, b and c. If b restarts, a cannot vouch for it: b and c may have committed without
// a, and b's disk may be a copy from before that. So a leader that has long heard only a bare majority *demotes* one
// silent voter, which stays a member and loses its vote. A majority of two is still two, but now each includes a.
//
// The price is that c cannot stand in for b until it has its vote again. No rule has both: see journal/demotion.md.

// DemotionTime is how long voters must have been silent, and the members unchanged, before one is demoted.
const DemotionTime = 30 * time.Second

// tendMembers proposes the change of members that a leader owes, if there is one.
func (m *Machine) tendMembers(e Tick) {
	members := m.view.Members
	if demoted, found := members.demoted(); found {
		if demoted.ID() == m.id || (m.follows(m.peer(demoted.ID())) && e.DemotedKeepsUp) {
			m.say(slog.LevelInfo, "a demoted voter has caught up, and gets its vote back", "voter", demoted.Name)
			m.do(Propose{members.Restored().List})
		}
	} else if p := m.dueForDemotion(e); p != nil {
		m.say(slog.LevelWarn, "demoting a silent voter, so that the others can restart without it", "voter", p.Name)
		m.do(Propose{members.withDemoted(p.Name).List})
	}
}

// follows reports whether a peer answers, has recovered, and has this voter's history.
func (m *Machine) follows(p *peer) bool {
	return m.healthy(p) && p.said.Standing == recovery.Sound && m.believes(p)
}

// dueForDemotion returns the voter that has been silent for longest, if only a bare majority is left. A hung one counts as silent.
// One that another voter hears does not, since that voter may need it for a majority once this leader has gone.
func (m *Machine) dueForDemotion(e Tick) *peer {
	members := m.view.Members
	// A majority of an even number would shrink, and is enough for a restart as it is.
	if members.Voters()%2 == 0 || m.view.Now-m.membershipAt < DemotionTime {
		return nil
	}
	if e.Stalled { // A demotion counts as soon as it is proposed, and the silent voter may be the one to return.
		return nil
	}
	var silent []*peer
	for _, p := range m.peers {
		unheard := m.view.Now-p.heardAt >= DemotionTime && !slices.Contains(e.HeardByOthers, p.id)
		if members.Votes(p.id) && (unheard || slices.Contains(e.LongHung, p.id)) {
			silent = append(silent, p)
		}
	}
	_, _, swapping := members.Swap()
	if swapping || len(silent) == 0 || members.Voters()-len(silent) != members.Quorum() {
		return nil
	}
	return slices.MinFunc(silent, func(a, b *peer) int { return cmp.Compare(a.heardAt, b.heardAt) })
}

// demoted returns the one member that is, if any.
func (r Membership) demoted() (_ MemberState, found bool) {
	if i := slices.IndexFunc(r.List, func(s MemberState) bool { return s.Demoted }); i >= 0 {
		return r.List[i], true
	}
	return MemberState{}, false
}

// withDemoted returns the membership in which only the named voter is demoted.
func (r Membership) withDemoted(name string) Membership {
	r.List = slices.Clone(r.List)
	for i := range r.List {
		r.List[i].Demoted = name != "" && r.List[i].Name == name
	}
	return r
}

// Restored returns the membership in which nobody is demoted.
func (r Membership) Restored() Membership { return r.withDemoted("") }

// Toward returns the next step to the members that an operator wants. A demoted voter gets its vote back before any other
// vote changes, even if it is down. Otherwise the two voters of one region in a swap could be a majority of three.
func (r Membership) Toward(wanted []MemberState) []MemberState {
	if _, found := r.demoted(); found && (Membership{List: wanted}).Voters() != r.Voters() {
		return r.Restored().List
	}
	return wanted
}
