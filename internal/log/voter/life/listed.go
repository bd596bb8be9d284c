package life

import "slices"

// A survey heeds the config file, since that may tell of a change of members which the disk lacks. But the file is read
// only at the start, and the members may change many times before a lapse. So a run keeps a copy of the list in step with
// the changes that it applies. Where the file differs from the log, it may be ahead of that, and stays as it is.

// followChange keeps Machine.amended in step with the applied members.
func (m *Machine) followChange(before, after Membership) {
	if before.Index == 0 || before.Index == after.Index {
		return
	}
	changed := func(s MemberState) bool {
		was, _ := before.Find(s.ID())
		is, _ := after.Find(s.ID())
		listed, _ := m.amended.Find(s.ID())
		return was.Addr != is.Addr && listed.Addr == was.Addr
	}
	var members []Member
	for _, s := range m.amended.List {
		if !changed(s) {
			members = append(members, s.Member)
		}
	}
	for _, s := range after.List {
		if changed(s) {
			members = append(members, s.Member)
		}
	}
	m.amended = MembershipOf(members)
}

// listsFewerThan reports whether the config has only some of a membership's voters, and no other voter. The rest may have
// been removed since, and the survey would count them in place of the listed voter that knows it.
func (m *Machine) listsFewerThan(r Membership) bool {
	listed := m.expected.List
	return len(listed) < r.Voters() && !slices.ContainsFunc(listed, func(s MemberState) bool { return !r.Votes(s.ID()) })
}
