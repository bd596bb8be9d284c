package router

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// maxOverlap is how long a successor may seem to have run beside the group's cluster. The two may have different clocks.
const maxOverlap = time.Minute

var (
	errOtherCluster = fault.Unavailable("it belongs to another cluster than the one that this client is using")
	errAbandoned    = fault.Unavailable("it belongs to a cluster that the one in use was restored from; stop it, or restart this client to go back to it")
	errUnrelated    = fault.Unavailable("it belongs to another cluster, which is no restore of the one in use; to move to it, restart this client or proxy")
	errOldAnswers   = fault.Unavailable("it belongs to another cluster, and the one in use still answers; to move, stop the one in use")
	errShared       = fault.Unavailable("it leads to another cluster than the one in use, but not always; leave only one cluster's running nodes behind it")
	errStray        = fault.Unavailable("it belongs to another cluster, which has shared an endpoint with the one in use; to move to it, restart this client or proxy")
	errBeside       = fault.Unavailable("it belongs to another cluster, which has run beside the one in use; if it is a stray, stop it, and to move to it, restart its nodes or this client or proxy")
	// errNoCensus asks for a census of the link's endpoint.
	errNoCensus = errors.New("the endpoint may lead to several clusters")
)

// wrongCluster reports whether admit has refused a link.
func wrongCluster(err error) bool {
	return slices.ContainsFunc([]error{errOtherCluster, errAbandoned, errUnrelated, errOldAnswers, errShared, errStray, errBeside}, func(refusal error) bool { return errors.Is(err, refusal) })
}

// heir may be a restore or a copy of the group's cluster, or that cluster after a cold start, which the group has met and not followed.
type heir struct {
	// met is when it was first reached at each endpoint.
	met map[string]time.Time
	// stray is set once one of those has led to the group's own cluster again.
	stray bool
}

// admit keeps all of a group's links in one history. The caller holds g.mu.
//
// When the group moves to another, it closes all that it had with the old.
func (g *Group) admit(l *link) error {
	d := &g.directory
	if d.history != "" && d.history != l.history {
		if err := g.judgeMove(l); err != nil {
			return err
		}
		for old := range g.links {
			old.sever(errOtherCluster)
		}
		for addr := range g.admitted {
			g.admitted[addr] = ""
		}
		delete(g.heirs, g.heirName(l.history))
		*d = newDirectory()
	}
	for _, h := range g.heirs {
		if met, there := h.met[l.node.addr]; there && l.liveAfter.After(met) {
			h.stray = true
		}
	}
	d.cluster, d.history, d.secret = l.cluster, l.history, cmp.Or(l.secret, d.secret)
	if len(l.ancestors) > 0 {
		d.ancestors = l.ancestors
	}
	if len(l.earlier) > 0 {
		d.earlier = l.earlier
	}
	d.ranUntil = max(d.ranUntil, l.logTime)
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

// judgeMove returns nil if a link's history has taken the place of the group's, as after a restore or a cold start.
//
// A cluster that the group's own was restored from lacks every revocation since, and an unrelated one may be a stray machine.
// A restore that has strayed from a drill greets just as a successor does. So the old cluster must also be gone, both from
// the group's links and from the endpoint, and must never have come back there after the other. In an outage all that
// holds of a stray too, so the other's node must also have begun to serve only as the old cluster ended.
func (g *Group) judgeMove(l *link) error {
	d := &g.directory
	succeeds := l.cluster == d.cluster || slices.Contains(l.ancestors, token.ShortName(d.cluster))
	switch {
	case !succeeds && slices.Contains(d.ancestors, token.ShortName(l.cluster)):
		return errAbandoned
	case !succeeds:
		return errUnrelated
	case g.meetsStray(l):
		return errStray
	case g.hearsOwn():
		return errOldAnswers
	case !g.mayFollow(l):
		return errOtherCluster
	case g.ranBeside(l):
		return errBeside
	case l.node.endpoint && l.census == nil:
		return errNoCensus
	case slices.ContainsFunc(l.census, func(s sighting) bool { return g.contests(s, l) }):
		return errShared
	}
	return nil
}

// heirName is the same for a restore after a cold start of its own. A copy has only its epoch to be known by.
func (g *Group) heirName(history string) string {
	if cluster := checkstream.ClusterIn(history); cluster != checkstream.ClusterIn(g.directory.history) {
		return cluster
	}
	return history
}

func (g *Group) meet(n *node, history string, when time.Time) *heir {
	name := g.heirName(history)
	h := cmp.Or(g.heirs[name], &heir{met: map[string]time.Time{}})
	if _, before := h.met[n.addr]; n.endpoint && !before {
		g.heirs[name], h.met[n.addr] = h, when
	}
	return h
}

// meetsStray notes a link's history, and reports whether it is a stray, or was one before it restarted.
// What it was before it parted from the group's own history says nothing of it.
func (g *Group) meetsStray(l *link) bool {
	d, h := &g.directory, g.meet(l.node, l.history, l.greeted)
	for _, history := range l.earlier {
		if was := g.heirs[history]; was != nil && was.stray {
			h.stray = true
		}
		if history == d.history || slices.Contains(d.earlier, history) {
			break
		}
	}
	return h.stray
}

// ranBeside reports whether the group's cluster has greeted well after a link's node began to serve another history.
func (g *Group) ranBeside(l *link) bool {
	return l.since != 0 && min(g.directory.ranUntil, l.logTime).UTC().Sub(l.since.UTC()) > maxOverlap
}

// hearsOwn reports whether any node of the group's history still answers.
func (g *Group) hearsOwn() (hears bool) {
	for l := range g.links {
		if l.heard() {
			hears = true
			pause.Wake(l.queued) // If its own history has moved on, a ping makes the node say so.
		}
	}
	return hears
}

// contests reports whether a sighting shows that a link's history lacks its endpoint to itself. A restore needs all of it.
// After what may be a cold start, only another claimant to the cluster's name counts, since some nodes may be down or behind.
func (g *Group) contests(s sighting, l *link) bool {
	if s.history == l.history || (s.answered && s.history == "") {
		return false
	}
	h, namesake := g.heirs[s.history], checkstream.ClusterIn(s.history) == checkstream.ClusterIn(l.history)
	if !namesake {
		return l.cluster != g.directory.cluster
	}
	return s.serving && (h == nil || !h.stray)
}

// mayFollow lets only an endpoint lead to another cluster: a node's old address may have been given to anyone.
func (g *Group) mayFollow(l *link) bool {
	n, sameCluster := l.node, l.cluster == g.directory.cluster
	isRival := func(other *node) bool { return other.addr != n.addr && (other.endpoint || !n.endpoint) }
	// An endpoint that the cluster gave as its node's is as good as one that has answered for it.
	may := (g.hasAdmitted(n.addr) && (n.endpoint || sameCluster)) || (n.endpoint && sameCluster && g.directory.names(n.addr))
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
