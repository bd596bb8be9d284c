package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// staging holds the rows of imports, from their arrival until a record commits them: as spills, and then as partitions.
type staging struct {
	store      *Store
	partitions partitions
	lastImport atomic.Pointer[time.Time]

	extentEncoder *zstd.Encoder
	sortBytes     int
	// partSorting is for the parts that are sorted alone. Spills are sorted one at a time, by the holder of spillTurn.
	partSorting             sortMemory
	spillTurn               *semaphore.Weighted
	sortSteps, scratchFiles atomic.Uint64
}

func newStaging(s *Store, sortBytes int) *staging {
	return &staging{
		store: s, extentEncoder: newExtentEncoder(), sortBytes: sortBytes,
		partSorting: newSortMemory(sortBytes), spillTurn: semaphore.NewWeighted(1),
	}
}

// Partition is what one node holds of an import, or of a part of one that was sorted alone.
//
// It is staged as finished segments, which no read sees. The Import record makes them layers, which takes
// the same moment whatever their size.
type Partition struct {
	ID    ImportID      `cbor:"1,keyasint"`
	Slots ident.SlotSet `cbor:"2,keyasint"`
	// Expires is a log time by which the import has either been committed, or never will be.
	Expires tuple.Time `cbor:"3,keyasint"`
}

// stagedPartition is stored under partitionKey until the batch that applies its Import record.
type stagedPartition struct {
	Partition
	// Layer and More together have its slots. Where they repeat a row, the last counts.
	Layer *layer   `cbor:"4,keyasint"`
	More  []*layer `cbor:"5,keyasint,omitempty"`
	// Spill names the one that it was sorted from, if any.
	Spill ImportID `cbor:"6,keyasint,omitzero"`
	// Repeated is a relationship that its sort met twice, if any.
	Repeated *tuple.Key `cbor:"7,keyasint,omitempty"`
	// uncounted is set while no commit can be counting on the partition. It is not stored, so after a start any may be.
	uncounted bool
	// unsynced counts the changes to it that are not yet durable.
	unsynced int
}

func newPartition(partition Partition, layers []*layer) *stagedPartition {
	return &stagedPartition{Partition: partition, Layer: layers[0], More: layers[1:], uncounted: true}
}

func (s *stagedPartition) layers() []*layer { return append([]*layer{s.Layer}, s.More...) }

// partitions are the stagings on this disk that have not been committed.
type partitions struct {
	mu   sync.Mutex // guards the maps, and what is in them
	byID map[ImportID]*stagedPartition
	// spills are by name, and spilled has the parts of them all.
	spills  map[ImportID]*spill
	spilled map[ImportID]*spilledPart
	// unstaged says when each of the last few minutes' Unstage was, since it may overtake its Stage.
	unstaged map[ImportID]time.Time
}

var errNotStaged = errors.New("this node has no such share of the import")

func partitionKey(id ImportID) []byte { return append([]byte{byte(stagedPartitions)}, id[:]...) }

// enterForPartition is enter, for a call that is to add a partition or a spill.
func (st *staging) enterForPartition() error {
	if st.store.layers.Load().cluster == (ident.Cluster{}) {
		return errors.New("this node has not yet heard from the log")
	}
	if err := st.checkRoomForPartition(); err != nil {
		return err
	}
	return st.store.enter()
}

// addPartition durably stores a partition. It takes over the files, even if it fails.
func (st *staging) addPartition(partition Partition, layers []*layer) error {
	staged := newPartition(partition, layers)
	// It is staged already if a reply was lost, but perhaps not yet durably.
	err := st.savePartition(partition.ID, func(present *stagedPartition) *stagedPartition {
		if _, givenUp := st.partitions.unstaged[partition.ID]; givenUp {
			staged = nil
		}
		staged = cmp.Or(present, staged)
		return staged
	})
	if staged == nil {
		return errors.Join(errNotStaged, st.store.discard(layers...))
	}
	if staged.Layer != layers[0] {
		err = errors.Join(err, st.store.discard(layers...))
	}
	return err
}

