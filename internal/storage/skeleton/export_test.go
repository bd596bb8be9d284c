package skeleton

import "quillhouse.example/pemba/internal/model/ident"

// WithoutSubjects returns the view as a node would have it that has no room for subjects.
func (v View) WithoutSubjects() View {
	v.subjects = false
	return v
}

// PauseFloodsWith has floods of labels call a function between their slices.
func (k *Keeper) PauseFloodsWith(yield func()) { k.yield = yield }

// LabelsHold reports whether searches may use the labels.
func (k *Keeper) LabelsHold() bool { return k.published().graph.labelsHold() }

// BrokenNestings counts the nesting edges whose labels break the rule.
func (k *Keeper) BrokenNestings() (broken int) {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	g := f.graph
	for child := range Vertex(g.blocks * blockSize) {
		g.eachEver(&g.scratch, child, up, func(parent Vertex) {
			if g.label(parent) == 0 || !g.label(parent).mayHold(g.label(child)) {
				broken++
			}
		})
	}
	return broken
}

// LimitNarrowGraphs has those that begin later give so many bits to a number.
func (k *Keeper) LimitNarrowGraphs(bits int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.narrowBits = bits
}

// IsWide reports whether the graph that serves is.
func (k *Keeper) IsWide() bool { return k.published().graph.isWide() }

// Widen makes the graphs that begin later wide.
func (k *Keeper) Widen() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wide = true
}

// Skip has a wide graph go on from a number, and gives later tracks of some types lanes that no entry can hold.
func (k *Keeper) Skip(to Vertex, types ...string) {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	g, unused := f.graph, new(shelf)
	for i := g.blocks/shelfSize + 1; i < int(to/blockSize/shelfSize); i++ {
		g.shelves[i] = unused
	}
	g.blocks, g.shelves[to/blockSize/shelfSize] = int(to/blockSize), new(shelf)
	clear(g.next)
	for _, name := range types {
		for d := range directions {
			f.tracks.taken[laneGroup{name, d}] += 1 << (positionBits - wordBits)
		}
	}
}

// DropHubCredit forgets what meetings have paid towards the next hubs.
func (k *Keeper) DropHubCredit() {
	for places, i := &k.published().graph.hubs.places, 0; i < len(places); i++ {
		places[i].credit.Store(0)
	}
}

// Retire has a successor read.
func (k *Keeper) Retire() { k.serving.Load().retire(errGarbage) }

// MayHold reports whether the labels leave it open that one group is below another.
func (v *View) MayHold(above, below Vertex) bool {
	return v.graph.label(above).mayHold(v.graph.label(below))
}

// IsOverlaid reports whether an overlay has links for a subject.
func (v *View) IsOverlaid(subject Vertex) bool { return v.graph.overlays.Load().count(subject) > 0 }

// ShedSubjects drops them for a few seconds.
func (k *Keeper) ShedSubjects() {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shedSubjects(errImports)
}

// Parts counts the connected parts that imports and floods have labelled.
func (k *Keeper) Parts() int {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.graph.parts
}

// IsRelabelling reports whether labels are being computed beside the log.
func (k *Keeper) IsRelabelling() bool {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.graph.sinceRelabel != nil
}

// AssumeLabelled has wear judged as in a graph of so many nested groups.
func (k *Keeper) AssumeLabelled(groups int) {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.graph.labelled = groups
}

// HasHubAbove reports whether there is one for a lone link above a group.
func (k *Keeper) HasHubAbove(group ident.ID) bool {
	g := k.published().graph
	return g.hubs.bottleneck(g.label(g.find(group))).hub.Load() != nil
}

// Interleave has every user of the view's graph call a function between its steps, in a build that checks invariants.
func (v *View) Interleave(step *func()) {
	if v.graph != nil {
		v.graph.between.Store(step)
	}
}

// IsImporting reports whether an import's links are being made as edits.
func (k *Keeper) IsImporting() bool {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.graph.importing
}
