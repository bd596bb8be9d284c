package voter

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
)

func TestAKeyOutlastsTrimsRestartsAndRefills(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(30 * time.Second) // So that there is log to cut before the key.
		leader, _ := g.split()
		keyed := func(h *host, id string) (change.Receipt, error) {
			p := touch(h, id)
			p.Key, p.Result = change.IdempotencyKey{1}, uint32(len(id))
			return h.Propose(g.within(10*time.Second), p)
		}
		first, err := keyed(leader, "first")
		g.must(err)
		sent := time.Now()
		time.Sleep(3 * time.Minute)
		g.must(leader.Trim(g.within(time.Second), leader.Checkpoint().Revision, 0))
		time.Sleep(30 * time.Second)

		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		for _, h := range g.hosts { // In the end no voter has the disk that took the key.
			g.kill(h)
			h.disk = vfs.NewCrashableMem()
			g.start(h)
			g.awaitServing(h)
			time.Sleep(2 * time.Second)
			_, err := h.await(g.Context(), func(c *core, w waiter) {
				if start, _ := c.log.FirstIndex(); start <= 2 {
					g.Errorf("%s was not refilled from a snapshot", h.member.Name)
				}
				w.answer(0, nil)
			})
			g.must(err)
		}
		time.Sleep(time.Until(sent.Add(change.KeyWindow)))
		for _, h := range g.hosts {
			if again, err := keyed(h, "re-"+h.member.Name); err != nil || again != first {
				g.Fatalf("the repeat at %s gave %+v (%v), want %+v", h.member.Name, again, err, first)
			}
		}

		time.Sleep(3 * time.Minute)
		leader, _ = g.split()
		if again, err := keyed(leader, "new"); err != nil || again.Revision <= first.Revision {
			g.Fatalf("long after the window, the key gave %+v (%v)", again, err)
		}
	})
}
