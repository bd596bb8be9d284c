package router

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
)

// A node is late to hear of the second epoch. Later the disks are put back from the first.
func TestARollbackIsNotTakenForAStrayBecauseANodeOnceLagged(t *testing.T) {
	knownbug.Expect(t, "rollback-taken-for-stray", "taken for a stray", func(t *testing.T) {
		g := must.Get(NewGroup(Config{Endpoints: []string{"balancer:1"}, Plaintext: true}))
		n := &node{router: &Router{group: g, ctx: t.Context()}, addr: "balancer:1", endpoint: true}
		own, rollback := newLink(n), newLink(n)
		own.history, own.earlier, own.liveAfter = "c-2", []string{"c-1"}, time.Now().Add(time.Hour)
		rollback.history, rollback.earlier = "c-3", own.earlier
		must.Do(g.admit(own))
		own.noteOther("c-1")
		must.Do(g.admit(own))
		if g.meetsStray(rollback) {
			t.Error("the cluster is taken for a stray")
		}
	})
}
