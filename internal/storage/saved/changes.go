package saved

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A file of changes spans at most fileRevisions, which is a fortieth of what the log keeps at most.
	fileRevisions = 1 << 19
	// The changes that wait in memory for the disk may take a part in unwrittenShare of what all may.
	unwrittenShare = 8
	// Opening a file costs about what replaying so many changes does.
	changesPerFile = 1 << 10
)

var (
	errStopped   = errors.New("changes are not being recorded")
	errSlowDisk  = errors.New("the disk is too slow for them")
	errPieceFull = errors.New("the piece is as large as a file may be")
	errOvergrown = errors.New("they have outgrown what they belong to")
)

// changesConfig is what Changes are made from.
type changesConfig struct {
	Log Log
	// FS has the files in Dir, which holds nothing else.
	FS  vfs.FS
	Dir string
	// Keeps selects the kinds whose changes are recorded.
	Keeps func(*plan.Kind) bool
	// A file ends at FileBytes, and recording stops if they take MaxBytes together.
	FileBytes, MaxBytes int
	Logger              *slog.Logger
}

// Changes is a copy, on the node's own disk, of the part of the log that a saved file needs to be brought up to date.
// So that file may be older than the log's tail, and may take hours to write. journal/saving-changes.md has the alternatives.
//
// Invariant: the files form a chain, in which each begins at the stamp that the one before ends at, and all are of one
// history. So confirming the last stamp confirms them all.
type Changes struct {
	config changesConfig
	// writing is held to change the files on the disk. It is taken before mu.
	writing *semaphore.Weighted
	// wake tells Run of a piece that has ended. wasReset is notified of each Reset, the first of which sets the head.
	wake     chan struct{}
	wasReset pause.Signal
	// copies counts the calls of WriteCopy that are under way.
	copies atomic.Int32

	mu   sync.Mutex // Guards the rest.
	head *replica.Snapshot
	// open ends at the head, and is nil unless changes are being recorded. It follows unwritten, which follows files.
	// Only after a restart do the files end before the rest begins.
	open      *piece
	unwritten []*piece
	files     []header
	// spare is the memory of a piece that has been written.
	spare []byte
	// stops counts the times that the chain has been given up.
	stops int
	// isUntidy is set if the disk may have files that are not in the chain.
	isUntidy bool
}

// ChangesSuffix follows a file's name in that of the directory which has the changes since.
const ChangesSuffix = "-changes"

// Changes returns those of some kinds, for a file whose contents may take so much memory. They are not being recorded yet.
func (f File) Changes(log Log, keeps func(*plan.Kind) bool, memoryBytes int, logger *slog.Logger) *Changes {
	const fileShare, leastFileBytes, mostFileBytes = 1024, 64 << 10, 8 << 20
	const diskShare, leastDiskBytes = 4, 64 << 20
	var dir string
	if f.FS != nil {
		dir = f.path() + ChangesSuffix
	}
	config := changesConfig{
		Log: log, FS: f.FS, Dir: dir, Keeps: keeps, Logger: logger,
		FileBytes: min(max(memoryBytes/fileShare, leastFileBytes), mostFileBytes), MaxBytes: max(memoryBytes/diskShare, leastDiskBytes),
	}
	return &Changes{config: config, writing: semaphore.NewWeighted(1), wake: make(chan struct{}, 1), isUntidy: true}
}

// Reset implements replica.Observer. It gives up the chain.
func (c *Changes) Reset(head *replica.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head = head
	c.stop(nil)
	c.wasReset.Notify()
}

// Stop gives up the chain, until the next Mark.
func (c *Changes) Stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stop(nil)
}

func (c *Changes) stop(cause error) {
	if cause != nil {
		c.config.Logger.Info("the changes since the last save are thrown away", "dir", c.config.Dir, "cause", cause)
	}
	c.open, c.unwritten, c.files, c.spare, c.stops, c.isUntidy = nil, nil, nil, nil, c.stops+1, true
}

// Apply implements replica.Observer.
func (c *Changes) Apply(records []list.Resolved, head *replica.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.head = head; c.open == nil {
		return
	}
	for i := range records {
		c.open.add(&records[i], c.config.Keeps)
	}
	if p := c.open; len(p.body) >= c.config.FileBytes || head.Revision-p.after.Revision >= fileRevisions || head.Plan != p.plan {
		c.cut()
	}
}

// Mark has changes recorded from the head on, and makes the head one of the chain's stamps.
func (c *Changes) Mark() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut()
}

func (c *Changes) cut() {
	switch {
	case c.open == nil:
	case c.open.after.Revision == c.head.Revision:
		return
	case c.unwrittenBytes() > c.config.MaxBytes/unwrittenShare:
		c.stop(errSlowDisk)
		return
	default:
		c.open.through, c.unwritten = c.head, append(c.unwritten, c.open)
		pause.Wake(c.wake)
	}
	c.open, c.spare = newPiece(c.head, c.head.Plan, c.spare), nil
}

func (c *Changes) unwrittenBytes() (sizeBytes int) {
	for _, p := range c.unwritten {
		sizeBytes += len(p.body)
	}
	return sizeBytes
}

// Backlog returns about how many changes have been recorded since a revision, and whether those are all that there were.
func (c *Changes) Backlog(after tuple.Revision) (count int, isWhole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return 0, false
	}
	first := c.open.after.Revision
	for _, p := range append(slices.Clip(c.unwritten), c.open) {
		count, first = count+p.changes, min(first, p.after.Revision)
	}
	for i := range c.files {
		if h := &c.files[i]; h.To.Revision > after {
			count, first = count+h.Changes+changesPerFile, min(first, h.From.Revision)
		}
	}
	return count, first <= after
}

