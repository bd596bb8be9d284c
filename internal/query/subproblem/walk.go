package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// The index of a walk and that of a relation share 32 bits.
	relationBits, mostWalks = 24, 1 << (32 - 24)
	// idBytes is what an object, or a link to it, takes in a list.
	idBytes = 16
)

// Graph is what a node has at hand, at one snapshot.
type Graph struct {
	Plan     *plan.Plan
	Skeleton Skeleton
	Halo     halo.Reader
	// Lists, unless it is nil, has those that the halo lacks.
	Lists Lists
}

// Lists gives the lists of objects. What it gives need only last until its next use.
type Lists interface {
	// Prefetch is told of the sets that are about to be asked for.
	Prefetch([]Set)
	// List returns the list of a set's object, and a revision from which it has been so.
	List(Set) (l list.List, from tuple.Revision, ok bool)
	// Union returns the union of a set, if that is known already.
	Union(Set) (Union, bool)
}

// Fetched has the lists and unions that one check has been given, by their keys.
type Fetched interface {
	Get(list.Key) (list.List, bool)
}

// walk makes one Union of some sets and of all the unions that they lead to.
type walk struct {
	*allowance
	// Unless subject is nil, the walk keeps only the sets that the subject's list names, and ends at the first that settles the answer.
	subject *skeleton.Subject
	fetched Fetched
	terms   terms
	// passed counts the sets whose steps have been followed.
	passed int
	// stops holds the sets that are more than unions. They are among the terms too.
	stops []Set
	// lacksList is set once it has stopped at a set for want of that.
	lacksList  bool
	state      walkState
	lastRegion regionVerdict
}

type walkState uint8

const (
	walking walkState = iota
	proven
	givenUp
)

// allowance is what some walks may read together, and what they have read.
type allowance struct {
	spareBytes int
	// If givesUp is set, a walk that would read more has no outcome. Otherwise it names the sets at which it stopped.
	givesUp bool
	// from is a revision from which all the lists have been as they are.
	from tuple.Revision
}

// afford charges for a list, and reports whether the walk may read it.
func (a *allowance) afford(listBytes int, from tuple.Revision) bool {
	if idBytes+listBytes > a.spareBytes {
		return false
	}
	a.spareBytes, a.from = a.spareBytes-idBytes-listBytes, max(a.from, from)
	return true
}

// walker moves many walks along together, so that their waits for memory overlap. It is reused, by one goroutine at a time.
//
// A set is first named. If the halo has its object, it is then numbered, and its links lead straight to other numbers.
// Otherwise it is unnumbered, and is read from a list.
type walker struct {
	Graph
	walks []walk
	// The sets that have yet to be visited. If lastFirst is set, the numbered ones are a stack, and otherwise a queue.
	named, unnumbered []named
	numbered          []numbered
	lastFirst         bool
	// These two hold all the sets that have been reached.
	visited        visited
	seenUnnumbered map[named]struct{}
	subgraphSearch
	// census, unless it is nil, is told of the sets that are passed.
	census *Census

	// links counts those that have been followed, and wanted the sets whose lists the halo is about to read.
	links, wanted int
	sets          [halo.Overlap]Set
	opened        halo.Object
	unpacked      list.List
}

type named struct {
	Set
	walk uint8
}

type numbered struct {
	halo.Number
	relation uint32
	walk     uint8
}

// begin forgets all walks, and makes room for so many.
func (w *walker) begin(g Graph, walks int) {
	w.Graph, w.walks, w.links, w.wanted = g, w.walks[:0], 0, 0
	w.named, w.unnumbered, w.numbered = w.named[:0], w.unnumbered[:0], w.numbered[:0]
	if w.seenUnnumbered == nil || len(w.seenUnnumbered) > mostWalks { // Clearing takes as long as the map has ever been large.
		w.seenUnnumbered = map[named]struct{}{}
	}
	clear(w.seenUnnumbered)
	w.visited.reset(walks)
}

// add begins a walk and returns its index. The subject and fetched may be nil.
func (w *walker) add(a *allowance, subject *skeleton.Subject, fetched Fetched) uint8 {
	w.walks = slices.Grow(w.walks, 1)[:len(w.walks)+1]
	k := &w.walks[len(w.walks)-1]
	*k = walk{allowance: a, subject: subject, fetched: fetched, terms: k.terms[:0], stops: k.stops[:0]}
	return uint8(len(w.walks) - 1)
}

