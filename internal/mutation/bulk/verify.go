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
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/list"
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

type verdict struct {
	Existing *tuple.Key
	// Overfull is a resource that the rows would take past its limit.
	Overfull *tuple.Object
}

// verify fails unless none of the import's relationships exists at the snapshot, and their resources have room for them.
func (tx *transaction) verify(ctx context.Context, snap *replica.Snapshot) error {
	bounded, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	s := tx.staging
	verifiers, err := s.verifiers(nil)
	if err != nil {
		return err
	}
	verdicts, errs := make([]verdict, len(verifiers)), make([]error, len(verifiers))
	var calls sync.WaitGroup
	for i, m := range verifiers {
		calls.Go(func() {
			q := question{ID: s.id, Slots: m.Slots, At: snap.Revision, Now: snap.Time}
			verdicts[i], errs[i] = mesh.Call[question, verdict](bounded, tx.Endpoint, mesh.Named(m.Name, m.Addr), verifyMethod, q)
		})
	}
	calls.Wait()
	for i, m := range verifiers {
		if verdicts[i].Existing != nil {
			return write.AlreadyExists(*verdicts[i].Existing)
		}
		if object := verdicts[i].Overfull; object != nil {
			return list.Overfull(*object, tx.Store.MaxObjectBytes())
		}
		if errs[i] != nil {
			// The next attempt stages on it again, or does without it.
			delete(s.holders, m.Name)
			s.dealt, errs[i] = false, fmt.Errorf("check for existing relationships on %s: %w", m.Name, errs[i])
		}
	}
	if err := errors.Join(errs...); err != nil {
		return againError{err}
	}
	return nil
}

// verifiers gives each slot to one holder: of this region if possible, starting from any one of its cells,
// and last of all those that have failed.
func (s holding) verifiers(failures map[string]int) (chosen []target, _ error) {
	near := s.routes.Region()
	if len(near) > 0 {
		cell := near[rand.N(len(near))].Cell
		near = slices.Concat(near[slices.IndexFunc(near, func(m *placement.Member) bool { return m.Cell == cell }):], near)
	}
	members, left := slices.Concat(near, s.routes.Placement.Members()), ident.AllSlots()
	slices.SortStableFunc(members, func(a, b *placement.Member) int { return failures[a.Name] - failures[b.Name] })
	for _, m := range members {
		if slots := left.Intersect(s.holders[m.Name]); !slots.Empty() {
			chosen, left = append(chosen, target{Name: m.Name, Addr: m.Addr, Slots: slots}), left.Minus(slots)
		}
	}
	if !left.Empty() {
		return nil, againError{errors.New("no node that serves some of the slots has staged them")}
	}
	return chosen, nil
}

func (im *Importer) serveVerify(ctx context.Context, q question) (verdict, error) {
	if err := im.Replica.AwaitDisk(ctx, q.At); err != nil {
		return verdict{}, err
	}
	parts := []store.ImportID{q.ID}
	overfull, err := im.Store.FindOverfull(ctx, parts, q.Slots)
	if err != nil {
		return verdict{}, err
	}
	existing, err := im.findExisting(ctx, parts, q.Slots, q.At, q.Now)
	return verdict{Existing: existing, Overfull: overfull}, err
}

// findExisting is the store's FindExisting, for slots that are served throughout.
func (im *Importer) findExisting(ctx context.Context, parts []store.ImportID, slots ident.SlotSet, at tuple.Revision, now tuple.Time) (*tuple.Key, error) {
	routes := im.Replica.Routes()
	existing, err := im.Store.FindExisting(ctx, parts, slots, at, now)
	if err == nil && (im.Replica.Routes().Reslotted(routes) || !slots.Minus(routes.Served()).Empty()) {
		return nil, errors.New("the node's slots have changed")
	}
	return existing, err
}
