package skeleton

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// editBytes is what an edit takes, with its chain and without the text of a condition.
	editBytes = (editHeader+linkHeader)*wordBytes + chainBytes
	// A commit yields after each turnLinks edits, which take some 4 ms. On a node that has one thread and no time to spare,
	// each yield can cost it 10 ms, while checks with fresh tokens do without the skeleton.
	turnLinks = 1 << 15
)

// ahead is the links of an import that has yet to be committed. Its objects have numbers, and no reader can see the rest.
//
// Reading and numbering are nearly all that an import costs a graph. Before the commit they can give way to checks.
// After it, checks would have to wait for them, or do without the skeleton.
type ahead struct {
	parts []store.ImportID
	// read has the tracks that the links are for.
	read *read
	// ready is closed once the links are whole and sorted, or err is set.
	ready chan struct{}
	err   error

	mu    sync.Mutex // Guards links until it is ready.
	links stagedLinks

	// The follower's lock guards these. sizeBytes is its part of the graph's.
	sizeBytes int
	// counts has its links, and recordBytes about what they will add to records.
	counts, recordBytes [directions]int
	expires             time.Time
	// isLabelled is set once the labels allow for its nesting. Later relabellings then do too.
	isLabelled bool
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

func (f *follower) beginAhead(parts []store.ImportID) *ahead {
	var wanted []wantedLinks
	for _, k := range f.through.Plan.Kinds {
		wanted = append(wanted, wantedLinks{k, allDirections})
	}
	a := &ahead{parts: parts, read: f.newRead(f.ticket(&f.premises.part[innerPart]), f.through.Revision, wanted), ready: make(chan struct{})}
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
	a.links.sort(f.keeper.config.Pacer())
	return f.labelAhead(a)
}

// addAhead may be called by several goroutines.
func (f *follower) addAhead(a *ahead, edges []list.Edge) error {
	ends, err := f.number(a.read, edges, growSlowly, f.keeper.config.Pacer())
	if err != nil {
		return err
	}
	err = f.install(a.read.ticket, func() error {
		if f.resizeAhead(a, a.sizeBytes+a.count(edges)); !f.hasRoomAhead() {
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

// count notes the links of some more relationships, and returns about what they take.
func (a *ahead) count(edges []list.Edge) (sizeBytes int) {
	for i := range edges {
		kept := a.read.lanes[edges[i].Kind].kept
		for d := range directions {
			if kept.Has(d) {
				a.counts[d]++
				a.recordBytes[d] += recordBytes(edges[i].Payload)
				sizeBytes += stagedBytes(edges[i].Payload)
			}
		}
	}
	return sizeBytes
}

// recordBytes returns about what a link adds to a record.
func recordBytes(p tuple.Payload) int {
	if p == (tuple.Payload{}) {
		return linkBytes
	}
	return linkWords(&Link{Payload: p}) * wordBytes
}

// editsBytes allows for the records too, since a slab of edits is freed only when all of them have been folded.
func (a *ahead) editsBytes(d Direction) int { return a.counts[d]*editBytes + 2*a.recordBytes[d] }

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

func (a *ahead) hasLinks() bool { return a.sizeBytes > 0 }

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

func (f *follower) resizeAhead(a *ahead, sizeBytes int) {
	f.graph.Bytes += sizeBytes - a.sizeBytes
	a.sizeBytes = sizeBytes
	f.reserve(f.graph.Bytes)
}

// dropAhead gives up its links. The numbers that only those needed stay, and count as garbage.
func (f *follower) dropAhead(a *ahead) {
	a.read.cancel()
	f.aheads = slices.DeleteFunc(f.aheads, func(other *ahead) bool { return other == a })
	f.resizeAhead(a, 0)
}

// weighAheads drops those whose imports have been abandoned, and all of them if the graph needs their room.
func (f *follower) weighAheads() {
	for _, a := range slices.Clone(f.aheads) {
		if isAbandoned := a.isReady() && time.Now().After(a.expires); isAbandoned || !f.hasRoomAhead() {
			f.graph.Lost += 2 * (a.counts[Down] + a.counts[Member])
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
	sizeBytes := a.sizeBytes
	if f.dropAhead(a); !a.isReady() || !f.tracks.hasAll(a.read.tracks) {
		return nil
	}
	f.resizeAhead(a, sizeBytes)
	return a
}

// applyAhead is applyImport for links that are at hand. Tracks that have begun since they were read lack theirs.
func (f *follower) applyAhead(a *ahead, rows *imported, revision tuple.Revision) (unread []wantedLinks, _ error) {
	var edited DirectionSet
	err := f.write(func() {
		spareBytes := f.keeper.config.MaxBytes - int(f.keeper.sizeBytes.Load())
		if inner := a.editsBytes(Down) + a.editsBytes(Up); inner == 0 || (inner <= spareBytes && len(f.reads[innerPart]) == 0) {
			edited, spareBytes = edited.with(Down).with(Up), spareBytes-inner
		}
		if a.counts[Member] == 0 || (a.editsBytes(Member) <= spareBytes && !rows.large) {
			edited = edited.with(Member)
		}
		f.graph.importing, f.lastImport = true, revision
	})
	if err == nil {
		err = f.editAhead(a, edited, revision)
	}
	if err == nil {
		err = f.labelImport()
	}
	if err != nil {
		return nil, err
	}
	err = f.locked(func() error {
		// An overlay stays until all of it has been written.
		hasRoom := f.graph.Bytes+a.recordBytes[Member] <= withSlack(f.keeper.config.MaxBytes)
		if !edited.Has(Member) && f.keepsSubjects && hasRoom {
			f.overlay(a, revision)
			edited = edited.with(Member)
		} else {
			f.resizeAhead(a, 0)
		}
		unread = f.tracks.lacking(rows.kinds, a.read.tracks, edited)
		f.keeper.readAhead.Add(1)
		return f.checkSize()
	})
	if rows.large {
		f.keeper.config.Logger.Info("the skeleton has applied an import that it read ahead", "ahead", rows.at.Sub(a.read.since), "took", time.Since(rows.at))
	}
	return unread, err
}

// editAhead makes edits of the links in some directions, and lets other writers in between.
func (f *follower) editAhead(a *ahead, in DirectionSet, revision tuple.Revision) error {
	links := 0
	for i, block := range a.links {
		for d := range directions {
			if block == nil || !in.Has(d) || block[d].isEmpty() {
				continue
			}
			err := f.write(func() {
				if d != Member || f.keepsSubjects { // They may have been shed, but cannot be taken in again yet.
					block[d].each(Vertex(i*BlockSize), func(from Vertex, link Link) { f.graph.change(from, d, Edit{Link: link}, revision) })
				}
			})
			if err != nil {
				return err
			}
			if links += len(block[d].plain) + len(block[d].guarded); links > turnLinks {
				links = 0
				f.keeper.yield()
			}
		}
	}
	return nil
}
