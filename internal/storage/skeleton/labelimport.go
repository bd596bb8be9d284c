package skeleton

import (
	"cmp"
	"runtime"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// labelAhead makes an import's nesting keep the labels' rule, as if it had been committed. The rule
// allows for edges that are absent, so that is right whether or not it ever is. Floods and
// relabellings follow those edges from then on, which leaves nothing to the commit.
func (f *follower) labelAhead(a *ahead) error {
	pace := f.pacer(f.missesLabels)
	edges := a.nestings(f.graph, pace)
	if len(edges) == 0 {
		return nil
	}
	if len(edges) <= sliceLinks {
		return cmp.Or(f.betweenImports(a, func() { a.expectNesting(); f.relaxAll(edges) }), f.flood())
	}
	if err := f.labelManyAhead(a, edges, pace); err != nil {
		return err
	}
	for some := range slices.Chunk(edges, sliceLinks) {
		if err := cmp.Or(f.install(a.read.ticket, func() error { f.relaxAll(some); return nil }), f.flood()); err != nil {
			return err
		}
		pace()
	}
	return nil
}

// labelManyAhead is labelMany, beside the log.
func (f *follower) labelManyAhead(a *ahead, edges []nesting, pace func()) error {
	if err := f.relabelling.Acquire(a.read.ctx, 1); err != nil {
		return err
	}
	defer f.relabelling.Release(1)
	var r *relabeller
	err := f.betweenImports(a, func() {
		r = f.beginRelabel(pace)
		r.coming = append(slices.Clip(r.coming), a.overlays[innerPart])
	})
	if err != nil {
		return err
	}
	isLabelled := false
	if err = f.labelTouched(r, edges, func() { isLabelled = true }); err == nil && !isLabelled {
		err = unlessOvertaken(f.labelNewEnds(edges, pace, a.overlays[innerPart]))
	}
	return cmp.Or(err, f.betweenImports(a, a.expectNesting))
}

// expectNesting is the writer's. Floods and the relabellings that begin later follow the import's edges.
func (a *ahead) expectNesting() {
	o := a.overlays[innerPart]
	o.follower.graph.coming = append(slices.Clip(o.follower.graph.coming), o)
}

// betweenImports runs a step as the writer. It waits until no other import is being made as edits,
// whose labelling would not hear of the step.
func (f *follower) betweenImports(a *ahead, step func()) error {
	for {
		isApplying := false
		err := f.install(a.read.ticket, func() error {
			if isApplying = f.applying; !isApplying {
				step()
			}
			return nil
		})
		if !isApplying {
			return err
		}
		pause.For(a.read.ctx, tick/100)
	}
}

// relaxAll is the writer's. It begins the floods of some edges that no reader can see yet.
func (f *follower) relaxAll(edges []nesting) {
	for _, e := range edges {
		f.graph.noteNesting(e.parent, e.child)
	}
	f.settleLabels()
}

// labelTouched ends a relabelling of the hierarchies that some edges lie in. It calls installed as the writer, unless they are too large.
func (f *follower) labelTouched(r *relabeller, edges []nesting, installed func()) error {
	defer r.charge.release()
	fits := r.computeTouched(edges)
	return unlessOvertaken(cmp.Or(f.installNew(r, r.pace), f.install(r.ticket, func() error {
		if r.endTouched(fits) {
			installed()
			f.publish()
		}
		return nil
	})))
}

// nestings returns all of them, and notes those that have payloads.
func (a *ahead) nestings(g *Graph, pace func()) (edges []nesting) {
	for i, block := range a.overlays[innerPart].links {
		if block == nil || block[Up].isEmpty() {
			continue
		}
		block[Up].each(Vertex(i*BlockSize), func(child Vertex, link Link) {
			e := nesting{g.Target(link.Edge), child}
			if edges = append(edges, e); link.Payload != (tuple.Payload{}) && len(a.guardedNestings) <= sliceLinks {
				a.guardedNestings = append(a.guardedNestings, e)
			}
		})
		pace()
	}
	return edges
}

func (g *Graph) keepsRule(e nesting) bool {
	return g.Label(e.parent) != 0 && g.Label(e.parent).MayHold(g.Label(e.child))
}

// labelImport makes the nesting edges that an import has added keep the labels' rule. Flooded one by one, in no order,
// those of a new hierarchy would raise its labels again and again, while every search did without. So if they are many,
// labelMany comes first.
func (f *follower) labelImport() error {
	g := f.graph
	var r *relabeller
	var edges []nesting
	err := f.write(func() {
		edges, g.imported, g.importing = g.imported, nil, false
		if len(edges) > sliceLinks {
			f.premises.labels.void()
			r, g.sinceRelabel = f.newRelabeller(runtime.Gosched), nil
		}
	})
	if r != nil {
		err = f.labelMany(r, edges)
		edges = slices.DeleteFunc(edges, g.keepsRule)
	}
	return cmp.Or(err, f.floodFrom(edges))
}

// labelMany labels afresh the hierarchies that an import's edges touch, while searches go on with the old labels. If those
// are far larger than the import, only the groups that had no label get theirs, and the edges that join them to others are left.
func (f *follower) labelMany(r *relabeller, edges []nesting) error {
	r.isAwaited = true
	if !r.computeTouched(edges) {
		r.charge.release()
		return f.labelNewEnds(edges, runtime.Gosched)
	}
	defer r.charge.release()
	return cmp.Or(f.installNew(r, func() {}), f.install(r.ticket, func() error {
		f.graph.parts += r.foundParts
		if r.installTouched(); r.owesRegions {
			f.graph.wear = max(f.graph.wear, f.graph.labelled/wornShare+1)
		}
		return nil
	}))
}

// labelNewEnds gives labels to those ends of some edges that have none.
func (f *follower) labelNewEnds(edges []nesting, pace func(), coming ...*overlay) error {
	var r *relabeller
	if err := f.write(func() { r = f.newRelabeller(pace) }); err != nil {
		return err
	}
	defer r.charge.release()
	r.coming = slices.Concat(r.coming, coming)
	r.computeNew(edges)
	return cmp.Or(f.installNew(r, pace), f.install(r.ticket, func() error {
		f.graph.parts += r.foundParts
		return nil
	}))
}

// floodFrom makes some new edges keep the labels' rule.
func (f *follower) floodFrom(edges []nesting) error {
	return cmp.Or(f.write(func() {
		for _, e := range edges {
			f.graph.noteNesting(e.parent, e.child)
		}
	}), f.flood())
}
