package router

import (
	"cmp"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

var errOtherCluster = fault.Unavailable("it belongs to another cluster than the one that this client is using")

// admit keeps all of a client's links in one history. The caller holds r.mu.
//
// The client moves to another when an address that it has used answers for that one, as after a restore or a cold
// start, and nothing with as good a claim still answers for the old. Then it closes all that it had with the old.
func (r *Router) admit(l *link) error {
	d := &r.directory
	if d.history != "" && d.history != l.history {
		if !r.mayFollow(l) {
			return errOtherCluster
		}
		for old := range r.links {
			old.sever(errOtherCluster)
		}
		for _, n := range r.nodes {
			n.region = ""
		}
		*d = newDirectory()
	}
	learnsOwners := d.hasher == nil && l.hasher != nil
	if d.history != l.history || learnsOwners {
		go r.group.tellSiblings(r, l.greeting)
	}
	d.cluster, d.history, d.secret = l.cluster, l.history, cmp.Or(l.secret, d.secret)
	d.hasher, d.routingRefusal = cmp.Or(l.hasher, d.hasher), cmp.Or(l.routingRefusal, d.routingRefusal)
	r.links[l], l.node.admitted = struct{}{}, true
	return nil
}

// mayFollow lets only an endpoint lead to another cluster: a node's old address may have been given to anyone.
func (r *Router) mayFollow(l *link) bool {
	n := l.node
	may := n.admitted && (n.endpoint || l.cluster == r.directory.cluster)
	for other := range r.links {
		if other.node != n && other.ctx.Err() == nil && (other.node.endpoint || !n.endpoint) {
			may = false
			pause.Wake(other.queued) // If its own history has moved on, a ping makes the node say so.
		}
	}
	return may
}

func (r *Router) forget(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.links, l)
}
