package bulk

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// MaxRelationships is the most that one part may hold: the fingerprints of a stream must fit one proposal.
	MaxRelationships = 4_000_000
	// MaxBytes is the most that their ids and caveat contexts may add up to.
	MaxBytes = 4 << 30
	// stagingBytes is what a part holds once its stream has ended, besides its rows: a frame, and its cuts.
	stagingBytes = 4 << 20
	// fingerprintBytes is each row's share of the proposal, with its copies.
	fingerprintBytes = 16
)

// part is the rows of one call, on the node that receives them and deals them out.
type part struct {
	*Importer
	// spill is zero for a part that is sorted alone.
	spill store.ImportID
	life  time.Duration
	// listed is set if fingerprints is wanted, which then has one for each row.
	listed       bool
	fingerprints []uint64

	rows  int
	spool *store.Spool
	// staging is nil until there is one, and again once it is to outlast the call.
	staging *staging
}

// Stage stores, as one part of a load, the relationships that next returns before io.EOF. They are added to the
// named spill or, if that is zero, sorted alone.
func (im *Importer) Stage(ctx context.Context, spill store.ImportID, next func() ([]tuple.Tuple, error)) (id store.ImportID, _ error) {
	p := part{Importer: im, spill: spill, life: partLife}
	err := p.receive(ctx, nil, next, func() error {
		if err := p.persist(ctx, func() error { return p.restage(ctx) }); err != nil {
			return err
		}
		id, p.staging = p.staging.id, nil
		return nil
	})
	return id, err
}

// receive packs a batch and the rest of its stream, and then calls finish, for which the spool lasts.
func (p *part) receive(ctx context.Context, batch []tuple.Tuple, next func() ([]tuple.Tuple, error), finish func() error) (failure error) {
	defer func() {
		if errors.Is(failure, disk.ErrNoRoom) {
			failure = fault.New(codes.ResourceExhausted, "", "nothing was imported, because on node %s %v", p.Replica.Routes().Self.Name, failure)
		}
	}()
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	// A current snapshot, so that a refusal by its schema is not stale.
	snap, err := p.sync(ctx)
	if err != nil {
		return err
	}
	if err := p.checkPossible(); err != nil {
		return err
	}
	p.spool = p.Store.NewSpool(p.Replica.Cluster())
	defer p.close(ctx)
	admitted := newAdmission(snap.Schema)
	for size := 0; err == nil; batch, err = next() {
		if size, p.rows = size+sizeOf(batch), p.rows+len(batch); size > MaxBytes || p.rows > MaxRelationships {
			return fault.New(codes.InvalidArgument, "TOO_MANY_UPDATES_IN_REQUEST",
				"nothing was imported: one stream may hold at most %d relationships and %d GiB; send several streams, or use pemba import",
				MaxRelationships, MaxBytes>>30)
		}
		if err := held.Resize(ctx, p.sizeBytes()); err != nil {
			return err
		}
		if err := p.add(batch, admitted); err != nil {
			return err
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if err := held.Resize(ctx, p.sizeBytes()+stagingBytes); err != nil {
		return err
	}
	done, err := p.Store.AdmitImport(ctx)
	if err != nil {
		return err
	}
	defer done()
	return finish()
}

// checkPossible refuses at the start what the cluster could not commit in the end.
func (im *Importer) checkPossible() error {
	if _, _, err := im.layout(); !errors.As(err, new(againError)) {
		return err
	}
	return nil
}

func (p *part) add(batch []tuple.Tuple, admitted *admission) error {
	for i := range batch {
		if err := admitted.check(&batch[i]); err != nil {
			return err
		}
		if err := p.spool.Add(&batch[i]); err != nil {
			return err
		}
		if p.listed {
			p.fingerprints = append(p.fingerprints, change.Fingerprint(batch[i].Key))
		}
	}
	return nil
}

func (p *part) sizeBytes() int { return p.spool.SizeBytes() + len(p.fingerprints)*fingerprintBytes }

// restage stages the spool over the current placement, as far as that has not been done.
func (p *part) restage(ctx context.Context) error {
	routes, copies, err := p.layout()
	if err != nil {
		return err
	}
	if p.staging == nil || p.staging.routes.Revision != routes.Revision || p.staging.copies.Needed() != copies.Needed() {
		p.unstage(ctx)
		p.staging = newStaging(routes, copies, expiry(p.Replica.Head().Time, p.life))
		p.staging.spill, p.staging.at = p.spill, max(p.Replica.Head().Revision, routes.Revision)
	}
	return p.stage(ctx)
}

func (p *part) close(ctx context.Context) {
	p.unstage(ctx)
	if err := p.spool.Close(); err != nil {
		p.Logger.Warn("import: could not remove the packed rows", "error", err)
	}
}
