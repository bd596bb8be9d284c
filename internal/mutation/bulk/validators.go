package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
)

// validationTimeout is how long a validator may take for each part, and to catch up.
const validationTimeout = time.Minute

// validators are the nodes that validate a load, as the node that commits it sees them. They share out the slots.
type validators struct {
	*committer
	nodes   []target
	streams []*mesh.Stream
	// claims cover every relationship of a load that may not overwrite. A stream that grows a resource has one against other imports.
	claims []change.Absent
}

// openValidation returns once the load has passed its validation. The result must be closed.
func (c *committer) openValidation(ctx context.Context, held holding, snap *replica.Snapshot) (*validators, error) {
	nodes, err := held.verifiers(c.failures, !c.isListed())
	if err != nil {
		return nil, err
	}
	a := &validators{committer: c, nodes: nodes, streams: make([]*mesh.Stream, len(nodes))}
	reports, err := a.ask(ctx, time.Duration(len(c.load.Parts))*validationTimeout, func(i int) any {
		return validation{
			Load: c.load.identity(), Parts: c.record.Parts, Slots: nodes[i].Slots, Overwrite: c.load.Overwrite, Limited: c.load.Backup == "",
			At: snap.Revision, SchemaRevision: snap.SchemaRevision, Listed: c.isListed(),
		}
	})
	if err != nil {
		a.close()
		return nil, err
	}
	touched := newTouchedLists(snap.Plan, c.Replica.Cluster()).pacedBy(c.Store)
	for _, r := range reports {
		touched.join(r.touchedLists(snap.Plan))
		if r.Crowded {
			a.claims = []change.Absent{change.NoImport()}
		} else if r.Grows && len(a.claims) == 0 {
			a.claims = []change.Absent{change.Grows()}
		}
		for _, relation := range r.Relations {
			claim := change.Absent{Filter: tuple.Filter{ResourceType: relation.Type, Relation: relation.Name}}
			if !c.load.Overwrite && !slices.Contains(a.claims, claim) {
				a.claims = append(a.claims, claim)
			}
		}
	}
	c.record.Touched = touched.encode()
	return a, nil
}

// catchUp returns once nothing up to the revision has voided the validation.
func (a *validators) catchUp(ctx context.Context, through tuple.Revision) error {
	_, err := a.ask(ctx, validationTimeout, func(int) any { return through })
	return err
}

// ask sends each validator a question, and fails as soon as one of them does.
func (a *validators) ask(ctx context.Context, patience time.Duration, question func(i int) any) ([]report, error) {
	reports := make([]report, len(a.nodes))
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var blame sync.Once
	var calls sync.WaitGroup
	for i, node := range a.nodes {
		calls.Go(func() {
			err := a.exchange(ctx, i, patience, question(i), &reports[i])
			switch r := reports[i]; {
			case r.Refusal != nil:
				fail(r.Refusal)
			case err != nil || r.Failure != "":
				blame.Do(func() { a.failures[node.Name]++ })
				fail(againError{fmt.Errorf("check the parts on %s: %w", node.Name, cmp.Or(err, errors.New(r.Failure)))})
			}
		})
	}
	calls.Wait()
	return reports, context.Cause(ctx)
}

func (a *validators) exchange(ctx context.Context, i int, patience time.Duration, question any, reply *report) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if a.streams[i] == nil {
		if a.streams[i], err = a.Endpoint.OpenStream(ctx, mesh.Named(a.nodes[i].Name, a.nodes[i].Addr), validationService); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, a.streams[i].Close)()
	if err := a.streams[i].SendValue(question); err != nil {
		return err
	}
	return a.streams[i].RecvValue(reply)
}

func (a *validators) close() {
	for _, stream := range a.streams {
		if stream != nil {
			stream.Close()
		}
	}
}

// verifiers gives each slot to one holder: of this region if possible, starting from any one of its cells,
// and last of all those that have failed. With isShared, each of the region's cells first gets an equal range.
//
// Other regions get no share, since writes are held back while the validators catch up.
func (s holding) verifiers(failures map[string]int, isShared bool) (chosen []target, _ error) {
	near := s.routes.Region()
	if len(near) > 0 {
		cell := near[rand.N(len(near))].Cell
		near = slices.Concat(near[slices.IndexFunc(near, func(m *placement.Member) bool { return m.Cell == cell }):], near)
	}
	given, left := map[string]ident.SlotSet{}, ident.AllSlots()
	give := func(m *placement.Member, wanted ident.SlotSet) {
		slots := left.Intersect(wanted).Intersect(s.holders[m.Name])
		given[m.Name], left = given[m.Name].Union(slots), left.Minus(slots)
	}
	if isShared {
		ranges := rangesOfCells(s.routes.Region())
		for _, m := range s.routes.Region() {
			if failures[m.Name] == 0 {
				give(m, ranges[m.Cell])
			}
		}
	}
	members := slices.Concat(near, s.routes.Placement.Members())
	slices.SortStableFunc(members, func(a, b *placement.Member) int { return failures[a.Name] - failures[b.Name] })
	for _, m := range members {
		give(m, left)
	}
	if !left.Empty() {
		return nil, againError{errors.New("no node that serves some of the slots has staged them")}
	}
	for _, m := range s.routes.Placement.Members() {
		if slots := given[m.Name]; !slots.Empty() {
			chosen = append(chosen, target{Name: m.Name, Addr: m.Addr, Slots: slots})
		}
	}
	return chosen, nil
}

// rangesOfCells divides the slots among the cells of a region's members.
func rangesOfCells(region []*placement.Member) map[int]ident.SlotSet {
	ranges := map[int]ident.SlotSet{}
	for _, m := range region {
		ranges[m.Cell] = ident.SlotSet{}
	}
	for i, cell := range slices.Sorted(maps.Keys(ranges)) {
		var slots ident.SlotSet
		for slot := i * ident.Slots / len(ranges); slot < (i+1)*ident.Slots/len(ranges); slot++ {
			slots.Add(ident.Slot(slot))
		}
		ranges[cell] = slots
	}
	return ranges
}
