package verify

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
)

// containment finds the containers that hold a user, by a plain climb through every edge. The reference evaluator
// would descend by name through all that a grant reaches, which takes it a hundred times as long on a large mesh.
// It is immutable.
type containment struct {
	// above[c] holds the edges up from container c, and direct those up from each user who was checked.
	above  [][]edge
	direct map[workload.Object][]edge
	// histories holds the versions of each tuple that was written.
	histories [][]version
	climbs    sync.Pool
}

// edge leads to a container. Its history is an index in histories, or unwritten.
type edge struct {
	to      workload.Container
	history int32
}

const unwritten = -1

// newContainment returns nil if the workload has no containers.
func newContainment(o *overlay, records []*history.Record) *containment {
	w := o.world
	if w.Containers() == 0 {
		return nil
	}
	c := &containment{above: make([][]edge, w.Containers()), direct: map[workload.Object][]edge{}}
	c.climbs.New = func() any { return &climb{reached: make([]bool, w.Containers())} }
	for _, r := range records {
		for _, check := range r.Checks {
			c.direct[check.Query.Subject] = nil
		}
	}
	add := func(t workload.Tuple, history int32) {
		relation, subjectRelation := w.Relations(t)
		to, _ := w.Container(t.Resource, relation)
		if from, nested := w.Container(t.Subject, subjectRelation); nested {
			c.above[from] = append(c.above[from], edge{to, history})
		} else if edges, checked := c.direct[t.Subject]; checked {
			c.direct[t.Subject] = append(edges, edge{to, history})
		}
	}
	written := map[workload.Tuple]bool{}
	for versions := range o.histories() {
		t := versions[0].Tuple
		relation, _ := w.Relations(t)
		if _, ok := w.Container(t.Resource, relation); ok {
			add(t, int32(len(c.histories)))
			written[t], c.histories = true, append(c.histories, versions)
		}
	}
	for t := range w.Memberships() {
		if !written[t] {
			add(t, unwritten)
		}
	}
	return c
}

// climb is the containers that may hold one user at one moment.
type climb struct {
	reached []bool
	// found lists them. The first sure of them are known to, and the others only if a tuple of unknown fate is there.
	found []workload.Container
	sure  int
}

// climb returns the containers above the user. The caller releases it.
func (c *containment) climb(o *overlay, user workload.Object, m moment) *climb {
	up := c.climbs.Get().(*climb)
	var doubtful []workload.Container
	take := func(edges []edge) {
		for _, e := range edges {
			if e.history != unwritten {
				versions := c.histories[e.history]
				f := o.fateOf(versions[0].Tuple, versions, m)
				if f.unsure {
					doubtful = append(doubtful, e.to)
				}
				if f.unsure || !f.present {
					continue
				}
			}
			up.reach(e.to)
		}
	}
	take(c.direct[user])
	for up.sure = 0; up.sure < len(up.found); up.sure++ {
		take(c.above[up.found[up.sure]])
	}
	for next := up.sure; len(doubtful) > 0; {
		for _, to := range doubtful {
			up.reach(to)
		}
		for doubtful = nil; next < len(up.found); next++ {
			take(c.above[up.found[next]])
		}
	}
	return up
}

func (up *climb) reach(c workload.Container) {
	if !up.reached[c] {
		up.reached[c], up.found = true, append(up.found, c)
	}
}

func (up *climb) holds(c workload.Container) (holds, unsure bool) {
	return up.reached[c], up.reached[c] && slices.Contains(up.found[up.sure:], c)
}

func (c *containment) release(up *climb) {
	for _, container := range up.found {
		up.reached[container] = false
	}
	up.found = up.found[:0]
	c.climbs.Put(up)
}
