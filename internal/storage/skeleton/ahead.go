package skeleton

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// editBytes is what an edit takes, with its chain and without the text of a condition.
const editBytes = (editHeader+linkHeader)*wordBytes + chainBytes

// ahead is the links of an import that has yet to be committed. Its objects have numbers, and no reader can see the rest.
//
// Reading and numbering are nearly all that an import costs a graph. Before the commit they can give way to checks.
// After it, checks would have to wait for them, or do without the skeleton.
type ahead struct {
	parts []store.ImportID
	// read has the tracks that the links are for.
	read *read
	// ready is closed once the links are whole, sorted and labelled, or err is set.
	ready chan struct{}
	err   error

	mu       sync.Mutex // Guards links, until they have moved to the overlays.
	links    stagedLinks
	overlays [parts]*overlay
	// guardedNestings holds those that have payloads, until they are too many. Each may replace a plain one that a hub relies on.
	guardedNestings []nesting

	// The follower's lock guards these. counts has its links, and recordBytes about what they will add to records.
	counts, recordBytes [parts]int
	relationships       int
	expires             time.Time
}

// ReadAhead reads the links of an import that is staged in some parts, so that its commit costs checks next to nothing.
// They are kept for a time. If this fails, or the commit comes later than that, they are read after the commit.
func (k *Keeper) ReadAhead(ctx context.Context, parts []store.ImportID, keptFor time.Duration) error {
	f := k.serving.Load()
	if f == nil || !f.filled.Load() || f.published.Load() == nil {
		return nil
	}
	var a *ahead
	isNew := false
	err := f.write(func() {
		if a = f.findAhead(parts); a == nil {
			a, isNew = f.beginAhead(parts), true
		}
		a.expires = time.Now().Add(keptFor)
	})
	if err != nil {
		return err
	}
	if isNew {
		stop := context.AfterFunc(ctx, a.read.cancel)
		a.err = f.loadAhead(a)
		stop()
		f.endAhead(a, keptFor)
	}
	select {
	case <-a.ready:
		return a.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *follower) findAhead(parts []store.ImportID) *ahead {
	if i := slices.IndexFunc(f.aheads, func(a *ahead) bool { return slices.Equal(a.parts, parts) }); i >= 0 {
		return f.aheads[i]
	}
	return nil
}

func (f *follower) beginAhead(ids []store.ImportID) *ahead {
	var wanted []wantedLinks
	for _, k := range f.through.Plan.Kinds {
		wanted = append(wanted, wantedLinks{k, allDirections})
	}
	a := &ahead{parts: ids, read: f.newRead(f.ticket(&f.premises.part[innerPart]), f.through.Revision, wanted), ready: make(chan struct{})}
	for p := range parts {
		a.overlays[p] = &overlay{follower: f, part: p}
	}
	f.aheads = append(f.aheads, a)
	return a
}

func (f *follower) loadAhead(a *ahead) error {
	for _, table := range byResourceType(slices.Collect(maps.Keys(a.read.lanes))) {
		query := replica.EdgeQuery{Revision: a.read.revision, Kinds: table, Staged: a.parts}
		if err := f.keeper.eachEdge(a.read.ctx, query, func(edges []list.Edge) error { return f.addAhead(a, edges) }); err != nil {
			return err
		}
	}
	pace := f.keeper.config.Pacer()
	a.links.sort(pace)
	for p, o := range a.overlays {
		o.links = a.links.takePart(part(p))
		o.index(pace)
	}
	a.links = nil
	return f.labelAhead(a)
}

// addAhead may be called by several goroutines.
func (f *follower) addAhead(a *ahead, edges []list.Edge) error {
	ends, err := f.number(a.read, edges, growSlowly, f.keeper.config.Pacer())
	if err != nil {
		return err
	}
	err = f.install(a.read.ticket, func() error {
		if a.count(edges); !f.hasRoomAhead() {
			return errFull
		}
		return nil
	})
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.read.eachStripe(f.graph, edges, ends, func(_ int, links looseLinks) { a.links.addAll(links, 1) })
	return nil
}

// count is the writer's. It notes the links of some more relationships, and about what they take.
func (a *ahead) count(edges []list.Edge) {
	var addedBytes [parts]int
	for i := range edges {
		kept := a.read.lanes[edges[i].Kind].kept
		for d := range directions {
			if p := partOf(d); kept.Has(d) {
				a.counts[p]++
				a.relationships += int(branchless.Bit(d != Up))
				a.recordBytes[p] += recordBytes(edges[i].Payload)
				addedBytes[p] += stagedBytes(edges[i].Payload)
			}
		}
	}
	for p, o := range a.overlays {
		o.resize(o.sizeBytes + addedBytes[p])
	}
}

// recordBytes returns about what a link adds to a record.
func recordBytes(p tuple.Payload) int {
	if p == (tuple.Payload{}) {
		return linkBytes
	}
	return linkWords(&Link{Payload: p}) * wordBytes
}

// editsBytes allows for the records too, since a slab of edits is freed only when all of them have been folded.
func (a *ahead) editsBytes(p part) int { return a.counts[p]*editBytes + 2*a.recordBytes[p] }

// stagedBytes allows for the slack of slices that double, and for the map of the links that have payloads.
func stagedBytes(p tuple.Payload) int {
	const plainBytes, guardedBytes = 12, 112
	if p == (tuple.Payload{}) {
		return plainBytes
	}
	return guardedBytes + len(p.Caveat) + len(p.Context)
}

func (f *follower) endAhead(a *ahead, keptFor time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a.read.cancel()
	a.expires = time.Now().Add(keptFor)
	if a.err != nil && f.ctx.Err() == nil {
		f.dropAhead(a)
	}
	close(a.ready)
}

func (a *ahead) sizeBytes() int {
	return a.overlays[innerPart].sizeBytes + a.overlays[subjectPart].sizeBytes
}

func (a *ahead) hasLinks() bool { return a.sizeBytes() > 0 }

func (a *ahead) isReady() bool {
	select {
	case <-a.ready:
		return true
	default:
		return false
	}
}

// hasRoomAhead reports false if an import that may never be committed would cost the graph something that it has.
func (f *follower) hasRoomAhead() bool {
	maxBytes := f.keeper.config.MaxBytes
	if f.keepsSubjects {
		_, withSubjects := f.keeper.config.SubjectRoom()
		maxBytes = min(maxBytes, withSlack(withSubjects))
	}
	return int(f.keeper.sizeBytes.Load()) <= maxBytes
}

// dropAhead gives up its links. The numbers that only those needed stay, and count as garbage.
func (f *follower) dropAhead(a *ahead) {
	f.forgetAhead(a)
	for _, o := range a.overlays {
		o.drop()
	}
}

func (f *follower) forgetAhead(a *ahead) {
	a.read.cancel()
	f.aheads = slices.DeleteFunc(f.aheads, func(other *ahead) bool { return other == a })
}

// weighAheads drops those whose imports have been abandoned, and all of them if the graph needs their room.
func (f *follower) weighAheads() {
	for _, a := range slices.Clone(f.aheads) {
		if isAbandoned := a.isReady() && time.Now().After(a.expires); isAbandoned || !f.hasRoomAhead() {
			f.graph.Lost += 2 * a.relationships
			f.dropAhead(a)
		}
	}
}

// takeAhead returns the links of an import that has been committed, unless they are not whole, or are for a track that has ended.
func (f *follower) takeAhead(parts []store.ImportID) *ahead {
	a := f.findAhead(parts)
	if a == nil {
		return nil
	}
	if !a.isReady() || !f.tracks.hasAll(a.read.tracks) {
		f.dropAhead(a)
		return nil
	}
	f.forgetAhead(a)
	return a
}

// commitAhead is applyImport for links that are at hand, and is the writer's. Its time does not
// depend on their number. Tracks that have begun since they were read lack theirs.
func (f *follower) commitAhead(a *ahead, rows *imported, revision tuple.Revision) (unread []wantedLinks) {
	var listed DirectionSet
	maxBytes := f.keeper.config.MaxBytes
	spareBytes, grownBytes := maxBytes-int(f.keeper.sizeBytes.Load()), f.graph.Bytes
	for p := range parts {
		o := a.overlays[p]
		hasRoom := grownBytes+a.recordBytes[p] <= withSlack(maxBytes) // An overlay stays until all of it has been applied.
		switch {
		case a.counts[p] == 0:
			listed |= p.directions()
		case hasRoom && (p == innerPart || f.keepsSubjects):
			if o.asEdits = !rows.large && o.longestRun <= sliceLinks && a.editsBytes(p) <= spareBytes; o.asEdits {
				spareBytes -= a.editsBytes(p)
			}
			o.list(revision)
			listed, grownBytes = listed|p.directions(), grownBytes+a.recordBytes[p]
		default:
			grownBytes -= o.sizeBytes
			o.drop()
		}
	}
	if listed.Has(Up) {
		f.cutAll(a.guardedNestings, revision)
	}
	f.lastImport = revision
	f.keeper.readAhead.Add(1)
	if rows.large {
		f.keeper.config.Logger.Info("the skeleton has committed an import that it read ahead", "ahead", rows.at.Sub(a.read.since), "took", time.Since(rows.at))
	}
	return f.tracks.lacking(rows.kinds, a.read.tracks, listed)
}

// cutAll tells the hubs of an import's nestings that have payloads. If those are many, it ends the hubs.
func (f *follower) cutAll(nestings []nesting, revision tuple.Revision) {
	g := f.graph
	if len(nestings)*(1+len(g.hubs.all)) > sliceLinks {
		f.premises.layout.void()
		for _, h := range g.hubs.all {
			h.live.Store(0)
		}
		return
	}
	for _, n := range nestings {
		g.cutNesting(n, revision, false)
	}
}
