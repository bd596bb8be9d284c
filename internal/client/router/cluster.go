package router

import (
	"cmp"
	"errors"
	"fmt"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/platform/pause"
)

var (
	// errOtherCluster is wrapped by every refusal of a node's history.
	errOtherCluster = fault.Unavailable("it is not of the cluster that this client uses")
	errOldAnswers   = refuseCluster("that cluster still answers, so this may be a copy of it")
	// errTooOld is for a node that would ignore assumed relationships and a schema's condition.
	errTooOld    = refuseCluster("it runs version 6 or earlier, which is too old for this client or proxy; upgrade the cluster first")
	errUndecided = refuseCluster("it may be that cluster after a restart, which the client has yet to make sure of")
)

func refuseCluster(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errOtherCluster, fmt.Sprintf(format, args...))
}

// wrongCluster reports whether admit has refused a link.
func wrongCluster(err error) bool { return errors.Is(err, errOtherCluster) }

// admit keeps all of a group's links in one history. When the group moves to another, it closes all that it had with
// the old. The caller holds g.mu.
func (g *Group) admit(l *link) error {
	d := &g.directory
	if err := g.checkFirst(l); err != nil {
		// The group's own cluster has been restored into, unless this node only trails a promotion.
		if d.history == l.history && l.headRevision() >= d.identifiedAt {
			for old := range g.links {
				old.sever(errMoved)
			}
		}
		return err
	}
	if d.history != l.history {
		if err := g.leaveFor(l); err != nil {
			return err
		}
		onTrust := !l.tellsOfPromotion || (d.takenOnTrust && l.awaitsPromotion)
		for old := range g.links {
			old.sever(errMoved)
		}
		for addr := range g.admitted {
			g.admitted[addr] = ""
		}
		*d = newDirectory()
		d.takenOnTrust = onTrust
	}
	d.cluster, d.history, d.secret = l.cluster, l.history, cmp.Or(l.secret, d.secret)
	// A node that trails the log may not have heard of a promotion.
	if d.identity.ID == "" || l.headRevision() >= d.identifiedAt {
		d.identity, d.idSince, d.identifiedAt = l.identity, l.idSince, l.headRevision()
	}
	d.hasher, d.routingRefusal = cmp.Or(d.hasher, l.hasher), cmp.Or(l.routingRefusal, d.routingRefusal)
	g.links[l], l.newest = struct{}{}, d.newest
	if !g.hasAdmitted(l.node.addr) {
		g.admitted[l.node.addr] = ""
	}
	return l.newest.note(l.head)
}

func (g *Group) hasAdmitted(addr string) bool {
	_, admitted := g.admitted[addr]
	return admitted
}

// leaveFor ends the group's use of its history if a link's may take its place, as package succession describes.
func (g *Group) leaveFor(l *link) error {
	d := &g.directory
	if d.history == "" {
		return nil
	}
	isPromoted := l.identity.Succeeds(d.identity.ID, l.relation)
	switch {
	case !l.node.endpoint && !g.hasAdmitted(l.node.addr): // A node's old address may have been given to anyone.
		return errOtherCluster
	case l.asked.History != d.history || l.asked.IDSince != d.idSince:
		return errUndecided
	case isPromoted:
	case l.relation != succession.Continues:
		return g.errUnpromoted(l)
	case g.hearsOwn():
		return errOldAnswers
	case l.hasUntriedRival():
		return errUndecided
	}
	if !d.newest.leaveIf(func(newest string) bool { return isPromoted || newest == l.asked.Token }) {
		return errUndecided
	}
	return nil
}

func (g *Group) errUnpromoted(l *link) error {
	own := g.directory.identity
	what := fmt.Sprintf("it is cluster %s, which has not been promoted in place of %s", l.identity.ID, own.ID)
	switch {
	case l.identity.ID == own.ID:
		what = "it lacks writes that this client has seen, so it runs on a copy of the disks"
	case own.Succeeds(l.identity.ID, succession.Restores):
		what = fmt.Sprintf("it is cluster %s, which %s has replaced", l.identity.ID, own.ID)
	}
	return refuseCluster("%s. If clients are to move there, run `pemba promote --endpoint %s --replaces %s`", what, l.node.addr, own.ID)
}

// checkFirst judges the first history that a group meets. It judges that again if it comes to
// await a promotion, as an empty cluster does when a backup is restored into it.
func (g *Group) checkFirst(l *link) error {
	d, pin, met := &g.directory, succession.ID(g.config.Cluster), l.identity
	switch isFirst := d.history == ""; {
	case isFirst && pin != "" && !met.Satisfies(pin):
		return refuseCluster("it is cluster %s, and this client is pinned to %s. If clients are to move there, "+
			"run `pemba promote --endpoint %s --replaces %s`", met.ID, pin, l.node.addr, pin)
	case l.awaitsPromotion && met.ID != pin && (isFirst || (d.history == l.history && !d.takenOnTrust)):
		return refuseCluster("it is cluster %s, which has been restored, moved or rolled back, and has not been promoted. If clients are "+
			"to use it, run `pemba promote --endpoint %s`. For a drill, pin this client or proxy to that ID instead", met.ID, l.node.addr)
	}
	return nil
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

// hasUntriedRival reports whether another address may only be slower to greet for the group's own history.
func (l *link) hasUntriedRival() bool {
	for _, other := range l.node.router.nodes {
		if other.addr != l.node.addr && (other.endpoint || !l.node.endpoint) && other.lastFailure == nil {
			return true
		}
	}
	return false
}

func (g *Group) forget(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.links, l)
}
