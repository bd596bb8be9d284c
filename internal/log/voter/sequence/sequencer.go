package sequence

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Sequencer fills batches for one term's leader. It runs ahead of the machine by the batches in flight,
// and is thrown away with them when the term ends. Every batch that it returns must be appended, in order.
type Sequencer struct {
	machine  *Machine
	state    State
	resolver resolver
	reserved reservations
	leases   leases
	// schemaChanged is the last revision that may have changed the schema. One that repeats its text spoils nothing.
	schemaChanged tuple.Revision
	// overflow holds the proposals for which the last batch had no room.
	overflow []waiting
	// newerIDs holds the ids of the records after olderThrough, and olderIDs those of any before that the machine has not applied.
	olderIDs, newerIDs idIndex
	olderThrough       tuple.Revision
	// unappliedKeys holds the idempotency keys that the machine has not applied. keyOrder lists them.
	unappliedKeys map[change.IdempotencyKey]Keyed
	keyOrder      []Keyed
	batch         Batch
	// now is the time of the batch's records.
	now  tuple.Time
	ages ages
	// led is the time from the first batch to the last, once one has been begun.
	led   time.Duration
	begun bool
	// timeInDoubt is set while that may be far from the true time.
	timeInDoubt bool
	// doubtedFrom is the first revision that this leader has made in its latest doubt, or the first
	// after a standstill under an earlier leader, or zero.
	doubtedFrom tuple.Revision
	// latest is the records' change.Record.Latest.
	latest tuple.Time
	// owedEpoch, if set, is to begin with the next placement whose format allows it. It doubts so many records.
	owedEpoch token.EpochID
	forks     bool
	doubted   uint32
	// owedTerm, if set, is the number of a term that is to begin once the format allows it.
	owedTerm uint32
	// packing is the memory of batch.Packed.
	packing []byte
}

// NewSequencer returns a sequencer that continues from a machine that has applied the leader's whole log.
func NewSequencer(m *Machine) *Sequencer {
	return &Sequencer{
		machine: m, state: m.State, ages: slices.Clone(m.ages), resolver: resolver{floor: m.Revision, fewerSpans: m.fewerSpans},
		reserved: reservations{lapsed: map[uint64]*reservation{}}, schemaChanged: m.SchemaRevision,
		unappliedKeys: map[change.IdempotencyKey]Keyed{}, leases: newLeases(m.Revision),
	}
}

// Revision returns the last revision given out.
func (s *Sequencer) Revision() tuple.Revision { return s.state.Revision }

// DoubtTime says whether the time of the batches that follow may be wrong. They then commit nothing that depends on an expiry.
func (s *Sequencer) DoubtTime(inDoubt bool) {
	if inDoubt && !s.timeInDoubt {
		s.doubtedFrom = s.state.Revision + 1
	}
	s.timeInDoubt = inDoubt
}

// TakeOver comes before the first batch of a leader that may follow another, with that batch's time.
// Only the last leader knew for how long the log's time stood still, so a limit from then is not trusted.
func (s *Sequencer) TakeOver(now tuple.Time) {
	stoodThrough := s.machine.stoodThrough
	if elapsedTime(now, s.state.Time) > maxDrift {
		stoodThrough = s.state.Revision
	}
	if stoodThrough != 0 {
		s.doubtedFrom = max(s.doubtedFrom, stoodThrough+1)
	}
}

// BoundTime gives the records of the batches that follow their Latest, if the format allows it.
func (s *Sequencer) BoundTime(latest tuple.Time) { s.latest = latest }

// Begin starts a batch whose records bear the given time, unless the log's time is already later.
// Elapsed is how long ago this sequencer began the batch before, by a monotonic clock.
func (s *Sequencer) Begin(now tuple.Time, elapsed time.Duration) {
	s.now = max(s.state.Time, now)
	if s.state.Uptime != 0 {
		s.state.Uptime += elapsed
	}
	if s.timeInDoubt && !s.begun { // Nothing says for how long the log has been without a leader.
		s.ages = nil
	}
	s.begun, s.led = true, s.led+elapsed
	s.state.Horizon = max(s.state.Horizon, s.machine.window.horizon(s.now), s.ages.horizon(markAfter(s.state.Revision, s.now, s.led)))
	s.resolver.forget(s.state.Horizon)
	if s.olderThrough <= s.machine.Revision {
		s.olderIDs, s.newerIDs, s.olderThrough = s.newerIDs, idIndex{}, s.state.Revision
	}
	s.forgetAppliedKeys()
	s.sweepLeases()
	s.batch = Batch{After: s.state.Revision, Plain: true, IDs: s.batch.IDs[:0], Keys: s.batch.Keys[:0], Records: s.batch.Records[:0]}
	s.beginOwedTerm()
	overflow := s.overflow
	s.overflow = nil
	for _, p := range overflow {
		s.resolve(p)
	}
	s.age(elapsed)
}

