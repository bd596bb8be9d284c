package store

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
)

// Governor returns what paces the node's work.
func (s *Store) Governor() *pace.Governor { return s.governor }

// pacer returns what a piece of the store's upkeep calls between its steps.
func (s *Store) pacer(level urgency) func() {
	if level == overdue {
		return s.Healer()
	}
	return s.Pacer()
}

// pacerOf is pacer for upkeep whose context says whether it heals.
func (s *Store) pacerOf(ctx context.Context) func() { return pace.Pacer(s.governor.Upkeep(ctx)) }

// classLifetime is how long work keeps its class, since choosing one looks at every slot or table.
const classLifetime = 50 * time.Millisecond

// pacer is pacer for the merges that have the turn. One that only the delta's size calls for takes its
// time, until more is waiting. Any heals once another has become overdue, or a copy of slots needs the turn.
func (m *merger) pacer(level urgency, isRoutine bool) func() {
	s, class, chosen := m.store, pace.Healing, time.Time{}
	choose := func() pace.Class {
		v := s.layers.Load()
		debt, depth := s.debt(v), v.mergeableDepth()
		isRoutine = isRoutine && debt < s.crowdingDebt()+hurryingDebt && depth <= 1 && !s.wasCramped()
		switch {
		case debt > overdueDebt || depth > maxDepth || (level == outdated && s.governor.Saturated()):
			return pace.Healing
		case isRoutine:
			return pace.Unhurried
		}
		return pace.Upkeep
	}
	return m.stopwatch.Load().Around(s.governor.ChangingPacer(func() pace.Class {
		if m.interrupters.Load() > 0 {
			return pace.Healing
		}
		if level < overdue && time.Since(chosen) >= classLifetime {
			class, chosen = choose(), time.Now()
		}
		return class
	}))
}

// pacerBeforeLists is for work on lists that no check misses. It heals while some that checks
// do miss are waiting for it to end.
func (r *residency) pacerBeforeLists() func() {
	class, chosen := pace.Upkeep, time.Time{}
	return r.store.governor.ChangingPacer(func() pace.Class {
		if time.Since(chosen) >= classLifetime {
			wanted, _ := r.store.layers.Load().chooseResident(r.listRoom(), int(r.reservedBytes.Load()), r.spared.Load())
			class, chosen = pace.Upkeep, time.Now()
			if slices.ContainsFunc(wanted, func(c candidate) bool { return c.isNeeded() && c.Resident() == nil }) {
				class = pace.Healing
			}
		}
		return class
	})
}

// ImportPacer is pacer for an import, which a client has asked for.
func (s *Store) ImportPacer() func() { return s.governor.Pacer(pace.Owner{Class: pace.Imports}) }

// Pacer returns what a piece of background work calls between its steps, to give way to checks.
func (s *Store) Pacer() func() { return s.governor.Pacer(pace.Owner{Class: pace.Upkeep}) }

// Healer is Pacer for work without which checks are dearer.
func (s *Store) Healer() func() { return s.governor.Pacer(pace.Owner{Class: pace.Healing}) }

// logPacer is Pacer for work that the log waits for.
func (s *Store) logPacer() func() { return s.governor.Pacer(pace.Owner{Class: pace.Urgent}) }
