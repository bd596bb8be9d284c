package sequence

import (
	"fmt"
	"strings"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// State is what the log's batches add up to, apart from the window. Horizon and Trimmed are at most Revision.
type State struct {
	change.Checkpoint
	Horizon tuple.Revision
	Trimmed tuple.Revision
	// BrokenAt is the time of the last break, or zero. Revisions from before it may have been used again.
	BrokenAt tuple.Time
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
		s.PlacementRevision, s.Placement = r.Revision, r.Data
	default:
		return true
	}
	return false
}

// Machine applies committed batches on every voter.
//
// Its window is not stored. It is rebuilt by applying the log again from a state at or below the horizon,
// so the log is never cut above the horizon, and a Raft snapshot is only a State.
type Machine struct {
	State
	window window
}

// NewMachine returns a machine that continues from a state.
func NewMachine(from State) *Machine {
	m := &Machine{State: from}
	m.window.turn(&m.Checkpoint)
	return m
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
	m.Revision, m.Time = b.Last(), b.Time
	if b.Break {
		m.BrokenAt = b.Time
	}
	m.window.add(b)
	m.Horizon, m.Trimmed = b.Horizon, b.Trimmed
	m.window.forget(m.Horizon)
	return m.window.turn(&m.Checkpoint), nil
}
