package skeleton

import (
	"slices"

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
	r, firstPart, err := f.beginLabelAhead(a)
	if r == nil {
		return err
	}
	return f.labelTouched(r, edges, firstPart, func() { a.isLabelled = true })
}

// labelTouched ends a relabelling of the hierarchies that some edges lie in. It calls installed as the writer, unless they are too large.
func (f *follower) labelTouched(r *relabeller, edges []nesting, firstPart int, installed func()) (err error) {
	parts, ok := r.computeTouched(edges, firstPart)
	for block := 0; ok && block < len(r.labels) && err == nil; block++ {
		if r.labels[block] != nil {
			err = f.locked(func() error { r.installNew(block); return nil })
			r.pace()
		}
	}
	return f.locked(func() error {
		if r.endTouched(parts, ok) {
			installed()
			f.publish()
		}
		return nil
	})
}

// beginLabelAhead waits until no import is being applied. It returns nil if inner links are being read, which ends with new labels.
func (f *follower) beginLabelAhead(a *ahead) (r *relabeller, firstPart int, err error) {
	for {
		isApplying := false
		err = f.lockedFor(a.read, func() error {
			if isApplying = f.applying; f.mayRelabel() {
				r, firstPart = f.beginRelabel(f.pacer(false)), f.graph.parts+1
				r.coming = append(r.coming, a.links)
			}
			return nil
		})
		if !isApplying {
			return r, firstPart, err
		}
		pause.For(a.read.ctx, tick/100)
	}
}

func (a *ahead) nestings(g *graph) (edges []nesting) {
	for i, block := range a.links {
		if block != nil {
			block[up].each(Vertex(i*blockSize), func(child Vertex, link Link) { edges = append(edges, nesting{g.target(link.Edge), child}) })
		}
	}
	return edges
}

func (g *graph) keepsRule(e nesting) bool {
	return g.label(e.parent) != 0 && g.label(e.parent).mayHold(g.label(e.child))
}

// haveLabels reports whether all of some edges keep the labels' rule, but for the few that floods may have broken since.
func (g *graph) haveLabels(edges []nesting) bool {
	const few = sliceLinks / 16
	broken := 0
	for i := 0; i < len(edges) && broken <= few; i++ {
		broken += int(bit(!g.keepsRule(edges[i])))
	}
	return broken <= few
}

// passLabelled returns those of some new edges that break the rule. A relabelling that is under way must hear of them all.
func (g *graph) passLabelled(edges []nesting) []nesting {
	if g.sinceRelabel != nil {
		g.sinceRelabel = append(g.sinceRelabel, edges...)
	}
	return slices.DeleteFunc(edges, g.keepsRule)
}
