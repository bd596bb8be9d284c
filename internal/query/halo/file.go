package halo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/replica"
)

// FileName is that of the saved halo, in a node's directory.
const FileName = "halo"

const (
	// Saving takes at most one part in saveShare of the time. A restart reads the log from the last save on, so
	// saves are savePause apart if that allows, or idlePause if the log has had fewer than saveRevisions and no import.
	saveShare            = 20
	savePause, idlePause = time.Minute, 20 * time.Minute
	saveRevisions        = 1 << 16
	// A save is due at once after a new schema, or if a part in grownShare of the lists have been read since the last.
	grownShare = 8
	// However long saves take, one is due after mostRevisions, since the log is kept for only a few times as many.
	mostRevisions = 4 << 20
	// The file is only a convenience, so it gives way to the data. It is removed if the disk has under a part in marginShare
	// of its size free, beyond the reserve, and is written only if that leaves twice as much.
	marginShare = 8
)

// saving is when the halo was last saved.
type saving struct {
	isSaving      bool
	savedAt       time.Time
	saveTime      time.Duration
	savedRevision tuple.Revision
	// savedReads is what Counts.Read was.
	savedReads uint64
}

func (h *Halo) isSaveDue(t *table) bool {
	rest := idlePause
	switch {
	case h.head.Revision-h.savedRevision >= mostRevisions:
		return !h.isSaving
	case h.savedRevision < h.head.SchemaRevision, int(h.counts.Read-h.savedReads)*grownShare > t.lists():
		rest = tick
	case h.head.Revision-h.savedRevision >= saveRevisions || h.lastImport.After(h.savedAt):
		rest = savePause
	}
	return !h.isSaving && time.Since(h.savedAt) >= max(rest, (saveShare-1)*h.saveTime)
}

func (h *Halo) path() string { return h.config.FS.PathJoin(h.config.Dir, FileName) }

// saveIfDue saves the table as it is now. Buckets do not change, so it only has to note which they are.
// One with tangled types is not saved, since what a node is home to is read on demand.
func (h *Halo) saveIfDue(ctx context.Context, t *table, background *sync.WaitGroup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	isWhole := h.filled && len(h.gaps) == 0 && len(h.imports) == 0 && t.marks == nil
	if h.config.FS == nil || !isWhole || t.lists() == 0 || t.tangled != nil || !h.isSaveDue(t) {
		return
	}
	d := description{
		Revision: h.head.Revision, SchemaRevision: h.head.SchemaRevision, Fingerprint: h.head.Plan.Fingerprint,
		Buckets: len(t.buckets), Bytes: int(t.sizeBytes.Load()), Types: slices.Clone(t.types), Layouts: maps.Clone(t.layouts), Cut: t.cut,
		Scope: h.scope.Types, Rooted: h.rooted, Loosened: h.loosened,
	}
	buckets := make([]*header, len(t.buckets))
	for i := range buckets {
		buckets[i] = t.buckets[i].Load()
	}
	h.isSaving, h.savedRevision, h.savedReads = true, d.Revision, h.counts.Read
	background.Go(func() {
		began := time.Now()
		err := h.writeFile(ctx, d, buckets)
		if err != nil && ctx.Err() == nil {
			h.config.Logger.Warn("the halo could not be saved, so the next start will take longer to warm", "error", err)
		}
		h.locked(func() {
			h.isSaving, h.savedAt, h.saveTime = false, time.Now(), time.Since(began)
			if err == nil {
				h.counts.Saves++
			}
		})
	})
}

func (h *Halo) writeFile(ctx context.Context, d description, buckets []*header) (err error) {
	if d.Identity, err = h.config.Source.Identify(ctx, d.Revision); err != nil {
		return err
	}
	files, temporary := h.config.FS, h.path()+".new"
	neededBytes := d.Bytes + 2*d.Bytes/marginShare
	if h.checkRoom(neededBytes) != nil {
		h.removeFile()
	}
	if err := h.checkRoom(neededBytes); err != nil {
		return err
	}
	file, err := files.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = disk.Trickle(file)
	if err := errors.Join(encode(ctx, file, d, buckets, h.config.Pacer()), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, files.Remove(temporary))
	}
	return errors.Join(files.Rename(temporary, h.path()), disk.SyncDir(files, h.config.Dir))
}

// checkRoom returns disk.ErrNoRoom unless so much is free beyond the disk's reserve.
func (h *Halo) checkRoom(sizeBytes int) error {
	space := disk.Measure(h.config.FS, h.config.Dir)
	return space.Leaves(int64(sizeBytes) + space.ReserveBytes())
}

// giveWay removes the file if the data may soon need its space.
func (h *Halo) giveWay(t *table) {
	if files := h.config.FS; files != nil && h.checkRoom(int(t.sizeBytes.Load())/marginShare) != nil && files.Remove(h.path()) == nil {
		h.config.Logger.Warn("the saved halo is removed because the disk is short of space, so the next start will take longer to warm")
	}
}

func (h *Halo) removeFile() {
	if files := h.config.FS; files != nil {
		_, _ = files.Remove(h.path()), files.Remove(h.path()+".new") // One that stays is judged again at the next start.
	}
}

// readFile returns the saved halo, or nil if there is none that is beyond doubt.
func (h *Halo) readFile(ctx context.Context, scope Scope) *savedHalo {
	if h.config.FS == nil {
		return nil
	}
	var saved *savedHalo
	file, err := h.config.FS.Open(h.path())
	if err == nil {
		saved, err = decode(ctx, file, scope.MaxBytes+scope.MaxBytes/batchShare, func(d *description) error {
			err := h.judge(ctx, d)
			if err == nil { // The node is loading its own lists meanwhile, and both would not fit.
				h.config.Source.Reserve(min(max(d.Bytes, 0), scope.MaxBytes))
			}
			return err
		})
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		return saved
	}
	if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		h.config.Logger.Info("the saved halo is thrown away, and will be read from the cell", "cause", err)
		h.removeFile()
	}
	return nil
}

func (h *Halo) judge(ctx context.Context, d *description) error {
	if d.Buckets != 1<<indexBitsFor(h.config.MemoryBytes) {
		return errors.New("it was made for another size of memory")
	}
	identity, err := h.config.Source.Identify(ctx, d.Revision)
	if err != nil {
		return fmt.Errorf("its revision %d cannot be confirmed: %w", d.Revision, err)
	}
	var head *replica.Snapshot
	h.locked(func() { head = h.head }) // The node may have had to reach the file's revision.
	switch {
	case identity != d.Identity || head.Revision < d.Revision:
		return errors.New("it is of another cluster, or of another history of this one")
	case d.SchemaRevision != head.SchemaRevision || d.Fingerprint != head.Plan.Fingerprint:
		return errors.New("it was made under another schema, or by a release that lays out lists differently")
	}
	return nil
}
