package store

import (
	"context"
	"math"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Debt is what merges have yet to do. It slows writers, and never readers. As the delta outgrows its budget:
//
//	at 1      shards are merged, with up to an eighth of a busy node's cores
//	from 1.1  merges take all the cores that checks leave
//	from 1.25 the node asks the log for fewer writes: half as many for each further sixteenth
//	at 1.75   merges have half of the cores. It comes to that only on a node that is much slower than the others
//	at 3      the node stops following the log, until it has merged some. Here slots that wait to be mended count too
//
// A small budget is less than one large write, so a node stops no sooner than it has also taken those that were on their way.
const (
	neededDebt, slowingDebt, overdueDebt, stoppingDebt = 1, 1.25, 1.75, 3
	halvingDebt                                        = 1.0 / 16
	// hurryingDebt counts from where shards are merged.
	hurryingDebt = 0.1
	// leastBytesPerMergeRow makes the least budget 8 MiB, below which shards would be merged for a few rows each.
	leastBytesPerMergeRow = 8 << 20 / DefaultMergeRows
	// underWayBytesPerMergeRow leaves room for the largest proposal, which adds more than the log's windows of heavy writes.
	underWayBytesPerMergeRow = change.MaxProposalBytes / DefaultMergeRows

	// writeBytesPerCore is the weight of the writes that one core follows and merges in a second. An ordinary write weighs
	// about 650 bytes. One goroutine follows the log, so more than mostWriteCores add nothing.
	writeBytesPerCore, mostWriteCores = 96 << 20, 2.5

	// While the node is busy, it stages and commits importsAtOnce at most, and none above importDepth layers.
	importsAtOnce = 4
	importDepth   = 12

	// debtPause is how often one who waits for merges looks again.
	debtPause = 10 * time.Millisecond
)

// debt returns the size of the delta that merges could take, as a multiple of its budget.
func (s *Store) debt(v *Layers) float64 { return s.debtOf(v, v.mergeable()) }

func (s *Store) debtOf(v *Layers, slots ident.SlotSet) float64 {
	all := v.rows.Size(allSlots)
	part := all
	if !v.rows.Occupied().Minus(slots).Empty() {
		part = v.rows.Size(slots)
	}
	return float64(v.editBytes()+all.MemoryBytes) * float64(part.Rows) / float64(max(all.Rows, 1)) / float64(s.DeltaBudget())
}

// DeltaBudget returns the size past which the delta is merged.
func (s *Store) DeltaBudget() int {
	return max(s.deltaBytes, min(s.mergeRowsAtLeast, math.MaxInt32)*leastBytesPerMergeRow)
}

// crowdingDebt is neededDebt, less what the delta has lent. Writers are slowed no sooner for that.
func (s *Store) crowdingDebt() float64 {
	return neededDebt - float64(s.borrowedDeltaBytes())/float64(s.DeltaBudget())
}

// NeedsMending reports whether slots that lack an import, and so cannot be merged, have filled the delta's budget.
func (s *Store) NeedsMending() bool {
	v := s.layers.Load()
	return !v.missedImport.Empty() && s.debtOf(v, v.missedImport) > neededDebt
}

// WriteLimit returns the weight of the writes that the node can take each second, or zero if it sets no limit.
func (s *Store) WriteLimit() int {
	excess := min(s.debt(s.layers.Load()), overdueDebt) - slowingDebt
	cores := min(s.governor.Cores(pace.Writes), mostWriteCores)
	if excess <= 0 && cores == mostWriteCores {
		return 0
	}
	return int(cores * writeBytesPerCore * math.Exp2(-max(excess, 0)/halvingDebt))
}

// AwaitRoom waits until the delta has room for more records. It looks at every slot, so call it once in some thousands of plain updates.
func (s *Store) AwaitRoom(ctx context.Context) error {
	underWayBytes := min(s.mergeRowsAtLeast, DefaultMergeRows) * underWayBytesPerMergeRow
	most := max(stoppingDebt, overdueDebt+float64(underWayBytes)/float64(s.DeltaBudget()))
	for v := s.layers.Load(); s.debtOf(v, v.mergeable().Union(v.missedImport)) > most; v = s.layers.Load() {
		if !pause.For(ctx, debtPause) {
			return ctx.Err()
		}
	}
	return nil
}

// AdmitImport waits, while the node is busy, until merges have caught up with earlier imports. The import must then call done.
func (s *Store) AdmitImport(ctx context.Context) (done func(), _ error) {
	if !s.governor.Busy() {
		return func() {}, nil
	}
	if err := s.importing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	for s.governor.Busy() && s.layers.Load().mergeableDepth() > importDepth {
		if !pause.For(ctx, debtPause) {
			s.importing.Release(1)
			return nil, ctx.Err()
		}
	}
	return func() { s.importing.Release(1) }, nil
}

func (v *Layers) mergeableDepth() (depth int) {
	for slot := range v.mergeable().All() {
		depth = max(depth, len(v.stacks[slot].layers))
	}
	return depth
}
