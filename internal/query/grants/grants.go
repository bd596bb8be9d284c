// Package grants finds the relationships behind one permission on one resource: all that give it or take it away, for a
// share dialog (grants.go), and those that one subject's having it rests on, for a write that requires it (grounds.go).
//
// Neither decides a check. Both go down from the resource a level at a time, and read relationships by name.
// If that is a long way to few grants, a list finds them from below (survey.go).
package grants

import (
	"cmp"
	"context"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Effect is what a relationship does to the permission of its subject.
type Effect uint8

// The effects. An Exemption lifts a ban.
const (
	Gives Effect = iota
	Ban
	Exemption
)

// Query asks for the grants of a permission on a resource.
type Query struct {
	Set tuple.Subject
	// ExpandGroups also lists the members of usersets.
	ExpandGroups bool
	// Opens reports whether the relationships of a type's objects may be shown.
	Opens func(typeName string) bool
	Limit int
}

// Grant is a relationship that bears on the permission. The schema's self appears as one from an object's permission to that object.
type Grant struct {
	tuple.Tuple
	role
	// Unopened is set if an arrow leads from the relationship to this permission, of a type that may not be shown.
	Unopened string
	way      *way
}

// Terms says when a series of relationships is in force.
type Terms struct {
	Conditional bool
	// Expires is zero if none expires.
	Expires tuple.Time
}

func (t Terms) and(p tuple.Payload) Terms {
	if p.Expires != 0 {
		t.Expires = min(t.end(), p.Expires)
	}
	return Terms{t.Conditional || p.Caveat != "", t.Expires}
}

func (t Terms) end() tuple.Time { return cmp.Or(t.Expires, math.MaxInt64) }

func (t Terms) isBetterThan(other Terms) bool {
	if t.Conditional != other.Conditional {
		return other.Conditional
	}
	return t.end() > other.end()
}

// Terms covers the grant's own relationship, and all those that it comes through.
func (g *Grant) Terms() Terms { return g.way.terms.and(g.Payload) }

// Through returns the objects that the grant comes through, from the nearest to its own resource.
func (g *Grant) Through() (objects []tuple.Object) {
	for w := g.way; w.from != nil; w = w.from {
		objects = append(objects, w.to)
	}
	slices.Reverse(objects)
	return objects
}

// way leads from the resource to an object. It is immutable.
type way struct {
	from  *way
	to    tuple.Object
	terms Terms
}

// ways holds the best way to a place, and the most lasting one. That becomes the best if a condition follows.
type ways struct{ best, lasting *way }

// before returns the one that is best if a relationship follows it.
func (ws ways) before(next tuple.Payload) *way {
	if ws.lasting.terms.and(next).isBetterThan(ws.best.terms.and(next)) {
		return ws.lasting
	}
	return ws.best
}

// place is a set in one of its roles. With a target it is an arrow: the set's relationships lead on to that.
type place struct {
	set    tuple.Subject
	target string
	role   role
}

// leastRows of a relation are read however low the limit is, since they may be parents.
const leastRows = 1000

// listing finds the best way to each place: one with no condition if there is any, then the most lasting, then the first found.
// A place is visited again whenever a better way to it turns up.
type listing struct {
	reader
	Query
	ways map[place]ways
	// found holds the places in the order in which they were found, and pending those that are to be visited.
	found, pending []place
	rows           map[tuple.Subject][]tuple.Tuple
	// hasAllRows is set if those come from a survey.
	more, hasAllRows bool
}

// List returns up to the limit of grants, with bans first and otherwise the nearest first. It reports whether there may be more.
// The query must be valid under the snapshot's schema. The memory of the result stays charged to the context's grant.
func List(ctx context.Context, graph Graph, at *replica.Snapshot, q Query) (grants []Grant, more bool, _ error) {
	l, err := walkOrSurvey(ctx, graph, at, q)
	if err != nil {
		return nil, false, err
	}
	grants, more = l.grants()
	return grants, more, nil
}

func (l *listing) grants() (grants []Grant, more bool) {
	for _, bans := range [...]bool{true, false} {
		for _, p := range l.found {
			if isBan := p.role.Effect == Ban; isBan == bans && len(grants) <= l.Limit {
				grants = l.appendGrants(grants, p)
			}
		}
	}
	return grants[:min(len(grants), l.Limit)], l.more || len(l.pending) > 0 || len(grants) > l.Limit
}

// A walk is followed by a survey of half its cost once it has taken firstSurveySteps, and whenever those have grown by surveyGrowth.
const firstSurveySteps, surveyGrowth = 2048, 4

// walkOrSurvey returns a listing that has been to all the places that matter, or to as many as it may.
func walkOrSurvey(ctx context.Context, graph Graph, at *replica.Snapshot, q Query) (*listing, error) {
	l := newListing(newReader(ctx, graph, at), q)
	for steps := firstSurveySteps; ; steps *= surveyGrowth {
		if err := l.walk(ctx, steps); err != nil || l.steps <= steps || (len(l.pending) == 0 && !l.more) {
			return l, err
		}
		s := survey{reader: newReader(ctx, graph, at), maxSteps: l.steps / 2}
		rows, err := s.run(ctx, q)
		if rows != nil {
			l.memory.Release()
			l = newListing(s.reader, q)
			l.rows, l.hasAllRows = rows, true
			return l, l.walk(ctx, maxSteps)
		}
		if s.memory.Release(); err != nil {
			return nil, err
		}
	}
}

func newListing(r reader, q Query) *listing {
	l := &listing{reader: r, Query: q, ways: map[place]ways{}, rows: map[tuple.Subject][]tuple.Tuple{}}
	l.reach(place{set: q.Set}, &way{to: q.Set.Object})
	return l
}

// walk visits the pending places, until it has taken more than so many steps in all.
func (l *listing) walk(ctx context.Context, steps int) error {
	for len(l.pending) > 0 && !l.exhausted() && l.steps <= steps {
		some := l.pending[:min(len(l.pending), concurrentReads)]
		l.pending = l.pending[len(some):]
		if err := l.readAll(ctx, some); err != nil {
			return err
		}
		for _, p := range some {
			ws := l.ways[p]
			if l.visit(p, ws.best); ws.lasting != ws.best {
				l.visit(p, ws.lasting)
			}
		}
	}
	return nil
}

func (l *listing) reach(p place, w *way) {
	l.step()
	known, isKnown := l.ways[p]
	next := known
	if !isKnown {
		l.found, next = append(l.found, p), ways{w, w}
	}
	if w.terms.isBetterThan(next.best.terms) {
		next.best = w
	}
	if end := next.lasting.terms.end(); w.terms.end() > end || (w == next.best && w.terms.end() == end) {
		next.lasting = w
	}
	if next != known {
		l.ways[p], l.pending = next, append(l.pending, p)
	}
}

func (l *listing) readAll(ctx context.Context, places []place) error {
	var sets []tuple.Subject
	var filters []tuple.Filter
	for _, p := range places {
		if _, isRead := l.rows[p.set]; !isRead && !l.hasAllRows && l.definitionOf(p.set).Expr == nil {
			l.rows[p.set], sets, filters = nil, append(sets, p.set), append(filters, rowsOf(p.set.Object, p.set.Relation))
		}
	}
	pages, err := l.read(ctx, filters, max(l.Limit, leastRows))
	for i, p := range pages {
		l.rows[sets[i]], l.more = p.rows, l.more || p.cut
	}
	return err
}

func (l *listing) visit(p place, w *way) {
	if e := l.definitionOf(p.set).Expr; e != nil {
		eachLeaf(e, p.role, func(leaf *schema.Expr, r role) {
			if leaf.Op != schema.OpSelf {
				l.reach(place{tuple.Subject{Object: p.set.Object, Relation: leaf.Name}, leaf.Target, r}, w)
			}
		})
	}
	if p.target == "" && !l.ExpandGroups {
		return
	}
	for _, t := range l.rows[p.set] {
		l.step()
		next := tuple.Subject{Object: t.Subject.Object, Relation: cmp.Or(p.target, t.Subject.Relation)}
		if l.definitionOf(next) != nil && l.Opens(next.Type) {
			l.reach(place{set: next, role: p.role}, &way{w, next.Object, w.terms.and(t.Payload)})
		}
	}
}

func (l *listing) appendGrants(grants []Grant, p place) []Grant {
	if e := l.definitionOf(p.set).Expr; e != nil {
		eachLeaf(e, p.role, func(leaf *schema.Expr, r role) {
			if l.step(); leaf.Op == schema.OpSelf {
				self := tuple.Key{Resource: p.set.Object, Relation: p.set.Relation, Subject: tuple.Subject{Object: p.set.Object}}
				grants = append(grants, Grant{Tuple: tuple.Tuple{Key: self}, role: r, way: l.ways[p].best})
			}
		})
	}
	for _, t := range l.rows[p.set] {
		l.step()
		isUnopened := !l.Opens(t.Subject.Type) && l.definitionOf(tuple.Subject{Object: t.Subject.Object, Relation: p.target}) != nil
		if p.target == "" || isUnopened {
			grants = append(grants, Grant{Tuple: t, role: p.role, Unopened: p.target, way: l.ways[p].before(t.Payload)})
		}
	}
	return grants
}
