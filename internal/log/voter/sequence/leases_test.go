package sequence

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const leaseLife = 2 * time.Second

// leasing is a log with a leased write on its way.
type leasing struct {
	*pipeline
	write   *change.Proposal
	isStill bool
}

func newLeasing(t *testing.T, isStill bool) leasing {
	l := leasing{pipeline: newPipeline(t), isStill: isStill}
	l.now = tuple.Time(time.Hour.Microseconds())
	l.accepts(0)
	l.write = &change.Proposal{ID: change.RequestID{15: 9}, ReadAt: 1, Lease: l.lease(), Body: change.Body{Kind: change.Write}}
	return l
}

func (l leasing) lease() change.Lease {
	return change.Lease{From: l.sequencer.Revision(), Until: l.now + tuple.Time(leaseLife.Microseconds())}
}

func (l leasing) passSeconds(count int) {
	for range count {
		if l.elapsed = time.Second; !l.isStill {
			l.now += tuple.Time(time.Second.Microseconds())
		}
		l.accepts(l.sequencer.Revision())
	}
	l.elapsed = 0
}

func (l leasing) renew(id change.RequestID) {
	renewal := change.Renewal(id, l.lease())
	renewal.ID = change.RequestID{14: 1}
	if b := l.propose(&renewal); len(b.IDs) > 0 {
		l.Error("a renewal has made a record")
	}
}

func TestALeasedWriteIsCommittedOnlyWhileALeaseOfItsOwnHolds(t *testing.T) {
	for _, isStill := range []bool{false, true} {
		for waited := range 12 {
			const renewedFor = 5
			l := newLeasing(t, isStill)
			for second := 1; second <= waited; second++ {
				l.passSeconds(1)
				l.renew(change.RequestID{15: 8})
				if second <= renewedFor {
					l.renew(l.write.ID)
				}
			}
			want := time.Duration(waited-renewedFor)*time.Second < leaseLife
			if accepted := len(l.propose(l.write).Verdicts) == 0; accepted != want {
				t.Errorf("with the time still: %v, a write that waited %d s is accepted: %v", isStill, waited, accepted)
			}
			if l.passSeconds(3); len(l.sequencer.leases.renewed) > 0 {
				t.Errorf("with the time still: %v, leases are kept after they have run out", isStill)
			}
		}
	}
}

// The node has made another attempt by then, so the write would be applied twice.
func TestNoRenewalRevivesAWriteThatWasRejected(t *testing.T) {
	l := newLeasing(t, false)
	l.passSeconds(3)
	if b := l.propose(l.write); len(b.Verdicts) != 1 || b.Verdicts[0].Refusal != change.ErrConflict {
		t.Fatalf("the verdicts are %+v", b.Verdicts)
	}
	for _, leader := range []string{"the same", "the next"} {
		if l.renew(l.write.ID); len(l.propose(l.write).Verdicts) == 0 {
			t.Errorf("%s leader has committed a copy", leader)
		}
		l.applyAllBut(0)
		l.sequencer = NewSequencer(l.machine)
	}
}

func TestALeaseThatRunsOutRejectsNoOtherWrite(t *testing.T) {
	l := newLeasing(t, false)
	l.passSeconds(3)
	other := *l.write
	other.ID, other.Lease = change.RequestID{15: 7}, l.lease()
	if l.propose(l.write); len(l.propose(&other).Verdicts) > 0 || !l.accepts(1) {
		t.Error("a write with the same snapshot is rejected")
	}
	if l.passSeconds(300); len(l.sequencer.leases.lapsed) > 0 {
		t.Error("the rejection is remembered after its snapshot has become too old")
	}
}

func TestNoLeaderRevivesAWriteThatWasRejectedAtTheNewestRevision(t *testing.T) {
	l := newLeasing(t, false)
	l.write.ReadAt, l.write.Lease.Until = l.sequencer.Revision(), 1
	l.propose(l.write)
	l.applyAllBut(0)
	l.sequencer = NewSequencer(l.machine)
	if l.renew(l.write.ID); len(l.propose(l.write).Verdicts) == 0 {
		t.Error("the next leader has committed a copy")
	}
}

func TestARenewalIsTakenWhereverItsRevocationIs(t *testing.T) {
	if renewal := change.Renewal(change.RequestID{1}, change.Lease{From: 1, Until: 1}); renewal.Need() != change.Revoking {
		t.Errorf("its need is %d", renewal.Need())
	}
}

// A node that has sent two copies believes only a conflict.
func TestAWriteWhoseLimitMayHavePassedIsRejectedForCertain(t *testing.T) {
	l := newLeasing(t, true)
	l.write.Until, l.write.Lease = l.write.Lease.Until, change.Lease{}
	l.passSeconds(3)
	if b := l.propose(l.write); len(b.Verdicts) != 1 || b.Verdicts[0].Refusal != change.ErrConflict {
		t.Errorf("the verdicts are %+v", b.Verdicts)
	}
	l.applyAllBut(0)
	if l.sequencer = NewSequencer(l.machine); len(l.propose(l.write).Verdicts) == 0 {
		t.Error("the next leader has committed a copy")
	}
}
