package sequence

import (
	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// Sequencer fills batches for one term's leader. It runs ahead of the machine by the batches in flight,
// and is thrown away with them when the term ends. Every batch that it returns must be appended, in order.
type Sequencer struct {
	machine *Machine
	state   State
	// ahead covers at least the records that the machine has not applied.
	ahead window
	batch Batch
	// now is the time of the batch's records.
	now tuple.Time
}

// NewSequencer returns a sequencer that continues from a machine that has applied the leader's whole log.
func NewSequencer(m *Machine) *Sequencer { return &Sequencer{machine: m, state: m.State} }

// Revision returns the last revision given out.
func (s *Sequencer) Revision() tuple.Revision { return s.state.Revision }

// Begin starts a batch whose records bear the given time, unless the log's time is already later.
func (s *Sequencer) Begin(now tuple.Time) {
	s.now = max(s.state.Time, now)
	s.state.Horizon = max(s.state.Horizon, s.machine.window.horizon(s.now))
	s.ahead.forget(s.machine.Revision)
	s.ahead.turn(&s.state.Checkpoint)
	s.batch = Batch{After: s.state.Revision, Records: s.batch.Records[:0]}
}

// Finish returns the batch, encoded.
func (s *Sequencer) Finish() []byte {
	s.batch.Horizon, s.batch.Trimmed = s.state.Horizon, s.state.Trimmed
	return s.batch.Encode()
}

// Genesis adds the first record.
func (s *Sequencer) Genesis(cluster ident.Cluster) {
	s.add(&change.Proposal{Body: change.Body{Kind: change.Genesis, Cluster: &cluster}})
}

// Tick adds a record that only carries the time.
func (s *Sequencer) Tick() { s.add(&change.Proposal{Body: change.Body{Kind: change.Tick}}) }

// Propose adds a proposal's record, or a verdict on it.
func (s *Sequencer) Propose(p *change.Proposal) {
	verdict := Verdict{ID: p.ID}
	switch revision, repeated := s.committedAt(p.ID); {
	case repeated:
		verdict.Revision = revision
	case p.ReadAt < s.state.Horizon:
		verdict.Outcome = TooOld
	case s.conflicts(p):
		verdict.Outcome = Conflict
	default:
		s.add(p)
		return
	}
	s.batch.Verdicts = append(s.batch.Verdicts, verdict)
}

// Trim lets the log be cut through a revision, unless the placement that made this safe has been replaced.
func (s *Sequencer) Trim(id change.RequestID, through, placement tuple.Revision) {
	verdict := Verdict{ID: id, Outcome: Conflict}
	if placement == s.state.PlacementRevision && through <= s.machine.Revision {
		s.state.Trimmed, verdict.Outcome = max(s.state.Trimmed, through), Done
	}
	s.batch.Verdicts = append(s.batch.Verdicts, verdict)
}

func (s *Sequencer) committedAt(id change.RequestID) (tuple.Revision, bool) {
	if revision, ok := s.machine.window.committedAt(id); ok {
		return revision, true
	}
	return s.ahead.committedAt(id)
}

func (s *Sequencer) conflicts(p *change.Proposal) bool {
	if p.Kind != change.Placement && s.state.SchemaRevision > p.ReadAt {
		return true
	}
	if (p.Kind == change.Placement || p.Kind == change.Import) && s.state.PlacementRevision > p.ReadAt {
		return true
	}
	if p.Until != 0 && p.Until <= s.state.Time {
		return true
	}
	q := inquiry{readAt: p.ReadAt, claims: claimsOf(p), creates: p.Creates}
	if len(q.claims) == 0 && len(q.creates) == 0 {
		return false
	}
	return s.machine.window.conflicts(&q, 0) || s.ahead.conflicts(&q, s.machine.Revision)
}

func (s *Sequencer) add(p *change.Proposal) {
	r := change.Record{Revision: s.state.Revision + 1, Time: s.now, Body: p.Body}
	s.state.advance(&r)
	s.ahead.add(p.ID, &r, p.Creates)
	s.batch.IDs = append(s.batch.IDs, p.ID)
	s.batch.Records = change.AppendRecord(s.batch.Records, &r)
	if p.Kind == change.Import {
		s.batch.Creates = append(s.batch.Creates, p.Creates)
	}
}
