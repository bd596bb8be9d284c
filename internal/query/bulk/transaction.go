package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	maxAttempts = 10
	retryPause  = 200 * time.Millisecond
	// logTimeout bounds each trip to the log.
	logTimeout = 30 * time.Second
)

// transaction is one large import, on the node that coordinates it.
type transaction struct {
	*Importer
	spool        *store.Spool
	fingerprints []uint64
	// schemaRevision is that of the schema which admits every relationship in the spool.
	schemaRevision tuple.Revision
	// staging is nil until there is one, and again once it may have been committed.
	staging *staging
}

// againError is a failure that changed nothing, and that another attempt may not meet.
type againError struct{ error }

func (tx *transaction) commit(ctx context.Context) (revision tuple.Revision, err error) {
	slices.Sort(tx.fingerprints)
	for try := range maxAttempts {
		if !pause.For(ctx, time.Duration(try)*retryPause) {
			return 0, ctx.Err()
		}
		if revision, err = tx.attempt(ctx); !errors.As(err, new(againError)) {
			return revision, err
		}
		tx.Logger.Info("import: trying again", "cause", err)
	}
	return 0, fault.Unavailable("nothing was imported, after %d attempts: %v", maxAttempts, err)
}

func (tx *transaction) attempt(ctx context.Context) (tuple.Revision, error) {
	if routes := tx.Replica.Routes(); !tx.staging.isUsable(routes, tx.Replica.Head()) {
		tx.unstage(ctx)
		if routes.Placement == nil {
			return 0, againError{errors.New("the cluster has no placement yet")}
		}
		tx.staging = newStaging(routes, tx.Replica.Head())
	}
	if err := tx.stage(ctx); err != nil {
		return 0, err
	}
	snap, err := tx.sync(ctx)
	if err != nil {
		return 0, err
	}
	// The routes are at least as new as snap, and the log rejects a placement that is newer than snap.
	if !tx.staging.isUsable(tx.Replica.Routes(), snap) || tx.staging.routes.Revision > snap.Revision {
		return 0, againError{errors.New("the placement changed")}
	}
	if snap.SchemaRevision != tx.schemaRevision {
		if err := tx.spool.Each(func(t tuple.Tuple) error { return snap.Schema.CheckUpdate(tuple.Update{Tuple: t}) }); err != nil {
			return 0, err
		}
		tx.schemaRevision = snap.SchemaRevision
	}
	if err := tx.verify(ctx, snap); err != nil {
		return 0, err
	}
	return tx.propose(ctx, snap)
}

func (tx *transaction) propose(ctx context.Context, snap *replica.Snapshot) (tuple.Revision, error) {
	proposal := change.Proposal{
		ReadAt: snap.Revision, Creates: tx.fingerprints,
		Body: change.Body{Kind: change.Import, Data: tx.staging.id.RecordData()},
	}
	_, _ = rand.Read(proposal.ID[:]) // It never fails.
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	revision, err := tx.Feed.Propose(ctx, proposal)
	if errors.Is(err, change.ErrConflict) || errors.Is(err, change.ErrTooOld) {
		return 0, againError{err}
	}
	tx.staging = nil
	if err != nil {
		return 0, fault.New(fault.From(err).Code, "", "the import may or may not have been committed: %v", err)
	}
	return revision, nil
}

func (im *Importer) sync(ctx context.Context) (*replica.Snapshot, error) {
	bounded, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	snap, err := im.Replica.Sync(bounded)
	if err != nil && ctx.Err() == nil {
		return nil, fault.Unavailable("nothing was imported: this node could not catch up with the log: %v", err)
	}
	return snap, err
}

func (tx *transaction) close(ctx context.Context) {
	tx.unstage(ctx)
	if err := tx.spool.Close(); err != nil {
		tx.Logger.Warn("import: could not remove the sorted rows", "error", err)
	}
}
