package halo

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// FileName is that of the saved halo, in a node's directory.
const FileName = "halo"

// A save is due at once if a part in grownShare of the lists have been read since the last.
const grownShare = 8

// saving is when the halo was last saved.
type saving struct {
	isSaving      bool
	lastSave      saved.Schedule
	savedRevision tuple.Revision
	// savedReads is what Counts.Read was.
	savedReads uint64
}

func (h *Halo) staleness(t *table) saved.Staleness {
	switch {
	case h.head.Revision-h.savedRevision >= saved.MostRevisions:
		return saved.Expiring
	case h.savedRevision < h.head.SchemaRevision, int(h.counts.Read-h.savedReads)*grownShare > t.lists():
		return saved.Outdated
	case h.head.Revision-h.savedRevision >= saved.ManyRevisions, h.lastImport.After(h.lastSave.Ended):
		return saved.Behind
	default:
		return saved.Slight
	}
}

func (h *Halo) file() saved.File {
	return saved.File{FS: h.config.FS, Dir: h.config.Dir, Name: FileName}
}

// saveIfDue saves the table as it is now. Buckets do not change, so it only has to note which they are.
// One with tangled types is not saved, since what a node is home to is read on demand.
func (h *Halo) saveIfDue(ctx context.Context, t *table, background *sync.WaitGroup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	isWhole := h.filled && len(h.gaps) == 0 && len(h.imports) == 0 && t.marks == nil
	if h.config.FS == nil || !isWhole || t.lists() == 0 || t.tangled != nil || h.isSaving || !h.lastSave.IsDue(h.staleness(t)) {
		return
	}
	at := h.head
	d := description{
		Buckets: len(t.buckets), Bytes: int(t.sizeBytes.Load()), Types: slices.Clone(t.types), Layouts: maps.Clone(t.layouts), Cut: t.cut,
		Scope: h.scope.Types, Rooted: h.rooted, Loosened: h.loosened,
	}
	buckets := make([]*header, len(t.buckets))
	for i := range buckets {
		buckets[i] = t.buckets[i].Load()
	}
	h.isSaving, h.savedRevision, h.savedReads = true, at.Revision, h.counts.Read
	background.Go(func() {
		attempt := saved.Begin()
		err := h.writeFile(ctx, attempt, at, d, buckets)
		if err != nil && ctx.Err() == nil {
			h.config.Logger.Warn("the halo could not be saved, so the next start will take longer to warm", "error", err)
		}
		h.locked(func() {
			h.isSaving, h.lastSave = false, attempt.End()
			if err == nil {
				h.counts.Saves++
			}
		})
	})
}

func (h *Halo) writeFile(ctx context.Context, attempt *saved.Attempt, at *replica.Snapshot, d description, buckets []*header) (err error) {
	if d.Stamp, err = saved.StampOf(ctx, h.config.Source, at); err != nil {
		return err
	}
	file, pace := h.file(), h.config.Pacer()
	file.Attempt = attempt
	return file.Write(int64(d.Bytes), func(w io.Writer) error { return encode(ctx, w, d, buckets, func() { attempt.Rest(pace) }) })
}

// giveWay removes the file if the data may soon need its space.
func (h *Halo) giveWay() {
	if h.config.FS != nil && h.file().GiveWay() {
		h.config.Logger.Warn("the saved halo is removed because the disk is short of space, so the next start will take longer to warm")
	}
}

func (h *Halo) removeFile() {
	if h.config.FS != nil {
		h.file().Remove()
	}
}

// readFile returns the saved halo, or nil if there is none that is beyond doubt.
func (h *Halo) readFile(ctx context.Context, scope Scope) (found *savedHalo) {
	if h.config.FS == nil {
		return nil
	}
	err := h.file().Read(func(r io.Reader) (err error) {
		found, err = decode(ctx, r, scope.MaxBytes+scope.MaxBytes/batchShare, func(d *description) error {
			err := h.judge(ctx, d)
			if err == nil { // The node is loading its own lists meanwhile, and both would not fit.
				h.config.Source.Reserve(min(max(d.Bytes, 0), scope.MaxBytes))
			}
			return err
		})
		return err
	})
	if err == nil {
		return found
	}
	if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		h.config.Logger.Info("the saved halo is thrown away, and will be read from the cell", "cause", err)
		h.removeFile()
	}
	return nil
}

func (h *Halo) judge(ctx context.Context, d *description) error {
	if best := 1 << indexBitsFor(h.config.MemoryBytes); d.Buckets < best/2 || d.Buckets > 2*best {
		return errors.New("it was made for a very different size of memory")
	}
	if err := d.Confirm(ctx, h.config.Source); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return d.LeadsTo(h.head)
}
