package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const schema = `use expiration
definition user {}
definition group {
	relation member: user | user with expiration | group#member
}
definition folder {
	relation parent: folder
	relation viewer: user | user with expiration | group#member
	permission view = viewer + parent->view
}
definition doc {
	relation parent: folder
	relation viewer: user | user with expiration | group#member
	relation banned: user
	permission view = (viewer + parent->view) - banned
}`

type kind string

const user, group, folder, doc kind = "user", "group", "folder", "doc"

// mix has the kinds in the proportions of the data.
var mix = slices.Concat(slices.Repeat([]kind{doc}, 14), []kind{folder, folder, folder, user, user, group})

// A rule gives each object of one kind some links to objects of another, which are drawn at random.
type rule struct {
	owner, other kind
	relation     string
	count        int
}

// A member is the subject of its links. Other owners are the resource of theirs.
var rules = []rule{
	{user, group, "member", 4}, {group, group, "member", 1},
	{folder, folder, "parent", 1}, {folder, group, "viewer", 2}, {folder, user, "viewer", 2},
	{doc, folder, "parent", 1}, {doc, group, "viewer", 1}, {doc, user, "viewer", 2}, {doc, user, "banned", 1},
}

// Guests' links expire after guestTime, and are never deleted, even with their objects.
var guestRules = map[kind]rule{
	user: {user, group, "member", 1}, folder: {folder, user, "viewer", 1}, doc: {doc, user, "viewer", 1},
}

const (
	guestTime = 30 * time.Second
	// An answer may be as old as staleness, and so may be right on either side of an expiry.
	staleness = 6 * time.Second
	// roots is how many groups, and how many folders, are in no other.
	roots = 16
)

type object struct {
	kind kind
	id   string
	// slot is its place among the live objects of its kind, which its successor takes over.
	slot int
	// It is the resource of the links in out, and the subject of those in in.
	out, in []*link
}

type key struct {
	resource, subject *object
	relation          string
}

type link struct {
	key
	expires time.Time // zero for never
}

type update struct {
	link
	remove bool
}

// A world is the driver's model of the data. It keeps its size and shape while its objects come
// and go, and no id is used twice.
type world struct {
	rand    *rand.Rand
	live    map[kind][]*object
	guests  []*link // by expiry
	created int
	// pending has the updates since the last call of take, and places has each one's index.
	pending []update
	places  map[key]int
}

func newWorld(objects int, seed uint64) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), live: map[kind][]*object{}, places: map[key]int{}}
	for i := range objects {
		k := mix[i%len(mix)]
		w.live[k] = append(w.live[k], w.create(k, len(w.live[k])))
	}
	for _, r := range rules {
		for _, o := range w.live[r.owner] {
			for range r.count {
				w.attach(o, r, time.Time{})
			}
		}
	}
	return w
}

func (w *world) create(k kind, slot int) *object {
	w.created++
	return &object{kind: k, id: fmt.Sprintf("%c%09d", k[0], w.created), slot: slot}
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func (w *world) any() *object { return pick(w.rand, w.live[pick(w.rand, mix)]) }

// attach gives an object a new link by a rule. It fails if it draws a link that exists.
func (w *world) attach(o *object, r rule, expires time.Time) bool {
	others := w.live[r.other]
	if r.other == o.kind { // A group or folder is in one of a lower slot, so there are no cycles.
		if o.slot < roots {
			return false
		}
		others = others[o.slot/8 : o.slot/4]
	}
	k := key{o, pick(w.rand, others), r.relation}
	if r.relation == "member" {
		k.resource, k.subject = k.subject, k.resource
	}
	if slices.ContainsFunc(k.resource.out, func(l *link) bool { return l.key == k }) {
		return false
	}
	w.add(&link{k, expires})
	return true
}

func (w *world) add(l *link) {
	l.resource.out, l.subject.in = append(l.resource.out, l), append(l.subject.in, l)
	if !l.expires.IsZero() {
		w.guests = append(w.guests, l)
	}
	w.note(update{link: *l})
}

func (w *world) remove(l *link) {
	l.forget()
	w.note(update{link: *l, remove: true})
}

func (l *link) forget() {
	is := func(other *link) bool { return other == l }
	l.resource.out, l.subject.in = slices.DeleteFunc(l.resource.out, is), slices.DeleteFunc(l.subject.in, is)
}

// note keeps only the last update of each relationship, since a write may name it only once.
func (w *world) note(u update) {
	if i, ok := w.places[u.key]; ok {
		w.pending[i] = u
		return
	}
	w.places[u.key] = len(w.pending)
	w.pending = append(w.pending, u)
}

// take returns the updates that bring the service up to date with the model.
func (w *world) take() []update {
	updates := w.pending
	w.pending, w.places = nil, map[key]int{}
	return updates
}

// step replaces one object, and moves another. One new object in four has a guest's link.
func (w *world) step(now time.Time) {
	for len(w.guests) > 0 && now.Sub(w.guests[0].expires) > 2*staleness {
		w.guests[0].forget()
		w.guests = w.guests[1:]
	}
	o := w.replace(w.any())
	if r, ok := guestRules[o.kind]; ok && w.rand.IntN(4) == 0 {
		w.attach(o, r, now.Add(guestTime).Truncate(time.Second))
	}
	w.move(w.any())
}

// replace deletes an object, and returns a new one that has its lasting links.
func (w *world) replace(old *object) *object {
	o := w.create(old.kind, old.slot)
	w.live[o.kind][o.slot] = o
	for _, l := range slices.Concat(old.out, old.in) {
		if !l.expires.IsZero() {
			continue
		}
		w.remove(l)
		if l.resource == old {
			w.add(&link{key: key{o, l.subject, l.relation}})
		} else {
			w.add(&link{key: key{l.resource, o, l.relation}})
		}
	}
	return o
}

// move takes an object out of a folder or group, and puts it in another.
func (w *world) move(o *object) {
	links, r := o.out, rule{o.kind, folder, "parent", 1}
	if o.kind == user || o.kind == group {
		links, r = o.in, rule{o.kind, group, "member", 1}
	}
	i := slices.IndexFunc(links, func(l *link) bool { return l.relation == r.relation && l.expires.IsZero() })
	if i < 0 {
		return
	}
	if old := links[i]; w.attach(o, r, time.Time{}) {
		w.remove(old)
	}
}
