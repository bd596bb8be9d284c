package router

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// noteAnswers times the checks that a node has answered, and compares the nodes if that is due.
func (n *node) noteAnswers(answers []answer, now time.Time) {
	example, timely := n.timeAnswers(answers, now)
	if example == nil {
		return
	}
	r := n.router
	last := r.comparedAt.Load()
	if now.Sub(*last) >= speedPeriod && r.comparedAt.CompareAndSwap(last, new(now)) {
		for _, slow := range r.findSlowNodes() {
			if timely {
				slow.audition(&example.Query, now)
			}
		}
	}
}

// timeAnswers counts the waits for some answers. It returns the last check that it counted, if the answer has it, and whether
// its wait was within the node's limit. A fully consistent check is left out, since it takes as long as the log does.
func (n *node) timeAnswers(answers []answer, now time.Time) (last *Check, timely bool) {
	n.speedMu.Lock()
	defer n.speedMu.Unlock()
	arrived := now.Sub(n.router.group.started)
	for i := range answers {
		if a := &answers[i]; a.succeeded() && !a.fullyConsistent {
			last, timely = a.check, n.speed.period.add(arrived-a.sent, n.speed.limit)
		}
	}
	return last, timely
}

// noteWait counts a wait for the node that no answer has ended.
func (n *node) noteWait(took time.Duration) {
	n.speedMu.Lock()
	defer n.speedMu.Unlock()
	n.speed.period.add(took, n.speed.limit)
}

// findSlowNodes ends a period for the nodes at home. Those elsewhere are slower only because they are far.
func (r *Router) findSlowNodes() (slow []*node) {
	r.group.mu.Lock() // So that only one goroutine holds several nodes' locks.
	defer r.group.mu.Unlock()
	routes := r.routes.Load()
	nodes := slices.Concat(routes.usual, routes.spares)
	speeds := make([]*speed, len(nodes))
	for i, n := range nodes {
		n.speedMu.Lock()
		speeds[i] = &n.speed
	}
	compareSpeeds(speeds)
	for _, n := range nodes {
		n.slow.Store(n.speed.Slow)
		if n.speed.Slow {
			slow = append(slow, n)
		}
		n.speedMu.Unlock()
	}
	return slow
}

// audition sends a slow node the copy of a check that has been answered, so that it can prove itself at no caller's expense.
func (n *node) audition(answered *checkstream.Query, now time.Time) {
	query := *answered.Clone()
	query.WantsSlot = false
	if l := n.up(); l != nil {
		l.enqueue(&Check{Query: query, Expires: now.Add(CheckTimeout), Receiver: nobody{}, extra: true}, nil)
	}
}

type nobody struct{}

func (nobody) Checked(*checkstream.Reply, error) {}
