package life

import (
	"fmt"
	"slices"
	"strings"
)

// Say that b is cut off, of the voters a and b, and that a vouches for a new b at another address. If a then loses its
// disk, the old b vouches for it, and they go on without what a and the new b have committed. The same holds for any even
// number: the witnesses of two starts may have only one voter in common, and that may be the one which has forgotten.
//
// So a survey of an even number that has a voter at an unexpected address needs all of them. A claim is then on more
// disks than can be lost. Two have no disk to spare, so they need the operator's word that the old process has stopped.
// A stranger at the expected address is treated alike: see Lockset, and journal/even-votes.md.

// relocation is a voter that answers from another place than the expected one, where an earlier run may live on.
type relocation struct {
	Member
	// expected is the address of that place.
	expected string
	// missing names the voters whose answers would end the doubt. It is empty if only the operator can.
	missing []string
}

// doubtfulRelocation returns one that keeps this voter from being vouched for, by any membership that may be in force.
func (m *Machine) doubtfulRelocation() (_ relocation, found bool) {
	possible := append(m.unappliedAnywhere(), m.membership)
	for _, r := range possible {
		if r.Voters()%2 == 1 || !r.Votes(m.id) {
			continue
		}
		if r.Voters() > 2 && m.gather(r).Present() == r.Voters() {
			continue
		}
		moved, found := m.relocationIn(r, possible)
		if !found && m.fellowStranger(r) == nil && m.stranger(r) && !m.gather(r).unfounded() {
			moved, found = relocation{Member: m.config.Self, expected: m.config.Self.Addr}, true
		}
		if found {
			moved.missing = m.missingFrom(r)
			return moved, true
		}
	}
	return relocation{}, false
}

// relocationIn compares the addresses of a membership's voters that answer with those in the config and in the log.
func (m *Machine) relocationIn(r Membership, logged []Membership) (_ relocation, found bool) {
	present, lists := []Member{m.config.Self}, append(slices.Clip(logged), m.expected)
	for _, p := range m.witnesses(r) {
		present = append(present, p.Member)
		// This voter may have had its membership from one that passes on no address.
		if told := p.said.Membership; told.Index >= m.membership.Index && m.believes(p) {
			lists = append(lists, told)
		}
	}
	for _, voter := range present {
		for _, list := range lists {
			if s, _ := list.Find(voter.ID()); s.Addr != "" && s.Addr != voter.Addr && !m.note.Binding.HasLeft(s.Addr) {
				return relocation{Member: voter, expected: s.Addr}, true
			}
		}
	}
	return relocation{}, false
}

// advice says why the voter waits, and what ends that.
func (r relocation) advice() string {
	remedy := "Make"
	if len(r.missing) > 0 {
		remedy = "Start or reconnect " + strings.Join(r.missing, ", ") + ". If you cannot, make"
	}
	if r.expected == r.Addr {
		return fmt.Sprintf("waits because it has been rebooted or moved, or another process has started under its name, so one besides this at %s could still be counted. "+
			"%s sure that no other runs under its name, or ever will, and run `pemba voter override`", r.Addr, remedy)
	}
	return fmt.Sprintf("waits because %s is at %s, and the log or the config file has it at %s, where a process could still be counted. "+
		"%s sure that none runs there or ever will, give every voter the present config file, and run `pemba voter override`",
		r.Name, r.Addr, r.expected, remedy)
}
