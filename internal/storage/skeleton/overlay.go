package skeleton

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// overlay is the subjects' links of one large import. Readers add them to a subject's own, so that the commit costs
// nothing for each link, until a read has written them into the records. It is immutable.
//
// Invariant: while the graph lists it, no later edit of a subject is folded. So a reader that finds the same list before
// and after it loads an entry can tell which edits came after the import.
type overlay struct {
	revision tuple.Revision
	links    stagedLinks
}

// Overlays is in order of revision, and immutable. A graph that has none holds nil.
type Overlays []overlay

// Overlays returns those that the graph has now, or nil.
func (g *Graph) Overlays() *Overlays { return g.overlays.Load() }

func (g *Graph) addOverlay(o overlay) {
	var all Overlays
	if old := g.overlays.Load(); old != nil {
		all = slices.Clip(*old)
	}
	g.overlays.Store(new(append(all, o)))
}

func (g *Graph) removeFirstOverlay() {
	if rest := (*g.overlays.Load())[1:]; len(rest) > 0 {
		g.overlays.Store(new(slices.Clone(rest)))
	} else {
		g.overlays.Store(nil)
	}
}

// Count returns how many links they have for a subject.
func (all *Overlays) Count(subject Vertex) (links int) {
	if all == nil {
		return 0
	}
	for i := range *all {
		links += (*all)[i].links.count(subject, Member)
	}
	return links
}

// MemberLinks returns those of a subject, unless they would take too long to put together.
func (r *Reading) MemberLinks(s *Scratch, subject Vertex) (Links, bool) {
	all := r.Graph.overlays.Load()
	words, at := r.Graph.entry(subject, Member)
	for now := r.Graph.overlays.Load(); now != all; now = r.Graph.overlays.Load() {
		all = now
		words, at = r.Graph.entry(subject, Member)
	}
	cost, overlaid := at.Cost(words), all.Count(subject)
	if overlaid > 0 {
		cost += overlaid + at.Weight(words)/CopiedPerLink
	}
	if cost > MaxSubjectCost {
		return Links{}, false
	}
	links := s.Read(words, at, r.Revision)
	for i := 0; overlaid > 0 && i < len(*all) && (*all)[i].revision <= r.Revision; i++ {
		o := &(*all)[i]
		links = s.Overlay(links, o.linksOf(s, subject, words.width))
		_, earlier := s.GatherEdits(words, at, o.revision, AnyEdge)
		_, edits := s.GatherEdits(words, at, r.Revision, AnyEdge)
		links = s.Merge(links, edits[:len(edits)-len(earlier)])
		clear(edits)
	}
	return links, true
}

func (o *overlay) linksOf(s *Scratch, subject Vertex, w width) Links {
	run, start := o.links.of(subject, Member), len(s.plain)
	for _, pair := range run.pairs {
		_, edge := splitPair(pair)
		s.plain = w.append(s.plain, edge)
	}
	return Links{w.edgesOf(s.plain[start:]), run.guarded}
}

// overlay makes an import's links to subjects count from a revision on, and has them written into the records later.
func (f *follower) overlay(a *ahead, revision tuple.Revision) {
	f.graph.addOverlay(overlay{revision, a.links})
	r := f.newRead(f.ticket(&f.premises.part[subjectPart]), revision, nil)
	r.imported, r.overlaid = true, a
	f.enqueue(subjectPart, r)
}

// writeOverlay is load, for a read whose links are at hand.
func (l *loader) writeOverlay() error {
	if !pause.For(l.read.ctx, tick-time.Since(l.read.since)) { // The checks from before the import end meanwhile.
		return l.read.ctx.Err()
	}
	return l.write(l.read.overlaid.links, 0, 1, l.pacer())
}
