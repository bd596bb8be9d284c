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

// A spill's files are numbered as their shards are, and the last is its list.
const (
	spillList  = shards
	spillFiles = shards + 1
)

// spillNote is one change to a spill. The list has each with its size before it, and its checksum after.
type spillNote struct {
	Name    ImportID     `cbor:"1,keyasint"`
	Expires tuple.Time   `cbor:"2,keyasint"`
	Added   *spilledPart `cbor:"3,keyasint,omitempty"`
	Dropped ImportID     `cbor:"4,keyasint,omitzero"`
}

func (st *staging) spillsDir() string { return st.store.fs.PathJoin(st.store.dir, "piles") }

func (st *staging) spillPath(p *spill, file int) string {
	if file == spillList {
		return st.store.fs.PathJoin(p.dir, "parts")
	}
	return st.store.fs.PathJoin(p.dir, strconv.Itoa(file)+".unsorted")
}

// appendToSpill is safe for concurrent use, because each call takes its own range of the file.
func (st *staging) appendToSpill(p *spill, number int, content []byte) (extent, error) {
	st.partitions.mu.Lock()
	exists := p.exists[number]
	st.partitions.mu.Unlock()
	if !exists || number == spillList {
		p.writeTurn <- struct{}{}
		defer func() { <-p.writeTurn }()
	}
	e := extentOf(content, 0)
	st.partitions.mu.Lock()
	e.Offset = p.ends[number]
	p.ends[number] = e.end()
	st.partitions.mu.Unlock()
	err := st.withSpillFile(p, number, func(file vfs.File) error {
		_, err := file.WriteAt(content, e.Offset)
		return err
	})
	st.partitions.mu.Lock()
	p.unsynced[number], p.hasNewFiles = true, p.hasNewFiles || !p.exists[number]
	p.exists[number] = true
	st.partitions.mu.Unlock()
	return e, st.store.failure.Check(err)
}

// syncSpill makes durable all that has been written to a spill. The parts that arrive during one sync share the next.
func (st *staging) syncSpill(p *spill) error {
	st.partitions.mu.Lock()
	begunBefore := p.syncs
	st.partitions.mu.Unlock()
	p.syncTurn <- struct{}{}
	defer func() { <-p.syncTurn }()
	st.partitions.mu.Lock()
	if p.syncs > begunBefore {
		st.partitions.mu.Unlock()
		return st.store.Err()
	}
	unsynced, hasNewFiles := p.unsynced, p.hasNewFiles
	p.unsynced, p.hasNewFiles, p.syncs = [spillFiles]bool{}, false, p.syncs+1
	st.partitions.mu.Unlock()
	var syncing errgroup.Group // Many at once, so that the file system commits them together.
	syncing.SetLimit(filesOpenedAtOnce)
	for number, needed := range unsynced {
		if needed {
			syncing.Go(func() error { return st.withSpillFile(p, number, vfs.File.SyncData) })
		}
	}
	for _, dir := range []string{p.dir, st.spillsDir(), st.store.dir} {
		if hasNewFiles {
			syncing.Go(func() error { return disk.SyncDir(st.store.fs, dir) })
		}
	}
	return st.store.failure.Check(syncing.Wait())
}

