package router

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/pause"
)

var (
	errOtherCluster = fault.Unavailable("it belongs to another cluster than the one that this client is using")
	errAbandoned    = fault.Unavailable("it belongs to a cluster that the one in use was restored from; stop it, or restart this client to go back to it")
	errUnrelated    = fault.Unavailable("it belongs to another cluster, which is no restore of the one in use; to move to it, restart this client or proxy")
)

// admit keeps all of a group's links in one history. The caller holds g.mu.
//
// The group moves to another when an address that it has used answers for that one, as after a restore or a cold
// start, and nothing with as good a claim still answers for the old. Then it closes all that it had with the old.
// It never moves to a cluster that its own was restored from, which lacks every revocation since. Nor does it to an
// unrelated one, since a stray machine behind a balancer looks like a deliberate switch.
func (g *Group) admit(l *link) error {
	d := &g.directory
	if d.history != "" && d.history != l.history {
		succeeds := l.cluster == d.cluster || slices.Contains(l.ancestors, token.ShortName(d.cluster))
		switch {
		case !succeeds && slices.Contains(d.ancestors, token.ShortName(l.cluster)):
			return errAbandoned
		case !succeeds:
			return errUnrelated
		case !g.mayFollow(l):
			return errOtherCluster
		}
		g.left[d.history] = true
		for old := range g.links {
			old.sever(errOtherCluster)
		}
		for addr := range g.admitted {
			g.admitted[addr] = ""
		}
		*d = newDirectory()
	}
	d.cluster, d.history, d.secret = l.cluster, l.history, cmp.Or(l.secret, d.secret)
	if len(l.ancestors) > 0 {
		d.ancestors = l.ancestors
	}
	d.hasher, d.routingRefusal = cmp.Or(d.hasher, l.hasher), cmp.Or(l.routingRefusal, d.routingRefusal)
	g.links[l] = struct{}{}
	if !g.hasAdmitted(l.node.addr) {
		g.admitted[l.node.addr] = ""
	}
	return nil
}

func (g *Group) hasAdmitted(addr string) bool {
	_, admitted := g.admitted[addr]
	return admitted
}

// mayFollow lets only an endpoint lead to another cluster: a node's old address may have been given to anyone.
func (g *Group) mayFollow(l *link) bool {
	n, sameCluster := l.node, l.cluster == g.directory.cluster
	isRival := func(other *node) bool { return other.addr != n.addr && (other.endpoint || !n.endpoint) }
	// An endpoint that the cluster gave as its node's is as good as one that has answered for it.
	may := (g.hasAdmitted(n.addr) && (n.endpoint || sameCluster)) || (n.endpoint && sameCluster && g.directory.names(n.addr))
	// A balancer may still have a machine of what the group has left. So against that, a link to the same address counts too.
	for other := range g.links {
		if (g.left[l.history] || isRival(other.node)) && other.ctx.Err() == nil {
			may = false
			pause.Wake(other.queued) // If its own history has moved on, a ping makes the node say so.
		}
	}
	// A rival with no link may only be slower to greet. One that refuses the key has not said which cluster it is.
	for _, other := range n.router.nodes {
		if isRival(other) && (other.lastFailure == nil || (keyRefused(other.lastFailure) && !sameCluster && g.hasAdmitted(other.addr))) {
			may = false
		}
	}
	return may
}

func (g *Group) forget(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.links, l)
}
