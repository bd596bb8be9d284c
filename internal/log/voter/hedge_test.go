package voter

import (
	"errors"
	"testing"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
)

func TestAFullLogDoesNotRefuseAWriteOfWhichACopyMayFollow(t *testing.T) {
	for name, c := range map[string]struct {
		copyIt  func(*core)
		refused bool
	}{
		"sent once": {func(*core) {}, true},
		"hedged":    {func(c *core) { c.ticks += hedgeTicks; c.requests.hedge() }, false},
		"resent":    {func(c *core) { c.requests.resend(func(*pending) bool { return true }); c.requests.sendLane(Small) }, false},
	} {
		follower, caller := newCore(new(Voter), Member{Name: "follower"}), &Caller{ctx: t.Context()}
		follower.leader, follower.peers[1] = 1, &peer{id: 1, bulk: new(link), heavy: new(link)}
		p := &pending{request: request{isWrite: true}, id: change.RequestID{1}, caller: caller}
		p.named.Key[0] = 1
		follower.requests.pending[p.id], follower.requests.outboxes[Small].unsent = p, []*pending{p}
		follower.requests.sendLane(Small)
		c.copyIt(follower)
		follower.requests.settleBatch(&sequence.Batch{Verdicts: []sequence.Verdict{{ID: p.id, Refusal: change.ErrKeysFull}}})
		err := caller.settled[0].Err
		if _, refused := errors.AsType[change.Refusal](change.Restore(err)); err == nil || refused != c.refused {
			t.Errorf("%s: the outcome is %v", name, err)
		}
	}
}
