package raftlog

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Each flush retires one journal, of the five or so that are kept for reuse. Pebble removes files in the background.
const purgeRounds, purgePause = 20, time.Second

const tableSuffix = ".sst"

// Purge removes the files that may still have the bytes of entries which were cut, or which another
// leader has replaced. It returns an index below which no file has any entry, or zero if it has not
// managed that, or a corrupt log has been set aside.
func (d *rows) Purge(ctx context.Context) (uint64, error) {
	first, err := d.firstOnDisk()
	if err != nil || first == math.MaxUint64 {
		return 0, err
	}
	p := purge{rows: d, first: first}
	journals, stop, err := disk.RenewJournals(d.fs, d.dir)
	defer stop()
	for round := 0; err == nil && round < purgeRounds && pause.For(ctx, purgePause); round++ {
		err = p.step(ctx)
		journals = slices.DeleteFunc(journals, d.isGone)
		if err == nil && p.listed && len(journals)+len(p.unused) == 0 && round > 0 {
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

// purge accounts for each table in the folder. An entry that was dropped stays in its table until a
// compaction has taken the deletion to the last level, and then in that file until it is removed.
type purge struct {
	*rows
	first uint64
	// flushedThrough is at least the sequence number of every deletion from before the purge.
	flushedThrough pebble.SeqNum
	// listed is set while no table in use has a dropped entry. unused then holds the other tables.
	listed bool
	unused []string
}

// step begins another journal, and rewrites the tables that may have dropped entries.
func (p *purge) step(ctx context.Context) error {
	p.open.RLock()
	defer p.open.RUnlock()
	if p.db == nil {
		return errClosed
	}
	flushed, err := p.db.AsyncFlush()
	if err != nil {
		return p.Check(err)
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	levels, err := p.db.SSTables()
	if err != nil {
		return p.Check(err)
	}
	tables := slices.Concat(levels...)
	if p.flushedThrough == 0 {
		p.flushedThrough = 1
		for _, table := range tables {
			p.flushedThrough = max(p.flushedThrough, table.LargestSeqNum)
		}
	}
	end := key(entryKey, p.first)
	unsettled := slices.ContainsFunc(slices.Concat(levels[:len(levels)-1]...), p.mayHideEntries)
	if unsettled {
		end = key(entryKey, math.MaxUint64)
	}
	if unsettled || slices.ContainsFunc(tables, p.hasCutEntries) {
		p.listed = false
		return p.Check(disk.Compact(ctx, p.db, key(entryKey, 0), end))
	}
	return p.noteUnused(tables)
}

func (p *purge) mayHideEntries(upper pebble.SSTableInfo) bool {
	return upper.SmallestSeqNum <= p.flushedThrough && bytes.Compare(upper.Smallest.UserKey, key(entryKey, math.MaxUint64)) < 0
}

func (p *purge) hasCutEntries(table pebble.SSTableInfo) bool {
	// A virtual table is what Reclaim has left of a file that has more.
	return table.Virtual || bytes.Compare(table.Smallest.UserKey, key(entryKey, p.first)) < 0
}

// noteUnused lists the folder only once, since any later table is made from those in use.
func (p *purge) noteUnused(inUse []pebble.SSTableInfo) error {
	if !p.listed {
		names, err := p.fs.List(p.dir)
		if err != nil {
			return err
		}
		p.listed, p.unused = true, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tableSuffix) })
	}
	used := map[string]bool{}
	for _, table := range inUse {
		used[table.BackingSSTNum.String()+tableSuffix] = true
	}
	p.unused = slices.DeleteFunc(p.unused, func(name string) bool { return used[name] || p.isGone(p.fs.PathJoin(p.dir, name)) })
	return nil
}
