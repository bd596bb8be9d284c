package life

import (
	"log/slog"
	"slices"
)

// binding ties a voter's disk to the address in its config. It is kept in the note, and its methods only compute.
//
// Copies of the voters' disks that are started elsewhere have the cluster's name, and their log lists the real voters'
// addresses. If they called those, they would pass for the same voters after a move, and take their places. So a disk
// at another address is *displaced*: it counts as a witness no more than an empty one does, and it neither calls nor
// passes on any address from its log. That ends in one of two ways:
//
//   - Voters that have not moved vouch for it, and the log commits its new address. Only a minority can do this.
//   - The operator declares the move. The addresses that were left behind are then never taken from a log again.
type binding struct {
	// Addr is where the disk belongs. It is empty on a new disk, and on one that an earlier release wrote.
	Addr string `cbor:",omitempty"`
	// Left holds the addresses that declared moves have left behind.
	Left []string `cbor:",omitempty"`
	// OwesFork is set from the declaration of a move until the log has gone on.
	OwesFork bool `cbor:",omitempty"`
}

// completed gives a disk that names no address the one that its log has for the voter, or else the voter's own.
func (b binding) completed(self Member, logged Membership) binding {
	if b.Addr != "" {
		return b
	}
	b.Addr = self.Addr
	if s, isMember := logged.Find(self.ID()); isMember && s.Addr != "" {
		b.Addr = s.Addr
	}
	return b
}

// declared returns the binding after the operator has said that the voters have left some addresses for those listed.
func (b binding) declared(self Member, listed []Member, former []string) binding {
	left := slices.DeleteFunc(slices.Concat(b.Left, former), func(addr string) bool {
		return slices.ContainsFunc(listed, func(m Member) bool { return m.Addr == addr })
	})
	slices.Sort(left)
	return binding{Addr: self.Addr, Left: slices.Compact(left), OwesFork: true}
}

func (b binding) displaced(self Member) bool { return b.Addr != self.Addr }

// usable returns a membership without the addresses that the voter may neither call nor pass on.
func (b binding) usable(self Member, r Membership) Membership {
	r.List = slices.Clone(r.List)
	for i, s := range r.List {
		if b.displaced(self) || b.HasLeft(s.Addr) {
			r.List[i].Addr = ""
		}
	}
	return r
}

// HasLeft reports whether a declared move has left an address behind.
func (b binding) HasLeft(addr string) bool { return slices.Contains(b.Left, addr) }

func (m *Machine) displaced() bool { return m.note.Binding.displaced(m.config.Self) }

func (m *Machine) listedAfterMove() []Member {
	if m.displaced() || len(m.note.Binding.Left) > 0 {
		return m.config.Listed
	}
	return nil
}

// fromACopy reports whether a caller has moved together with half of the voters or more, to addresses of which this voter
// knows nothing. In a real move every voter restarts with the new file, so the caller's must name this one by mistake.
func (m *Machine) fromACopy(h Hello) bool {
	unknown := func(other Member) bool {
		s, isMember := m.membership.Find(other.ID())
		p := m.peer(other.ID())
		return isMember && p != nil && !slices.Contains([]string{s.Addr, p.Addr, m.listing(other.Name).Addr}, other.Addr)
	}
	elsewhere := len(slices.DeleteFunc(slices.Clone(h.Listed), func(other Member) bool { return !unknown(other) }))
	return unknown(h.From) && elsewhere > 1 && 2*elsewhere >= m.membership.Restored().Voters()
}

func (m *Machine) bind(b binding) {
	if m.displaced() {
		m.say(slog.LevelInfo, "the voter has moved", "from", m.note.Binding.Addr, "to", b.Addr)
	}
	m.note.Binding, m.noteChanged = b, true
}

func (e Move) happen(m *Machine) {
	if m.hasRival() {
		m.refuse("%s. If this is a copy, take the real voters' addresses out of its config file", m.rival)
		return
	}
	m.note.Locksets, m.config.Copied = nil, false
	present := slices.Clone(m.config.Listed)
	for i, listed := range present {
		if p := m.peer(listed.ID()); p != nil { // This voter may have run since before its config file was changed.
			present[i] = p.Member
		}
	}
	m.bind(m.note.Binding.declared(m.config.Self, present, e.Former))
}

// formerAddrs returns the voters' addresses as a displaced disk has them, or nil if the disk is where it belongs.
func (m *Machine) formerAddrs() []string {
	if !m.displaced() {
		return nil
	}
	addrs := []string{m.note.Binding.Addr}
	for _, r := range append([]Membership{m.view.Members}, m.view.Unapplied...) {
		for _, s := range r.List {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// finishMove binds a displaced disk to its new address, once the voter has recovered and the log has that address.
func (m *Machine) finishMove() {
	if !m.displaced() || !m.warm {
		return
	}
	committed := m.view.Members.locates(m.config.Self)
	if leader := m.peer(m.view.Leader); leader != nil && leader.said != nil {
		// Each founder's first membership is from its own config, so the leader's may have had this address all along.
		committed = committed || leader.said.Membership.locates(m.config.Self)
	}
	if committed {
		m.bind(binding{Addr: m.config.Self.Addr, Left: m.note.Binding.Left})
	}
}

// learnAddresses finds the members that this voter has no address for in another's membership, which holds only usable ones.
func (m *Machine) learnAddresses(told Membership) {
	if told.Index < m.membership.Index || m.disbelieves(told.Cluster) {
		return
	}
	for _, s := range told.List {
		if p := m.peer(s.ID()); p != nil && p.Addr == "" && !m.note.Binding.HasLeft(s.Addr) {
			m.connect(s.Member)
		}
	}
}

// displacedVoters names the voters that are known to be displaced, this one included.
func (m *Machine) displacedVoters() (names []string) {
	if m.displaced() {
		names = append(names, m.config.Self.Name)
	}
	for _, p := range m.witnesses(m.membership) {
		if p.said.Displaced {
			names = append(names, p.Name)
		}
	}
	return names
}