func (s *Sequencer) forgetAppliedKeys() {
	applied := 0
	for ; applied < len(s.keyOrder) && s.keyOrder[applied].Revision <= s.machine.Revision; applied++ {
		delete(s.unappliedKeys, s.keyOrder[applied].Key)
	}
	s.keyOrder = slices.Delete(s.keyOrder, 0, applied)
}

// Finish returns the batch, encoded.
func (s *Sequencer) Finish() []byte {
	if s.state.Horizon > s.state.Revision {
		s.Tick()
	}
	if s.state.Revision > s.batch.After {
		s.ages.add(markAfter(s.batch.After, s.now, s.led))
	}
	s.batch.Time, s.batch.Horizon, s.batch.Trimmed, s.batch.Uptime = s.state.Time, s.state.Horizon, s.state.Trimmed, s.state.Uptime
	s.batch.Format = s.state.Format()
	s.packing = s.batch.pack(s.packing)
	return s.batch.Encode()
}

// Genesis adds the first record.
func (s *Sequencer) Genesis(cluster ident.Cluster) {
	s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Genesis, Cluster: &cluster}}))
}

// Break marks the batch as the first after a possible loss of committed records.
func (s *Sequencer) Break() { s.batch.Break = true }

// Tick adds a record that only carries the time.
func (s *Sequencer) Tick() { s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Tick}})) }

// Propose adds a proposal's record, or a verdict on it: now, when the reservation that holds it back ends,
// or in the next batch that has room. The caller may then reuse the memory of both the Prepared and the decoded proposal.
func (s *Sequencer) Propose(p *Prepared) {
	s.resolve(waiting{Prepared: p, rank: s.reserved.rankOf(p), borrowed: true})
}

// fits reports whether the batch has room for a proposal. An entry must travel in one frame, however many
// reservations end at once.
func (s *Sequencer) fits(p *Prepared) bool {
	size := len(s.batch.Records) + recordBytes*(len(s.batch.IDs)+len(s.batch.Verdicts))
	return size == 0 || size+p.SizeBytes <= change.MaxProposalBytes
}

func (s *Sequencer) resolve(p waiting) {
	if !s.fits(p.Prepared) {
		s.overflow = append(s.overflow, p.kept())
		return
	}
	if s.state.Time < p.Until && p.Until <= s.now {
		s.Tick() // It would expire by its own record's time. The log must get there, for the rejection to last.
	}
	if s.timeInDoubt && p.DependsOnExpiry() {
		s.outdate(p.ReadAt)
	}
	if p.IsRenewal() {
		s.renew(p.Renews, p.Lease)
	}
	verdict := Verdict{ID: p.ID}
	switch first, same, repeated := s.committed(p.Proposal); {
	case repeated && !same:
		verdict.Refusal = change.ErrKeyReused
	case repeated:
		verdict.Receipt = first
	case p.ReadAt < s.state.Horizon:
		verdict.Refusal = change.ErrTooOld
	case p.IsInquiry() || s.conflicts(p.Prepared):
		verdict.Refusal = change.ErrConflict
	case s.mayHavePassed(p.ReadAt, p.Until): // No copy has been committed, and the horizon stops later ones.
		verdict.Refusal, s.state.Horizon = change.ErrConflict, p.ReadAt+1
	case s.hasLapsed(p.Proposal):
		verdict.Refusal = change.ErrConflict
		s.noteLapsed(p.Proposal)
	case p.Keyed() && s.machine.keys.count+len(s.keyOrder) >= maxKeys:
		verdict.Refusal = change.ErrKeysFull
	default:
		s.admit(p)
		return
	}
	s.batch.Verdicts = append(s.batch.Verdicts, verdict)
	switch {
	case p.Ticket == importTicket:
	case verdict.Refusal == change.ErrConflict:
		s.reserve(p.Prepared)
	default:
		s.release(p.Ticket)
	}
}

// mayHavePassed reports whether a limit may have passed though the log's time has not reached it.
// That time may have stood still since the snapshot at which the limit was set, or have come into
// doubt, as it does when the leader's machine was paused with its clocks.
func (s *Sequencer) mayHavePassed(setAt tuple.Revision, limit tuple.Time) bool {
	if limit == 0 || limit == change.Forever {
		return false
	}
	steady := s.ages.steadyTime(setAt, mark{time: s.now, led: s.led})
	return setAt < s.doubtedFrom || (limit <= steady && elapsedTime(s.now, steady) > maxDrift)
}

