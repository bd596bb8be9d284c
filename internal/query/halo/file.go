package halo

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// FileName is that of the saved halo, in a node's directory. The changes since are in a directory beside it.
const FileName = "halo"

// A save is due at once if a part in grownShare of the lists have been read since the last. It is due too after a change for
// each listsPerChange lists, since a start has to read again each list of the halo that has changed.
const grownShare, listsPerChange = 8, 16

// saving is when the halo was last saved.
type saving struct {
	isSaving      bool
	lastSave      saved.Schedule
	savedRevision tuple.Revision
	// savedReads is what Counts.Read was.
	savedReads uint64
}

// A save stops giving way to checks once it holds a part in hurriedShare of the halo's memory, and is given up past a part in heldShare.
const hurriedShare, heldShare = 32, 4

// image is the account of a save that is under way. That holds on to the buckets which are replaced meanwhile.
type image struct {
	giveUp    context.CancelFunc
	isHurried atomic.Bool
	// The halo's lock guards these.
	replaced  bitset
	heldBytes int
}

func (m *image) noteReplaced(index int, old *header, maxBytes int) {
	if m.replaced.has(index) {
		return
	}
	m.replaced.add(index)
	m.heldBytes += old.sizeBytes()
	if m.isHurried.Store(m.heldBytes > maxBytes/hurriedShare); m.heldBytes > maxBytes/heldShare {
		m.giveUp()
	}
}

func (m *image) sizeBytes() int {
	if m == nil {
		return 0
	}
	return m.heldBytes
}

// isSaveDue reports false while the file and the changes since are all that a start needs.
func (h *Halo) isSaveDue(t *table) bool {
	changes, areRecorded := h.unsaved.Backlog(h.savedRevision)
	if !areRecorded {
		changes = int(h.head.Revision - h.savedRevision)
	}
	switch {
	case h.savedRevision < h.head.SchemaRevision, int(h.counts.Read-h.savedReads)*grownShare > t.lists():
		return h.lastSave.IsDue(saved.Outdated)
	case changes >= max(saved.ManyRevisions, t.lists()/listsPerChange), h.lastImport.After(h.lastSave.Ended):
		return h.lastSave.IsDue(saved.Behind)
	default:
		return !areRecorded && h.lastSave.IsDue(saved.Slight)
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
	isWhole := (h.filled || h.isStalled()) && len(h.gaps) == 0 && len(h.imports) == 0 && t.marks == nil
	if h.config.FS == nil || !isWhole || t.lists() == 0 || t.tangled != nil || h.isSaving || !h.isSaveDue(t) {
		return
	}
	at := h.head
	h.unsaved.Mark()
	d := description{
		Buckets: len(t.buckets), Bytes: int(t.sizeBytes.Load()), Types: slices.Clone(t.types), Layouts: maps.Clone(t.layouts), Cut: t.cut,
		Scope: h.scope.Types, Rooted: h.rooted, Loosened: h.loosened,
	}
	buckets := make([]*header, len(t.buckets))
	for i := range buckets {
		buckets[i] = t.buckets[i].Load()
	}
	h.isSaving, h.savedRevision, h.savedReads = true, at.Revision, h.counts.Read
	wanted, giveUp := context.WithCancel(ctx)
	m := &image{giveUp: giveUp, replaced: newBitset(len(buckets))}
	t.image = m
	background.Go(func() {
		defer giveUp()
		attempt := saved.Begin()
		err := h.writeFile(wanted, attempt, m, at, d, buckets)
		if err != nil && wanted.Err() == nil {
			h.config.Logger.Warn("the halo could not be saved, so the next start will take longer to warm", "error", err)
		}
		h.locked(func() {
			h.isSaving, h.lastSave, t.image = false, attempt.End(), nil
			if err == nil {
				h.counts.Saves++
				h.unsaved.Forget(at.Revision)
			} else if ctx.Err() == nil {
				h.unsaved.Stop()
			}
		})
	})
}

func (h *Halo) writeFile(ctx context.Context, attempt *saved.Attempt, m *image, at *replica.Snapshot, d description, buckets []*header) (err error) {
	if d.Stamp, err = saved.StampOf(ctx, h.config.Source, at); err != nil {
		return err
	}
	file, pace := h.file(), h.config.Pacer()
	file.Attempt = attempt
	rest := func() {
		if !m.isHurried.Load() {
			attempt.Rest(pace)
		}
	}
	return file.Write(int64(d.Bytes), func(w io.Writer) error { return encode(ctx, w, d, buckets, rest) })
}

// giveWay removes the file if the data may soon need its space, and the changes if the file has gone.
func (h *Halo) giveWay() {
	if h.config.FS == nil {
		return
	}
	if h.file().GiveWay() {
		h.config.Logger.Warn("the saved halo is removed because the disk is short of space, so the next start will take longer to warm")
	}
	var hasFile bool
	h.locked(func() { hasFile = h.isSaving }) // Only this goroutine begins a save.
	if !hasFile && !h.file().Exists() {
		h.unsaved.Stop()
	}
}

func (h *Halo) removeFile() {
	if h.config.FS != nil {
		h.file().Remove()
		h.unsaved.Stop()
	}
}

// readFile returns the saved halo, or nil if there is none that is beyond doubt.
func (h *Halo) readFile(ctx context.Context, scope Scope, background *sync.WaitGroup) (found *savedHalo) {
	if h.config.FS == nil {
		return nil
	}
	h.keepRecording.Do(func() {
		if h.file().Exists() {
			h.unsaved.Recover(ctx)
		}
		background.Go(func() { h.unsaved.Run(ctx) })
	})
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
	if err := h.unsaved.Chain().Confirm(ctx, d.Stamp); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return d.LeadsTo(h.head)
}
