package router

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/token"
)

const (
	// maxDetours is how many checks one message from a node can turn away from it. Its next answer may show that it has caught up.
	maxDetours = 256
	// The nodes that can help one which lags take turns of helperTurn, by the wall clock. So all clients choose
	// the same, and the region needs one packet a tick to fetch those checks' lists, and not one from each node.
	helperTurn = 20 * time.Millisecond
)

// position is how far in the log a link's node is. Like a slot, it is only a hint: the node that gets a check judges its token.
type position struct {
	// revision is that of the node's last answer.
	revision atomic.Uint64
	// lag is nil unless the node lacked a revision that another had shown before this one's previous answer.
	lag atomic.Pointer[lag]
	// The rest belongs to whoever takes the replies. expected is the highest revision that the usual nodes had shown by
	// the node's last answer, and read is how many messages it had read.
	expected uint64
	read     uint16
}

// lag sends the checks whose tokens a node lacks to one that has them. The node would otherwise hand each to a peer,
// which costs as much as dozens of checks.
type lag struct {
	// helper takes them all until the node's next answer, so that they share one round for their lists.
	helper  *node
	detours atomic.Int32
}

// notePosition takes a message's count of those read, and the token of its last answer.
// Only a message that advances the count is believed, since any other may end with an answer that a peer gave.
func (l *link) notePosition(r *routes, read uint16, at string) {
	p, revision := &l.position, uint64(token.RevisionOf(at))
	advanced := read != p.read
	p.read = read
	if revision == 0 || !advanced {
		return
	}
	p.revision.Store(revision)
	lags := revision < p.expected
	var furthest *node
	furthest, p.expected = r.furthest()
	switch {
	case lags && revision < p.expected:
		p.lag.Store(&lag{helper: cmp.Or(r.helperOf(l, time.Now()), furthest)})
	case p.lag.Load() != nil:
		p.lag.Store(nil)
	}
}

func (p *position) mayHave(revision uint64) bool {
	return p.lag.Load() == nil || revision <= p.revision.Load()
}

// furthest returns a usual node that has shown the highest revision.
func (r *routes) furthest() (best *node, revision uint64) {
	for _, n := range r.usual {
		if l := n.up(); l != nil && l.position.revision.Load() > revision {
			best, revision = n, l.position.revision.Load()
		}
	}
	return best, revision
}

// helperOf returns the node whose turn it is to help one that lags, or the next if that lags too or is behind. There may be none.
func (r *routes) helperOf(lagging *link, now time.Time) *node {
	after, others := slices.Index(r.usual, lagging.node)+1, len(r.usual)-1
	for i := range others {
		turn := (uint64(now.UnixNano())/uint64(helperTurn) + uint64(i)) % uint64(others)
		l := r.usual[(after+int(turn))%len(r.usual)].up()
		if l != nil && l.progress() == keepingUp && l.position.lag.Load() == nil && l.position.revision.Load() > lagging.position.revision.Load() {
			return l.node
		}
	}
	return nil
}

// around returns the link that was chosen for a check, unless its node lags behind the token and another can take it.
func (r *routes) around(chosen *link, t *target, at string) *link {
	lag := chosen.position.lag.Load()
	if lag == nil || at == "" {
		return chosen
	}
	revision := uint64(token.RevisionOf(token.Newest(at)))
	if revision <= chosen.position.revision.Load() || lag.detours.Add(1) > maxDetours {
		return chosen
	}
	ready := func(n *node) *link {
		if l := t.linkTo(n); l != nil && l.progress() != overloaded && l.position.mayHave(revision) {
			return l
		}
		return nil
	}
	for i := 0; t.located && i < len(r.cells); i++ {
		if l := ready(r.cells[(t.pick()+i)%len(r.cells)].owner(t.slot)); l != nil {
			return l
		}
	}
	if l := ready(lag.helper); l != nil {
		return l
	}
	return chosen
}
