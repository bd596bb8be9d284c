package skeleton

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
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

// weighed is the kinds of one type that a layout holds, and how much of them the cell has.
type weighed struct {
	kinds []*plan.Kind
	nests bool
	replica.EdgeCount
}

func (w *weighed) of() *plan.Type { return w.kinds[0].Relation.Type }

// leastBytes errs low, so that what it rules out would not have fitted.
func (w *weighed) leastBytes() int {
	if w.nests {
		return w.Objects*(objectBytes+nestedBytes) + 2*w.Edges*linkBytes
	}
	return w.Objects*objectBytes + w.Edges*linkBytes
}

// heldTypes returns those that nest first, since they are the last to be left out.
func (l *Layout) heldTypes() (types []weighed) {
	tables := byResourceType(slices.DeleteFunc(slices.Clone(l.Plan.Kinds), func(k *plan.Kind) bool { return !l.wants(k, Down) }))
	for _, nests := range []bool{true, false} {
		for _, kinds := range tables {
			if slices.ContainsFunc(kinds, func(k *plan.Kind) bool { return l.wants(k, Up) }) == nests {
				types = append(types, weighed{kinds: kinds, nests: nests})
			}
		}
	}
	return types
}

// bound gives each type the most that sample could, and reports whether the counter knows that.
func bound(counter Counter, types []weighed) (known bool) {
	for i := range types {
		if types[i].EdgeCount, known = counter.BoundEdges(types[i].of()); !known {
			return false
		}
	}
	return true
}

// sample gives each type its counts at a revision.
func sample(ctx context.Context, counter Counter, types []weighed, revision tuple.Revision) (err error) {
	for i := 0; i < len(types) && err == nil; i++ {
		types[i].EdgeCount, err = counter.SampleEdges(ctx, replica.EdgeQuery{Revision: revision, Kinds: types[i].kinds})
	}
	return err
}

// weigh judges a graph by the counts at a revision, so that a node never fills its memory to learn what they show. It names
// the types that do not fit. If all do, and have at least leastObjects, it returns the error of checkObjects.
func (f *follower) weigh(ctx context.Context, revision tuple.Revision, leastObjects int) (unfit []string, _ error) {
	config := &f.keeper.config
	if config.Counter == nil {
		return nil, nil
	}
	f.mu.Lock()
	types, allTypes := f.wanted.heldTypes(), len(f.wanted.Plan.Types)
	f.mu.Unlock()
	judge := func() (unfit map[string]error, _ error) {
		objects, unfit := findUnfit(types, withSlack(config.MaxBytes), config.Counter.Routes().Served().Len())
		if len(unfit) > 0 || objects < leastObjects {
			return unfit, nil
		}
		return nil, f.checkObjects(objects, allTypes)
	}
	if bound(config.Counter, types) {
		if unfit, err := judge(); len(unfit) == 0 && err == nil {
			return nil, nil
		}
	}
	if err := sample(ctx, config.Counter, types, revision); err != nil {
		return nil, err
	}
	causes, err := judge()
	for _, t := range types {
		if cause := causes[t.of().Name]; cause != nil {
			unfit = append(unfit, t.of().Name)
			config.Logger.Info("a type would not fit in the skeleton, so checks will ask its owners",
				"type", t.of().Name, "objects", t.Objects, "least_bytes", t.leastBytes(), "cause", cause)
		}
	}
	return unfit, err
}

// findUnfit returns the objects of the types that fit in memory and in the numbers, and why each of the others does not.
func findUnfit(types []weighed, spareBytes, slots int) (objects int, unfit map[string]error) {
	unfit, neededBytes := map[string]error{}, make([]int, len(types))
	for i := range types {
		neededBytes[i] = types[i].leastBytes()
	}
	tooLarge := leaveOut(neededBytes, spareBytes, slots)
	for i, t := range types {
		switch {
		case slices.Contains(tooLarge, i):
			unfit[t.of().Name] = errFull
		case objects+t.Objects > mostObjects:
			unfit[t.of().Name] = errOutnumbered
		default:
			objects += t.Objects
		}
	}
	return objects, unfit
}

// checkObjects fails a graph that has yet to read so many: if a peer may have saved them, or its links are too narrow for
// them, or its banks too few.
func (f *follower) checkObjects(objects, types int) error {
	numbers := min(objects+objects/2, f.keeper.config.MaxBytes/objectBytes/8*7, mostObjects) // The counts lack subjects, and err low.
	switch err := f.graph.checkNumbers(numbers); {
	case f.keeper.mayCopy(f, min(objects, numbers)):
		return &copyableError{objects}
	case err == nil && bankBitsFor(numbers, types) > int(f.graph.bankBits)+1:
		return narrowError{numbers}
	default:
		return err
	}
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
	types, neededBytes, objects := wantedLayout(at.Plan, config.Source.Cluster(), nil).heldTypes(), 1, 0
	if sample(f.ctx, config.Counter, types, at.Revision) != nil {
		return false
	}
	for _, t := range types {
		neededBytes, objects = neededBytes+t.leastBytes(), objects+t.Objects
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.omitted.unfitBytes = cmp.Or(f.omitted.unfitBytes, neededBytes)
	return 2*neededBytes <= min(f.omitted.unfitBytes, config.MaxBytes) && objects <= mostObjects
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

// without returns the error that has the graph replaced by one that leaves out some more types.
func (f *follower) without(types ...string) error {
	omitted := omissions{types: map[string]bool{}}
	maps.Copy(omitted.types, f.omitted.types)
	for _, name := range types {
		omitted.types[name] = true
	}
	return &fullError{omitted}
}

// A graph that an import would multiply by outgrownFactor has too little to be worth extending.
const outgrownFactor = 8

// weighImport fails a large import that leaves some type no room, or that a new graph would read faster.
// Without counts, only reading it tells.
func (f *follower) weighImport(rows *imported, revision tuple.Revision) error {
	if !rows.large {
		return nil
	}
	if peers := f.keeper.config.Peers; peers != nil {
		_ = peers.AwaitDisk(f.ctx, revision) // Until then, a node that has missed the import counts its slots as they were.
	}
	f.mu.Lock()
	leastObjects := outgrownFactor * f.graph.Objects
	f.mu.Unlock()
	switch unfit, err := f.weigh(pace.Heal(f.ctx), revision, leastObjects); {
	case unfit != nil:
		return f.without(unfit...)
	case isNarrow(err) || errors.As(err, new(*copyableError)):
		return err
	default:
		return nil
	}
}

// weighRead fails a read of whole types that would not fit, as filling the memory or the numbers would have.
func (f *follower) weighRead(p part, r *read) error {
	if p != innerPart || r.imported {
		return nil
	}
	leastObjects := 0
	if f.filled.Load() {
		leastObjects = math.MaxInt
	}
	switch unfit, err := f.weigh(r.pacedContext(), r.revision, leastObjects); {
	case unfit == nil:
		return err
	case f.filled.Load(): // It goes on serving what it has.
		return &tableError{unfit[0], errFull}
	default:
		return f.without(unfit...)
	}
}
