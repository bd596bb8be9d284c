package sequence

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// State is what the log's batches add up to, apart from the window and the keys. Horizon, Trimmed and OldestKey are at most Revision.
type State struct {
	change.Checkpoint
	Horizon tuple.Revision
	Trimmed tuple.Revision
	// BrokenAt is the time of the last break, or zero. Revisions from before it may have been used again.
	BrokenAt tuple.Time
	// Uptime is how long the log has had a leader since its first idempotency key, by the leaders' monotonic clocks.
	Uptime time.Duration
	// FormatRevision is that of the last placement that raised the format, or zero.
	FormatRevision tuple.Revision
	// Epoch is the last of the Checkpoint's epochs.
	Epoch token.EpochID
	// OldestKey is the revision of the oldest key that is remembered, or zero. It may differ a little between voters.
	OldestKey tuple.Revision
}

// RebuiltFrom returns the newest revision from which applying the log again yields the window and the keys.
func (s *State) RebuiltFrom() tuple.Revision {
	if s.OldestKey != 0 {
		return min(s.Horizon, s.OldestKey-1)
	}
	return s.Horizon
}

// advance applies a record, and reports whether it changed only the revision and the time.
func (s *State) advance(r *change.Record) (plain bool) {
	s.Revision, s.Time = r.Revision, r.Time
	switch r.Kind {
	case change.Genesis:
		s.Cluster = *r.Cluster
	case change.Schema:
		s.SchemaRevision, s.SchemaText = r.Revision, strings.Clone(r.Text)
	case change.Placement:
		if r.Format() > max(s.Format(), format.Level1) {
			s.FormatRevision = r.Revision
		}
		s.PlacementRevision, s.Placement = r.Revision, r.Data
		s.Epoch = s.Epochs().Last().ID
	default:
		if len(r.Terms) == 0 {
			return true
		}
		s.Terms = s.Terms.Then(r.Terms...)
	}
	return false
}

// Each record takes recordBytes of the log beyond its own, for its id and its key.
const recordBytes = 44

// Machine applies committed batches on every voter.
//
// Its window and keys are not stored. They are rebuilt by applying the log again from a state at or below
// RebuiltFrom, so the log is never cut above that, and a Raft snapshot is only a State.
type Machine struct {
	State
	window window
	ages   ages
	// stoodThrough is the last revision at which the log's time was seen to stand still, or zero.
	// isStill says that the last two batches with records bore one time.
	stoodThrough tuple.Revision
	isStill      bool
	keys         keys
	// fewerSpans is for the resolver of a sequencer that continues from the machine.
	fewerSpans int
}

// NewMachine returns a machine that continues from a state.
func NewMachine(from State) *Machine {
	m := &Machine{State: from}
	m.window.turn(&m.Checkpoint)
	if from.Revision > 0 {
		m.ages.add(mark{first: from.Revision, time: from.Time})
	}
	return m
}

// noteStandstill takes three batches of one time for a standstill. Two may only have been made at once.
func (m *Machine) noteStandstill(b *Batch) {
	if len(b.IDs) == 0 {
		return
	}
	if b.Time == m.Time && m.isStill {
		m.stoodThrough = b.Last()
	}
	m.isStill = b.Time == m.Time
}

// Apply applies the next batch. It reports whether the window turned, which makes the state after the batch
// a good one to start from later.
func (m *Machine) Apply(b *Batch) (turned bool, err error) {
	if b.After != m.Revision {
		return false, fmt.Errorf("the log is broken: revision %d is followed by %d", m.Revision, b.After+1)
	}
	if !b.Plain {
		records, err := change.DecodeRecords(b.Records)
		if err != nil {
			return false, err
		}
		for i := range records {
			m.advance(&records[i])
		}
	}
	m.noteStandstill(b)
	m.Revision, m.Time = b.Last(), b.Time
	if b.Break {
		m.BrokenAt = b.Time
	}
	m.window.add(b)
	m.Horizon, m.Trimmed = b.Horizon, b.Trimmed
	m.window.forget(m.Horizon)
	if len(b.IDs) > 0 {
		m.ages.add(markAfter(b.After, b.Time, 0))
	}
	m.ages.forget(m.Horizon)
	m.Uptime = b.Uptime
	for some := range slices.Chunk(b.Keys, keysAtOnce) {
		m.keys.warm(some)
		for _, keyed := range some {
			m.keys.add(keyed, m.Uptime)
		}
	}
	m.OldestKey = m.keys.expire(&m.State)
	return m.window.turn(&m.Checkpoint), nil
}

// Fit bounds the memory for finding conflicts. With less, a slow conditional write is tried again sooner.
func (m *Machine) Fit(conflictBytes int) {
	m.fewerSpans = min(max(conflictBytes/spanBytes, 2), maxSpans)
}
