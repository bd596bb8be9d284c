package keyindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	pebbleVersion = 1
	// sealName is a file that the fifth release did not keep.
	sealName = "seal"
	// pebbleTableBytes is small, since a lookup may have to read a table's whole filter.
	pebbleTableBytes = 2 << 20
)

// A row's key is its generation, big-endian, and its Key. progressKey is above them all.
var progressKey = []byte{0xff}

func generationKey(generation uint64) []byte { return binary.BigEndian.AppendUint64(nil, generation) }

// pebbleKeys is an index of version 1, which the fourth to sixth releases kept in a Pebble database. Nil is an empty one.
//
// Its keys are not converted, which could take an hour and as much space again. They are read where they are, and the
// database is removed once the last of them is a day old.
type pebbleKeys struct {
	progress pebbleProgress

	mu sync.RWMutex // guards db, and is read-locked while that is in use
	db *pebble.DB
}

// pebbleProgress is the database's last row. It has no Version if nothing was ever written.
type pebbleProgress struct {
	progress
	Version int
	// Generation is that of the newest rows. Those of the one before still count.
	Generation uint64
}

func (p *pebbleProgress) equal(other pebbleProgress) bool { return reflect.DeepEqual(*p, other) }

func (p *pebbleProgress) upgraded() progress {
	upgraded := p.progress
	if p.Missed != 0 && p.MissedUptime == 0 { // Version 6 noted none.
		upgraded.MissedUptime = p.Uptime
	}
	return upgraded
}

// pebbleOptions matter for the compactions that were left unfinished, too.
func pebbleOptions(memoryBytes int) *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       uint64(max(memoryBytes/8, 1<<20)),
		CacheSize:          int64(memoryBytes),
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy, options.TargetFileSizes[i] = bloom.FilterPolicy(10), pebbleTableBytes
	}
	return options
}

func openPebbleKeys(config Config, guard *disk.Guard) (*pebbleKeys, error) {
	// The newest progress is in a journal, and would call the index complete whatever tables Pebble had lost.
	names, err := config.FS.List(config.Dir)
	if err != nil {
		return nil, err
	}
	options := pebbleOptions(config.MemoryBytes)
	options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })
	if options.ErrorIfNotExists && !slices.Contains(names, sealName) {
		if err := disk.CheckManifest(config.FS, config.Dir); err != nil {
			return nil, err
		}
	}
	sealed, err := guard.Seal(config.FS, config.Dir, config.FS.PathJoin(config.Dir, sealName))
	if err != nil {
		return nil, err
	}
	guard.Watch(options, sealed, config.Logger)
	k := new(pebbleKeys)
	if k.db, err = disk.Open(config.Dir, options); err != nil {
		return nil, err
	}
	return k, k.readProgress()
}

func (k *pebbleKeys) readProgress() error {
	encoded, err := k.get(progressKey)
	if encoded == nil {
		return err
	}
	if err := cbor.Unmarshal(encoded, &k.progress); err != nil {
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	if k.progress.Version != pebbleVersion {
		return errNewerVersion(k.progress.Version)
	}
	return nil
}

func (k *pebbleKeys) close() {
	if k == nil {
		return
	}
	k.mu.Lock()
	db := k.db
	k.db = nil
	k.mu.Unlock()
	if db != nil {
		_ = db.Close() // Nothing that was synced depends on it.
	}
}

// errPebbleClosed is what a reader gets if the keys expire or the store is closed under it.
var errPebbleClosed = errors.New("the idempotency keys of version 1 are closed")

// get returns nil if there is no such row.
func (k *pebbleKeys) get(key []byte) ([]byte, error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if k.db == nil {
		return nil, errPebbleClosed
	}
	value, held, err := k.db.Get(key)
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return slices.Clone(value), held.Close()
}

func visitPebbleRow(key, value []byte, visit func(Row)) error {
	var r Row
	if len(key) != 8+len(r.Key) || len(value) < len(r.Digest) {
		return fmt.Errorf("%w: an idempotency key is cut short", disk.ErrCorrupt)
	}
	r.Key = change.IdempotencyKey(key[8:])
	d := tuple.NewDecoder(string(value[copy(r.Digest[:], value):]))
	r.Stamp = token.Stamp{Revision: tuple.Revision(d.Uvarint()), Epoch: token.EpochID(d.Uvarint())}
	r.Result, r.Uptime = uint32(d.Uvarint()), time.Duration(d.Uvarint())*time.Second
	if err := d.Finish(); err != nil {
		return fmt.Errorf("%w: an idempotency key: %w", disk.ErrCorrupt, err)
	}
	visit(r)
	return nil
}

// find visits the rows of a key.
func (k *pebbleKeys) find(key change.IdempotencyKey, visit func(Row)) error {
	if k == nil {
		return nil
	}
	for back := range min(k.progress.Generation+1, 2) {
		stored := append(generationKey(k.progress.Generation-back), key[:]...)
		value, err := k.get(stored)
		if value != nil && err == nil {
			err = visitPebbleRow(stored, value, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// page visits the next pageRows rows, older generations first.
func (k *pebbleKeys) page(from []byte, visit func(Row)) (next []byte, _ error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if k.db == nil {
		return nil, errPebbleClosed
	}
	it, err := k.db.NewIter(&pebble.IterOptions{UpperBound: progressKey})
	if err != nil {
		return nil, err
	}
	it.SeekGE(from)
	for seen := 0; it.Valid() && seen < pageRows; seen++ {
		if err := visitPebbleRow(it.Key(), it.Value(), visit); err != nil {
			return nil, errors.Join(it.Close(), err)
		}
		it.Next()
	}
	if it.Valid() {
		next = slices.Clone(it.Key())
	}
	return next, it.Close()
}
