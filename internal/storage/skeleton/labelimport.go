package skeleton

import (
	"cmp"
	"runtime"
	"slices"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/pause"
)

// labelAhead labels the hierarchies that an import touches as if it had been committed. The labels' rule allows for edges
// that are absent, so that is right whether or not it ever is. The commit checks each edge, and mends what it must.
func (f *follower) labelAhead(a *ahead) error {
	edges := a.nestings(f.graph)
	if len(edges) <= sliceLinks {
		return nil
	}
	if err := f.relabelling.Acquire(a.read.ctx, 1); err != nil {
		return err
	}
	defer f.relabelling.Release(1)
	r, err := f.beginLabelAhead(a)
	if r == nil {
		return err
	}
	return f.labelTouched(r, edges, func() { a.isLabelled = true })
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

// beginLabelAhead waits until no import is being applied. It returns nil if inner links are being read, which ends with new labels.
func (f *follower) beginLabelAhead(a *ahead) (r *relabeller, err error) {
	for {
		isApplying := false
		err = f.install(a.read.ticket, func() error {
			if isApplying = f.applying; f.mayRelabel() {
				r = f.beginRelabel(f.pacer(f.missesLabels))
				r.coming = append(r.coming, a.links)
			}
			return nil
		})
		if !isApplying {
			return r, err
		}
		pause.For(a.read.ctx, tick/100)
	}
}

func (a *ahead) nestings(g *Graph) (edges []nesting) {
	for i, block := range a.links {
		if block != nil {
			block[Up].each(Vertex(i*BlockSize), func(child Vertex, link Link) { edges = append(edges, nesting{g.Target(link.Edge), child}) })
		}
	}
	return edges
}

func (g *Graph) keepsRule(e nesting) bool {
	return g.Label(e.parent) != 0 && g.Label(e.parent).MayHold(g.Label(e.child))
}

// haveLabels reports whether all of some edges keep the labels' rule, but for the few that floods may have broken since.
func (g *Graph) haveLabels(edges []nesting) bool {
	const few = sliceLinks / 16
	broken := 0
	for i := 0; i < len(edges) && broken <= few; i++ {
		broken += int(branchless.Bit(!g.keepsRule(edges[i])))
	}
	return broken <= few
}

// passLabelled returns those of some new edges that break the rule. A relabelling that is under way must hear of them all.
func (g *Graph) passLabelled(edges []nesting) []nesting {
	if g.sinceRelabel != nil {
		g.sinceRelabel = append(g.sinceRelabel, edges...)
	}
	return slices.DeleteFunc(edges, g.keepsRule)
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
		if len(edges) > sliceLinks && g.haveLabels(edges) {
			edges = g.passLabelled(edges)
		}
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
	g := f.graph
	defer func() { r.charge.release() }()
	r.isAwaited = true
	afresh := r.computeTouched(edges)
	if !afresh {
		r.charge.release()
		if err := f.write(func() { r = f.newRelabeller(runtime.Gosched) }); err != nil {
			return err
		}
		r.computeNew(edges)
	}
	return cmp.Or(f.installNew(r, func() {}), f.install(r.ticket, func() error {
		if g.parts += r.foundParts; afresh {
			r.installTouched()
		}
		if r.owesRegions {
			g.wear = max(g.wear, g.labelled/wornShare+1)
		}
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
