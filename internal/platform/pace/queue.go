package pace

import (
	"container/heap"
	"slices"
	"time"
)

// Among one owner's jobs, one that has worked for some time goes behind those that ask up to seniorityFactor times
// as much later, but never by more than mostSeniority. So a short call passes long ones, and none starves.
const (
	seniorityFactor = 64
	mostSeniority   = time.Second
)

const (
	// A job that enters goes behind all of its owner's that have begun, until it has waited for mostSeniority.
	entryDelay = 2 * mostSeniority
	// None may enter while a crowd waits to, and the first has for crowdDelay. That spares a client that merely keeps many calls open.
	crowd, crowdDelay = 64, 50 * time.Millisecond
)

// queue holds the slices that wait. The next is of the owner that has used least, which is start-time fair queueing.
type queue struct {
	accounts map[Owner]*account
	// active lists the accounts that have waiters.
	active []*account
	// used is that of the account that was last admitted. An account that was idle goes on from there, and has saved nothing up.
	used time.Duration
}

type account struct {
	owner   Owner
	used    time.Duration
	waiters waiters
	// entrants lists those of the waiters that have not begun, oldest first.
	entrants []*waiter
}

type waiter struct {
	account *account
	due     time.Duration
	// index is its place in the account's heap, or -1 once it has left.
	index    int
	admitted chan struct{}
}

func (q *queue) empty() bool { return len(q.active) == 0 }

// resume adds a job whose last slice took so long. Each slice is charged as it begins, so only an excess is left to charge.
func (q *queue) resume(j *job, worked, now time.Duration) *waiter {
	a, excess := q.activate(j.owner), max(worked-slice, 0)
	q.charge(a, excess)
	seniority := min(seniorityFactor*time.Duration(j.worked.Load()), mostSeniority)
	missed := excess * time.Duration(len(a.waiters)) // It sits out the turns that it has had in advance.
	return a.push(now + seniority + missed)
}

// enter adds a job that has not begun, or returns nil.
func (q *queue) enter(j *job, now time.Duration) *waiter {
	a := q.activate(j.owner)
	if len(a.entrants) >= crowd && now+entryDelay-a.entrants[0].due > crowdDelay {
		return nil
	}
	w := a.push(now + entryDelay)
	a.entrants = append(a.entrants, w)
	return w
}

func (q *queue) activate(owner Owner) *account {
	if q.accounts == nil {
		q.accounts = map[Owner]*account{}
	}
	a := q.accounts[owner]
	if a == nil {
		a = &account{owner: owner}
		q.accounts[owner] = a
	}
	if len(a.waiters) == 0 {
		q.active, a.used = append(q.active, a), max(a.used, q.used)
	}
	return a
}

func (a *account) push(due time.Duration) *waiter {
	w := &waiter{account: a, due: due, admitted: make(chan struct{})}
	heap.Push(&a.waiters, w)
	return w
}

// charge gives upkeep as much time as all keys together.
func (q *queue) charge(a *account, worked time.Duration) {
	if a.owner == Upkeep {
		worked /= time.Duration(max(len(q.active)-1, 1))
	}
	a.used += worked
}

// admit begins the next slice, if one waits.
func (q *queue) admit() {
	if q.empty() {
		return
	}
	a := slices.MinFunc(q.active, func(a, b *account) int { return int(a.used - b.used) })
	q.used = a.used
	q.charge(a, slice)
	w := a.waiters[0]
	q.remove(w)
	close(w.admitted)
}

func (q *queue) remove(w *waiter) {
	if w.index < 0 {
		return
	}
	a := w.account
	heap.Remove(&a.waiters, w.index)
	if i := slices.Index(a.entrants, w); i >= 0 {
		a.entrants = slices.Delete(a.entrants, i, i+1)
	}
	if len(a.waiters) == 0 {
		q.active = slices.DeleteFunc(q.active, func(other *account) bool { return other == a })
	}
}

// waiters is a heap, with the earliest due on top.
type waiters []*waiter

func (h waiters) Len() int           { return len(h) }
func (h waiters) Less(i, j int) bool { return h[i].due < h[j].due }

func (h waiters) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiters) Push(x any) {
	w := x.(*waiter)
	w.index = len(*h)
	*h = append(*h, w)
}

func (h *waiters) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	w.index = -1
	return w
}
