package replica

import (
	"context"
	"errors"
	"maps"
	"sync"
	"weak"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

// planBytesPerByte is about what a plan takes for each byte of its schema's text.
const planBytesPerByte = 50

// pastSchemas lets all the calls that use a past schema share one plan of it, and has them compiled one at a time.
type pastSchemas struct {
	mu        sync.Mutex // guards inUse and compiling
	inUse     map[tuple.Revision]pastSchema
	compiling bool
	compiled  pause.Signal
}

type pastSchema struct {
	plan   weak.Pointer[plan.Plan]
	origin change.Origin
}

// setPastSchema gives a snapshot the schema of its revision. A call that must compile it pays for the plan.
func (r *Replica) setPastSchema(ctx context.Context, s *Snapshot) (err error) {
	if s.SchemaRevision, err = r.store.SchemaRevisionAt(s.Revision); err != nil {
		return err
	}
	p, found := &r.pastSchemas, false
	err = p.compiled.Until(ctx, func() (done bool) {
		found, done = p.findOrTakeTurn(s)
		return done
	})
	if err != nil || found {
		return err
	}
	defer func() { p.endTurn(s, err == nil) }()
	_, text, err := r.store.SchemaAt(s.Revision)
	if err != nil {
		return err
	}
	if err := budget.Payer(ctx)(budget.Excess(planBytesPerByte * len(text))); err != nil {
		return err
	}
	return r.schemas.set(s, s.SchemaRevision, text)
}

func (p *pastSchemas) findOrTakeTurn(s *Snapshot) (found, done bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.inUse[s.SchemaRevision]
	if shared := known.plan.Value(); shared != nil {
		s.Plan, s.Schema, s.Origin = shared, shared.Schema, known.origin
		return true, true
	}
	done, p.compiling = !p.compiling, true
	return false, done
}

func (p *pastSchemas) endTurn(s *Snapshot, compiled bool) {
	defer p.compiled.Notify()
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.inUse, func(_ tuple.Revision, known pastSchema) bool { return known.plan.Value() == nil })
	if p.compiling = false; compiled {
		p.inUse[s.SchemaRevision] = pastSchema{weak.Make(s.Plan), s.Origin}
	}
}

// StoredSchemaAt returns the schema of a revision as the log has it, if the node keeps that revision. It compiles nothing.
func (r *Replica) StoredSchemaAt(ctx context.Context, revision tuple.Revision) (stored string, kept bool, _ error) {
	if err := r.AwaitDisk(ctx, revision); err != nil {
		return "", false, err
	}
	_, stored, err := r.store.SchemaAt(revision)
	if errors.Is(err, store.ErrCompacted) {
		return "", false, nil
	}
	return stored, err == nil, err
}
