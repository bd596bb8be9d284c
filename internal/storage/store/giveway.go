package store

import "quillhouse.example/pemba/internal/platform/pace"

// Governor returns what paces the node's work.
func (s *Store) Governor() *pace.Governor { return s.governor }

// pacer returns what a piece of the store's upkeep calls between its steps.
func (s *Store) pacer(level urgency) func() {
	if level == overdue {
		return s.governor.Pacer(pace.Owner{Class: pace.Urgent})
	}
	return s.governor.Pacer(pace.Owner{Class: pace.Upkeep})
}

// stepsPerLook is how often an unhurried merge looks whether it may stay so. That is some tens of milliseconds of its work.
const stepsPerLook = 2048

// pacer is pacer for a merge of bases. One that only the delta's size calls for takes its time, until more is waiting.
func (m *merger) pacer(level urgency, isRoutine bool) func() {
	usual, unhurried, steps := m.store.pacer(level), m.store.governor.Pacer(pace.Owner{Class: pace.Unhurried}), 0
	return func() {
		if isRoutine && steps%stepsPerLook == 0 {
			v := m.store.layers.Load()
			isRoutine = m.store.debt(v) < m.store.crowdingDebt()+hurryingDebt && v.mergeableDepth() <= 1 && !m.store.wasCramped()
		}
		if steps++; isRoutine {
			unhurried()
		} else {
			usual()
		}
	}
}

// ImportPacer is pacer for an import, which a client has asked for.
func (s *Store) ImportPacer() func() { return s.governor.Pacer(pace.Owner{Class: pace.Imports}) }

// Pacer returns what a piece of background work calls between its steps, to give way to checks.
func (s *Store) Pacer() func() { return s.pacer(needed) }
