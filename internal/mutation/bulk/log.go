package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	maxAttempts = 10
	retryPause  = 200 * time.Millisecond
	// logTimeout bounds each trip to the log.
	logTimeout = 30 * time.Second
	// diskTimeout bounds a wait for the disk, which may be linking in the parts of a load.
	diskTimeout = 5 * time.Minute
)

// againError is a failure that changed nothing, and that another attempt may not meet.
type againError struct{ error }

// persist repeats an attempt for as long as another may do better.
func (im *Importer) persist(ctx context.Context, attempt func() error) (err error) {
	for try := range maxAttempts {
		if !pause.For(ctx, time.Duration(try)*retryPause) {
			return ctx.Err()
		}
		if err = attempt(); !errors.As(err, new(againError)) {
			return err
		}
		im.Logger.Info("import: trying again", "cause", err)
	}
	return fault.Unavailable("%s, after %d attempts: %v", im.unwritten, maxAttempts, err)
}

// recall returns the revision at which the log committed a request with this key, or zero.
func (im *Importer) recall(ctx context.Context, named change.Idempotency) (tuple.Revision, error) {
	if !named.Keyed() {
		return 0, nil
	}
	head := im.Replica.Head()
	revision, err := im.propose(ctx, change.Inquiry(named, head.Revision))
	if errors.Is(err, change.ErrConflict) {
		return 0, nil
	}
	return revision, err
}

// commitRecord proposes a record. The Until of an Import must not be later than its partitions expire: the log's time can step.
// Any error but an againError may leave the outcome unknown.
func (im *Importer) commitRecord(ctx context.Context, proposal change.Proposal) (tuple.Revision, error) {
	if err := change.Permitted(ctx); err != nil {
		return 0, err
	}
	proposal.CommitBefore(change.AuthorIn(ctx).Until(&proposal))
	revision, err := im.propose(ctx, proposal)
	if errors.Is(err, change.ErrConflict) || errors.Is(err, change.ErrTooOld) {
		return 0, againError{err}
	}
	refused := errors.Is(err, change.ErrKeyReused) || errors.Is(err, change.ErrKeysFull) || errors.Is(err, change.ErrKeysLost) || errors.Is(err, change.ErrNoRoom)
	if err != nil && !refused && fault.From(err).Reason != wire.TooLate {
		return 0, fault.New(fault.From(err).Code, "", "the import may or may not have been committed: %v", err)
	}
	return revision, err
}

func (im *Importer) propose(ctx context.Context, proposal change.Proposal) (tuple.Revision, error) {
	_, _ = rand.Read(proposal.ID[:]) // It never fails.
	proposal.Author = change.AuthorIn(ctx).KeyName()
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	receipt, err := im.Feed.Commit(ctx, proposal)
	return receipt.Revision, err
}

func (im *Importer) sync(ctx context.Context) (*replica.Snapshot, error) {
	bounded, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	snap, err := im.Replica.Sync(bounded)
	if err != nil && ctx.Err() == nil {
		return nil, fault.Unavailable("%s: this node could not catch up with the log: %v", im.unwritten, err)
	}
	if err == nil && snap.AwaitsUpgrade {
		return nil, snap.Usable()
	}
	return snap, err
}
