package skeleton

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A link takes linkBytes in each direction, and a nested object nestedBytes more than another, for its label and its way up.
const linkBytes, nestedBytes = 4, 12

const (
	// A halo takes about haloFactor times what the node's own objects would in a skeleton.
	haloFactor = 6
	// A skeleton beside a halo leaves a part in ownListsShare to the node's own lists, but may always take a part in smallShare.
	ownListsShare, smallShare = 4, 32
)

// Counter tells how many relationships a cell has without reading them, as a replica.Replica does.
type Counter interface {
	Routes() *replica.Routes
	BoundEdges(*plan.Type) (replica.EdgeCount, bool)
	SampleEdges(context.Context, replica.EdgeQuery) (replica.EdgeCount, error)
}

// weighed is the kinds of one type that a layout holds.
type weighed struct {
	kinds []*plan.Kind
	nests bool
}

func (w *weighed) of() *plan.Type { return w.kinds[0].Relation.Type }

// leastBytes errs low, so that what it rules out would not have fitted.
func (w *weighed) leastBytes(c replica.EdgeCount) int {
	if w.nests {
		return c.Objects*(objectBytes+nestedBytes) + 2*c.Edges*linkBytes
	}
	return c.Objects*objectBytes + c.Edges*linkBytes
}

// heldTypes returns those that nest first, since they are the last to be left out.
func (l *layout) heldTypes() (types []weighed) {
	tables := byResourceType(slices.DeleteFunc(slices.Clone(l.plan.Kinds), func(k *plan.Kind) bool { return !l.wants(k, down) }))
	for _, nests := range []bool{true, false} {
		for _, kinds := range tables {
			if slices.ContainsFunc(kinds, func(k *plan.Kind) bool { return l.wants(k, up) }) == nests {
				types = append(types, weighed{kinds, nests})
			}
		}
	}
	return types
}

// unfitTypes names those that the counts at a revision show not to fit, so that a node never fills its memory to learn
// that. Where they leave it open, only reading tells.
func (f *follower) unfitTypes(ctx context.Context, revision tuple.Revision) (unfit []string, _ error) {
	counter, spareBytes := f.keeper.config.Counter, withSlack(f.keeper.config.MaxBytes)
	f.mu.Lock()
	types := f.wanted.heldTypes()
	f.mu.Unlock()
	if counter == nil || surelyFit(types, counter, spareBytes) {
		return nil, nil
	}
	neededBytes, err := sampleBytes(ctx, counter, types, revision)
	if err != nil {
		return nil, err
	}
	for _, i := range leaveOut(neededBytes, spareBytes, counter.Routes().Served().Len()) {
		unfit = append(unfit, types[i].of().Name)
		f.keeper.config.Logger.Info("a type would not fit in the skeleton, so checks will ask its owners", "type", types[i].of().Name, "least_bytes", neededBytes[i])
	}
	return unfit, nil
}

func sampleBytes(ctx context.Context, counter Counter, types []weighed, revision tuple.Revision) ([]int, error) {
	neededBytes := make([]int, len(types))
	for i, t := range types {
		count, err := counter.SampleEdges(ctx, replica.EdgeQuery{Revision: revision, Kinds: t.kinds})
		if err != nil {
			return nil, err
		}
		neededBytes[i] = t.leastBytes(count)
	}
	return neededBytes, nil
}

// keepWeighingOmissions has a whole graph read once the types that this one lacks have shrunk. The counts err low, so
// they must have fallen to half of the budget, and to half of what they were. Otherwise it might be read again without end.
func (f *follower) keepWeighingOmissions() {
	const weighPause, weighShare = 30 * time.Second, 100
	k := f.keeper
	for rest := time.Duration(0); k.config.Counter != nil && pause.For(f.ctx, rest); {
		began := time.Now()
		if f.haveOmissionsShrunk() {
			k.mu.Lock()
			k.omitted = omissions{}
			k.mu.Unlock()
			f.retire(errors.New("the types that it lacks would now fit"))
			return
		}
		rest = max(weighPause, weighShare*time.Since(began))
	}
}

func (f *follower) haveOmissionsShrunk() bool {
	config := &f.keeper.config
	f.mu.Lock()
	at, lacksSome := f.through, len(f.omitted.types)+len(f.cut) > 0
	f.mu.Unlock()
	if !lacksSome {
		return false
	}
	each, err := sampleBytes(f.ctx, config.Counter, wantedLayout(at.Plan, config.Source.Cluster(), nil).heldTypes(), at.Revision)
	if err != nil {
		return false
	}
	neededBytes := 1
	for _, needed := range each {
		neededBytes += needed
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.omitted.unfitBytes = cmp.Or(f.omitted.unfitBytes, neededBytes)
	return 2*neededBytes <= min(f.omitted.unfitBytes, config.MaxBytes)
}

// leaveOut returns the indexes of the types that a node with so many slots had better do without. Once any has to be, the
// node needs a halo. A type that barely fits would leave that no room, so in a wide cell it goes to the halo too.
func leaveOut(neededBytes []int, spareBytes, slots int) (indexes []int) {
	allBytes, haloBytes := 0, func(int) int { return 0 }
	for _, needed := range neededBytes {
		allBytes += needed
	}
	if isWide := slots > 0 && 2*haloFactor*slots <= ident.Slots; isWide && allBytes > spareBytes {
		haloBytes = func(needed int) int { return needed * haloFactor * slots / ident.Slots }
		spareBytes = max(spareBytes-spareBytes/ownListsShare-haloBytes(allBytes), spareBytes/smallShare)
	}
	for i, needed := range neededBytes {
		if moreBytes := needed - haloBytes(needed); moreBytes <= spareBytes {
			spareBytes -= moreBytes
		} else {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func surelyFit(types []weighed, counter Counter, spareBytes int) bool {
	for _, t := range types {
		count, known := counter.BoundEdges(t.of())
		if spareBytes -= t.leastBytes(count); !known || spareBytes < 0 {
			return false
		}
	}
	return true
}

// without returns the error that has the graph replaced by one that leaves out some more types.
func (f *follower) without(types ...string) error {
	omitted := omissions{subjects: true, types: map[string]bool{}}
	maps.Copy(omitted.types, f.omitted.types)
	for _, name := range types {
		omitted.types[name] = true
	}
	return &fullError{omitted}
}

// weighImport fails a large import that leaves some type no room. Without counts, only reading it tells.
func (f *follower) weighImport(rows *imported, revision tuple.Revision) error {
	if !rows.large {
		return nil
	}
	if unfit, _ := f.unfitTypes(f.ctx, revision); unfit != nil {
		return f.without(unfit...)
	}
	return nil
}

// weighRead fails a read of whole types that would not fit, as filling the memory would have.
func (f *follower) weighRead(p part, r *read) error {
	if p != innerPart || r.imported {
		return nil
	}
	switch unfit, err := f.unfitTypes(r.ctx, r.revision); {
	case unfit == nil:
		return err
	case f.filled.Load(): // It goes on serving what it has.
		return &tableError{unfit[0], errFull}
	default:
		return f.without(unfit...)
	}
}
