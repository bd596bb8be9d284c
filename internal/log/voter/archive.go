package voter

import (
	"context"
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// The archive is the entries that stay on a voter's disk after the log has been cut past them. It is the audit trail,
// and costs a write nothing. Raft and the nodes do not see it, so whoever is that far behind is refilled as usual.
// A voter that is refilled has none from before then, and copies that part from another. See trail.go.

const (
	// archiveShare is the part of the space open to the log, its own and what is free, that the archive may take.
	archiveShare = 10
	// archiveInterval is how often the archive's start is moved. The space is freed with the log's next mark.
	archiveInterval = time.Minute
)

func (v *Voter) ageArchive() {
	for pause.For(v.running, archiveInterval) {
		_, state, index, _ := v.tail.read(math.MaxUint64, 0)
		room, oldest := v.archiveBytes(), state.Time-tuple.Time(v.config.History.Microseconds())
		v.archiveFrom.Store(v.search(index, func(i uint64, r run) bool {
			size, _ := v.log.SizeFrom(i) // If the log has failed, nothing is cut any more.
			return r.time >= oldest && size <= room
		}))
	}
}

// archiveBytes has no limit on a disk that cannot be measured.
func (v *Voter) archiveBytes() uint64 {
	disk, err := v.config.FS.GetDiskUsage(v.config.Dir)
	own, ownErr := v.log.SizeFrom(0)
	if err != nil || ownErr != nil {
		return math.MaxUint64
	}
	return (own + disk.AvailBytes) / archiveShare
}

// ReadArchive is Read, for any record that is still on this voter's disk.
func (v *Voter) ReadArchive(ctx context.Context, after tuple.Revision, maxBytes int) ([]byte, tuple.Revision, error) {
	records, last, err := v.read(ctx, after, maxBytes, true)
	if errors.Is(err, change.ErrTrimmed) {
		return v.readCopied(after, maxBytes)
	}
	return records, last, err
}

// ArchivedKeys returns the idempotency keys of the records after one revision and through another, in order.
// The part of the trail that was copied from another voter has none, and gives change.ErrTrimmed.
func (v *Voter) ArchivedKeys(after, through tuple.Revision) (keys []sequence.Keyed, _ error) {
	_, state, index, _ := v.tail.read(math.MaxUint64, 0)
	if state.Revision < through {
		return nil, fault.Unavailable("the voter has not reached revision %d", through)
	}
	reached := after
	err := v.scanBatches(v.search(index, func(_ uint64, r run) bool { return r.last > after }), index, func(b *sequence.Batch) bool {
		if b.After > reached {
			return false
		}
		for _, keyed := range b.Keys {
			if keyed.Revision > after && keyed.Revision <= through {
				keys = append(keys, keyed)
			}
		}
		reached = b.Last()
		return reached < through
	})
	diskIsSound := err == nil || errors.Is(err, raft.ErrCompacted)
	if reached < through && diskIsSound {
		return nil, change.ErrTrimmed
	}
	return keys, err
}

// Since returns a revision after which ReadArchive has every record, and whether those include all from a time on.
func (v *Voter) Since(t tuple.Time) (after tuple.Revision, whole bool, err error) {
	if status := v.status.Load(); status.Recovering {
		return 0, false, fault.Unavailable("%s", status.Problem)
	}
	_, state, index, _ := v.tail.read(math.MaxUint64, 0)
	if state.Time < t {
		return state.Revision, true, nil
	}
	first := v.search(index, func(uint64, run) bool { return true })
	start := v.search(index, func(_ uint64, r run) bool { return r.time >= t })
	after = state.Revision
	err = v.scanRuns(start, index, func(r run) bool {
		after = r.after
		return false
	})
	if err != nil {
		return 0, false, errors.Join(fault.Unavailable("the voter's log is being cut or refilled"), err)
	}
	if start > first || after == 0 {
		return after, true, nil
	}
	return v.sinceCopied(t, after)
}
