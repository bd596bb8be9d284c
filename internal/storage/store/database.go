package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/platform/disk"
)

// database is the store's Pebble. It admits calls until it is closed, or until the disk has failed.
type database struct {
	db      *pebble.DB
	options *pebble.Options
	failure *disk.Guard
	gate    closeGate
}

// Failed is closed once the disk has failed or is found corrupt. Every call then returns Err.
func (d *database) Failed() <-chan struct{} { return d.failure.Failed() }

// Err returns the failure that stopped the store, if any.
func (d *database) Err() error { return d.failure.Err() }

// enter admits one call, which must leave the gate when it ends.
func (d *database) enter() error {
	if err := d.Err(); err != nil {
		return err
	}
	if !d.gate.enter() {
		return ErrClosed
	}
	return nil
}

// write commits the batch that fill builds.
func (d *database) write(durability *pebble.WriteOptions, fill func(*batch)) error {
	if err := d.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	return d.commit(durability, fill)
}

// commit is write, for a caller that has entered the gate.
func (d *database) commit(durability *pebble.WriteOptions, fill func(*batch)) error {
	b := batch{pebble: d.db.NewBatch()}
	fill(&b)
	if b.err == nil {
		b.err = b.pebble.Commit(durability)
	}
	return d.failure.Check(errors.Join(b.err, b.pebble.Close()))
}

// iterate reads Pebble alone. If it returns an error, what read found or did not find is in doubt.
func (d *database) iterate(options *pebble.IterOptions, read func(*pebble.Iterator)) error {
	if err := d.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	it, err := d.db.NewIter(options)
	if err == nil {
		read(it)
		err = it.Close()
	}
	return d.failure.Check(err)
}

// get returns a copy of a key's value, or nil.
func (d *database) get(key []byte) (value []byte, _ error) {
	err := d.iterate(nil, func(it *pebble.Iterator) {
		if it.SeekGE(key) && bytes.Equal(it.Key(), key) {
			value = bytes.Clone(it.Value())
		}
	})
	return value, err
}

func (d *database) getNumber(key []byte) (uint64, error) {
	value, err := d.get(key)
	n, _ := binary.Uvarint(value)
	return n, err
}

func (d *database) syncLog() error {
	return d.write(pebble.Sync, func(b *batch) { b.err = b.pebble.LogData(nil, nil) })
}

// compact frees the space of what has been deleted from Pebble between two keys, if the disk has room for what is left.
func (d *database) compact(ctx context.Context, start, end []byte) error {
	if err := d.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // Pebble would try a compaction that fails again and again.
		select {
		case <-d.Failed():
			cancel()
		case <-ctx.Done():
		}
	}()
	return cmp.Or(d.failure.Check(disk.Compact(ctx, d.db, start, end)), d.Err())
}

// within limits an iterator to the keys from lower to before upper.
func within(lower, upper []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: lower, UpperBound: upper}
}

// batch is a Pebble batch that remembers its first error.
type batch struct {
	pebble *pebble.Batch
	err    error
}

func (b *batch) set(key, value []byte) {
	if b.err == nil {
		b.err = b.pebble.Set(key, value, nil)
	}
}

func (b *batch) delete(key []byte) {
	if b.err == nil {
		b.err = b.pebble.Delete(key, nil)
	}
}

func (b *batch) deleteRange(start, end []byte) {
	if b.err == nil {
		b.err = b.pebble.DeleteRange(start, end, nil)
	}
}
