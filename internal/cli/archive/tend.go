package archive

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

const (
	// tendInterval is how often the need for a new base is judged.
	tendInterval = 10 * time.Second
	// leastChangesBytes is how much may follow a base, however small that is, before another is taken.
	leastChangesBytes = 64 << 20
)

// tend takes new bases and removes what is too old, beside the following.
func (f *Follower) tend(ctx context.Context) error {
	needed := inventory{rereadEvery: f.Keep / 4}
	for pause.For(ctx, min(tendInterval, f.Keep/4)) {
		switch err := f.tendOnce(ctx, &needed); {
		case bucket.IsOutage(err): // If the changes cannot be written either, that ends the backup.
			f.Logger.Warn("the backup's files could not be looked after, and will be tried again", "cause", err)
		case err != nil:
			return err
		}
	}
	return ctx.Err()
}

func (f *Follower) tendOnce(ctx context.Context, needed *inventory) error {
	if last := f.appended.Load(); last != nil && last.checkCommitted() != nil {
		f.endsFile.Store(true) // A later look finds it among the finished ones.
	}
	c, err := f.Storage.listContinuous(f.Dir)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(c.bases, base.hasKeys); i >= 0 {
		f.markedAfter.CompareAndSwap(0, uint64(c.bases[i].revision))
	}
	for revision, damage := range f.damage {
		c.setAside(revision, damage)
	}
	loss := needed.compare(c)
	if bucket.IsOutage(loss) {
		return loss
	}
	if loss != nil {
		f.Logger.Warn("the backup is damaged, so a new base is being taken", "cause", loss)
	}
	reached := f.reached.Load()
	oldest := reached.Time.UTC().Add(-f.Keep)
	if loss != nil || c.needsBase(reached.Revision(), oldest) || f.canAddKeys(ctx, c, reached) {
		// A base that was ahead of the changes might be of a history that the cluster then loses, and they do not follow.
		switch _, err := f.takeBase(ctx, loading.Backup{After: reached.Token, Exactly: true}); {
		case err == nil || ctx.Err() != nil:
		case loss != nil || len(c.bases) == 0: // To follow on would tell the cluster that it has a backup.
			return fmt.Errorf("the backup in %s has no sound base, and no new one could be taken: %v", f.Dir, err) //nolint:errorlint // No outage excuses this.
		default:
			f.Logger.Warn("no new base could be taken, so the changes go on growing", "cause", err)
		}
	}
	return f.prune(c, oldest)
}

func (c *continuous) needsBase(reached tuple.Revision, oldest time.Time) bool {
	if len(c.bases) == 0 {
		return true
	}
	newest := c.bases[len(c.bases)-1]
	if reached <= newest.revision {
		return false
	}
	baseBytes, err := newest.sizeBytes()
	if err != nil {
		return !bucket.IsOutage(err)
	}
	var changesBytes int64
	for _, file := range c.changesFrom(newest.revision) {
		changesBytes += file.sizeBytes
	}
	return newest.Time.Before(oldest) || changesBytes > max(baseBytes, leastChangesBytes) || c.damageAfter(newest.revision) != nil
}

func (b base) sizeBytes() (total int64, _ error) {
	for name := range b.SHA256 {
		sizeBytes, err := b.in.size(join(b.dir, name))
		if err != nil {
			return 0, err
		}
		total += sizeBytes
	}
	return total, nil
}

// canAddKeys reports whether the newest base lacks the idempotency keys that a new one would have, as after an upgrade.
func (f *Follower) canAddKeys(ctx context.Context, c continuous, reached *trail.Change) bool {
	if newest := c.bases[len(c.bases)-1]; newest.hasKeys() || reached.Revision() <= newest.revision {
		return false
	}
	nodes, err := f.willing(ctx)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxSilence)
	defer cancel()
	snapshot, _ := chooseSnapshot(ctx, nodes, loading.Backup{After: reached.Token, Exactly: true}) // It is asked again soon.
	return snapshot.OffersKeys
}

// replacedBy returns the files of changes that no moment from a base on needs. If it has no keys, those of its last day are needed.
func (c *continuous) replacedBy(b base) []changesFile {
	count := len(c.changes) - len(c.changesFrom(b.revision))
	if b.hasKeys() {
		return c.changes[:count]
	}
	for i := range count {
		var ended time.Time
		_, _ = c.changes[i+1].read(func(chunk *trail.Chunk) error { // Without the next file's start, these keys are of little use.
			ended = chunk.Last().Time.UTC()
			return errReached
		})
		if b.Time.Sub(ended) < trail.KeyLife {
			return c.changes[:i]
		}
	}
	return c.changes[:count]
}

// prune keeps the last sound base from before a time, and all that follows it.
//
// Invariant: nothing is removed until the base that replaces it has been read back whole, and its name is durable.
func (f *Follower) prune(c continuous, oldest time.Time) error {
	f.basing.Lock()
	defer f.basing.Unlock()
	if len(c.bases) == 0 {
		return nil
	}
	for _, b := range c.unfinished {
		if b.revision < c.bases[len(c.bases)-1].revision { // No later base can have its name.
			if err := f.removeBase(b); err != nil {
				return err
			}
		}
	}
	kept := c.bases[0]
	for _, b := range c.bases {
		if b.Time.Before(oldest) {
			kept = b
		}
	}
	bases := slices.DeleteFunc(slices.Concat(c.damaged, c.bases), func(b base) bool { return b.revision >= kept.revision })
	changes := c.replacedBy(kept)
	// If even the first base is recent, an earlier one is damaged or has been moved, and may be put back.
	if !kept.Time.Before(oldest) || len(bases)+len(changes) == 0 {
		return nil
	}
	if _, err := f.Storage.VerifyBackup(kept.dir); bucket.IsOutage(err) {
		return err
	} else if err != nil {
		f.Logger.Warn("a base is damaged, so what comes before it is kept", "cause", err)
		f.damage[kept.revision] = err
		return nil
	}
	if err := f.Storage.syncDir(f.Dir); err != nil {
		return err
	}
	for _, b := range bases {
		if err := f.removeBase(b); err != nil {
			return err
		}
	}
	for _, file := range changes {
		if err := f.Storage.remove(file.path); err != nil {
			return err
		}
	}
	return nil
}

// removeBase takes its name away first, so that no half of a base is ever seen.
func (f *Follower) removeBase(b base) error {
	if f.Storage.Bucket != nil {
		delete(f.damage, b.revision)
		return f.Storage.removeFromBucket(b.dir)
	}
	doomed := join(f.Dir, unfinishedBase)
	if err := os.RemoveAll(doomed); err != nil {
		return err
	}
	if err := rename(b.dir, doomed); err != nil {
		return err
	}
	delete(f.damage, b.revision)
	return os.RemoveAll(doomed)
}