// savePartition durably stores what edit makes of a partition, or of nil, unless that is nil too.
func (st *staging) savePartition(id ImportID, edit func(*stagedPartition) *stagedPartition) error {
	// Under applyMu, so that the partition is not stored again after its commit has been.
	st.store.applyMu.Lock()
	st.partitions.mu.Lock()
	var saved stagedPartition
	partition := edit(st.partitions.byID[id])
	if partition != nil {
		st.partitions.byID[id], saved = partition, *partition
		partition.unsynced++
	}
	st.partitions.mu.Unlock()
	var err error
	if partition != nil {
		err = st.store.write(pebble.NoSync, func(b *batch) { b.setCBOR(partitionKey(id), &saved) })
	}
	st.store.applyMu.Unlock()
	if err != nil || partition == nil {
		return err
	}
	if err := st.store.syncLog(); err != nil {
		return err
	}
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	partition.unsynced--
	return nil
}

// loadGap is about the longest that a client takes between two parts of a load.
const loadGap = 5 * time.Second

func (st *staging) noteImport() { st.lastImport.Store(new(time.Now())) }

// Loading reports whether another large import is likely to follow soon, so that work which each one
// undoes had better wait.
func (st *staging) Loading() bool {
	last := st.lastImport.Load()
	return last != nil && time.Since(*last) < loadGap
}

// Staged returns the number of partitions and spills that wait to be committed.
func (st *staging) Staged() int {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	return len(st.partitions.byID) + len(st.partitions.spills)
}

// unstagedMemory is longer than a partition can be on its way.
const unstagedMemory = 5 * time.Minute

// Unstage removes a partition or a spilled part of an import that will never be committed, even if it is still arriving.
func (st *staging) Unstage(id ImportID) error {
	st.partitions.mu.Lock()
	maps.DeleteFunc(st.partitions.unstaged, func(_ ImportID, at time.Time) bool { return time.Since(at) > unstagedMemory })
	st.partitions.unstaged[id] = time.Now()
	st.partitions.mu.Unlock()
	_, err := st.unspill(id)
	return errors.Join(err, st.removePartitions(func(partition *stagedPartition) bool { return partition.ID == id }))
}

// Keep durably replaces the time at which a partition expires with what the function makes of it. It returns
// the partition's slots: none if this node lacks the partition, or has committed it. A commit may count on those.
func (st *staging) Keep(id ImportID, expires func(tuple.Time) tuple.Time) (ident.SlotSet, error) {
	return st.keep(id, true, expires)
}

// Renew is Keep or KeepSpilled, for a caller that is not about to commit.
func (st *staging) Renew(id ImportID, expires func(tuple.Time) tuple.Time) error {
	_, err := st.keep(id, false, expires)
	_, spillErr := st.KeepSpilled(ImportID{}, id, expires)
	return errors.Join(err, spillErr)
}

// Abandon gives up a partition, a spill or a spilled part, and whatever was sorted from that spill. A partition is removed at once
// if no commit can be counting on it, and otherwise expires by the given time.
func (st *staging) Abandon(id ImportID, by tuple.Time) error {
	name, err := st.unspill(id)
	if err != nil || id == (ImportID{}) {
		return err
	}
	if err := st.removeSpills(func(p *spill) bool { return p.name == id }); err != nil {
		return err
	}
	return st.abandonPartitions(func(partition *stagedPartition) bool {
		return partition.ID == id || partition.Spill == cmp.Or(name, id)
	}, by)
}

func (st *staging) abandonPartitions(selected func(*stagedPartition) bool, by tuple.Time) error {
	var counted []ImportID
	err := st.removePartitions(func(partition *stagedPartition) bool {
		if selected(partition) && !partition.uncounted {
			counted = append(counted, partition.ID)
		}
		return selected(partition) && partition.uncounted
	})
	for i := 0; i < len(counted) && err == nil; i++ {
		_, err = st.keep(counted[i], false, func(expires tuple.Time) tuple.Time { return min(expires, by) })
	}
	return err
}

