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

// spill is what a node has of the parts of one load, unsorted: a folder with a file for each shard, to which every
// part appends, and a list of the parts (spillfiles.go). No file stays open. Sort makes one partition of them.
//
// No commit counts on a spill. So damage to it does not stop the store: its checksums show which parts are lost, and
// their clients send those again.
//
// The mutex of the store's partitions guards all but name, dir and the turns.
type spill struct {
	name    ImportID
	dir     string
	expires tuple.Time
	parts   int
	// users counts the calls that are writing or sorting it.
	users int
	// committed is set once its partition has been linked in. A sort that went on would then store another under the same
	// key, and a crash before the record is applied would lose the first.
	committed bool
	// removed is set once the store has forgotten it. Its last user then removes the folder.
	removed bool
	// ends has the size of each file.
	ends [spillFiles]int64
	// holes has the ranges of the parts that have gone. Of those, deadBytes have yet to be punched.
	holes                   [shards][]hole
	deadBytes, punchedBytes int64
	// exists marks those that this process has written to.
	exists [spillFiles]bool
	// unsynced and hasNewFiles say what has been written since the last sync began, and syncs counts the syncs that have begun.
	unsynced    [spillFiles]bool
	hasNewFiles bool
	syncs       int
	// writeTurn is held to create a file, and to add to the list, which must have no gaps. syncTurn is held during a sync.
	writeTurn, syncTurn chan struct{}
}

func newSpill(dir string) *spill {
	return &spill{dir: dir, writeTurn: make(chan struct{}, 1), syncTurn: make(chan struct{}, 1)}
}

// spilledPart is one part of a spill. It is immutable once it has been added.
type spilledPart struct {
	ID     ImportID         `cbor:"1,keyasint"`
	Slots  ident.SlotSet    `cbor:"2,keyasint"`
	Shapes []unsorted.Shape `cbor:"3,keyasint"`
	// Pieces are in order of shard, and within one in the order of their rows.
	Pieces []piece `cbor:"4,keyasint"`
	// RawBytes is set only in the spill's list, where it has that of each piece's extent. The fifth release stored none.
	RawBytes []uint32 `cbor:"5,keyasint,omitempty"`

	spill *spill
}

// piece is some of a part's bundles for one shard.
type piece struct {
	_           struct{} `cbor:",toarray"`
	Shard, Rows int32
	Extent      extent
}

// pieceBufferBytes of a part are gathered before they are written.
const pieceBufferBytes = 4 << 20

// Spill durably adds a part to the named spill, from the frames of Spool.Send, cut to its slots by SlotRuns.
func (st *staging) Spill(ctx context.Context, name ImportID, partition Partition, recv func() ([]byte, error)) (err error) {
	if err := st.enterForPartition(); err != nil {
		return err
	}
	defer st.store.gate.leave()
	p, held := st.joinSpill(name, partition)
	defer func() { err = errors.Join(err, st.leaveSpill(p)) }()
	if held { // A relay is sent its part again, to pass it on.
		_, err := receiveBundles(ctx, recv, func(unsorted.Bundle) error { return nil })
		return err
	}
	part, err := st.receivePart(ctx, p, partition, recv)
	if err == nil {
		err = st.writePieces(p, part.Pieces)
	}
	if err == nil {
		err = st.noteSpill(p, spillNote{Added: part.asStored()})
	}
	if err == nil {
		err = st.syncSpill(p)
	}
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	if _, givenUp := st.partitions.unstaged[part.ID]; err != nil || givenUp || p.removed {
		p.free(part.Pieces)
		return cmp.Or(err, errNotStaged)
	}
	st.partitions.addPart(p, part)
	return nil
}

// receivePart writes a part's bundles to a spill's files, but for the last of them, which its pieces hold in memory.
func (st *staging) receivePart(ctx context.Context, p *spill, partition Partition, recv func() ([]byte, error)) (_ *spilledPart, err error) {
	part, pace := &spilledPart{ID: partition.ID, Slots: partition.Slots}, st.store.ImportPacer()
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
		if !partition.Slots.Has(b.Slot) {
			return errBadTransfer
		}
		into := &gathered[shardOf(b.Slot)]
		into.Shard, into.Rows, into.Extent.held = int32(shardOf(b.Slot)), into.Rows+int32(b.Rows), append(into.Extent.held, b.Encoded...)
		if gatheredBytes += len(b.Encoded); b.Slot%rowsPerPace == 0 {
			pace()
		}
		if gatheredBytes < min(pieceBufferBytes, st.sortBytes/8) {
			return nil
		}
		cut()
		for shard := range gathered {
			gathered[shard] = piece{Extent: extent{held: gathered[shard].Extent.held[:0]}}
		}
		gatheredBytes = 0
		return st.writePieces(p, part.Pieces)
	})
	cut()
	slices.SortStableFunc(part.Pieces, func(a, b piece) int { return int(a.Shard - b.Shard) })
	st.noteImport()
	return part, err
}

