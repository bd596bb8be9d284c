package skeleton

import (
	"bufio"
	"context"
	"io"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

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
	for child := range Vertex(g.blocks * BlockSize) {
		count := func(parent Vertex) {
			if g.Label(parent) == 0 || !g.Label(parent).MayHold(g.Label(child)) {
				broken++
			}
		}
		g.eachEver(child, Up, count)
		g.overlaysAt(ever).eachTarget(g, child, Up, count)
	}
	return broken
}

// LimitNarrowGraphs has those that begin later keep all but so many bits of a word for lanes.
func (k *Keeper) LimitNarrowGraphs(bits int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.laneBits = WordBits - bits
}

// LimitPieces gives the graphs that begin later pieces of so many bytes, unless that is zero.
func (k *Keeper) LimitPieces(sizeBytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pieceBytes = sizeBytes
}

// ChargeAsIfLarge leaves charges only their share of the budget, which is nearly all that a large node has for them.
func (k *Keeper) ChargeAsIfLarge() { k.leastChargeBytes = 0 }

// ChargedBytes returns what its work holds beside the graphs.
func (k *Keeper) ChargedBytes() int { return int(k.chargedBytes.Load()) }

// LinkBytes returns the width of the graph that serves.
func (k *Keeper) LinkBytes() int { return int(k.published().graph.width) }

// Banks counts those of the graph that serves.
func (k *Keeper) Banks() int { return len(k.published().graph.banks) }

// IsWide reports whether its links take more than a word.
func (k *Keeper) IsWide() bool { return k.LinkBytes() > wordBytes }

// Widen gives the graphs that begin later all numbers, four banks, and links of so many bytes.
func (k *Keeper) Widen(linkBytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.numbers, k.laneBits, k.bankBits = 1<<mostVertexBits, 8*linkBytes-mostVertexBits, 2
}

// Skip has a wide graph go on from a number, and gives later tracks of some types lanes that no entry can hold.
func (k *Keeper) Skip(to Vertex, types ...string) {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	g, unused := f.graph, new(shelf)
	for i := g.blocks/shelfSize + 1; i < int(to/BlockSize/shelfSize); i++ {
		g.shelves[i] = unused
	}
	g.blocks, g.shelves[to/BlockSize/shelfSize] = int(to/BlockSize), new(shelf)
	for i := range g.banks {
		g.banks[i].blocks = g.blocks >> g.bankBits
		clear(g.banks[i].free)
	}
	for _, name := range types {
		for d := range directions {
			f.tracks.taken[laneGroup{name, d}] += 1 << (positionBits - g.vertexBits)
		}
	}
}

// SkipSlabs has later records and edits lie as far up as they would behind so many bytes of others.
func (k *Keeper) SkipSlabs(sizeBytes int) {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.graph.slabs = append(f.graph.slabs, slices.Repeat([]*slab{{}}, sizeBytes/hugepage.BlockBytes)...)
}

// PositionBytes returns the address of a vertex's links down.
func (v *View) PositionBytes(vertex Vertex) int {
	if _, at := v.Graph.entry(vertex, Down); !at.IsInline() {
		return int(at.position()) * wordBytes
	}
	return 0
}

// DropHubCredit forgets what searches have paid towards the next hubs.
func (k *Keeper) DropHubCredit() {
	for places, i := &k.published().graph.hubs.places, 0; i < len(places); i++ {
		places[i].credit.Store(0)
		places[i].isDue.Store(false)
	}
}

// Retire has a successor read.
func (k *Keeper) Retire() { k.serving.Load().retire(errGarbage) }

// MayHold reports whether the labels leave it open that one group is below another.
func (v *View) MayHold(above, below Vertex) bool {
	return v.Graph.Label(above).MayHold(v.Graph.Label(below))
}

// IsOverlaid reports whether an overlay has links for a subject.
func (v *View) IsOverlaid(subject Vertex) bool {
	return v.Graph.overlaysAt(ever).count(subject, Member) > 0
}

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

// AssumeWorn makes new labels due, though not urgent.
func (k *Keeper) AssumeWorn() {
	f := k.serving.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.graph.labelled = 1_200_000
	f.graph.wear = f.graph.labelled / 12
}

// HasHubAbove reports whether a hub has a centre above a group.
func (k *Keeper) HasHubAbove(group ident.ID) bool {
	g := k.published().graph
	return slices.ContainsFunc(g.hubs.all, func(h *hub) bool { return h.sides[Down].cell(g.Find(group)).centres.Load() != 0 })
}

