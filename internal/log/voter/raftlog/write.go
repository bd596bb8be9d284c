package raftlog

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// Write is one change to the log.
type Write struct {
	HardState *raftpb.HardState
	Mark      *Mark
	// Replace discards the whole log, which starts again at Mark.
	Replace bool
	// Entries replace those at and after their first index.
	Entries []*raftpb.Entry
	// Note, unless it is nil, replaces the caller's note. Replace does not discard that.
	Note []byte
	// Sync asks that the write, and all before it, be durable when Commit returns.
	Sync bool

	cutFrom, cutAt, keepFrom uint64
}

// Age returns the write that frees the entries before keepFrom which earlier cuts have left. There may be none.
func (l *Log) Age(keepFrom uint64) Write { return Write{keepFrom: min(keepFrom, l.first().Index+1)} }

// Commit makes writes atomically. Only one goroutine at a time may call it. After an error the log is unusable.
func (d *rows) Commit(writes ...Write) error {
	if err := d.Err(); err != nil {
		return err
	}
	b, options := d.db.NewBatch(), pebble.NoSync
	for _, w := range writes {
		if w.Sync {
			options = pebble.Sync
		}
		if err := d.stage(b, w); err != nil {
			return d.Check(err)
		}
	}
	d.upkeep.Committing(b.Len())
	// Pebble is not told that a write has failed, and the watermark must not move past one.
	commit := func() error { return d.Check(b.Commit(options)) }
	return d.Check(errors.Join(d.promise(writes, commit), b.Close()))
}

func (d *rows) stage(b *pebble.Batch, w Write) error {
	var errs []error
	drop := func(kind byte, from, to uint64) {
		errs = append(errs, b.DeleteRange(key(kind, from), key(kind, to), nil))
	}
	if w.Replace {
		drop(entryKey, 0, math.MaxUint64)
		drop(markKey, 0, math.MaxUint64)
		d.firstEntry, d.writtenIndex = 0, w.Mark.Index
	}
	// Each cut starts where the last ended, since Pebble's memory grows as the square of deletions that overlap.
	if w.keepFrom > d.firstEntry {
		drop(entryKey, d.firstEntry, w.keepFrom)
		d.firstEntry = w.keepFrom
	}
	if w.cutAt > 0 {
		drop(markKey, w.cutFrom, w.cutAt)
	}
	if w.Note != nil {
		errs = append(errs, put(b, noteKey, 0, w.Note))
	}
	if m := w.Mark; m != nil {
		errs = append(errs, put(b, markKey, m.Index, m.State, m.Term, m.Revision))
	}
	for _, e := range w.Entries {
		if e.GetIndex() <= d.writtenIndex {
			drop(entryKey, e.GetIndex(), math.MaxUint64)
		}
		d.writtenIndex = e.GetIndex()
		errs = append(errs, put(b, entryKey, e.GetIndex(), e.GetData(), e.GetTerm(), uint64(e.GetType())))
	}
	if h := w.HardState; h != nil {
		errs = append(errs, put(b, hardStateKey, 0, nil, h.GetTerm(), h.GetVote(), h.GetCommit()))
	}
	return errors.Join(errs...)
}
