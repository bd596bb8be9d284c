package keyindex

import (
	"encoding/binary"
	"errors"
	"fmt"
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
	version = 1
	// sealName is a file that the fifth release did not keep.
	sealName = "seal"
	// pageRows is how many rows one Page looks at.
	pageRows = 1 << 15
	// tableBytes is small, since a lookup may have to read a table's whole filter.
	tableBytes = 2 << 20
)

// A row's key is its generation, big-endian, and its Key. progressKey is above them all.
var progressKey = []byte{0xff}

var errClosed = errors.New("the idempotency keys are closed")

// Row is a key, and what its record was.
type Row struct {
	_      struct{} `cbor:",toarray"`
	Key    change.IdempotencyKey
	Digest [8]byte
	Stamp  token.Stamp
	Result uint32
	// Uptime is the log's at that record. It is stored in whole seconds, rounded up.
	Uptime time.Duration
}

func generationKey(generation uint64) []byte { return binary.BigEndian.AppendUint64(nil, generation) }

func (r *Row) appendValue(b []byte) []byte {
	b = append(b, r.Digest[:]...)
	for _, n := range []uint64{uint64(r.Stamp.Revision), uint64(r.Stamp.Epoch), uint64(r.Result), uint64((r.Uptime + time.Second - 1) / time.Second)} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func decodeRow(key, value []byte) (*Row, error) {
	r := new(Row)
	if len(key) != 8+len(r.Key) || len(value) < len(r.Digest) {
		return nil, fmt.Errorf("%w: an idempotency key is cut short", disk.ErrCorrupt)
	}
	r.Key = change.IdempotencyKey(key[8:])
	d := tuple.NewDecoder(string(value[copy(r.Digest[:], value):]))
	r.Stamp = token.Stamp{Revision: tuple.Revision(d.Uvarint()), Epoch: token.EpochID(d.Uvarint())}
	r.Result, r.Uptime = uint32(d.Uvarint()), time.Duration(d.Uvarint())*time.Second
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("%w: an idempotency key: %w", disk.ErrCorrupt, err)
	}
	return r, nil
}

// tables is the Pebble database. Only one goroutine at a time opens it or writes to it.
type tables struct {
	mu     sync.RWMutex // guards both fields, and is read-locked while db is in use
	db     *pebble.DB
	closed bool
}

// open does nothing if the database is open.
func (t *tables) open(config Config, guard *disk.Guard) error {
	t.mu.RLock()
	db, closed := t.db, t.closed
	t.mu.RUnlock()
	switch {
	case closed:
		return errClosed
	case db != nil:
		return nil
	}
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       uint64(max(config.MemoryBytes/8, 1<<20)),
		CacheSize:          int64(config.MemoryBytes),
		// A generation that is dropped frees its space only after a flush, and a full disk takes no writes that would cause one.
		FlushDelayDeleteRange: time.Second,
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy, options.TargetFileSizes[i] = bloom.FilterPolicy(10), tableBytes
	}
	// The newest progress is in a journal, and would call the index complete whatever tables Pebble had lost.
	names, err := config.FS.List(config.Dir)
	if disk.IgnoreNotExist(err) != nil {
		return err
	}
	options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })
	if options.ErrorIfNotExists && !slices.Contains(names, sealName) {
		if err := disk.CheckManifest(config.FS, config.Dir); err != nil {
			return err
		}
	}
	sealed, err := guard.Seal(config.FS, config.Dir, config.FS.PathJoin(config.Dir, sealName))
	if err != nil {
		return err
	}
	guard.Watch(options, sealed, config.Logger)
	db, err = disk.Open(config.Dir, options)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.db = db
	return err
}

// use does nothing if there is no database yet.
func (t *tables) use(do func(*pebble.DB) error) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch {
	case t.closed:
		return errClosed
	case t.db == nil:
		return nil
	}
	return do(t.db)
}

func (t *tables) close() {
	t.mu.Lock()
	db := t.db
	t.db, t.closed = nil, true
	t.mu.Unlock()
	if db != nil {
		_ = db.Close() // Nothing that was synced depends on it.
	}
}

// get passes a row's value to read, if there is one.
func (t *tables) get(key []byte, read func(value []byte) error) error {
	return t.use(func(db *pebble.DB) error {
		value, held, err := db.Get(key)
		switch {
		case errors.Is(err, pebble.ErrNotFound):
			return nil
		case err != nil:
			return err
		}
		return errors.Join(read(value), held.Close())
	})
}

func (t *tables) progress() (p progress, err error) {
	err = t.get(progressKey, func(value []byte) error {
		if err := cbor.Unmarshal(value, &p); err != nil {
			return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
		}
		if p.Version != version {
			return fmt.Errorf("they are of version %d, but this program reads only version %d: upgrade it", p.Version, version)
		}
		return nil
	})
	return p, err
}

// commit stores rows in the progress's generation, and drops those from before the last.
func (t *tables) commit(rows []Row, p progress) error {
	p.Version = version
	encoded, err := cbor.Marshal(p)
	if err != nil {
		return err
	}
	before, err := t.progress()
	if err != nil {
		return err
	}
	return t.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		errs := []error{b.Set(progressKey, encoded, nil)}
		if p.Generation > max(before.Generation, 1) {
			errs = append(errs, b.DeleteRange(generationKey(0), generationKey(p.Generation-1), nil))
		}
		key, value := generationKey(p.Generation), []byte(nil)
		for i := range rows {
			key, value = append(key[:8], rows[i].Key[:]...), rows[i].appendValue(value[:0])
			if err := b.Set(key, value, nil); err != nil {
				return errors.Join(err, b.Close())
			}
		}
		return errors.Join(append(errs, b.Commit(pebble.Sync), b.Close())...)
	})
}

// find returns the newest row of a key that counts, in a generation or the one before, or nil.
func (t *tables) find(key change.IdempotencyKey, generation uint64, counts func(*Row) bool) (found *Row, err error) {
	for back := range min(generation+1, 2) {
		stored := append(generationKey(generation-back), key[:]...)
		err = t.get(stored, func(value []byte) error {
			row, err := decodeRow(stored, value)
			if err == nil && counts(row) {
				found = row
			}
			return err
		})
		if found != nil || err != nil {
			break
		}
	}
	return found, err
}

// page returns the rows that count among the next pageRows, older generations first.
func (t *tables) page(from []byte, counts func(*Row) bool) (rows []Row, next []byte, err error) {
	err = t.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{UpperBound: progressKey})
		if err != nil {
			return err
		}
		it.SeekGE(from)
		for seen := 0; it.Valid() && seen < pageRows; seen++ {
			row, err := decodeRow(it.Key(), it.Value())
			if err != nil {
				return errors.Join(it.Close(), err)
			}
			if counts(row) {
				rows = append(rows, *row)
			}
			it.Next()
		}
		if it.Valid() {
			next = append(next, it.Key()...)
		}
		return it.Close()
	})
	return rows, next, err
}
