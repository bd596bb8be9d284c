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

// overlays is in order of revision, and immutable. A graph that has none holds nil.
type overlays []overlay

func (g *graph) addOverlay(o overlay) {
	var all overlays
	if old := g.overlays.Load(); old != nil {
		all = slices.Clip(*old)
	}
	g.overlays.Store(new(append(all, o)))
}

func (g *graph) removeFirstOverlay() {
	if rest := (*g.overlays.Load())[1:]; len(rest) > 0 {
		g.overlays.Store(new(slices.Clone(rest)))
	} else {
		g.overlays.Store(nil)
	}
}

// count returns how many links they have for a subject.
func (all *overlays) count(subject Vertex) (links int) {
	if all == nil {
		return 0
	}
	for i := range *all {
		links += (*all)[i].links.count(subject, member)
	}
	return links
}

// memberLinks returns those of a subject, unless they would take too long to put together.
func (v *View) memberLinks(s *scratch, subject Vertex) (Links, bool) {
	all := v.graph.overlays.Load()
	words, at := v.graph.entry(subject, member)
	for now := v.graph.overlays.Load(); now != all; now = v.graph.overlays.Load() {
		all = now
		words, at = v.graph.entry(subject, member)
	}
	cost, overlaid := at.cost(words), all.count(subject)
	if overlaid > 0 {
		cost += overlaid + at.weight(words)/copiedPerLink
	}
	if cost > maxSubjectCost {
		return Links{}, false
	}
	links := s.read(words, at, v.revision)
	for i := 0; overlaid > 0 && i < len(*all) && (*all)[i].revision <= v.revision; i++ {
		o := &(*all)[i]
		links = s.overlay(links, o.linksOf(s, subject, words.wide))
		_, earlier := s.gatherEdits(words, at, o.revision, anyEdge)
		_, edits := s.gatherEdits(words, at, v.revision, anyEdge)
		links = s.merge(links, edits[:len(edits)-len(earlier)])
		clear(edits)
	}
	return links, true
}

func (o *overlay) linksOf(s *scratch, subject Vertex, isWide bool) Links {
	pairs, guarded := o.links.of(subject, member)
	start := len(s.plain)
	for _, pair := range pairs {
		_, edge := splitPair(pair)
		s.plain = appendEdge(s.plain, edge, isWide)
	}
	return Links{Edges{s.plain[start:], isWide}, guarded}
}

// overlay makes an import's links to subjects count from a revision on, and has them written into the records later.
func (f *follower) overlay(a *ahead, revision tuple.Revision) {
	f.graph.addOverlay(overlay{revision, a.links})
	r := f.newRead(revision, nil)
	r.imported, r.overlaid = true, a
	if f.enqueue(subjectPart, r); len(f.reads[subjectPart]) > manyImports { // Each check looks in them all.
		f.hurryOverlays(subjectPart)
	}
}

func (f *follower) hurryOverlays(p part) {
	for _, r := range f.reads[p] {
		if r.overlaid != nil {
			r.urgent.Store(true)
		}
	}
}

// writeOverlay is load, for a read whose links are at hand.
func (l *loader) writeOverlay() error {
	if !pause.For(l.read.ctx, tick-time.Since(l.read.since)) { // The checks from before the import end meanwhile.
		return l.read.ctx.Err()
	}
	return l.write(l.read.overlaid.links)
}
