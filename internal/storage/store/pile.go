package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

// pile is what a node has of the parts of one load, unsorted: a folder with a file for each shard, to which every
// part appends, and a list of the parts (pilefiles.go). No file stays open. Sort makes one share of them.
//
// No commit counts on a pile. So damage to it does not stop the store: its checksums show which parts are lost, and
// their clients send those again.
//
// The mutex of the store's shares guards all but name, dir and the turns.
type pile struct {
	name    ImportID
	dir     string
	expires tuple.Time
	parts   int
	// users counts the calls that are writing or sorting it.
	users int
	// committed is set once its share has been linked in. A sort that went on would then store another under the same
	// key, and a crash before the record is applied would lose the first.
	committed bool
	// removed is set once the store has forgotten it. Its last user then removes the folder.
	removed bool
	// ends has the size of each file.
	ends [pileFiles]int64
	// holes has the ranges of the parts that have gone. Of those, deadBytes have yet to be punched.
	holes                   [shards][]hole
	deadBytes, punchedBytes int64
	// exists marks those that this process has written to.
	exists [pileFiles]bool
	// unsynced and hasNewFiles say what has been written since the last sync began, and syncs counts the syncs that have begun.
	unsynced    [pileFiles]bool
	hasNewFiles bool
	syncs       int
	// writeTurn is held to create a file, and to add to the list, which must have no gaps. syncTurn is held during a sync.
	writeTurn, syncTurn chan struct{}
}

func newPile(dir string) *pile {
	return &pile{dir: dir, writeTurn: make(chan struct{}, 1), syncTurn: make(chan struct{}, 1)}
}

// piledPart is one part of a pile. It is immutable once it has been added.
type piledPart struct {
	ID     ImportID         `cbor:"1,keyasint"`
	Slots  ident.SlotSet    `cbor:"2,keyasint"`
	Shapes []unsorted.Shape `cbor:"3,keyasint"`
	// Pieces are in order of shard, and within one in the order of their rows.
	Pieces []piece `cbor:"4,keyasint"`
	// RawBytes is set only in the pile's list, where it has that of each piece's extent. The fifth release stored none.
	RawBytes []uint32 `cbor:"5,keyasint,omitempty"`

	pile *pile
}

// piece is some of a part's bundles for one shard.
type piece struct {
	_           struct{} `cbor:",toarray"`
	Shard, Rows int32
	Extent      extent
}

// pieceBufferBytes of a part are gathered before they are written.
const pieceBufferBytes = 4 << 20

// Pile durably adds a part to the named pile, from the frames of Spool.Send, cut to its slots by SlotRuns.
func (s *Store) Pile(ctx context.Context, name ImportID, share Share, recv func() ([]byte, error)) (err error) {
	if err := s.enterForShare(); err != nil {
		return err
	}
	defer s.gate.leave()
	p, held := s.joinPile(name, share)
	defer func() { err = errors.Join(err, s.leavePile(p)) }()
	if held { // A relay is sent its part again, to pass it on.
		_, err := receiveBundles(ctx, recv, func(unsorted.Bundle) error { return nil })
		return err
	}
	part, err := s.receivePart(ctx, p, share, recv)
	if err == nil {
		err = s.writePieces(p, part.Pieces)
	}
	if err == nil {
		err = s.notePile(p, pileNote{Added: part.asStored()})
	}
	if err == nil {
		err = s.syncPile(p)
	}
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	if _, givenUp := s.shares.unstaged[part.ID]; err != nil || givenUp || p.removed {
		p.free(part.Pieces)
		return cmp.Or(err, errNotStaged)
	}
	s.shares.addPart(p, part)
	return nil
}

