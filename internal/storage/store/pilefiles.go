package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

// A pile's files are numbered as their shards are, and the last is its list.
const (
	pileList  = shards
	pileFiles = shards + 1
)

// pileNote is one change to a pile. The list has each with its size before it, and its checksum after.
type pileNote struct {
	Name    ImportID   `cbor:"1,keyasint"`
	Expires tuple.Time `cbor:"2,keyasint"`
	Added   *piledPart `cbor:"3,keyasint,omitempty"`
	Dropped ImportID   `cbor:"4,keyasint,omitzero"`
}

func (s *Store) pilesDir() string { return s.fs.PathJoin(s.dir, "piles") }

func (s *Store) pilePath(p *pile, file int) string {
	if file == pileList {
		return s.fs.PathJoin(p.dir, "parts")
	}
	return s.fs.PathJoin(p.dir, strconv.Itoa(file)+".unsorted")
}

// appendToPile is safe for concurrent use, because each call takes its own range of the file.
func (s *Store) appendToPile(p *pile, number int, content []byte) (extent, error) {
	s.shares.mu.Lock()
	exists := p.exists[number]
	s.shares.mu.Unlock()
	if !exists || number == pileList {
		p.writeTurn <- struct{}{}
		defer func() { <-p.writeTurn }()
	}
	e := extentOf(content, 0)
	s.shares.mu.Lock()
	e.Offset = p.ends[number]
	p.ends[number] = e.end()
	s.shares.mu.Unlock()
	err := s.withPileFile(p, number, func(file vfs.File) error {
		_, err := file.WriteAt(content, e.Offset)
		return err
	})
	s.shares.mu.Lock()
	p.unsynced[number], p.hasNewFiles = true, p.hasNewFiles || !p.exists[number]
	p.exists[number] = true
	s.shares.mu.Unlock()
	return e, s.failure.Check(err)
}

// syncPile makes durable all that has been written to a pile. The parts that arrive during one sync share the next.
func (s *Store) syncPile(p *pile) error {
	s.shares.mu.Lock()
	begunBefore := p.syncs
	s.shares.mu.Unlock()
	p.syncTurn <- struct{}{}
	defer func() { <-p.syncTurn }()
	s.shares.mu.Lock()
	if p.syncs > begunBefore {
		s.shares.mu.Unlock()
		return s.Err()
	}
	unsynced, hasNewFiles := p.unsynced, p.hasNewFiles
	p.unsynced, p.hasNewFiles, p.syncs = [pileFiles]bool{}, false, p.syncs+1
	s.shares.mu.Unlock()
	var syncing errgroup.Group // Many at once, so that the file system commits them together.
	syncing.SetLimit(filesOpenedAtOnce)
	for number, needed := range unsynced {
		if needed {
			syncing.Go(func() error { return s.withPileFile(p, number, vfs.File.SyncData) })
		}
	}
	for _, dir := range []string{p.dir, s.pilesDir(), s.dir} {
		if hasNewFiles {
			syncing.Go(func() error { return disk.SyncDir(s.fs, dir) })
		}
	}
	return s.failure.Check(syncing.Wait())
}

