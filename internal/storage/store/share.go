package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// Share is what one node holds of an import, or of a part of one that was sorted alone.
//
// It is staged as finished segments, which no read sees. The Import record makes them layers, which takes
// the same moment whatever their size.
type Share struct {
	ID    ImportID      `cbor:"1,keyasint"`
	Slots ident.SlotSet `cbor:"2,keyasint"`
	// Expires is a log time by which the import has either been committed, or never will be.
	Expires tuple.Time `cbor:"3,keyasint"`
}

// stagedShare is stored under shareKey until the batch that applies its Import record.
type stagedShare struct {
	Share
	// Layer and More together have its slots. Where they repeat a row, the last counts.
	Layer *layer   `cbor:"4,keyasint"`
	More  []*layer `cbor:"5,keyasint,omitempty"`
	// Pile names the one that it was sorted from, if any.
	Pile ImportID `cbor:"6,keyasint,omitzero"`
	// Repeated is a relationship that its sort met twice, if any.
	Repeated *tuple.Key `cbor:"7,keyasint,omitempty"`
	// uncounted is set while no commit can be counting on the share. It is not stored, so after a start any may be.
	uncounted bool
	// unsynced counts the changes to it that are not yet durable.
	unsynced int
}

func newShare(share Share, layers []*layer) *stagedShare {
	return &stagedShare{Share: share, Layer: layers[0], More: layers[1:], uncounted: true}
}

func (s *stagedShare) layers() []*layer { return append([]*layer{s.Layer}, s.More...) }

// shares are the stagings on this disk that have not been committed.
type shares struct {
	mu   sync.Mutex // guards the maps, and what is in them
	byID map[ImportID]*stagedShare
	// piles are by name, and piled has the parts of them all.
	piles map[ImportID]*pile
	piled map[ImportID]*piledPart
	// unstaged says when each of the last few minutes' Unstage was, since it may overtake its Stage.
	unstaged map[ImportID]time.Time
}

var errNotStaged = errors.New("this node has no such share of the import")

func shareKey(id ImportID) []byte { return append([]byte{byte(stagedShares)}, id[:]...) }

// enterForShare is enter, for a call that is to add a share or a pile.
func (s *Store) enterForShare() error {
	if s.layers.Load().cluster == (ident.Cluster{}) {
		return errors.New("this node has not yet heard from the log")
	}
	if err := s.checkRoomForShare(); err != nil {
		return err
	}
	return s.enter()
}

// addShare durably stores a share. It takes over the files, even if it fails.
func (s *Store) addShare(share Share, layers []*layer) error {
	staged := newShare(share, layers)
	// It is staged already if a reply was lost, but perhaps not yet durably.
	err := s.saveShare(share.ID, func(present *stagedShare) *stagedShare {
		if _, givenUp := s.shares.unstaged[share.ID]; givenUp {
			staged = nil
		}
		staged = cmp.Or(present, staged)
		return staged
	})
	if staged == nil {
		return errors.Join(errNotStaged, s.discard(layers...))
	}
	if staged.Layer != layers[0] {
		err = errors.Join(err, s.discard(layers...))
	}
	return err
}

// saveShare durably stores what edit makes of a share, or of nil, unless that is nil too.
func (s *Store) saveShare(id ImportID, edit func(*stagedShare) *stagedShare) error {
	// Under applyMu, so that the share is not stored again after its commit has been.
	s.applyMu.Lock()
	s.shares.mu.Lock()
	var saved stagedShare
	share := edit(s.shares.byID[id])
	if share != nil {
		s.shares.byID[id], saved = share, *share
		share.unsynced++
	}
	s.shares.mu.Unlock()
	var err error
	if share != nil {
		err = s.write(pebble.NoSync, func(b *batch) { b.setCBOR(shareKey(id), &saved) })
	}
	s.applyMu.Unlock()
	if err != nil || share == nil {
		return err
	}
	if err := s.syncLog(); err != nil {
		return err
	}
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	share.unsynced--
	return nil
}

// loadGap is about the longest that a client takes between two parts of a load.
const loadGap = 5 * time.Second

func (s *Store) noteImport() { s.lastImport.Store(new(time.Now())) }

// Loading reports whether another large import is likely to follow soon, so that work which each one
// undoes had better wait.
func (s *Store) Loading() bool {
	last := s.lastImport.Load()
	return last != nil && time.Since(*last) < loadGap
}

// Staged returns the number of shares and piles that wait to be committed.
func (s *Store) Staged() int {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	return len(s.shares.byID) + len(s.shares.piles)
}

// unstagedMemory is longer than a share can be on its way.
const unstagedMemory = 5 * time.Minute

// Unstage removes a share or a piled part of an import that will never be committed, even if it is still arriving.
func (s *Store) Unstage(id ImportID) error {
	s.shares.mu.Lock()
	maps.DeleteFunc(s.shares.unstaged, func(_ ImportID, at time.Time) bool { return time.Since(at) > unstagedMemory })
	s.shares.unstaged[id] = time.Now()
	s.shares.mu.Unlock()
	_, err := s.unpile(id)
	return errors.Join(err, s.removeShares(func(share *stagedShare) bool { return share.ID == id }))
}

// Keep durably replaces the time at which a share expires with what the function makes of it. It returns
// the share's slots: none if this node lacks the share, or has committed it. A commit may count on those.
func (s *Store) Keep(id ImportID, expires func(tuple.Time) tuple.Time) (ident.SlotSet, error) {
	return s.keep(id, true, expires)
}

