package reference

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// History keeps every version of the schema and of the relationships. It is safe for concurrent
// use, and takes revisions in any order.
type History struct {
	mu      sync.RWMutex // guards everything below
	schemas versions[*schema.Schema]
	lists   map[tuple.Subject]*list // by resource#relation
	order   []*entry                // every relationship ever written
}

// list holds the relationships of one resource#relation.
type list struct {
	bySubject       map[tuple.Subject]*entry
	plain, usersets []*entry
}

type entry struct {
	key tuple.Key
	// payloads holds nil where the relationship was deleted.
	payloads versions[*tuple.Payload]
}

// New returns an empty history.
func New() *History { return &History{lists: map[tuple.Subject]*list{}} }

// SetSchema makes s the schema from the revision on.
func (h *History) SetSchema(revision tuple.Revision, s *schema.Schema) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.schemas.set(revision, s)
}

// Apply records the updates as made at the revision.
func (h *History) Apply(revision tuple.Revision, updates []tuple.Update) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, u := range updates {
		var payload *tuple.Payload
		if !u.Delete {
			payload = new(u.Payload)
		}
		h.entry(u.Key).payloads.set(revision, payload)
	}
}

func (h *History) entry(key tuple.Key) *entry {
	set := tuple.Subject{Object: key.Resource, Relation: key.Relation}
	l := h.lists[set]
	if l == nil {
		l = &list{bySubject: map[tuple.Subject]*entry{}}
		h.lists[set] = l
	}
	e := l.bySubject[key.Subject]
	if e != nil {
		return e
	}
	e = &entry{key: key}
	l.bySubject[key.Subject] = e
	h.order = append(h.order, e)
	if key.Subject.Relation == "" {
		l.plain = append(l.plain, e)
	} else {
		l.usersets = append(l.usersets, e)
	}
	return e
}

// At returns the evaluator of the snapshot at the revision, whose time is now.
func (h *History) At(revision tuple.Revision, now tuple.Time) Evaluator {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return Evaluator{Schema: h.schemas.at(revision), Source: snapshot{h, revision}, Now: now}
}

// Tuples returns the relationships that exist at the revision and have not expired by now.
func (h *History) Tuples(revision tuple.Revision, now tuple.Time) []tuple.Tuple {
	h.mu.RLock()
	defer h.mu.RUnlock()
	var live []tuple.Tuple
	for _, e := range h.order {
		if payload := e.payloads.at(revision); payload != nil && !payload.ExpiredAt(now) {
			live = append(live, tuple.Tuple{Key: e.key, Payload: *payload})
		}
	}
	return live
}

type snapshot struct {
	history  *History
	revision tuple.Revision
}

func (s snapshot) Subjects(resource tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	return func(yield func(tuple.Tuple) bool) {
		s.history.mu.RLock()
		defer s.history.mu.RUnlock()
		l := s.history.lists[tuple.Subject{Object: resource, Relation: relation}]
		if l == nil {
			return
		}
		plain := l.plain
		if subject != (tuple.Subject{}) && len(plain) > 2 {
			wildcard := tuple.Subject{Object: tuple.Object{Type: subject.Type, ID: tuple.Wildcard}}
			plain = []*entry{l.bySubject[tuple.Subject{Object: subject.Object}], l.bySubject[wildcard]}
		}
		for _, entries := range [][]*entry{plain, l.usersets} {
			for _, e := range entries {
				if e == nil {
					continue
				}
				if payload := e.payloads.at(s.revision); payload != nil && !yield(tuple.Tuple{Key: e.key, Payload: *payload}) {
					return
				}
			}
		}
	}
}

// versions is the history of one value, sorted by revision.
type versions[T any] []version[T]

type version[T any] struct {
	from  tuple.Revision
	value T
}

// through counts the versions at or below the revision.
func (v versions[T]) through(revision tuple.Revision) int {
	return sort.Search(len(v), func(i int) bool { return v[i].from > revision })
}

func (v *versions[T]) set(revision tuple.Revision, value T) {
	*v = slices.Insert(*v, v.through(revision), version[T]{revision, value})
}

// at returns the value at the revision, which is zero before the first.
func (v versions[T]) at(revision tuple.Revision) (value T) {
	if n := v.through(revision); n > 0 {
		value = v[n-1].value
	}
	return value
}
