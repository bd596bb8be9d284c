package raftlog

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Each flush retires one journal, of the five or so that are kept for reuse. Pebble removes files in the background.
const purgeRounds, purgePause = 20, time.Second

// Purge removes the files that may still have the bytes of dropped entries. It returns an index below which no file has any,
// or zero if it has not managed that, or a corrupt log has been set aside.
func (d *rows) Purge(ctx context.Context) (uint64, error) {
	first, err := d.firstOnDisk()
	if err != nil || first == math.MaxUint64 {
		return 0, err
	}
	doomed, stop, err := disk.RenewJournals(d.fs, d.dir)
	defer stop()
	for round := 0; err == nil && round < purgeRounds && pause.For(ctx, purgePause); round++ {
		var tables []string
		tables, err = d.compactBelow(ctx, first)
		doomed = slices.DeleteFunc(append(doomed, tables...), d.isGone)
		if err == nil && len(tables)+len(doomed) == 0 && round > 0 {
			if d.isGone(d.fs.PathJoin(d.dir, asideFolder)) {
				return first, nil
			}
			break
		}
	}
	return 0, err
}

func (d *rows) isGone(path string) bool {
	_, err := d.fs.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// compactBelow begins another journal, and rewrites the tables that may have entries below an index. It returns their paths.
func (d *rows) compactBelow(ctx context.Context, index uint64) (paths []string, _ error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return nil, errClosed
	}
	flushed, err := d.db.AsyncFlush()
	if err != nil {
		return nil, d.Check(err)
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	levels, err := d.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		// A virtual table is what Reclaim has left of a file that has more.
		if table.Virtual || bytes.Compare(table.Smallest.UserKey, key(entryKey, index)) < 0 {
			paths = append(paths, d.fs.PathJoin(d.dir, table.BackingSSTNum.String()+".sst"))
		}
	}
	if err == nil && len(paths) > 0 {
		err = disk.Compact(ctx, d.db, key(entryKey, 0), key(entryKey, index))
	}
	return paths, d.Check(err)
}