// Renew is Keep or KeepPiled, for a caller that is not about to commit.
func (s *Store) Renew(id ImportID, expires func(tuple.Time) tuple.Time) error {
	_, err := s.keep(id, false, expires)
	_, pileErr := s.KeepPiled(ImportID{}, id, expires)
	return errors.Join(err, pileErr)
}

// Abandon gives up a share, a pile or a piled part, and whatever was sorted from that pile. A share is removed at once
// if no commit can be counting on it, and otherwise expires by the given time.
func (s *Store) Abandon(id ImportID, by tuple.Time) error {
	name, err := s.unpile(id)
	if err != nil || id == (ImportID{}) {
		return err
	}
	if err := s.removePiles(func(p *pile) bool { return p.name == id }); err != nil {
		return err
	}
	return s.abandonShares(func(share *stagedShare) bool { return share.ID == id || share.Pile == cmp.Or(name, id) }, by)
}

func (s *Store) abandonShares(selected func(*stagedShare) bool, by tuple.Time) error {
	var counted []ImportID
	err := s.removeShares(func(share *stagedShare) bool {
		if selected(share) && !share.uncounted {
			counted = append(counted, share.ID)
		}
		return selected(share) && share.uncounted
	})
	for i := 0; i < len(counted) && err == nil; i++ {
		_, err = s.keep(counted[i], false, func(expires tuple.Time) tuple.Time { return min(expires, by) })
	}
	return err
}

func (s *Store) slotsOfShare(id ImportID) ident.SlotSet {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	if share := s.shares.byID[id]; share != nil {
		return share.Slots
	}
	return ident.SlotSet{}
}

func (s *Store) keep(id ImportID, counted bool, expires func(tuple.Time) tuple.Time) (slots ident.SlotSet, _ error) {
	err := s.saveShare(id, func(share *stagedShare) *stagedShare {
		if share == nil {
			return nil
		}
		share.uncounted = share.uncounted && !counted
		next := expires(share.Expires)
		mustSync := counted && share.unsynced > 0 // A node that a commit has left behind may still be saving it.
		if slots = share.Slots; next == share.Expires && !mustSync {
			return nil
		}
		share.Expires = next
		return share
	})
	return slots, err
}

func (s *shares) take(selected func(*stagedShare) bool) (taken []*stagedShare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, share := range s.byID {
		if selected(share) {
			taken = append(taken, share)
			delete(s.byID, id)
		}
	}
	return taken
}

func (s *Store) removeExpired(now tuple.Time) error {
	return errors.Join(s.removePiles(func(p *pile) bool { return now > p.expires }), s.removeShares(func(share *stagedShare) bool { return now > share.Expires }))
}

func (s *Store) removeShares(selected func(*stagedShare) bool) (err error) {
	// Under applyMu, so that no deletion comes after saveShare has stored another under the same key.
	s.applyMu.Lock()
	var files []*layer
	for _, share := range s.shares.take(selected) {
		err = errors.Join(err, s.write(pebble.NoSync, func(b *batch) { b.delete(shareKey(share.ID)) }))
		files = append(files, share.layers()...)
	}
	s.applyMu.Unlock()
	return cmp.Or(err, s.retire(files))
}

// loadShares opens the shares whose files are there, and the piles.
func (s *Store) loadShares() error {
	s.shares.byID, s.shares.unstaged = map[ImportID]*stagedShare{}, map[ImportID]time.Time{}
	s.shares.piles, s.shares.piled = map[ImportID]*pile{}, map[ImportID]*piledPart{}
	var stored [][]byte
	err := s.iterate(within([]byte{byte(stagedShares)}, stagedShares.end()), func(it *pebble.Iterator) {
		for valid := it.First(); valid; valid = it.Next() {
			stored = append(stored, bytes.Clone(it.Value()))
		}
	})
	for i := 0; i < len(stored) && err == nil; i++ {
		share := new(stagedShare)
		if err := cbor.Unmarshal(stored[i], share); err != nil || share.Layer == nil {
			return fmt.Errorf("%w: a staged share is malformed", disk.ErrCorrupt)
		}
		err = s.openShare(share)
	}
	if err != nil {
		return err
	}
	return s.loadPiles()
}

// openShare leaves out the slots of any file that is gone. Earlier releases removed some before they durably stopped naming them.
func (s *Store) openShare(share *stagedShare) error {
	layers, unnamed := share.layers(), share.Layer.ID == 0
	var lost ident.SlotSet
	for _, l := range layers {
		if _, err := s.fs.Stat(s.pathOf(l)); errors.Is(err, fs.ErrNotExist) {
			lost = lost.Union(l.Slots)
		}
	}
	if withdraw(&layers, lost, anyLayer); len(layers) == 0 {
		return s.write(pebble.Sync, func(b *batch) { b.delete(shareKey(share.ID)) })
	}
	share.Slots, share.Layer, share.More = share.Slots.Minus(lost), layers[0], layers[1:]
	for i, l := range layers {
		if err := s.openSegment(l, &s.layers.Load().cluster, true, l.recognize); err != nil {
			for _, opened := range layers[:i] {
				opened.segment.Release()
			}
			return err
		}
	}
	if s.shares.byID[share.ID] = share; !unnamed && lost.Empty() {
		return nil
	}
	return s.write(pebble.Sync, func(b *batch) { b.setCBOR(shareKey(share.ID), share) })
}
