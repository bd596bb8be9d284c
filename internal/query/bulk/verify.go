package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/write"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	verifyMethod = "bulk.verify"
	// The log would not accept a proposal that took longer than this to verify.
	verifyTimeout = time.Minute
)

// question asks whether any relationship of a share whose resource is in the slots exists at a snapshot.
type question struct {
	ID    store.ImportID
	Slots ident.SlotSet
	At    tuple.Revision
	Now   tuple.Time
}

type verdict struct{ Existing *tuple.Key }

// verify fails unless none of the import's relationships exists at the snapshot.
func (tx *transaction) verify(ctx context.Context, snap *replica.Snapshot) error {
	bounded, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	s := tx.staging
	verifiers := s.verifiers()
	verdicts, errs := make([]verdict, len(verifiers)), make([]error, len(verifiers))
	var calls sync.WaitGroup
	left := ident.AllSlots()
	for i, m := range verifiers {
		q := question{ID: s.id, Slots: left.Intersect(s.holders[m.Name]), At: snap.Revision, Now: snap.Time}
		if left = left.Minus(q.Slots); q.Slots.Len() > 0 {
			calls.Go(func() {
				verdicts[i], errs[i] = mesh.Call[question, verdict](bounded, tx.Endpoint, m.Addr, verifyMethod, q)
			})
		}
	}
	calls.Wait()
	for i, m := range verifiers {
		if verdicts[i].Existing != nil {
			return write.AlreadyExists(*verdicts[i].Existing)
		}
		if errs[i] != nil {
			// The next attempt stages on it again, or does without it.
			delete(s.holders, m.Name)
			s.dealt, errs[i] = false, fmt.Errorf("check for existing relationships on %s: %w", m.Name, errs[i])
		}
	}
	if left.Len() > 0 {
		errs = append(errs, errors.New("no node that serves some of the slots has staged them"))
	}
	if err := errors.Join(errs...); err != nil {
		return againError{err}
	}
	return nil
}

// verifiers orders the members by preference: this region first, starting from any one of its cells.
func (s *staging) verifiers() []*placement.Member {
	near := s.routes.Region()
	if len(near) > 0 {
		cell := near[rand.N(len(near))].Cell
		near = slices.Concat(near[slices.IndexFunc(near, func(m *placement.Member) bool { return m.Cell == cell }):], near)
	}
	return slices.Concat(near, s.routes.Placement.Members())
}

func (im *Importer) serveVerify(ctx context.Context, q question) (verdict, error) {
	if err := im.Replica.AwaitDisk(ctx, q.At); err != nil {
		return verdict{}, err
	}
	routes := im.Replica.Routes()
	existing, err := im.Store.FindExisting(ctx, []store.ImportID{q.ID}, q.Slots, q.At, q.Now)
	if err == nil && (routes != im.Replica.Routes() || q.Slots.Minus(routes.Served()).Len() > 0) {
		err = errors.New("the node's slots have changed")
	}
	return verdict{Existing: existing}, err
}
