package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

const (
	// batchBytes of rows are packed before they are put in order of slot. They fit the processor's cache, and
	// give each of a hundred owners 10 kB at a time.
	batchBytes = 1 << 20
	// spoolBytes is how much of a part is kept in memory: about 700,000 relationships.
	spoolBytes = 32 << 20
)

// Spool holds the packed rows of one part of an import, on the node that the client sends it to, so that they can be
// dealt again if a node fails. It is for one goroutine, and must be closed before its store.
type Spool struct {
	store  *Store
	packer *unsorted.Packer
	// limit is spoolBytes, except in tests.
	limit int
	added int
	pace  func()

	frames    []extent
	heldBytes int
	// file has the frames that were past the limit. It is nil until there is one.
	file       vfs.File
	removeFile func() error
	fileBytes  int64
	frame      []byte
}

// NewSpool returns an empty spool.
func (st *staging) NewSpool(cluster *ident.Cluster) *Spool {
	return &Spool{store: st.store, packer: unsorted.NewPacker(cluster), limit: spoolBytes, pace: st.store.ImportPacer()}
}

// Add adds a relationship.
func (p *Spool) Add(t *tuple.Tuple) error {
	if p.added++; p.added%rowsPerPace == 0 {
		p.pace()
	}
	if p.packer.Add(t); p.packer.SizeBytes() < min(batchBytes, p.limit) {
		return nil
	}
	return p.endBatch()
}

// SizeBytes estimates the memory that the spool takes.
func (p *Spool) SizeBytes() int { return p.heldBytes + 4*max(cap(p.frame), p.packer.SizeBytes()) }

func (p *Spool) endBatch() (err error) {
	if p.packer.SizeBytes() == 0 {
		return nil
	}
	p.frame = p.packer.AppendBatch(append(p.frame[:0], frameFormat, frameBundles))
	if p.heldBytes+len(p.frame) <= p.limit {
		p.frames, p.heldBytes = append(p.frames, extent{held: slices.Clone(p.frame)}), p.heldBytes+len(p.frame)
		return nil
	}
	if err := p.store.checkRoom(forImports, len(p.frame)); err != nil {
		return err
	}
	if p.file == nil {
		if p.file, p.removeFile, err = p.store.createScratch(); err != nil {
			return p.store.failure.Check(err)
		}
	}
	e := extent{held: p.frame}
	err = e.store(p.store.extentEncoder, func(stored []byte) (extent, error) {
		written := extentOf(stored, p.fileBytes)
		_, err := p.file.WriteAt(stored, written.Offset)
		return written, err
	})
	p.frames, p.fileBytes = append(p.frames, e), e.end()
	return p.store.failure.Check(err)
}

// Send sends everything added, as frames for IndexFrame, Stage and Spill. It may be called again, and send must
// neither keep nor change a frame.
func (p *Spool) Send(ctx context.Context, send func(frame []byte) error) error {
	if err := p.endBatch(); err != nil {
		return err
	}
	for _, e := range p.frames {
		frame, err := e.read(p.file, &p.frame)
		if err != nil {
			return fmt.Errorf("read the import's rows back: %w", err)
		}
		if err := cmp.Or(ctx.Err(), p.store.Err()); err != nil {
			return err
		}
		if err := send(frame); err != nil {
			return err
		}
	}
	last := []byte{frameFormat, frameEnd}
	for _, shape := range p.packer.Shapes() {
		last = tuple.AppendString(last, shape)
	}
	return send(last)
}

// Close removes the spool's file.
func (p *Spool) Close() error {
	if p.file == nil {
		return nil
	}
	return p.removeFile()
}