// from adds a set to those that a walk goes on from.
func (w *walker) from(walk uint8, set Set) {
	if w.links++; w.leadsOn(&w.walks[walk], set) && !w.enterSubgraph(&w.walks[walk], set) {
		w.named = append(w.named, named{set, walk})
	}
}

// leadsOn reports whether a set may be a union whose links the skeleton lacks. Otherwise it leaves the set to the asker.
func (w *walker) leadsOn(k *walk, set Set) bool {
	switch shape := &set.Relation.Shape; {
	case shape.IsUnion && len(shape.Listed) == 0 && k.subject != nil: // It has only direct members.
		w.test(k, set)
	case !needsList(set.Relation, w.Skeleton):
		k.terms.add(set, Beyond)
	case !shape.IsUnion:
		k.stop(set)
	default:
		return true
	}
	return false
}

func (k *walk) stop(set Set) {
	k.terms.add(set, Beyond)
	k.stops = append(k.stops, set)
}

// advance visits some sets, and reports false if there were none.
func (w *walker) advance() bool {
	switch {
	case len(w.named) > 0:
		w.findSome()
	case len(w.unnumbered) > 0:
		w.readSome()
	case w.visitSomeInSubgraph():
	case len(w.numbered) > 0:
		w.openSome()
	default:
		return false
	}
	return true
}

// takeLast moves the end of a stack into some room.
func takeLast[T any](stack *[]T, room []T) []T {
	count := copy(room, (*stack)[max(0, len(*stack)-len(room)):])
	*stack = (*stack)[:len(*stack)-count]
	return room[:count]
}

func (w *walker) findSome() {
	some, ids := takeLast(&w.named, make([]named, halo.Overlap)), make([]ident.ID, 0, halo.Overlap)
	for i := range some {
		ids = append(ids, some[i].ID)
	}
	w.Halo.PrefetchIDs(ids)
	for _, set := range some {
		if n, ok := w.Halo.Find(set.ID); ok {
			w.reach(numbered{n, set.Relation.Index, set.walk})
		} else if _, seen := w.seenUnnumbered[set]; !seen {
			w.seenUnnumbered[set], w.unnumbered = struct{}{}, append(w.unnumbered, set)
		}
	}
}

func (w *walker) reach(set numbered) {
	if w.visited.add(set) {
		w.numbered = append(w.numbered, set)
	}
}

func (w *walker) readSome() {
	some := takeLast(&w.unnumbered, make([]named, halo.Overlap))
	if w.Lists != nil && len(some) > 1 {
		for i := range some {
			w.sets[i] = some[i].Set
		}
		w.Lists.Prefetch(w.sets[:len(some)])
	}
	for _, set := range some {
		w.visitByList(set.walk, set.Set, false)
	}
}

func (w *walker) openSome() {
	some, numbers := make([]numbered, halo.Overlap), make([]halo.Number, 0, halo.Overlap)
	if w.lastFirst {
		some = takeLast(&w.numbered, some)
	} else {
		some = some[:copy(some, w.numbered)]
		w.numbered = slices.Delete(w.numbered, 0, len(some))
	}
	some = slices.DeleteFunc(some, func(set numbered) bool { return w.walks[set.walk].state != walking })
	for _, set := range some {
		numbers = append(numbers, set.Number)
	}
	if len(numbers) > 1 {
		w.Halo.Prefetch(numbers)
	}
	for _, at := range some {
		w.Halo.Open(at.Number, &w.opened)
		set := Set{w.opened.ID, w.Plan.Relations[at.relation]}
		if k := &w.walks[at.walk]; k.state == walking && w.leadsOn(k, set) && !w.enterSubgraph(k, set) {
			w.visit(at.walk, set)
		}
	}
}

// visit goes on from a union of the object that was opened last.
func (w *walker) visit(walk uint8, set Set) {
	o := &w.opened
	if w.noteOpened(o.ID); o.IsWanted {
		w.wanted++
	}
	if !o.IsPlain {
		w.visitByList(walk, set, true)
		return
	}
	if !w.pass(&w.walks[walk], set, o.LinkCount*idBytes, o.From) {
		return
	}
	w.links += 1 + o.LinkCount
	for _, run := range o.Runs {
		for _, step := range set.Relation.Shape.Steps {
			for i := 0; step.Kind.Tag == run.Tag && i < run.Len(); i++ {
				w.reach(numbered{run.At(i), step.Target.Index, walk})
			}
		}
	}
}

