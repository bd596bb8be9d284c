package main

import (
	"slices"
	"time"
)

// A question is a check, with the answers that the model allows for it.
type question struct {
	resource, user    *object
	mayAllow, mayDeny bool
}

func (q *question) permission() string {
	if q.resource.kind == group {
		return "member"
	}
	return "view"
}

// ask draws a question. A third are about one of some recent updates or a guest's link, and so
// often about a deleted object. A third follow links to a user, and the rest are of any user.
func (w *world) ask(recent []update) question {
	resource := pick(w.rand, w.live[doc])
	from := resource
	switch n := w.rand.IntN(6); {
	case n == 0 && len(recent) > 0:
		u := pick(w.rand, recent)
		resource, from = u.resource, u.subject
	case n == 1 && len(w.guests) > 0:
		l := pick(w.rand, w.guests)
		resource, from = l.resource, l.subject
	case n >= 4:
		from = pick(w.rand, w.live[user])
	}
	for len(from.out) > 0 {
		from = pick(w.rand, from.out).subject
	}
	if from.kind != user {
		from = pick(w.rand, w.live[user])
	}
	return question{resource: resource, user: from}
}

// admit adds the answers that the model now has, at any time within staleness of now. Bans never
// expire, so only the ends of that span need to be tried.
func (q *question) admit(now time.Time) {
	early := q.holds(now.Add(-staleness))
	q.mayAllow = q.mayAllow || early
	q.mayDeny = q.mayDeny || !early || !q.holds(now.Add(staleness))
}

func (q *question) holds(at time.Time) bool {
	stands := func(l *link) bool { return l.expires.IsZero() || l.expires.After(at) }
	selves := []*object{q.user}
	for i := 0; i < len(selves); i++ {
		for _, l := range selves[i].in {
			if l.relation == "member" && stands(l) {
				selves = append(selves, l.resource)
			}
		}
	}
	granted := slices.Contains(selves, q.resource)
	for o := q.resource; o != nil && o.kind != group; {
		links := o.out
		o = nil
		for _, l := range links {
			switch {
			case l.relation == "parent":
				o = l.subject
			case !slices.Contains(selves, l.subject):
			case l.relation == "banned":
				return false
			case stands(l):
				granted = true
			}
		}
	}
	return granted
}
