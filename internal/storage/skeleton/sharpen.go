package skeleton

import (
	"runtime"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A meeting that has marked costlyMarks groups may have been misled by blurred labels.
	costlyMarks = 256
	// Such meetings pay marksPerLabel for each group that is relabelled, which is about twenty times what that costs.
	marksPerLabel = 256
	// An attempt waits until firstSharpened groups have been paid for. That doubles, up to promptGroups, after each that is
	// of no use, and halves after any other.
	firstSharpened = 1 << 11
)

// sharpening is the account by which costly meetings have the connected part that they cross relabelled.
//
// A dense hierarchy that arrives edge by edge gets nearly every origin, and two that an edge once joined keep each other's.
// Their labels then rule out nothing, although they may be too few to count as wear in a large graph.
type sharpening struct {
	// credit counts the marks of costly meetings since the last attempt. The next is made once that pays for so many groups.
	credit, groups atomic.Int64
	// nominee holds the two ends of the last of those meetings, the upper above the lower.
	nominee atomic.Uint64
	wanted  chan struct{}
}

func (s *sharpening) isDue() bool {
	return s.credit.Load() >= max(s.groups.Load(), firstSharpened)*marksPerLabel
}

// payForLabels follows the last step of a meeting.
func (m *meeting) payForLabels(g *graph) {
	if m.steps == 0 || m.marks.count < costlyMarks || !m.labelled {
		return
	}
	s, low := &g.sharpening, m.climbed[len(m.climbed)-1]
	high := m.roots[max(0, slices.IndexFunc(m.roots, func(root state) bool { return g.label(root.vertex).mayHold(low.bound) }))]
	s.nominee.Store(uint64(high.vertex)<<wordBits | uint64(low.vertex))
	s.credit.Add(int64(m.marks.count))
	if s.isDue() {
		pause.Wake(s.wanted)
	}
}

// keepSharpening makes the attempts that meetings have paid for, until the graph is given up.
func (f *follower) keepSharpening() error {
	s := &f.graph.sharpening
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
		sharper, err := f.sharpen(Vertex(nominee>>wordBits), Vertex(nominee), int(groups))
		if err != nil {
			return err
		}
		if sharper {
			groups /= 2
		} else {
			groups = min(2*groups, promptGroups)
		}
		s.groups.Store(groups)
		s.credit.Store(0)
	}
}

// sharpen relabels the connected part of a meeting's lower end, if it has at most so many groups and that is of use.
// It does not give way to checks, since it costs a small part of what they have spent for want of it.
func (f *follower) sharpen(high, low Vertex, groups int) (sharper bool, err error) {
	if err := f.relabelling.Acquire(f.ctx, 1); err != nil {
		return false, err
	}
	defer f.relabelling.Release(1)
	g := f.graph
	var r *relabeller
	var firstPart int
	err = f.locked(func() error {
		if f.mayRelabel() {
			g.parts++
			r, firstPart = f.beginRelabel(runtime.Gosched), g.parts
		}
		return nil
	})
	if r == nil {
		return false, err
	}
	parts, fits := r.computeParts(r.appendChildren([]Vertex{low}, low), firstPart, groups)
	sharper = fits && r.isSharper(high, low)
	f.keeper.yield()
	return sharper, f.locked(func() error {
		if r.endTouched(parts, sharper && f.mayRelabel()) {
			g.Relabellings++
		} else if !fits && groups == promptGroups {
			g.wear += groups / urgentShare // So the meetings in a larger part pay for relabelling the whole graph.
		}
		f.settleLabels()
		return nil
	})
}

// isSharper reports whether the new labels tell a meeting's ends apart, or many differ from the old in more than their part's number.
func (r *relabeller) isSharper(high, low Vertex) bool {
	if r.labelPlace(high) == nil {
		return r.count > 0
	}
	changed, shared := 0, r.label(low)&partOrigins
	r.eachLabelled(func(v Vertex, _ *relabelled) {
		if r.label(v) != label(r.labelPlace(v).Load())&^partOrigins|shared {
			changed++
		}
	})
	return changed*wornShare > int(r.count)
}