// HasCentreAt reports whether one of some groups is a hub's centre.
func (k *Keeper) HasCentreAt(groups ...ident.ID) bool {
	g := k.published().graph
	return slices.ContainsFunc(g.hubs.all, func(h *hub) bool {
		return slices.ContainsFunc(groups, func(group ident.ID) bool { return h.centresAt(g.Find(group)) != 0 })
	})
}

// Interleave has every user of the view's graph call a function between its steps, in a build that checks invariants.
func (v *View) Interleave(step *func()) {
	if v.Graph != nil {
		v.Graph.between.Store(step)
	}
}

// FreeUnderReaders has every graph free and poison a vertex's record, and all edits, as soon as a reader has loaded its
// entry. That needs a build that checks invariants.
func (k *Keeper) FreeUnderReaders() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range k.followers {
		f.graph.afterEntry.Store(new(func(v Vertex, d Direction) {
			if f.mu.TryLock() { // Otherwise it may be the writer that has loaded the entry.
				defer f.mu.Unlock()
				f.graph.moveAndPoison(v, d)
			}
		}))
	}
}

func (g *Graph) moveAndPoison(v Vertex, d Direction) {
	move := func(c chain) {
		if words, at := g.entry(c.vertex, c.direction); !at.IsInline() {
			r := rewriting{vertex: c.vertex, direction: c.direction}
			g.replaceRecord(&r, r.draft(&builder{graph: g, time: g.expiredBy()}, words, at, false))
		}
	}
	const fewChains = 64
	p := partOf(d)
	g.slabBytes = leastSlabWords * wordBytes // A slab may be made at each step.
	if _, at := g.entry(v, d); at.edited() && g.chains.count <= fewChains {
		g.closeCurrent(&g.edits[p])
		for range g.chains.count {
			c := g.popChain()
			g.pushChain(c)
			move(c)
		}
	}
	move(chain{vertex: v, direction: d})
	g.collectHoles(&g.records[p].holes)
	g.collectSlabs(&g.edits[p])
}

// Pins counts the readers of all its graphs.
func (k *Keeper) Pins() (pins int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range k.followers {
		pins += f.graph.readers.Pins()
	}
	return pins
}

// WriteChanges puts in a file those that have been recorded since the last.
func (k *Keeper) WriteChanges() { _, _ = k.unsaved.Flush(context.Background()) }

// HubGroups counts the pairs of a centre and a group in the hubs that serve a view, and those that no way joins there.
func (k *Keeper) HubGroups(v View) (groups, wrong int) {
	for i := range v.Graph.hubs.places {
		h := v.Graph.hubs.places[i].hub.Load()
		if h == nil || h.layout != v.Layout || h.since > v.Revision {
			continue
		}
		for c, centre := range h.centres {
			for d, side := range h.sides {
				reached := v.reachedFrom(h, centre, Direction(d))
				for i := range side {
					if side[i].centres.Load()&h.live.Load()>>c&1 != 0 {
						if groups++; !slices.Contains(reached, side[i].group) {
							wrong++
						}
					}
				}
			}
		}
	}
	return groups, wrong
}

func (v View) reachedFrom(h *hub, first Vertex, d Direction) []Vertex {
	var r Reading
	r.Open(v)
	defer r.Close()
	reached := []Vertex{first}
	for i := 0; i < len(reached); i++ {
		words, at := r.Entry(reached[i], d)
		h.eachNext(v.Graph, new(Scratch).Read(words, at, v.Revision).Plain, d, func(next Vertex) {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		})
	}
	return reached
}

// CopyFile copies the keeper's file and its changes to another place, as to a peer. It calls during once the copy has begun.
func (k *Keeper) CopyFile(to saved.File, during func()) error {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(k.writeCopy(context.Background(), replica.SavedWish{Format: magic, MaxBytes: k.config.MaxBytes}, w))
	}()
	begun := bufio.NewReaderSize(r, 16)
	_, _ = begun.Peek(1) // ReadCopy meets the same error.
	during()
	_, err := newUnsaved(&Config{File: to, Logger: k.config.Logger}).ReadCopy(begun, to)
	return err
}

// Overlays counts those of the graph that serves.
func (k *Keeper) Overlays() int { return len(k.published().graph.overlaysAt(ever)) }

// HasEdits reports whether a subject has any.
func (v *View) HasEdits(subject Vertex) bool {
	_, at := v.Graph.entry(subject, Member)
	return at.edited()
}
