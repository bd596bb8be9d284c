package main

import (
	"iter"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// distance is how near a check comes to one node's objects, in the data as it was loaded.
type distance int

const (
	// The node owns the check's resource or subject.
	itsOwn distance = iota
	// It owns a folder or group that the resource names.
	named
	// It owns only something further on, which a halo usually has too.
	reached
	unrelated
)

// owner is one node.
type owner struct {
	world *workload.World
	owns  func(tuple.Object) bool
}

func (n owner) distance(q workload.Query) distance {
	if n.owns(n.world.Name(q.Resource)) || n.owns(n.world.Name(q.Subject)) {
		return itsOwn
	}
	seen := map[workload.Object]bool{}
	for queue, d := []workload.Object{q.Resource}, named; len(queue) > 0; queue, d = queue[1:], reached {
		for next := range n.leadsTo(queue[0], q.Subject) {
			if n.owns(n.world.Name(next)) {
				return d
			}
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return unrelated
}

// leadsTo yields the folders, groups and organizations that an object names.
func (n owner) leadsTo(o, user workload.Object) iter.Seq[workload.Object] {
	return func(yield func(workload.Object) bool) {
		for _, relation := range []string{"parent", "org", "editor", "viewer", "banned", "member"} {
			only := &user // That spares the listing of all other users.
			if relation == "parent" || relation == "org" {
				only = nil
			}
			for t := range n.world.Base(o, relation, only) {
				if n.world.Type(t.Subject) != "user" && !yield(t.Subject) {
					return
				}
			}
		}
	}
}
