package eval

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	filterWords = 8
	// A subject with more sets than this would fill its filter.
	filteredSets = 256
	// A set that is searched often earns a closure at an eighth of the usual size, once its searches
	// have added up to eight times that size.
	hotShare, hotWork = 8, 8
)

type heat struct {
	id   ident.ID
	work int
}

// flatWalk searches Flat sets, which are most of what a check visits: groups in groups. Being in
// one means only that the subject's list has it or a set below it. So the search needs no gate and
// no memory of its path, and goes level by level, which lets a level's cache misses overlap.
// It gives up on anything else that it meets, and the general walk takes over.
type flatWalk struct {
	usable, shallow bool
	unread          []list.Ref
	// sets and relations are the queue: each set's list, and its relation.
	sets      []list.Ref
	relations []*plan.Relation
	// filter has a bit for each object in the subject's list, once filtered is set.
	filter   [filterWords]uint64
	filtered bool
	heat     [128]heat
}

func (f *flatWalk) bit(id ident.ID) (*uint64, uint64) {
	return &f.filter[id.Lo/64%filterWords], 1 << (id.Lo % 64)
}

func (f *flatWalk) fill(held list.List) {
	f.filter, f.filtered = [filterWords]uint64{}, true
	for len(held) > 0 {
		var run list.Run
		if run, held = held.Next(); run.Overflowed() {
			f.usable = false
		} else if run.Len() > filteredSets {
			for i := range f.filter {
				f.filter[i] = ^uint64(0)
			}
			continue
		}
		for i := range run.Len() {
			word, bit := f.bit(run.ID(i))
			*word |= bit
		}
	}
}

// enqueue adds the usersets of a relation, up to just past the limit. It gives up on conditions.
func (p *Pass) enqueue(l list.List, r *plan.Relation) {
	f := &p.flat
	for _, kind := range r.Usersets {
		run := l.Find(kind.Tag)
		f.usable = f.usable && !run.HasPayloads()
		for i := range min(run.Len(), p.NestSteps+1) {
			f.sets, f.relations = append(f.sets, list.RefOf(list.Resource, kind.Subject, run.ID(i))), append(f.relations, kind.Userset)
		}
	}
}

// below evaluates whether the subject is in a userset of a relation that Nests, unless it gives up.
func (p *Pass) below(o *object, r *plan.Relation) (value, bool) {
	f := &p.flat
	if _, ok := p.resourceRun(o, r.Usersets[0]); !ok {
		return wanted, true
	}
	f.sets, f.relations = f.sets[:0], f.relations[:0]
	if p.enqueue(o.list, r); len(f.sets) == 0 {
		return no, true
	}
	held, ok := p.subjectList()
	if !ok {
		return wanted, true // Any groups that are missing too can wait for the next round.
	}
	if !f.filtered {
		f.fill(held)
	}
	root, nests := nest.Set{ID: o.id, Relation: r}, p.view.Nests
	if !f.usable {
		return no, false
	}
	if nests != nil && nests.Knows(root) {
		switch holds, sure := nests.Holds(root, held, p.view.Revision, p.view.Time); {
		case holds:
			return yes, true
		case sure:
			return no, true
		}
	}
	wide := len(f.sets) > p.NestSteps
	v, ended := p.search(held)
	p.steps += len(f.sets)
	switch {
	case !f.usable:
		return no, false
	case ended:
		if nests != nil && v != wanted && len(f.sets) > p.NestSteps/hotShare && f.isHot(root, p.NestSteps*hotWork) {
			nests.Learn(root)
		}
		return v, true
	case !r.Flat && !wide:
		// A resource that merely names large groups gets no closure: theirs serve every such resource.
		return no, false
	case nests == nil || nests.Knows(root):
		f.usable = false
		return no, false
	}
	nests.Learn(root)
	v = p.closure(root, held) // It may clear usable, and Go does not order a call before a read in one statement.
	return v, f.usable
}

// isHot counts the search that has just ended, and reports whether the set's searches have come to
// so much work before another set took its place in a small table.
func (f *flatWalk) isHot(root nest.Set, work int) bool {
	h := &f.heat[(root.ID.Lo+uint64(root.Relation.Index))%uint64(len(f.heat))]
	if h.id != root.ID || h.work > work {
		*h = heat{id: root.ID}
	}
	h.work += len(f.sets)
	return h.work > work
}

func (p *Pass) closure(root nest.Set, held list.List) value {
	holds, sure := p.view.Nests.Holds(root, held, p.view.Revision, p.view.Time)
	if p.flat.usable = p.flat.usable && sure; holds {
		return yes
	}
	return no
}

// search empties the queue, and reports false if it grew too long first.
func (p *Pass) search(held list.List) (value, bool) {
	f, v := &p.flat, no
	for next := 0; next < len(f.sets) && f.usable; {
		level := len(f.sets)
		if level > p.NestSteps {
			return no, false
		}
		for i := next; i < level; i++ {
			if word, bit := f.bit(f.sets[i].ID); *word&bit != 0 && p.isHeld(held, f.sets[i].ID, f.relations[i]) {
				return yes, true
			}
		}
		if f.shallow {
			f.unread = append(f.unread, f.sets...)
			return wanted, true
		}
		for p.view.Prefetch(f.sets[next:level]); next < level && len(f.sets) <= p.NestSteps; next++ {
			switch p.expand(nest.Set{ID: f.sets[next].ID, Relation: f.relations[next]}, held) {
			case yes:
				return yes, true
			case wanted:
				v = wanted
			default:
			}
		}
	}
	return v, true
}

// isHeld reports whether the subject is directly in a set. It gives up on conditions.
func (p *Pass) isHeld(held list.List, id ident.ID, r *plan.Relation) bool {
	for _, part := range r.Parts {
		for _, kind := range part.Direct {
			run := held.Find(kind.Tag)
			i, found := run.Search(id)
			if !found {
				continue
			}
			if expired, conditional := run.Terms(i, p.view.Time); !expired {
				p.flat.usable = p.flat.usable && !conditional
				return true
			}
		}
	}
	return false
}

// expand queues the sets directly below one, unless the graph of nests answers for them.
func (p *Pass) expand(set nest.Set, held list.List) value {
	o, v := object{id: set.ID}, no
	for _, part := range set.Relation.Parts {
		if len(part.Usersets) == 0 {
			continue
		}
		if root := (nest.Set{ID: set.ID, Relation: part}); p.view.Nests != nil && p.view.Nests.Knows(root) {
			v = p.or(v, p.closure(root, held))
		} else if _, ok := p.resourceRun(&o, part.Usersets[0]); !ok {
			return wanted
		} else if len(o.list) > 0 {
			p.enqueue(o.list, part)
		}
	}
	return v
}
