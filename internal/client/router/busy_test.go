package router

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestASmallClientRefusesChecksOnlyWhileItsNodeSaysThatItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Router{group: &Group{}, ctx: t.Context()}
		r.routes.Store(&routes{})
		l := newLink(&node{router: r})
		l.level2 = true
		defer l.sever(nil)
		for i, step := range []struct {
			wait time.Duration
			want progress
			// busy is what the node says when it has read the message.
			busy bool
		}{
			{2 * maxQueueTime, behind, true},
			{maxQueueTime / 2, behind, false},
			{2 * maxQueueTime, overloaded, false},
			{episodeGap, overloaded, false},
			{2 * maxQueueTime, behind, false},
		} {
			l.takeUnsent(nil)
			time.Sleep(step.wait)
			if got := l.progress(); got != step.want {
				t.Errorf("step %d: the progress is %d, and should be %d", i, got, step.want)
			}
			if err := l.take(checkstream.NodeMessage{Read: uint16(i + 1), Busy: step.busy}); err != nil || l.progress() != keepingUp {
				t.Errorf("step %d: once all is read, the progress is %d: %v", i, l.progress(), err)
			}
		}
	})
}

func TestOnlyANodeThatKeepsUpStandsInForAnOverloadedOwner(t *testing.T) {
	r := &Router{ctx: t.Context()}
	owner, other := newLink(&node{router: r}), newLink(&node{router: r})
	owner.node.link.Store(owner)
	other.node.link.Store(other)
	owner.lastProgress.Store(int32(overloaded))
	owner.held.Store(leastBacklog)
	routes := routes{usual: []*node{owner.node, other.node}, cells: []*cell{{nodes: []*node{owner.node}}}}
	for p, want := range map[progress]*link{keepingUp: other, behind: owner} {
		other.lastProgress.Store(int32(p))
		if routes.choose(&target{located: true}) != want {
			t.Errorf("when the other node's progress is %d, the wrong one is chosen", p)
		}
	}
}
