package cover

import (
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// table is the bySubject that walks read fastest.
//
// Its objects are numbered breadth first. So each level of a subtree is one run of numbers, and a walk reads the table in
// order. In the order of the disk, a walk missed the processor's cache five times for each folder.
type table struct {
	// Object n has the id text[nameEnds[n]:nameEnds[n+1]], and is the subject of resources[linkEnds[n]:linkEnds[n+1]].
	text               string
	nameEnds, linkEnds []int32
	resources          []int32
	byName             chains
	// payloads holds those that are not zero, by their places in resources.
	payloads      map[int32]*tuple.Payload
	payloadsBytes int
}

// buildingBytes is the memory that making a table takes for each link, and payloadBytes that of a payload without its strings.
const buildingBytes, payloadBytes = 160, 96

// newTable calls tick for each small piece of its work.
func newTable(revision tuple.Revision, links []*replica.Link, tick func()) *swept {
	objects := len(links) + len(links)/16 // A hierarchy has one for each link, and its roots.
	g := linkedGraph{tick: tick, vertices: make([]vertex, 0, objects), links: make([]chainedLink, 0, len(links))}
	g.names.grow(objects)
	for _, l := range links {
		g.add(l)
	}
	order, numbers := g.breadthFirst()
	t := &table{
		payloads: map[int32]*tuple.Payload{},
		nameEnds: make([]int32, 1, len(order)+1), linkEnds: make([]int32, 1, len(order)+1), resources: make([]int32, 0, len(g.links)),
	}
	t.byName.grow(len(order))
	var text strings.Builder
	text.Grow(g.nameBytes)
	for _, object := range order {
		for l := g.vertices[object].lastLink; l >= 0; l = g.links[l].previous {
			tick()
			t.addResource(numbers[g.links[l].resource], g.links[l].payload)
		}
		tick()
		text.WriteString(g.names.ids[object])
		t.byName.add(hashOf(g.names.ids[object]))
		t.nameEnds, t.linkEnds = append(t.nameEnds, int32(text.Len())), append(t.linkEnds, int32(len(t.resources)))
	}
	t.text = text.String()
	return &swept{revision, t.payloadsBytes + len(t.text) + 24*len(order) + 4*len(t.resources), t}
}

func (t *table) addResource(number int32, p *tuple.Payload) {
	if p != nil {
		t.payloads[int32(len(t.resources))] = clonePayload(*p)
		t.payloadsBytes += payloadBytes + len(p.Caveat) + len(p.Context)
	}
	t.resources = append(t.resources, number)
}

// clonePayload returns a copy that keeps no larger text in memory, or nil for a zero payload.
func clonePayload(p tuple.Payload) *tuple.Payload {
	if p == (tuple.Payload{}) {
		return nil
	}
	return new(p.ClonePayload())
}

func (t *table) name(n int) string { return t.text[t.nameEnds[n]:t.nameEnds[n+1]] }

func (t *table) eachLink(subjects []string, visit func(replica.Link)) {
	n := -1
	for _, subject := range subjects {
		if n = t.find(subject, n+1); n < 0 {
			continue
		}
		for at := t.linkEnds[n]; at < t.linkEnds[n+1]; at++ {
			visit(replica.Link{ResourceID: t.name(int(t.resources[at])), SubjectID: subject, Payload: t.payloads[at]})
		}
	}
}

// find returns an object's number, or -1. It tries a guess first.
func (t *table) find(id string, guess int) int {
	if guess+1 < len(t.nameEnds) && t.name(guess) == id {
		return guess
	}
	n := t.byName.first(hashOf(id))
	for n >= 0 && t.name(n) != id {
		n = t.byName.next(n)
	}
	return n
}

// linkedGraph is a table in the making, with its objects numbered as they came.
type linkedGraph struct {
	tick      func()
	names     set
	nameBytes int
	vertices  []vertex
	links     []chainedLink
}

type vertex struct {
	// lastLink is the newest that has it as its subject, or -1.
	lastLink   int32
	isResource bool
}

type chainedLink struct {
	resource, previous int32
	payload            *tuple.Payload
}

func (g *linkedGraph) add(l *replica.Link) {
	g.tick()
	resource, subject := g.numberOf(l.ResourceID), g.numberOf(l.SubjectID)
	g.links = append(g.links, chainedLink{resource, g.vertices[subject].lastLink, l.Payload})
	g.vertices[subject].lastLink, g.vertices[resource].isResource = int32(len(g.links)-1), true
}

func (g *linkedGraph) numberOf(id string) int32 {
	g.names.grow(1)
	n, isNew := g.names.add(id)
	if isNew {
		g.vertices, g.nameBytes = append(g.vertices, vertex{lastLink: -1}), g.nameBytes+len(id)
	}
	return int32(n)
}

// breadthFirst returns the objects in that order, and each one's place in it. It starts from all roots together, and
// then from whatever cycles have kept it from.
func (g *linkedGraph) breadthFirst() (order, places []int32) {
	order, places = make([]int32, 0, len(g.vertices)), make([]int32, len(g.vertices))
	placed := make([]bool, len(g.vertices))
	place := func(object int32) {
		if g.tick(); !placed[object] {
			placed[object], places[object], order = true, int32(len(order)), append(order, object)
		}
	}
	for object, v := range g.vertices {
		if !v.isResource {
			place(int32(object))
		}
	}
	for next, unplaced := 0, int32(0); next < len(g.vertices); next++ {
		for ; next == len(order); unplaced++ {
			place(unplaced)
		}
		for l := g.vertices[order[next]].lastLink; l >= 0; l = g.links[l].previous {
			place(g.links[l].resource)
		}
	}
	return order, places
}