func (s *Store) withPileFile(p *pile, number int, use func(vfs.File) error) error {
	file, err := s.fs.OpenReadWrite(s.pilePath(p, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// writePieces moves to the pile's files the pieces that are in memory.
func (s *Store) writePieces(p *pile, pieces []piece) (err error) {
	heldBytes, pace := 0, s.importPacer()
	for i := range pieces {
		heldBytes += len(pieces[i].Extent.held)
	}
	if err := s.checkRoom(forImports, heldBytes); err != nil {
		return err
	}
	err = s.failure.Check(s.fs.MkdirAll(p.dir, 0o700))
	for i := 0; i < len(pieces) && err == nil; i++ {
		if e := &pieces[i].Extent; e.held != nil {
			err = e.store(s.extentEncoder, func(stored []byte) (extent, error) { return s.appendToPile(p, int(pieces[i].Shard), stored) })
			pace()
		}
	}
	return err
}

func (s *Store) notePile(p *pile, note pileNote) error {
	s.shares.mu.Lock()
	note.Name, note.Expires = p.name, p.expires
	s.shares.mu.Unlock()
	encoded, err := cbor.Marshal(note)
	if err == nil {
		_, err = s.appendToPile(p, pileList, binary.LittleEndian.AppendUint32(tuple.AppendString(nil, encoded), crc32.Checksum(encoded, castagnoli)))
	}
	return err
}

// cutPileNote reports false at the end of a list, or where a crash has cut it short.
func cutPileNote(list []byte) (note pileNote, rest []byte, ok bool) {
	encoded, rest, ok := row.Cut(list)
	if !ok || len(rest) < crc32.Size || binary.LittleEndian.Uint32(rest) != crc32.Checksum(encoded, castagnoli) {
		return note, nil, false
	}
	err := cbor.Unmarshal(encoded, &note)
	return note, rest[crc32.Size:], err == nil
}

// loadPiles reads the lists of the piles. Their rows are checked only when they are sorted.
func (s *Store) loadPiles() error {
	names, err := s.fs.List(s.pilesDir())
	err = disk.IgnoreNotExist(err)
	for i := 0; i < len(names) && err == nil; i++ {
		err = s.loadPile(newPile(s.fs.PathJoin(s.pilesDir(), names[i])))
	}
	return err
}

func (s *Store) loadPile(p *pile) error {
	if info, err := s.fs.Stat(p.dir); err != nil || !info.IsDir() {
		return err
	}
	list, err := disk.ReadFile(s.fs, s.pilePath(p, pileList))
	if err := disk.IgnoreNotExist(err); err != nil {
		return err
	}
	// A pile that was being removed may have the name of a later one. Whichever is lost is staged again.
	for note, rest, ok := cutPileNote(list); ok && s.shares.piles[note.Name] == nil; note, rest, ok = cutPileNote(rest) {
		p.name, p.expires, p.ends[pileList] = note.Name, max(p.expires, note.Expires), int64(len(list)-len(rest))
		if s.shares.dropPart(note.Dropped); note.Added == nil {
			continue
		}
		s.shares.addPart(p, note.Added.asLoaded())
		for _, piece := range note.Added.Pieces {
			p.ends[piece.Shard] = max(p.ends[piece.Shard], piece.Extent.end())
		}
	}
	if p.parts == 0 {
		return s.fs.RemoveAll(p.dir)
	}
	s.shares.piles[p.name] = p
	return nil
}

func (part piledPart) asStored() *piledPart {
	for _, piece := range part.Pieces {
		part.RawBytes = append(part.RawBytes, piece.Extent.rawBytes)
	}
	return &part
}

func (part piledPart) asLoaded() *piledPart {
	for i := range min(len(part.RawBytes), len(part.Pieces)) {
		part.Pieces[i].Extent.rawBytes = part.RawBytes[i]
	}
	part.RawBytes = nil
	return &part
}

// piecesIn returns the part's pieces of a shard.
func (part *piledPart) piecesIn(shard int) []piece {
	from := func(shard int) int {
		i, _ := slices.BinarySearchFunc(part.Pieces, shard, func(p piece, shard int) int { return int(p.Shard) - shard })
		return i
	}
	return part.Pieces[from(shard):from(shard+1)]
}

// shardReader reads one file of a pile, which it opens if it must. It must be closed.
type shardReader struct {
	store  *Store
	pile   *pile
	shard  int
	file   vfs.File
	buffer []byte
}

// eachBundle visits a part's bundles in order.
func (r *shardReader) eachBundle(part *piledPart, visit func(unsorted.Bundle) error) error {
	for _, piece := range part.piecesIn(r.shard) {
		if r.file == nil && piece.Extent.held == nil {
			file, err := r.store.fs.Open(r.store.pilePath(r.pile, r.shard), vfs.SequentialReadsOption)
			if errors.Is(err, fs.ErrNotExist) {
				return errExtentLost
			} else if err != nil {
				return err
			}
			r.file = file
		}
		bundles, err := piece.Extent.read(r.file, &r.buffer)
		if err == nil {
			err = unsorted.EachBundle(bundles, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *shardReader) close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
	}
}
