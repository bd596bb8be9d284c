package driver

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
)

const enemiesPerSecond = 5

// enemies runs the new-enemy sequences. Each ends with a check through every node at once, so that
// any lagging one is among them.
func (w *writer) enemies(ctx context.Context) {
	random := w.random(enemyStream)
	perSecond := enemiesPerSecond / float64(w.Generators)
	var running sync.WaitGroup
	defer running.Wait()
	for due, draw := gap(random, perSecond), random.Uint64(); due < w.length && w.sleepUntil(ctx, due); due += gap(random, perSecond) {
		draw++
		edits, node := w.traffic.Enemy(draw), w.pick(random)
		running.Go(func() {
			var last ack
			for _, edit := range edits {
				a := w.prepare(edit)
				a.node, a.due = node, w.now()
				var acknowledged bool
				if last, acknowledged = w.write(ctx, a); !acknowledged {
					return
				}
			}
			c := call{due: w.now(), class: history.Enemy, token: last}
			for _, n := range w.serving(w.enemyNodes()) {
				running.Go(func() { w.checkThrough(ctx, n, c) })
			}
		})
	}
}

// checkThrough sends a check to one node: on a line among the other single checks, if there is one.
func (r *run) checkThrough(ctx context.Context, n *target.Node, c call) {
	e := r.endpoint(n)
	c.from = e.region
	if s := r.senderTo[n]; s != nil {
		select {
		case s.errands <- errand{c, e}:
		case <-ctx.Done():
		}
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	e.check(ctx, n.Conn(), &c)
}

// enemyNodes is every node when one generator is near them all. Of several, each takes its own regions.
// A proxy stands for its region's nodes, and chooses among them as it does for any check.
func (r *run) enemyNodes() []*target.Node {
	if r.Proxied {
		return r.Proxies
	}
	if r.Generators == 1 {
		return r.target.Nodes
	}
	return r.checked
}
