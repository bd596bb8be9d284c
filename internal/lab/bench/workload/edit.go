package workload

import (
	"fmt"
	"slices"
)

// Edit names a write.
//
// Every edit but a creation is later undone by the same edit with Undo set: a share by a revocation,
// a revocation by a share, a move by a move back. So nearly every write really changes something,
// and hot objects neither swell nor empty however many runs there are.
type Edit struct {
	Draw   uint64
	Action uint8
	Undo   bool
}

// Update sets a tuple or removes it.
type Update struct {
	Tuple
	Delete bool
}

// Write is what an Edit does.
type Write struct {
	Updates []Update
	// Probe is a check on a path through what was changed.
	Probe Query
}

type operation int

const (
	add operation = iota
	remove
	move
	// create makes an object with the tuples of one that the data set could have had.
	create
	// fill makes an object inside the one that add changes on the same draw.
	fill
)

// action is a class of writes. It changes one of its links, on an object of kind on, which it finds
// by a walk from a hot resource: so writes are skewed to the same objects as checks.
type action struct {
	operation operation
	source    *source
	on        *kind
	links     []*link
	// pass is the probability that the walk goes past an object of that kind, to change one further on.
	pass float64
	// made is the kind, with no loaded objects, that create and fill make, and inside is fill's link.
	made   *kind
	inside *link
	// single keeps an ordinary write to one tuple.
	single bool
	// An action takes a share of the ordinary writes, or has its own rate, and may then be a scenario's.
	share, perSecond float64
	scenario         string
}

// Stream is one class of writes.
type Stream struct {
	Action    uint8
	PerSecond float64
	// Undone says whether its edits are to be undone, and Ordinary that they count towards the rate of writes.
	Undone, Ordinary bool
}

// Streams returns the classes of writes, given the rate of the ordinary ones.
func (t *Traffic) Streams(perSecond float64) []Stream {
	var streams []Stream
	for i, a := range t.actions {
		rate := a.share * perSecond
		if a.scenario == "" || t.Has(a.scenario) {
			rate += a.perSecond
		}
		if rate > 0 {
			streams = append(streams, Stream{uint8(i), rate, a.made == nil, a.share > 0})
		}
	}
	return streams
}

// Enemy returns the writes of one new-enemy sequence: share a folder, revoke the share, put a
// document in the folder. The last one's probe asks whether the revoked user can see the document.
func (w *World) Enemy(draw uint64) [3]Edit {
	content := uint8(slices.IndexFunc(w.actions, func(a *action) bool { return a.operation == fill }))
	return [3]Edit{{draw, content - 1, false}, {draw, content - 1, true}, {draw, content, false}}
}

// Valid reports whether the edit is one of this world's.
func (w *World) Valid(e Edit) bool { return int(e.Action) < len(w.actions) }

// MaxUpdates is the most tuples in one write.
const MaxUpdates = 5

// Write returns what the edit does.
func (w *World) Write(e Edit) Write { return w.WriteIn(nil, e) }

// WriteIn is Write with room for the updates. It allocates nothing if that holds MaxUpdates.
func (w *World) WriteIn(room []Update, e Edit) Write {
	const tries = 10_000
	a := w.actions[e.Action]
	r := random(mix(e.Draw ^ w.key))
	for range tries {
		q := w.question(&r, a.source.hot(&r, false))
		if a.operation == create {
			return w.create(room[:0], &r, a, q)
		}
		write, ok := w.change(room[:0], &r, a, q)
		if !ok {
			continue
		}
		for i := range write.Updates {
			write.Updates[i].Delete = write.Updates[i].Delete != e.Undo
		}
		return write
	}
	panic(fmt.Sprintf("workload %s: action %d finds nothing to change", w.spec.Workload, e.Action))
}

// change walks from the query's resource to an object that the action can change, and changes it.
func (w *World) change(updates []Update, r *random, a *action, q Query) (Write, bool) {
	l := a.links[r.below(len(a.links))]
	o, want := q.Resource, mask(1)<<q.Permission
	for o.kind() != a.on.id || r.chance(a.pass) {
		var ok bool
		if o, want, ok = w.step(r, o, want); !ok {
			return Write{}, false
		}
	}
	s := w.list(o, l)
	// New subjects come from the few positions after the list's end, which bounds what runs leave behind.
	spare := min(s.pool.n-s.count, max(8, s.count/10))
	if l.grants&want == 0 || (a.operation != remove && spare == 0) || (s.count == 0 && (a.operation == remove || a.operation == move)) {
		return Write{}, false
	}
	n := 1
	for a.share > 0 && !a.single && a.operation != move && n < MaxUpdates && r.chance(0.4) {
		n++
	}
	pick := func(first, among int, remove bool) {
		start := r.below(among)
		for i := range min(n, among) {
			updates = append(updates, Update{Tuple{o, s.at(first + (start+i)%among), l.form}, remove})
		}
	}
	if a.operation == remove || a.operation == move {
		pick(0, s.count, true)
	}
	if a.operation != remove {
		pick(s.count, spare, false)
	}
	var found bool
	q.Subject, found = w.user(r, updates[r.below(len(updates))].Subject, l.next(want))
	if a.operation == fill {
		q.Resource = fleeting(r, a.made)
		updates = append(updates[:0], Update{Tuple: Tuple{q.Resource, o, a.inside.form}})
	}
	return Write{updates, q}, found
}

func (w *World) create(updates []Update, r *random, a *action, q Query) Write {
	model := pack(a.on.id, q.Resource.division(), r.below(everyone))
	var found bool
	if q.Subject, found = w.user(r, model, 1<<q.Permission); !found {
		q.Subject = a.source.stranger(r, model)
	}
	q.Resource = fleeting(r, a.made)
	write := Write{updates, q}
	w.yieldAll(model, func(t Tuple) bool {
		if t.Subject.index() != everyone {
			t.Resource = q.Resource
			write.Updates = append(write.Updates, Update{Tuple: t})
		}
		return len(write.Updates) < MaxUpdates
	})
	return write
}

func fleeting(r *random, k *kind) Object {
	return pack(k.id, r.below(1<<divisionBits), r.below(everyone))
}

// madeLike returns the kind of the objects that writes make on the model of k.
func madeLike(k *kind) *kind {
	return &kind{typeName: k.typeName, ids: k.ids, count: perDivision(0)}
}