// joinSpill returns the named spill, which may be new, and whether it has the part already. The caller must leave it.
func (st *staging) joinSpill(name ImportID, part Partition) (_ *spill, held bool) {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	p := st.partitions.spills[name]
	if p == nil {
		p = newSpill(st.store.fs.PathJoin(st.spillsDir(), rand.Text()))
		p.name, st.partitions.spills[name] = name, p
	}
	p.users, p.expires = p.users+1, max(p.expires, part.Expires)
	return p, st.partitions.spilled[part.ID] != nil
}

// leaveSpill removes a spill that is left with no part and no user.
func (st *staging) leaveSpill(p *spill) error {
	st.punchHoles(p)
	st.partitions.mu.Lock()
	p.users--
	unused := p.users == 0 && p.parts == 0
	if unused {
		st.partitions.forget(p)
	}
	st.partitions.mu.Unlock()
	if !unused {
		return nil
	}
	return st.store.failure.Check(st.store.fs.RemoveAll(p.dir))
}

func (s *partitions) addPart(p *spill, part *spilledPart) {
	s.dropPart(part.ID)
	part.spill, s.spilled[part.ID] = p, part
	p.parts++
}

func (s *partitions) dropPart(id ImportID) {
	if part := s.spilled[id]; part != nil {
		part.spill.parts--
		part.spill.free(part.Pieces)
		delete(s.spilled, id)
	}
}

// forget drops a spill with all its parts.
func (s *partitions) forget(p *spill) {
	if p.parts > 0 {
		maps.DeleteFunc(s.spilled, func(_ ImportID, part *spilledPart) bool { return part.spill == p })
	}
	if !p.removed {
		delete(s.spills, p.name)
	}
	p.parts, p.removed = 0, true
}

// editSpill changes the spill that has a part, if there is one, and writes down the note that edit returns, if any.
func (st *staging) editSpill(id ImportID, edit func(*spilledPart) *spillNote) (err error) {
	st.partitions.mu.Lock()
	part := st.partitions.spilled[id]
	if part == nil {
		st.partitions.mu.Unlock()
		return nil
	}
	part.spill.users++
	note := edit(part)
	st.partitions.mu.Unlock()
	if note != nil {
		err = st.noteSpill(part.spill, *note) // If a crash loses it, the spill only lasts an hour less, or a part a day more.
	}
	return errors.Join(err, st.leaveSpill(part.spill))
}

// unspill drops a part, and returns the name of the spill that had it, or zero.
func (st *staging) unspill(id ImportID) (name ImportID, _ error) {
	err := st.editSpill(id, func(part *spilledPart) *spillNote {
		name = part.spill.name
		st.partitions.dropPart(id)
		return &spillNote{Dropped: id}
	})
	return name, err
}

// KeepSpilled is Keep for a part of the named spill, which lasts as long as any of its parts.
func (st *staging) KeepSpilled(name, id ImportID, expires func(tuple.Time) tuple.Time) (slots ident.SlotSet, _ error) {
	err := st.editSpill(id, func(part *spilledPart) *spillNote {
		p := part.spill
		if p.name == name && !p.committed {
			slots = part.Slots
		}
		next := expires(p.expires)
		if next <= p.expires {
			return nil
		}
		p.expires = next
		return new(spillNote)
	})
	return slots, err
}

func (st *staging) removeSpills(selected func(*spill) bool) (err error) {
	var removed []*spill
	st.partitions.mu.Lock()
	for _, p := range st.partitions.spills {
		if selected(p) {
			p.users++
			st.partitions.forget(p)
			removed = append(removed, p)
		}
	}
	st.partitions.mu.Unlock()
	for _, p := range removed {
		err = errors.Join(err, st.leaveSpill(p))
	}
	return err
}