// visitByList goes on from a union that the halo cannot give by numbers.
func (w *walker) visitByList(walk uint8, set Set, isNumbered bool) {
	k := &w.walks[walk]
	if k.state != walking {
		return
	}
	if u, ok := k.get(set.Key()); ok {
		w.visitUnion(walk, Union(u))
		return
	}
	l, ok := k.get(set.ID)
	var from tuple.Revision
	if !ok {
		l, from, ok = w.list(set, isNumbered, k.spareBytes)
	}
	if !ok && k.givesUp { // Only the node's own checks may use the results that it has kept.
		if u, isKept := w.Lists.Union(set); isKept {
			w.visitUnion(walk, u)
			return
		}
	}
	switch {
	case !ok:
		k.lacksList = true
		k.terms.add(set, Beyond)
	case !isUnionOn(set.Relation, l):
		w.links += l.Count()
		k.stop(set)
	case w.pass(k, set, len(l), from):
		for _, step := range set.Relation.Shape.Steps {
			w.fromEach(walk, l.Find(step.Kind.Tag), step.Target)
		}
	}
}

func (k *walk) get(key list.Key) (list.List, bool) {
	if k.fetched == nil {
		return nil, false
	}
	return k.fetched.Get(key)
}

// list returns that of a set's object, which lasts until the next. It need not if that is over maxBytes.
func (w *walker) list(set Set, mayBeInHalo bool, maxBytes int) (l list.List, from tuple.Revision, ok bool) {
	if mayBeInHalo {
		if w.unpacked, from, ok = w.Halo.AppendList(w.unpacked[:0], set.ID, maxBytes); ok {
			return w.unpacked, from, true
		}
	}
	if w.Lists == nil {
		return nil, 0, false
	}
	return w.Lists.List(set)
}

// visitUnion passes the set that a union equals. An empty one has been found to lack the subject.
func (w *walker) visitUnion(walk uint8, u Union) {
	k := &w.walks[walk]
	for ok := k.admit(len(u), 0); ok && len(u) > 0; {
		var term Term
		if term, u = u.Next(w.Plan); term.Role == Beyond {
			w.fromEach(walk, term.Objects, term.Relation)
			continue
		}
		w.links, k.passed = w.links+term.Objects.Len(), k.passed+term.Objects.Len()
		for i := range term.Objects.Len() {
			w.test(k, Set{term.Objects.ID(i), term.Relation})
		}
	}
}

func (w *walker) fromEach(walk uint8, objects list.Run, r *plan.Relation) {
	for i := range objects.Len() {
		w.from(walk, Set{objects.ID(i), r})
	}
}

// pass takes a set into a walk's union, and reports whether the walk is to follow the set's steps.
func (w *walker) pass(k *walk, set Set, listBytes int, from tuple.Revision) bool {
	if !k.admit(listBytes, from) {
		k.terms.add(set, Beyond)
		return false
	}
	w.test(k, set)
	return k.state == walking
}

// admit counts a set as passed, if the walk can afford its list.
func (k *walk) admit(listBytes int, from tuple.Revision) bool {
	ok := k.afford(listBytes, from)
	if ok {
		k.passed++
	} else if k.givesUp && k.state == walking {
		k.state = givenUp
	}
	return ok
}

// test keeps a set that has been passed, if the subject may be directly in it.
func (w *walker) test(k *walk, set Set) {
	if w.census.note(set); k.subject == nil {
		k.terms.add(set, Within)
		return
	}
	if k.state != walking || !k.subject.Filter.MayHold(uint32(skeleton.HashOf(set.ID))) {
		return
	}
	for _, kind := range set.Relation.Shape.Held {
		run := k.subject.List.Find(kind.Tag)
		i, found := run.Search(set.ID)
		if found && run.Payload(i) == (tuple.Payload{}) {
			k.terms, k.state, k.spareBytes = k.terms[:0], proven, 0 // The walks that share its allowance are needless now.
		}
		if found {
			k.terms.add(set, Within)
		}
	}
}

// release lets go of all that an idle walker should not keep alive.
func (w *walker) release() {
	held := cap(w.named) + cap(w.unnumbered) + cap(w.numbered) + cap(w.visited.cells) + cap(w.visited.spare) + cap(w.unpacked)
	for i := range w.walks {
		k := &w.walks[i]
		k.allowance, k.subject, k.fetched, held = nil, nil, nil, held+cap(k.terms)+cap(k.stops)
	}
	w.Graph, w.census = Graph{}, nil
	clear(w.opened.Runs[:cap(w.opened.Runs)])
	if w.leaveSubgraph(); held > keptCells {
		*w = walker{}
	}
}