// receivePart writes a part's bundles to a pile's files, but for the last of them, which its pieces hold in memory.
func (s *Store) receivePart(ctx context.Context, p *pile, share Share, recv func() ([]byte, error)) (_ *piledPart, err error) {
	part, pace := &piledPart{ID: share.ID, Slots: share.Slots}, s.importPacer()
	var gathered [shards]piece
	gatheredBytes := 0
	cut := func() {
		for _, piece := range gathered {
			if piece.Rows > 0 {
				part.Pieces = append(part.Pieces, piece)
			}
		}
	}
	part.Shapes, err = receiveBundles(ctx, recv, func(b unsorted.Bundle) error {
		if !share.Slots.Has(b.Slot) {
			return errBadTransfer
		}
		into := &gathered[shardOf(b.Slot)]
		into.Shard, into.Rows, into.Extent.held = int32(shardOf(b.Slot)), into.Rows+int32(b.Rows), append(into.Extent.held, b.Encoded...)
		if gatheredBytes += len(b.Encoded); b.Slot%rowsPerPace == 0 {
			pace()
		}
		if gatheredBytes < min(pieceBufferBytes, s.sortBytes/8) {
			return nil
		}
		cut()
		for shard := range gathered {
			gathered[shard] = piece{Extent: extent{held: gathered[shard].Extent.held[:0]}}
		}
		gatheredBytes = 0
		return s.writePieces(p, part.Pieces)
	})
	cut()
	slices.SortStableFunc(part.Pieces, func(a, b piece) int { return int(a.Shard - b.Shard) })
	s.noteImport()
	return part, err
}

// joinPile returns the named pile, which may be new, and whether it has the part already. The caller must leave it.
func (s *Store) joinPile(name ImportID, part Share) (_ *pile, held bool) {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	p := s.shares.piles[name]
	if p == nil {
		p = newPile(s.fs.PathJoin(s.pilesDir(), rand.Text()))
		p.name, s.shares.piles[name] = name, p
	}
	p.users, p.expires = p.users+1, max(p.expires, part.Expires)
	return p, s.shares.piled[part.ID] != nil
}

// leavePile removes a pile that is left with no part and no user.
func (s *Store) leavePile(p *pile) error {
	s.punchHoles(p)
	s.shares.mu.Lock()
	p.users--
	unused := p.users == 0 && p.parts == 0
	if unused {
		s.shares.forget(p)
	}
	s.shares.mu.Unlock()
	if !unused {
		return nil
	}
	return s.failure.Check(s.fs.RemoveAll(p.dir))
}

func (s *shares) addPart(p *pile, part *piledPart) {
	s.dropPart(part.ID)
	part.pile, s.piled[part.ID] = p, part
	p.parts++
}

func (s *shares) dropPart(id ImportID) {
	if part := s.piled[id]; part != nil {
		part.pile.parts--
		part.pile.free(part.Pieces)
		delete(s.piled, id)
	}
}

// forget drops a pile with all its parts.
func (s *shares) forget(p *pile) {
	if p.parts > 0 {
		maps.DeleteFunc(s.piled, func(_ ImportID, part *piledPart) bool { return part.pile == p })
	}
	if !p.removed {
		delete(s.piles, p.name)
	}
	p.parts, p.removed = 0, true
}

// editPile changes the pile that has a part, if there is one, and writes down the note that edit returns, if any.
func (s *Store) editPile(id ImportID, edit func(*piledPart) *pileNote) (err error) {
	s.shares.mu.Lock()
	part := s.shares.piled[id]
	if part == nil {
		s.shares.mu.Unlock()
		return nil
	}
	part.pile.users++
	note := edit(part)
	s.shares.mu.Unlock()
	if note != nil {
		err = s.notePile(part.pile, *note) // If a crash loses it, the pile only lasts an hour less, or a part a day more.
	}
	return errors.Join(err, s.leavePile(part.pile))
}

// unpile drops a part, and returns the name of the pile that had it, or zero.
func (s *Store) unpile(id ImportID) (name ImportID, _ error) {
	err := s.editPile(id, func(part *piledPart) *pileNote {
		name = part.pile.name
		s.shares.dropPart(id)
		return &pileNote{Dropped: id}
	})
	return name, err
}

// KeepPiled is Keep for a part of the named pile, which lasts as long as any of its parts.
func (s *Store) KeepPiled(name, id ImportID, expires func(tuple.Time) tuple.Time) (slots ident.SlotSet, _ error) {
	err := s.editPile(id, func(part *piledPart) *pileNote {
		p := part.pile
		if p.name == name && !p.committed {
			slots = part.Slots
		}
		next := expires(p.expires)
		if next <= p.expires {
			return nil
		}
		p.expires = next
		return new(pileNote)
	})
	return slots, err
}

func (s *Store) removePiles(selected func(*pile) bool) (err error) {
	var removed []*pile
	s.shares.mu.Lock()
	for _, p := range s.shares.piles {
		if selected(p) {
			p.users++
			s.shares.forget(p)
			removed = append(removed, p)
		}
	}
	s.shares.mu.Unlock()
	for _, p := range removed {
		err = errors.Join(err, s.leavePile(p))
	}
	return err
}