// outdate makes every claim about a snapshot conflict, for good: a rejection must hold for a proposal's later copies too.
func (s *Sequencer) outdate(readAt tuple.Revision) {
	if readAt == s.state.Revision {
		s.Tick() // The next leader's floor must be above it as well.
	}
	s.resolver.forget(min(readAt+1, s.state.Revision))
}

// Trim lets the log be cut through a revision, unless the placement that made this safe has been replaced.
func (s *Sequencer) Trim(id change.RequestID, through, placement tuple.Revision) {
	verdict := Verdict{ID: id, Refusal: change.ErrConflict}
	if placement == s.state.PlacementRevision && through <= s.machine.Revision {
		s.state.Trimmed, verdict.Refusal = max(s.state.Trimmed, through), 0
	}
	s.batch.Verdicts = append(s.batch.Verdicts, verdict)
}

// committed finds the record of an earlier proposal with the same key or, if this one has none, the same id.
// It also reports whether that was the same request.
func (s *Sequencer) committed(p *change.Proposal) (first change.Receipt, same, found bool) {
	if !p.Keyed() {
		first.Revision, found = s.newerIDs.find(p.ID)
		if !found {
			first.Revision, found = s.olderIDs.find(p.ID)
		}
		if !found {
			first.Revision, found = s.machine.window.committedAt(p)
		}
		return first, true, found
	}
	if first, same, found = s.keyed(p.Idempotency); !found && p.OldKey != (change.IdempotencyKey{}) {
		return s.keyed(change.Idempotency{Key: p.OldKey, Digest: p.Digest})
	}
	return first, same, found
}

func (s *Sequencer) keyed(i change.Idempotency) (first change.Receipt, same, found bool) {
	if unapplied, ok := s.unappliedKeys[i.Key]; ok {
		return unapplied.Receipt, unapplied.Digest == i.Digest, true
	}
	return s.machine.keys.find(i)
}

func (s *Sequencer) conflicts(p *Prepared) bool {
	if p.Kind != change.Placement && p.Kind != change.Tick && max(s.schemaChanged, s.state.FormatRevision) > p.ReadAt {
		return true
	}
	if p.Kind == change.Placement && p.Format() < s.state.Format() {
		return true
	}
	if p.Kind == change.Placement && len(p.claims) > 0 && s.state.Trimmed > p.ReadAt { // It counts on the log for the rows since.
		return true
	}
	readsPlacement := p.Kind == change.Placement || p.Kind == change.Import
	if readsPlacement && s.state.PlacementRevision > p.ReadAt {
		return true
	}
	expired := p.Until != 0 && p.Until <= s.state.Time
	return p.ReadAt > s.state.Revision || expired || s.resolver.conflicts(p)
}

func (s *Sequencer) changesSchema(b *change.Body) bool {
	return b.Kind == change.Schema && change.MarkSchema(b.Text, s.state.Format()) != s.state.SchemaText
}

func (s *Sequencer) add(p *Prepared) { s.addWithTerms(p, nil) }

func (s *Sequencer) addWithTerms(p *Prepared, terms token.Terms) {
	if invariants.Enabled {
		invariants.Assert(!s.timeInDoubt || !p.DependsOnExpiry(), "a proposal that depends on an expiry is given a time that is in doubt")
	}
	r := change.Record{Revision: s.state.Revision + 1, Time: s.now, Terms: terms, Body: p.Body}
	if s.state.Format() >= format.Level5 {
		r.Latest = s.latest
	}
	if s.changesSchema(&r.Body) {
		s.schemaChanged = r.Revision
	}
	if r.Kind == change.Schema {
		r.Text = change.MarkSchema(r.Text, s.state.Format())
	}
	if r.Kind == change.Placement {
		s.markEpochs(&r)
	}
	s.batch.Plain = s.state.advance(&r) && s.batch.Plain
	s.resolver.add(r.Revision, p)
	s.newerIDs.add(p.ID, r.Revision)
	if p.Keyed() {
		keyed := Keyed{p.Idempotency, change.Receipt{Revision: r.Revision, Result: p.ResultAt(r.Time)}}
		s.unappliedKeys[p.Key], s.keyOrder, s.batch.Keys = keyed, append(s.keyOrder, keyed), append(s.batch.Keys, keyed)
		s.state.Uptime = max(s.state.Uptime, 1)
	}
	s.batch.Records = slices.Grow(s.batch.Records, p.SizeBytes)
	s.batch.IDs = append(s.batch.IDs, p.ID)
	s.batch.Records = change.AppendRecord(s.batch.Records, &r)
	if r.Kind == change.Placement {
		s.beginOwedTerm()
		s.layOutAgain()
	}
}
