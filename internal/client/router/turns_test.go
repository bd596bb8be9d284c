package router

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// newBareCells returns a router with a routing key, and its links to two cells of two nodes, whose slots are laid out differently.
func newBareCells(t *testing.T) (*Router, []*link) {
	links := newBareLinks(t, 4)
	r := links[0].node.router
	r.group.hints = newHints()
	r.comparedAt.Store(new(time.Now().Add(time.Hour)))
	routes := r.routes.Load()
	routes.sharded, routes.hasher = true, new(ident.Cluster)
	for i := range 2 {
		c := &cell{nodes: routes.usual[2*i : 2*i+2]}
		for slot := range c.places {
			c.places[slot] = uint16(slot >> i % 2)
		}
		routes.cells = append(routes.cells, c)
	}
	return r, links
}

// exchange starts a batch of checks, and has the nodes answer them: at once, or after an empty acknowledgement.
// It returns how many each cell was sent.
func exchange(t *testing.T, r *Router, links []*link, checks int, prompt bool) (ofCell [2]int) {
	var b Batch
	for i := range checks {
		key := tuple.MustParse(fmt.Sprintf("doc:%d#view@user:%[1]d", time.Now().UnixMicro()+int64(i))).Key
		r.Start(&Check{Query: checkstream.Query{Key: key}, Expires: time.Now().Add(CheckTimeout), Receiver: nobody{}}, &b)
	}
	b.Flush()
	time.Sleep(time.Millisecond)
	for i, l := range links {
		batches, _ := l.takeUnsent(nil)
		queries, _ := checkstream.ReadQueries(nil, string(batches[0].encoded))
		ofCell[i/2] += len(queries)
		messages := []checkstream.NodeMessage{{Read: l.queue.read + 1}}
		for _, q := range queries {
			messages[0].Replies = checkstream.AppendReply(messages[0].Replies, &checkstream.Reply{ID: q.ID, Outcome: checkstream.Denied})
		}
		if !prompt {
			messages = slices.Insert(messages, 0, checkstream.NodeMessage{Read: messages[0].Read})
		}
		for _, message := range messages {
			if err := l.take(message); err != nil {
				t.Fatal(err)
			}
		}
	}
	return ofCell
}

func TestABatchGoesToOneCellOnlyWhileItsNodesNeedNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 2 * turnChecks
		r, links := newBareCells(t)
		settle := func(prompt bool) (ofCell [2]int) {
			for range 3 * turnsWindow / usual {
				ofCell = exchange(t, r, links, usual, prompt)
			}
			return ofCell
		}
		if got := settle(false); min(got[0], got[1]) == 0 {
			t.Errorf("while checks wait, the cells got %v", got)
		}
		if got := settle(true); min(got[0], got[1]) > 0 {
			t.Errorf("while none does, the cells got %v", got)
		}
		if got := exchange(t, r, links, 4*usual, true); got[0] != got[1] {
			t.Errorf("of a large batch, the cells got %v", got)
		}
		if got := settle(false); min(got[0], got[1]) == 0 {
			t.Errorf("once checks wait again, the cells got %v", got)
		}
	})
}

func TestCellsGetEqualSharesOfUnevenBatches(t *testing.T) {
	var b Batch
	var ofCell [2]int
	for i := range 10_000 {
		for range 1 + i%2*20 {
			k := new(target)
			b.deal(k, new(routes))
			ofCell[k.pick()%2]++
		}
		b.Flush()
	}
	if min(ofCell[0], ofCell[1]) < max(ofCell[0], ofCell[1])*3/4 {
		t.Errorf("the cells got %v", ofCell)
	}
}

func TestTurnsThatMakeChecksWaitAreTriedLessAndLess(t *testing.T) {
	var turns turns
	now, trials := time.Unix(1, 0), 0
	for range 10 * 3600 {
		now = now.Add(100 * time.Millisecond)
		if turns.taken.Load() {
			turns.note(turnsWindow, turnsWindow/10, now)
			trials++
		} else {
			turns.note(turnsWindow, 0, now)
		}
	}
	if trials < 6 || trials > 20 {
		t.Errorf("there were %d trials in an hour", trials)
	}
}