func (st *staging) withSpillFile(p *spill, number int, use func(vfs.File) error) error {
	file, err := st.store.fs.OpenReadWrite(st.spillPath(p, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// writePieces moves to the spill's files the pieces that are in memory.
func (st *staging) writePieces(p *spill, pieces []piece) (err error) {
	heldBytes, pace := 0, st.store.ImportPacer()
	for i := range pieces {
		heldBytes += len(pieces[i].Extent.held)
	}
	if err := st.store.checkRoom(forImports, heldBytes); err != nil {
		return err
	}
	err = st.store.failure.Check(st.store.fs.MkdirAll(p.dir, 0o700))
	for i := 0; i < len(pieces) && err == nil; i++ {
		if e := &pieces[i].Extent; e.held != nil {
			err = e.store(st.extentEncoder, func(stored []byte) (extent, error) { return st.appendToSpill(p, int(pieces[i].Shard), stored) })
			pace()
		}
	}
	return err
}

func (st *staging) noteSpill(p *spill, note spillNote) error {
	st.partitions.mu.Lock()
	note.Name, note.Expires = p.name, p.expires
	st.partitions.mu.Unlock()
	encoded, err := cbor.Marshal(note)
	if err == nil {
		_, err = st.appendToSpill(p, spillList, binary.LittleEndian.AppendUint32(tuple.AppendString(nil, encoded), crc32.Checksum(encoded, castagnoli)))
	}
	return err
}

// cutSpillNote reports false at the end of a list, or where a crash has cut it short.
func cutSpillNote(list []byte) (note spillNote, rest []byte, ok bool) {
	encoded, rest, ok := row.Cut(list)
	if !ok || len(rest) < crc32.Size || binary.LittleEndian.Uint32(rest) != crc32.Checksum(encoded, castagnoli) {
		return note, nil, false
	}
	err := cbor.Unmarshal(encoded, &note)
	return note, rest[crc32.Size:], err == nil
}

// loadSpills reads the lists of the spills. Their rows are checked only when they are sorted.
func (st *staging) loadSpills() error {
	names, err := st.store.fs.List(st.spillsDir())
	err = disk.IgnoreNotExist(err)
	for i := 0; i < len(names) && err == nil; i++ {
		err = st.loadSpill(newSpill(st.store.fs.PathJoin(st.spillsDir(), names[i])))
	}
	return err
}

func (st *staging) loadSpill(p *spill) error {
	if info, err := st.store.fs.Stat(p.dir); err != nil || !info.IsDir() {
		return err
	}
	list, err := disk.ReadFile(st.store.fs, st.spillPath(p, spillList))
	if err := disk.IgnoreNotExist(err); err != nil {
		return err
	}
	// A spill that was being removed may have the name of a later one. Whichever is lost is staged again.
	for note, rest, ok := cutSpillNote(list); ok && st.partitions.spills[note.Name] == nil; note, rest, ok = cutSpillNote(rest) {
		p.name, p.expires, p.ends[spillList] = note.Name, max(p.expires, note.Expires), int64(len(list)-len(rest))
		if st.partitions.dropPart(note.Dropped); note.Added == nil {
			continue
		}
		st.partitions.addPart(p, note.Added.asLoaded())
		for _, piece := range note.Added.Pieces {
			p.ends[piece.Shard] = max(p.ends[piece.Shard], piece.Extent.end())
		}
	}
	if p.parts == 0 {
		return st.store.fs.RemoveAll(p.dir)
	}
	st.partitions.spills[p.name] = p
	return nil
}

func (part spilledPart) asStored() *spilledPart {
	for _, piece := range part.Pieces {
		part.RawBytes = append(part.RawBytes, piece.Extent.rawBytes)
	}
	return &part
}

func (part spilledPart) asLoaded() *spilledPart {
	for i := range min(len(part.RawBytes), len(part.Pieces)) {
		part.Pieces[i].Extent.rawBytes = part.RawBytes[i]
	}
	part.RawBytes = nil
	return &part
}

// piecesIn returns the part's pieces of a shard.
func (part *spilledPart) piecesIn(shard int) []piece {
	from := func(shard int) int {
		i, _ := slices.BinarySearchFunc(part.Pieces, shard, func(p piece, shard int) int { return int(p.Shard) - shard })
		return i
	}
	return part.Pieces[from(shard):from(shard+1)]
}

// shardReader reads one file of a spill, which it opens if it must. It must be closed.
type shardReader struct {
	store  *Store
	spill  *spill
	shard  int
	file   vfs.File
	buffer []byte
}

// eachBundle visits a part's bundles in order.
func (r *shardReader) eachBundle(part *spilledPart, visit func(unsorted.Bundle) error) error {
	for _, piece := range part.piecesIn(r.shard) {
		if r.file == nil && piece.Extent.held == nil {
			file, err := r.store.fs.Open(r.store.spillPath(r.spill, r.shard), vfs.SequentialReadsOption)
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
