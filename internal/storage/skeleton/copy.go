package skeleton

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

const (
	// A graph of largeObjects takes some seconds to read, and a tenth of that to copy and restore.
	largeObjects = 1 << 20
	// copyPause separates attempts to copy, so that a copy which proves useless is followed by a reading.
	copyPause = 10 * time.Minute
)

// Peers are the other nodes, as a replica.Replica reaches them.
type Peers interface {
	ShareSaved(name string, write func(context.Context, replica.SavedWish, io.Writer) error)
	CopySaved(ctx context.Context, name string, wish replica.SavedWish, read func(io.Reader) error) error
	ShowTurn(name string, turn func() replica.Turn)
	MayTakeTurn(ctx context.Context, name string) bool
	Phase() float64
	AwaitDisk(context.Context, tuple.Revision) error
}

// copyableError ends a graph that would have to read so many objects, so that a peer's file is tried first.
type copyableError struct{ objects int }

func (*copyableError) Error() string { return "another node may have saved what it has yet to read" }

func (k *Keeper) isLarge(objects int) bool {
	return objects >= cmp.Or(k.config.LargeObjects, largeObjects)
}

// mayCopy reports whether a peer's file could stand in for a follower that has so many objects to read.
func (k *Keeper) mayCopy(f *follower, objects int) bool {
	if k.config.Peers == nil || k.config.File.FS == nil || !k.isLarge(objects) {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	isAlone := k.running == 1 && k.serving.Load() == f
	return isAlone && len(k.omitted.types) == 0 && (k.copiedAt.IsZero() || time.Since(k.copiedAt) > copyPause)
}

// copyFile replaces the keeper's file with a peer's, and reports whether it has. None of the keeper's goroutines runs meanwhile.
func (k *Keeper) copyFile(ctx context.Context, objects int) bool {
	// The count may be of one slot, in which a few objects are there by chance.
	const chanceObjects = 16 * ident.Slots
	began, wish := time.Now(), replica.SavedWish{Format: magic, MaxBytes: k.config.MaxBytes, LeastObjects: (objects - chanceObjects) / 4}
	var through tuple.Revision
	err := k.config.Peers.CopySaved(ctx, FileName, wish, func(r io.Reader) (err error) {
		through, err = k.unsaved.ReadCopy(r, k.config.File)
		return err
	})
	k.mu.Lock()
	k.copiedAt = time.Now()
	k.mu.Unlock()
	if err != nil {
		k.config.Logger.Info("no other node's saved skeleton could be copied, so it will be read from the cell", "cause", err)
		return false
	}
	k.config.Logger.Info("copied another node's saved skeleton", "took", time.Since(began))
	// Changes past the head would be ignored, and those before them could not be confirmed. A node that is moving gets there.
	for last := tuple.Revision(0); k.lastHead().Revision < through && k.lastHead().Revision > last; {
		last = k.lastHead().Revision
		_ = k.config.Peers.AwaitDisk(ctx, through)
	}
	return true
}

// writeCopy gives a peer the keeper's file, unless it is plain that the peer would throw it away.
func (k *Keeper) writeCopy(ctx context.Context, wish replica.SavedWish, w io.Writer) error {
	if p := k.published(); p == nil || wish.Format != magic {
		return errors.New("this node has no skeleton of that format")
	}
	return k.unsaved.WriteCopy(ctx, w, k.config.File, func(r io.Reader) (tuple.Revision, error) {
		var d description
		switch in := saved.NewDecoder(r, magic); {
		case !in.Value(&d):
			return 0, in.Err()
		case len(d.Omitted) > 0 || d.Usage.Objects < wish.LeastObjects:
			return 0, errors.New("it lacks too much")
		default:
			return d.Revision, d.suits(wish.MaxBytes)
		}
	})
}
