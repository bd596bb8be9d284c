package voter

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// tail is what the core shows to readers.
type tail struct {
	// mu guards every field but resets.
	mu    sync.Mutex
	state sequence.State
	// index is a committed Raft entry at which the log had reached state.
	index uint64
	// runs ends at state.Revision, with the records of newest.
	runs   []run
	bytes  int
	newest *sequence.Batch
	// released is set while the last batch is a sitting leader's. A leader's first may rename the history, and the records
	// that it inherited must not reach a node under the old name: the node may hold others with the same revisions.
	released bool
	// resets counts the times that the log has been opened or replaced.
	resets atomic.Uint64
	// grown is closed, and replaced, when state changes.
	grown chan struct{}
}

// run holds the encoded records above after, through last.
type run struct {
	after, last tuple.Revision
	// time is that of the last.
	time    tuple.Time
	records []byte
}

func runOf(b *sequence.Batch) run {
	return run{after: b.After, last: b.Last(), time: b.Time, records: b.Records}
}

func (r run) footprint() int { return len(r.records) + 256 }

// extend adds as many of next's records as follow r and fit in maxBytes, but at least one if r is empty.
// It reports whether all of them did.
func (r *run) extend(next run, maxBytes int) bool {
	if next.last <= r.last {
		return true
	}
	rest := change.SkipRecords(next.records, int(r.last-next.after))
	if len(r.records) == 0 && len(rest) <= maxBytes {
		r.records, r.last = slices.Clip(rest), next.last
		return true
	}
	if len(r.records)+len(rest) <= maxBytes {
		r.records, r.last = append(r.records, rest...), next.last
		return true
	}
	for len(rest) > 0 {
		size := len(rest) - len(change.SkipRecords(rest, 1))
		if len(r.records) > 0 && len(r.records)+size > maxBytes {
			break
		}
		r.records, r.last, rest = append(r.records, rest[:size]...), r.last+1, rest[size:]
	}
	return false
}

func (t *tail) reset(state sequence.State, index uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runs, t.bytes = nil, 0
	t.show(state, index)
	t.resets.Add(1)
}

// append keeps up to maxBytes of the newest records.
func (t *tail) append(b *sequence.Batch, state sequence.State, index uint64, maxBytes int, release bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.released, t.newest = release, b
	t.runs = append(t.runs, runOf(b))
	t.bytes += runOf(b).footprint()
	for t.bytes > maxBytes && len(t.runs) > 1 {
		t.bytes -= t.runs[0].footprint()
		t.runs[0], t.runs = run{}, t.runs[1:]
	}
	t.show(state, index)
}

func (t *tail) show(state sequence.State, index uint64) {
	if t.grown != nil {
		close(t.grown)
	}
	t.state, t.index, t.grown = state, index, make(chan struct{})
}

// read returns the records after a revision if memory holds them, and how things stood. While they are withheld,
// the log seems to end at that revision.
func (t *tail) read(after tuple.Revision, maxBytes int) (found run, state sequence.State, index uint64, grown <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found, state = run{after: after, last: after}, t.state
	if !t.released {
		state.Revision = min(state.Revision, after)
		return found, state, t.index, t.grown
	}
	if len(t.runs) > 0 && t.runs[0].after <= after {
		for _, r := range t.runs[sort.Search(len(t.runs), func(i int) bool { return t.runs[i].last > after }):] {
			if !found.extend(r, maxBytes) {
				break
			}
		}
	}
	return found, state, t.index, t.grown
}

// Checkpoint returns the state at the last revision that this voter knows to be committed. That is zero
// before the first record.
func (v *Voter) Checkpoint() change.Checkpoint {
	v.tail.mu.Lock()
	defer v.tail.mu.Unlock()
	return v.tail.state.Checkpoint
}

// Read returns the encoded records that follow a revision, and the revision of the last. They take at most
// maxBytes, unless there is only one. It waits until there is one, and returns change.ErrTrimmed if it is gone.
func (v *Voter) Read(ctx context.Context, after tuple.Revision, maxBytes int) ([]byte, tuple.Revision, error) {
	records, last, err := v.read(ctx, after, maxBytes, false)
	// A node that is too old stops at the record that raises the format, and says why, unless it cannot decode the whole run.
	if raised := v.formatRevision(); after < raised && raised < last {
		return records[:len(records)-len(change.SkipRecords(records, int(raised-after)))], raised, err
	}
	return records, last, err
}

// Packed returns records that Read has just returned as a block of S2, if the log holds them so, or else nil.
func (v *Voter) Packed(records []byte) []byte {
	v.tail.mu.Lock()
	defer v.tail.mu.Unlock()
	if b := v.tail.newest; b != nil && len(b.Records) == len(records) && &b.Records[0] == &records[0] {
		return b.Packed
	}
	return nil
}

func (v *Voter) formatRevision() tuple.Revision {
	v.tail.mu.Lock()
	defer v.tail.mu.Unlock()
	return v.tail.state.FormatRevision
}

func (v *Voter) read(ctx context.Context, after tuple.Revision, maxBytes int, evenIfTrimmed bool) ([]byte, tuple.Revision, error) {
	for {
		if status := v.status.Load(); status.Recovering {
			return nil, 0, fault.Unavailable("%s", status.Problem)
		}
		found, state, index, grown := v.tail.read(after, maxBytes)
		switch {
		case after < state.Trimmed && !evenIfTrimmed:
			return nil, 0, change.ErrTrimmed
		case found.last > after:
			return found.records, found.last, nil
		case after < state.Revision:
			return v.readDisk(after, index, maxBytes)
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-v.running.Done():
			return nil, 0, errStopped
		}
	}
}

// readDisk finds the records after a revision among the entries through lastIndex, which holds a later one.
func (v *Voter) readDisk(after tuple.Revision, lastIndex uint64, maxBytes int) ([]byte, tuple.Revision, error) {
	start := v.search(lastIndex, func(_ uint64, r run) bool { return r.last > after })
	found := run{after: after, last: after}
	err := v.scanRuns(start, lastIndex, func(r run) bool { return r.after <= found.last && found.extend(r, maxBytes) })
	switch {
	case found.last > after:
		return found.records, found.last, nil
	case v.log.Err() != nil:
		return nil, 0, errStopped
	case err == nil || errors.Is(err, raft.ErrCompacted):
		return nil, 0, change.ErrTrimmed
	default:
		return nil, 0, err
	}
}

// search returns the first index from which the next batch is late enough, or else lastIndex.
// An entry that cannot be read counts as early. If it is the one wanted, a scan from there fails too.
func (v *Voter) search(lastIndex uint64, late func(index uint64, next run) bool) uint64 {
	return uint64(sort.Search(int(lastIndex), func(i int) (reached bool) {
		_ = v.scanRuns(uint64(i), lastIndex, func(r run) bool {
			reached = late(uint64(i), r)
			return false
		})
		return reached
	}))
}

func (v *Voter) scanRuns(from, through uint64, visit func(run) bool) error {
	return v.scanBatches(from, through, func(b *sequence.Batch) bool { return visit(runOf(b)) })
}

func (v *Voter) scanBatches(from, through uint64, visit func(*sequence.Batch) bool) error {
	var decodeErr error
	err := v.log.Scan(from, through+1, func(e *raftpb.Entry) bool {
		if !isBatch(e) {
			return true
		}
		var b *sequence.Batch
		b, decodeErr = sequence.DecodeBatch(e.GetData())
		return decodeErr == nil && visit(b)
	})
	return errors.Join(err, decodeErr)
}
