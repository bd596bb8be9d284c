package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/storage/list"
)

// DefaultMaxBytes bounds the lists that one result follows from. That bounds its size too, and the work to derive it
// or to tell whether it still holds.
const DefaultMaxBytes = 16 << 10

// Deriver holds the working memory of Derive. It is reused, by one goroutine at a time. The zero value is ready.
type Deriver struct {
	walker      walker
	derivations []derivation
	// pending holds the sets that are to get parts.
	pending []partOf
	// marks holds the keys of the sets that have been pending, and of the lists that are parts.
	marks map[mark]struct{}
	union list.List
}

// derivation is a result in the making.
type derivation struct {
	allowance
	body []byte
}

type partOf struct {
	Set
	problem int
}

type mark struct {
	list.Key
	problem int
}

// Derive solves some subproblems together, each from lists of up to maxBytes. It gives solved the index of each set whose
// object's list is at hand and not too long, and a result that lasts until solved returns. The result has no Through.
func (d *Deriver) Derive(g Graph, problems []Set, maxBytes int, solved func(int, Result)) {
	defer d.walker.release()
	d.derivations, d.pending, d.marks = slices.Grow(d.derivations[:0], len(problems))[:len(problems)], d.pending[:0], nil
	for i := range problems {
		d.derivations[i] = derivation{allowance{spareBytes: maxBytes}, d.derivations[i].body[:0]}
		d.pending = append(d.pending, partOf{problems[i], i})
	}
	for next := 0; next < len(d.pending); {
		some := d.pending[next:min(next+mostWalks, len(d.pending))]
		d.addParts(g, some)
		next += len(some)
	}
	if !g.Halo.IsExact() {
		return
	}
	for i := range d.derivations {
		if made := &d.derivations[i]; len(made.body) > 0 {
			solved(i, Result{Set: problems[i], From: made.from, Body: made.body})
		}
	}
}

// addParts makes a union of each of some sets. Where one stops at a set that is more than a union, that set's list is attached.
func (d *Deriver) addParts(g Graph, sets []partOf) {
	w := &d.walker
	w.begin(g, len(sets))
	for _, set := range sets {
		w.from(w.add(&d.derivations[set.problem].allowance, nil, nil), set.Set)
	}
	for w.advance() {
	}
	for i, set := range sets {
		k, made := &w.walks[i], &d.derivations[set.problem]
		if k.passed > 0 {
			d.union = k.terms.appendUnion(d.union[:0])
			made.body = appendPart(made.body, Part{set.Set, d.union})
		}
		for _, stop := range k.stops {
			d.attach(partOf{stop, set.problem})
		}
	}
}

// attach gives the asker a list to walk, and goes on to the sets that it will then come to.
func (d *Deriver) attach(set partOf) {
	w, made := &d.walker, &d.derivations[set.problem]
	l, from, ok := w.list(set.Set, true, made.spareBytes)
	if !ok || !made.afford(len(l), from) {
		return
	}
	if d.mark(set.ID, set.problem) {
		made.body = appendPart(made.body, Part{Set{ID: set.ID}, l})
	}
	for _, step := range set.Relation.Shape.Steps {
		run := l.Find(step.Kind.Tag)
		for i := 0; i < run.Len() && needsList(step.Target, w.Skeleton); i++ {
			if next := (Set{run.ID(i), step.Target}); d.mark(next.Key(), set.problem) {
				d.pending = append(d.pending, partOf{next, set.problem})
			}
		}
	}
}

// mark reports whether a key is new to a problem.
func (d *Deriver) mark(key list.Key, problem int) bool {
	if d.marks == nil {
		d.marks = map[mark]struct{}{}
	}
	before := len(d.marks)
	d.marks[mark{key, problem}] = struct{}{}
	return len(d.marks) > before
}