// Forget gives up the files that end before a revision. It leaves them to its next call while an older save is being copied.
func (c *Changes) Forget(through tuple.Revision) {
	if c.copies.Load() > 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files, c.isUntidy = slices.DeleteFunc(slices.Clone(c.files), func(h header) bool { return h.To.Revision < through }), true
}

// Chain returns the files that have been written.
func (c *Changes) Chain() Chain {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Chain{&c.config, slices.Clip(c.files)}
}

// Recover begins to record, and adopts the files that an earlier process has left, if they are of the log's history.
// It must precede Run.
func (c *Changes) Recover(ctx context.Context) {
	if c.wasReset.Until(ctx, c.hasHead) != nil {
		return
	}
	c.mu.Lock()
	c.cut()
	head, stops := c.head, c.stops
	c.mu.Unlock()
	files := c.config.readChain(head.Revision)
	if len(files) == 0 {
		return
	}
	err := files[len(files)-1].To.Confirm(ctx, c.config.Log)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.stops == stops {
		c.files = files
	}
}

func (c *Changes) hasHead() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head != nil
}

// Run writes the files as they fill, until the context ends.
func (c *Changes) Run(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-c.wake:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		if c.open != nil && time.Since(c.open.began) >= IdlePause {
			c.cut()
		}
		c.mu.Unlock()
		_ = c.write(ctx) // It has logged the cause.
	}
}

// Flush writes all the changes up to the head, and returns the stamp of that or of a later revision.
func (c *Changes) Flush(ctx context.Context) (Stamp, error) {
	c.mu.Lock()
	head, stops, isRecording := c.head, c.stops, c.open != nil
	if isRecording {
		c.cut()
	}
	c.mu.Unlock()
	if !isRecording {
		return Stamp{}, errStopped
	}
	if err := c.write(ctx); err != nil {
		return Stamp{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.files); c.stops == stops && n > 0 && c.files[n-1].To.Revision >= head.Revision {
		return c.files[n-1].To, nil
	}
	return Stamp{}, errStopped
}

// write writes the pieces that have ended, and removes the files that have been given up. A failure gives up the chain.
func (c *Changes) write(ctx context.Context) error {
	if err := c.writing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.writing.Release(1)
	for ctx.Err() == nil {
		c.mu.Lock()
		chain, stops, isUntidy, next := Chain{&c.config, c.files}, c.stops, c.isUntidy, c.open
		hasEnded := len(c.unwritten) > 0
		if c.isUntidy = false; hasEnded {
			next = c.unwritten[0]
		}
		c.mu.Unlock()
		if isUntidy {
			chain.removeOthers()
		}
		var err error
		switch end, isBegun := chain.End(); {
		case next != nil && isBegun && end.Revision < next.after.Revision:
			next, err = c.config.readGap(ctx, end, next.after)
		case !hasEnded:
			return nil
		}
		var written header
		if err == nil {
			written, err = chain.extend(ctx, next)
		}
		if err := c.noteWritten(ctx, next, written, stops, err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *Changes) noteWritten(ctx context.Context, p *piece, written header, stops int, failure error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case ctx.Err() != nil: // The files stay for the next process.
		return ctx.Err()
	case c.stops != stops:
		c.isUntidy = true
		return errStopped
	case failure != nil:
		c.stop(failure)
		return failure
	}
	c.files = append(c.files, written)
	if len(c.unwritten) > 0 && c.unwritten[0] == p {
		if c.unwritten = slices.Delete(c.unwritten, 0, 1); cap(p.body) <= 2*c.config.FileBytes {
			c.spare = p.body
		}
	}
	return nil
}

// readGap returns the first file's worth of the changes that an earlier process had not written when it ended.
func (c *changesConfig) readGap(ctx context.Context, after Stamp, through *replica.Snapshot) (*piece, error) {
	p := newPiece(&replica.Snapshot{Revision: after.Revision}, through.Plan, nil)
	p.through = through
	err := c.Log.Replay(ctx, after.Revision, through, func(record *list.Resolved) error {
		if p.add(record, c.Keeps); len(p.body) < c.FileBytes {
			return nil
		}
		// The piece is under the later plan, and its stamp says so.
		p.through = &replica.Snapshot{Revision: record.Revision, SchemaRevision: through.SchemaRevision, Plan: through.Plan}
		return errPieceFull
	})
	if errors.Is(err, errPieceFull) {
		return p, nil
	}
	return p, err
}

func (c *changesConfig) file(end tuple.Revision) File {
	return File{FS: c.FS, Dir: c.Dir, Name: fmt.Sprintf("%020d", end)}
}

// readChain returns the last run of files that follow each other, and end by a revision.
func (c *changesConfig) readChain(through tuple.Revision) (files []header) {
	names, _ := c.FS.List(c.Dir) // There are then no files.
	slices.Sort(names)
	for _, name := range names {
		var h header
		err := File{FS: c.FS, Dir: c.Dir, Name: name}.Read(func(r io.Reader) error {
			in := newDecoder(r, changesMagic, headerBufferBytes)
			in.Value(&h)
			return in.Err()
		})
		if err != nil || name != c.file(h.To.Revision).Name || h.To.Revision > through {
			continue
		}
		if n := len(files); n > 0 && files[n-1].To != h.From {
			files = nil
		}
		files = append(files, h.sharingKinds(files))
	}
	return files
}
