package workload

import "slices"

// Query is one permission check.
type Query struct {
	Resource, Subject   Object
	Permission, Context uint8
}

// Permission returns the name of the query's permission.
func (w *World) Permission(q Query) string { return w.permissions[q.Permission].name }

// Contexts returns the caveat contexts that Query.Context numbers. A nil one is no context.
func (w *World) Contexts() []map[string]any {
	if w.contexts == nil {
		return []map[string]any{nil}
	}
	return w.contexts
}

// source is a stream of checks on one kind of resource.
type source struct {
	resources *kind
	// Any source but the first takes a share of all checks, or perSecond of them and at most that share.
	share, perSecond float64
	// allowed is the share of checks whose user is found by a walk from the resource. The others are
	// from strangers: of the organization's other division with probability apart, else of the same.
	allowed, apart float64
	strangers      *kind

	ranks zipf
}

// hot draws a resource: by Zipf's law four times in five, else uniformly.
func (s *source) hot(r *random, uniform bool) Object {
	n := s.resources.total()
	if uniform || r.chance(0.2) {
		return s.resources.nth(r.below(n))
	}
	return s.resources.nth((scatter(s.ranks.draw(r), n) + n/3) % n)
}

func (s *source) stranger(r *random, resource Object) Object {
	division := resource.division()
	if r.chance(s.apart) {
		division ^= 1
	}
	return pack(s.strangers.id, division, r.below(s.strangers.in(division)))
}

// question draws all of a query but its subject.
func (w *World) question(r *random, resource Object) Query {
	q := Query{Resource: resource, Context: uint8(r.below(len(w.contexts)))}
	for u := r.unit(); int(q.Permission) < len(w.permissions)-1; q.Permission++ {
		if u -= w.permissions[q.Permission].share; u < 0 {
			break
		}
	}
	return q
}

// step follows one random tuple of o that bears on want. It reports false if it finds none.
func (w *World) step(r *random, o Object, want mask) (Object, mask, bool) {
	const tries = 24
	walks := w.kinds[o.kind()].walks
	for range min(tries, tries*len(walks)) {
		l := walks[r.below(len(walks))]
		if l.grants&want == 0 || l.leavesEmpty(o) {
			continue
		}
		if s := w.list(o, l); s.count > 0 {
			return s.at(r.below(s.count)), l.next(want), true
		}
	}
	return o, want, false
}

func (l *link) next(want mask) mask {
	if l.then != 0 {
		return l.then
	}
	return want
}

// user walks from o to a user who has want there in the loaded data, exclusions aside. The walk ends,
// since the links that it takes never make a cycle. It reports false if it gets stuck or ends at the wildcard.
func (w *World) user(r *random, o Object, want mask) (Object, bool) {
	for ok := true; ok; o, want, ok = w.step(r, o, want) {
		if w.IsUser(o) {
			return o, o.index() != everyone
		}
	}
	return o, false
}

// Traffic is a world's checks and writes under a choice of scenarios. It is immutable.
type Traffic struct {
	*World
	scenarios []string
	// shares[i] is the share of checks that come from sources[i]; the first source takes the rest.
	shares  []float64
	uniform bool
}

// Traffic returns the traffic with the scenarios added, at a total rate of checks a second.
func (w *World) Traffic(scenarios []string, rate float64) (*Traffic, error) {
	if err := w.CheckScenarios(scenarios); err != nil {
		return nil, err
	}
	t := &Traffic{World: w, scenarios: scenarios, shares: make([]float64, len(w.sources))}
	t.uniform = t.Has(Cold)
	for i, s := range w.sources {
		if scenario := s.resources.scenario; scenario != "" && !t.Has(scenario) {
			continue
		}
		t.shares[i] = s.share
		if s.perSecond > 0 {
			t.shares[i] = min(s.share, s.perSecond/rate)
		}
	}
	return t, nil
}

// Has reports whether the scenario is part of the traffic.
func (t *Traffic) Has(scenario string) bool { return slices.Contains(t.scenarios, scenario) }

// Query returns the check that a random number stands for.
func (t *Traffic) Query(draw uint64) Query {
	r := random(mix(draw))
	s, u := t.sources[0], r.unit()
	for i, share := range t.shares {
		if u -= share; u < 0 {
			s = t.sources[i]
			break
		}
	}
	q := t.question(&r, s.hot(&r, t.uniform))
	found := false
	if r.chance(s.allowed) {
		q.Subject, found = t.user(&r, q.Resource, 1<<q.Permission)
	}
	if !found {
		q.Subject = s.stranger(&r, q.Resource)
	}
	return q
}

// Near returns another resource or user that a lookup on the query may well list.
func (t *Traffic) Near(q Query, resource bool, draw uint64) Object {
	r, like := random(mix(draw)), q.Resource
	if !resource {
		if user, found := t.user(&r, q.Resource, 1<<q.Permission); found && r.chance(0.7) {
			return user
		}
		like = q.Subject
	}
	return pack(like.kind(), like.division(), r.below(t.kinds[like.kind()].in(like.division())))
}
