package skeleton

import (
	"runtime"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// Costly searches pay marksPerLabel for each group that is relabelled, which is about twenty times what that costs.
	marksPerLabel = 256
	// An attempt waits until firstPartGroups groups have been paid for. That doubles, up to promptGroups, after each that is
	// of no use, and halves after any other.
	firstPartGroups = 1 << 11
)

// relabelDemand is the account by which costly searches have the connected part that they cross relabelled.
//
// A dense hierarchy that arrives edge by edge gets nearly every origin, and two that an edge once joined keep each other's.
// Their labels then rule out nothing, although they may be too few to count as wear in a large graph.
type relabelDemand struct {
	// credit counts the marks of costly searches since the last attempt. The next is made once that pays for so many groups.
	credit, groups atomic.Int64
	// nominee holds the two ends of the last of those searches, the upper above the lower.
	nominee atomic.Uint64
	wanted  chan struct{}
}

func (s *relabelDemand) isDue() bool {
	return s.credit.Load() >= max(s.groups.Load(), firstPartGroups)*marksPerLabel
}

// PayForLabels notes a costly search between two groups, which has marked so many.
func (v *View) PayForLabels(high, low Vertex, marked int) {
	s := &v.Graph.relabelDemand
	s.nominee.Store(uint64(high)<<WordBits | uint64(low))
	s.credit.Add(int64(marked))
	if s.isDue() {
		pause.Wake(s.wanted)
	}
}

// keepRelabellingParts makes the attempts that searches have paid for, until the graph is given up.
func (f *follower) keepRelabellingParts() error {
	s := &f.graph.relabelDemand
	for {
		select {
		case <-s.wanted:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		if !s.isDue() {
			continue
		}
		groups, nominee := min(s.credit.Load()/marksPerLabel, promptGroups), s.nominee.Load()
		tighter, err := f.relabelPart(Vertex(nominee>>WordBits), Vertex(nominee), int(groups))
		if err != nil {
			return err
		}
		if tighter {
			groups /= 2
		} else {
			groups = min(2*groups, promptGroups)
		}
		s.groups.Store(groups)
		s.credit.Store(0)
	}
}

// relabelPart relabels the connected part of a search's lower end, if it has at most so many groups and that is of use.
// It does not give way to checks, since it costs a small part of what they have spent for want of it.
func (f *follower) relabelPart(high, low Vertex, groups int) (tighter bool, err error) {
	if err := f.relabelling.Acquire(f.ctx, 1); err != nil {
		return false, err
	}
	defer f.relabelling.Release(1)
	g := f.graph
	var r *relabeller
	err = f.write(func() {
		if f.mayRelabel() {
			r = f.beginRelabel(runtime.Gosched)
			g.parts++
		}
	})
	if r == nil {
		return false, err
	}
	defer r.charge.release()
	fits := r.computeParts(r.appendChildren([]Vertex{low}, low), groups)
	tighter = fits && r.isTighter(high, low)
	f.keeper.yield()
	return tighter, unlessOvertaken(f.install(r.ticket, func() error {
		if r.endTouched(tighter && f.mayRelabel()) {
			g.Relabellings++
		} else if !fits && groups == promptGroups {
			g.wear += groups / urgentShare // So the searches in a larger part pay for relabelling the whole graph.
		}
		f.settleLabels()
		return nil
	}))
}

// isTighter reports whether the new labels tell a search's ends apart, or many differ from the old in more than their part's number.
func (r *relabeller) isTighter(high, low Vertex) bool {
	if r.labelPlace(high) == nil {
		return r.count > 0
	}
	changed, shared := 0, r.Label(low)&PartOrigins
	r.eachLabelled(func(v Vertex, _ *relabelled) {
		if r.Label(v) != Label(r.labelPlace(v).Load())&^PartOrigins|shared {
			changed++
		}
	})
	return changed*wornShare > int(r.count)
}
