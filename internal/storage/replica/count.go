package replica

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A sample ends after so many resources, which gives their number within a few percent, or after so many relationships.
	sampledResources, sampledEdges = 1 << 11, 1 << 20
)

// EdgeCount is about how many relationships of some kinds of one type there are in all slots together.
type EdgeCount struct {
	// Objects counts those of the type at either end of one.
	Objects, Edges int
}

// BoundEdges returns the most that SampleEdges is likely to for any kinds of a type, from the sizes of the node's own tables.
// It reads nothing, and reports false if the node serves no slot.
func (r *Replica) BoundEdges(of *plan.Type) (EdgeCount, bool) {
	own, slots := r.store.Layers().CensusOf(of.Name), r.Routes().Served().Len()
	if slots == 0 {
		return EdgeCount{}, false
	}
	return EdgeCount{min(own.Objects, own.Lists+own.Entries) * ident.Slots / slots, own.Entries * ident.Slots / slots}, true
}

// SampleEdges estimates how many of those that EachEdge would visit have not expired by now, from the first few.
// IDs are uniform and are visited in order, so the last resource tells what share of all have been.
func (r *Replica) SampleEdges(ctx context.Context, q EdgeQuery) (EdgeCount, error) {
	slots := r.Routes().Served()
	if slots.Empty() {
		slots.Add(0) // One owner gives it, so it is in order too.
	}
	s := edgeSample{now: r.Head().Time}
	errEnough := errors.New("the sample is large enough")
	err := r.EachOwnEdge(ctx, q, slots, func(edges []list.Edge) error {
		if s.add(edges); s.resources >= sampledResources || s.visited >= sampledEdges {
			return errEnough
		}
		return nil
	})
	covered := float64(slots.Len())
	if errors.Is(err, errEnough) {
		covered, err = slotsBefore(s.reached, slots), nil
	}
	// One resource may have most of the sample's relationships, and nothing says that others like it exist.
	scaled := func(count int) int { return int(float64(count) * ident.Slots / covered) }
	count := EdgeCount{Objects: scaled(max(s.resources-1, 0)), Edges: scaled(s.edges-s.longest) + s.longest}
	if bound, known := r.BoundEdges(q.Kinds[0].Relation.Type); known { // Those at the far end may have no relationships of these kinds.
		count.Objects = max(count.Objects, min(bound.Objects, scaled(max(s.withinType-s.longest, 0))))
	}
	return count, err
}

type edgeSample struct {
	now tuple.Time
	// So many have been visited, up to the resource reached. The rest is of those that have not expired.
	visited int
	reached ident.ID

	resources, edges, withinType int
	// The last resource has so many edges, and none has more than longest.
	last            ident.ID
	ofLast, longest int
}

func (s *edgeSample) add(edges []list.Edge) {
	for i := range edges {
		e := &edges[i]
		if s.visited, s.reached = s.visited+1, e.Resource; e.ExpiredAt(s.now) {
			continue
		}
		if e.Resource != s.last {
			s.last, s.ofLast = e.Resource, 0
			s.resources++
		}
		if e.Kind.Subject == e.Kind.Relation.Type {
			s.withinType++
		}
		s.edges++
		s.ofLast++
		s.longest = max(s.longest, s.ofLast)
	}
}

// slotsBefore returns how many of some slots lie before an ID, with the fraction of its own.
func slotsBefore(id ident.ID, slots ident.SlotSet) float64 {
	count := float64(id.Hi-id.Slot().FirstID().Hi+1) / float64(ident.Slot(1).FirstID().Hi)
	for slot := range slots.All() {
		if slot < id.Slot() {
			count++
		}
	}
	return count
}
