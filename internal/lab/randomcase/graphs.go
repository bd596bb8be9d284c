package randomcase

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
)

func (g *generator) inventObjects() {
	perType := 2 + g.random.IntN(2+10/len(g.types))
	for _, t := range g.types {
		for i := range perType {
			g.objects = append(g.objects, tuple.Object{Type: t.name, ID: fmt.Sprint("n", i)})
		}
	}
	g.random.Shuffle(len(g.objects), func(i, j int) { g.objects[i], g.objects[j] = g.objects[j], g.objects[i] })
	// Ids repeat across types on purpose: an evaluator that mixes types up then gives wrong answers.
	for i := range 2 + g.random.IntN(4) {
		g.users = append(g.users, tuple.Object{Type: "user", ID: fmt.Sprint("n", i)})
	}
}

// nextWrite returns up to size updates, of which the given share delete what was once written.
func (g *generator) nextWrite(size int, deletes float64) Step {
	var step Step
	seen := map[tuple.Key]bool{}
	for len(step.Updates) == 0 {
		for range size {
			u, ok := g.update(deletes)
			if ok && !seen[u.Key] {
				seen[u.Key] = true
				step.Updates = append(step.Updates, u)
				g.written = append(g.written, u.Tuple)
			}
		}
	}
	return step
}

func (g *generator) update(deletes float64) (u tuple.Update, ok bool) {
	if len(g.written) > 0 && g.chance(deletes) {
		old := pick(g, g.written)
		if g.chance(0.2) { // Brings it back, or changes its context or expiry.
			return tuple.Update{Tuple: tuple.Tuple{Key: old.Key, Payload: g.payload(old.Caveat, old.Expires != 0)}}, true
		}
		return tuple.Update{Tuple: tuple.Tuple{Key: old.Key}, Delete: true}, true
	}
	rank := g.random.IntN(len(g.objects))
	u.Resource = g.objects[rank]
	u.Relation = pick(g, g.typeOf(u.Resource).relations)
	form := pick(g, g.schema.Definition(u.Resource.Type).Relation(u.Relation).Allowed)
	candidates := slices.Concat(g.objects, g.users)
	if g.Acyclic {
		candidates = candidates[rank+1:]
	}
	candidates = slices.DeleteFunc(candidates, func(o tuple.Object) bool { return o.Type != form.Type })
	if len(candidates) == 0 || (form.Wildcard && g.chance(0.4)) {
		return u, false
	}
	u.Subject = tuple.Subject{Object: pick(g, candidates), Relation: form.Relation}
	if form.Wildcard {
		u.Subject.ID = tuple.Wildcard
	}
	u.Payload = g.payload(form.Caveat, form.Expiration)
	return u, true
}

func (g *generator) typeOf(o tuple.Object) objectType {
	return g.types[slices.Index(typeNames, o.Type)]
}

func (g *generator) payload(caveat string, expires bool) tuple.Payload {
	p := tuple.Payload{Caveat: caveat}
	if caveat != "" {
		stored := &structpb.Struct{Fields: map[string]*structpb.Value{}}
		context := g.context(0.4)
		for _, parameter := range g.schema.Caveat(caveat).Parameters {
			if value, given := context[parameter.Name]; given {
				stored.Fields[parameter.Name] = must.Get(structpb.NewValue(value))
			}
		}
		p.Context = must.Get(tuple.EncodeContext(stored))
	}
	if expires {
		const day = 24 * time.Hour
		offset := pick(g, []time.Duration{-day, 36500 * day})
		if g.ExpireWithin > 0 && g.chance(0.5) {
			offset = time.Duration(g.random.Int64N(int64(g.ExpireWithin)))
		}
		p.Expires = g.Now + tuple.Time(offset.Microseconds())
	}
	return p
}

// context gives each parameter of every caveat a value with the given probability.
func (g *generator) context(given float64) map[string]any {
	values := map[string][]any{
		"level": {1.0, 9.0}, "tag": {"red", "blue"}, "tags": {[]any{"red"}, []any{"red", "blue"}},
		"ip": {"10.1.2.3", "192.0.2.1"}, "trusted": {true, false},
	}
	if g.FailingConditions {
		values["level"] = append(values["level"], 0.0)
	}
	context := map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if g.chance(given) {
			context[name] = pick(g, values[name])
		}
	}
	return context
}

func (g *generator) query() reference.Query {
	q := reference.Query{Resource: pick(g, g.objects), Subject: tuple.Subject{Object: pick(g, g.users)}}
	t := g.typeOf(q.Resource)
	q.Permission = pick(g, slices.Concat(t.members(), t.permissions, t.permissions, t.permissions))
	switch other := pick(g, g.objects); {
	case g.chance(0.12):
		q.Subject = tuple.Subject{Object: other, Relation: pick(g, g.typeOf(other).members())}
	case g.chance(0.08):
		q.Subject.Object = other
	case g.chance(0.05):
		q.Subject.ID = "stranger"
	}
	if !g.NoConditions && g.chance(0.7) {
		q.Context = g.context(pick(g, []float64{0.5, 1}))
	}
	return q
}