func (st *staging) slotsOfPartition(id ImportID) ident.SlotSet {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	if partition := st.partitions.byID[id]; partition != nil {
		return partition.Slots
	}
	return ident.SlotSet{}
}

func (st *staging) keep(id ImportID, counted bool, expires func(tuple.Time) tuple.Time) (slots ident.SlotSet, _ error) {
	err := st.savePartition(id, func(partition *stagedPartition) *stagedPartition {
		if partition == nil {
			return nil
		}
		partition.uncounted = partition.uncounted && !counted
		next := expires(partition.Expires)
		mustSync := counted && partition.unsynced > 0 // A node that a commit has left behind may still be saving it.
		if slots = partition.Slots; next == partition.Expires && !mustSync {
			return nil
		}
		partition.Expires = next
		return partition
	})
	return slots, err
}

func (s *partitions) take(selected func(*stagedPartition) bool) (taken []*stagedPartition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, partition := range s.byID {
		if selected(partition) {
			taken = append(taken, partition)
			delete(s.byID, id)
		}
	}
	return taken
}

func (st *staging) removeExpired(now tuple.Time) error {
	return errors.Join(st.removeSpills(func(p *spill) bool { return now > p.expires }), st.removePartitions(func(partition *stagedPartition) bool { return now > partition.Expires }))
}

func (st *staging) removePartitions(selected func(*stagedPartition) bool) (err error) {
	// Under applyMu, so that no deletion comes after savePartition has stored another under the same key.
	st.store.applyMu.Lock()
	var files []*layer
	for _, partition := range st.partitions.take(selected) {
		err = errors.Join(err, st.store.write(pebble.NoSync, func(b *batch) { b.delete(partitionKey(partition.ID)) }))
		files = append(files, partition.layers()...)
	}
	st.store.applyMu.Unlock()
	return cmp.Or(err, st.store.retire(files))
}

// loadPartitions opens the partitions whose files are there, and the spills.
func (st *staging) loadPartitions() error {
	st.partitions.byID, st.partitions.unstaged = map[ImportID]*stagedPartition{}, map[ImportID]time.Time{}
	st.partitions.spills, st.partitions.spilled = map[ImportID]*spill{}, map[ImportID]*spilledPart{}
	var stored [][]byte
	err := st.store.iterate(within([]byte{byte(stagedPartitions)}, stagedPartitions.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			stored = append(stored, bytes.Clone(it.Value()))
		}
	})
	for i := 0; i < len(stored) && err == nil; i++ {
		partition := new(stagedPartition)
		if err := cbor.Unmarshal(stored[i], partition); err != nil || partition.Layer == nil {
			return fmt.Errorf("%w: a staged share is malformed", disk.ErrCorrupt)
		}
		err = st.openPartition(partition)
	}
	if err != nil {
		return err
	}
	return st.loadSpills()
}

// openPartition leaves out the slots of any file that is gone. Earlier releases removed some before they durably stopped naming them.
func (st *staging) openPartition(partition *stagedPartition) error {
	layers, unnamed := partition.layers(), partition.Layer.ID == 0
	var lost ident.SlotSet
	for _, l := range layers {
		if _, err := st.store.fs.Stat(st.store.pathOf(l)); errors.Is(err, fs.ErrNotExist) {
			lost = lost.Union(l.Slots)
		}
	}
	if withdraw(&layers, lost, anyLayer); len(layers) == 0 {
		return st.store.write(pebble.Sync, func(b *batch) { b.delete(partitionKey(partition.ID)) })
	}
	partition.Slots, partition.Layer, partition.More = partition.Slots.Minus(lost), layers[0], layers[1:]
	for i, l := range layers {
		if err := st.store.openSegment(l, &st.store.layers.Load().cluster, true, l.recognize); err != nil {
			for _, opened := range layers[:i] {
				opened.segment.Release()
			}
			return err
		}
	}
	if st.partitions.byID[partition.ID] = partition; !unnamed && lost.Empty() {
		return nil
	}
	return st.store.write(pebble.Sync, func(b *batch) { b.setCBOR(partitionKey(partition.ID), partition) })
}
