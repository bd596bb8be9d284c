package pace

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

const (
	// A job is long once it has worked for longWork. An owner's short and long jobs get its slices alternately.
	longWork = 16 * time.Millisecond
	// A short job that has worked for some time goes behind those that ask up to seniorityFactor times as much later.
	seniorityFactor = 64
	// Where the oldest long job goes first, one slice in sharedSlice still goes round, so that an hour's export stops no other.
	sharedSlice = 8

	// A job that enters goes behind all of its owner's short ones that have begun, until it has waited for a second.
	entryDelay = seniorityFactor*longWork + time.Second
	// None may enter while a crowd waits to, and the first has for crowdDelay. That spares a client that merely keeps many calls open.
	crowd, crowdDelay = 64, 50 * time.Millisecond
)

// queue holds the slices that wait. The next is of the owner that has used least, which is start-time fair queueing.
// It uses no clock and starts nothing.
type queue struct {
	accounts map[Owner]*account
	// active lists the accounts that have waiters.
	active []*account
	// sharers counts the active accounts of each party.
	sharers map[party]int
	// used is that of the account that was last admitted. An account that was idle goes on from there, and has saved nothing up.
	used time.Duration
	// overrun is what slices have taken beyond their time since takeCost, up to mostCharged.
	overrun time.Duration
}

// party is those who share one part of the time: a key's classes, or a class that matches all keys.
type party struct {
	key            string
	matchesAllKeys bool
}

type account struct {
	rule        *rule
	party       party
	used        time.Duration
	short, long waiters
	// entrants lists those of the short waiters that have not begun, oldest first.
	entrants []*waiter
	// longSlices counts those that long jobs have had, and longWasLast says that one had the latest.
	longSlices  int
	longWasLast bool
}

type waiter struct {
	account *account
	// began is when its job did, and due is its place in line.
	began, due time.Duration
	// worked is what its last slice took.
	worked time.Duration
	line   *waiters
	// index is its place in the line's heap, or -1 once it has left.
	index    int
	admitted chan struct{}
}

func (q *queue) empty() bool { return len(q.active) == 0 }

func (a *account) empty() bool { return len(a.short)+len(a.long) == 0 }

// resume adds a job whose last slice took so long. Each slice is charged as it begins, so only an excess is left to charge.
func (q *queue) resume(j *job, owner Owner, worked, now time.Duration) *waiter {
	a, excess := q.activate(owner), max(worked-slice, 0)
	if a.rule.guaranteed { // The guarantee pays for its excess, which must not take from the others' least share.
		excess = 0
	}
	q.charge(a, excess)
	q.overrun = min(q.overrun+excess, mostCharged)
	line, due := &a.long, now
	if a.rule.inStep {
		return a.push(line, j, due)
	}
	if total := time.Duration(j.worked.Load()); total < longWork {
		line, due = &a.short, now+seniorityFactor*total
	}
	missed := excess * time.Duration(len(*line)) // It sits out the turns that it has had in advance.
	return a.push(line, j, due+missed)
}

// enter adds a job that has not begun, or returns nil.
func (q *queue) enter(j *job, owner Owner, _, now time.Duration) *waiter {
	a := q.activate(owner)
	if len(a.entrants) >= crowd && now+entryDelay-a.entrants[0].due > crowdDelay {
		return nil
	}
	w := a.push(&a.short, j, now+entryDelay)
	a.entrants = append(a.entrants, w)
	return w
}

func (q *queue) activate(owner Owner) *account {
	if q.accounts == nil {
		q.accounts, q.sharers = map[Owner]*account{}, map[party]int{}
	}
	a := q.accounts[owner]
	if a == nil {
		a = &account{rule: owner.rule(), party: party{owner.Key, owner.rule().matchesAllKeys}}
		q.accounts[owner] = a
	}
	if a.empty() {
		q.active, a.used = append(q.active, a), max(a.used, q.used)
		q.sharers[a.party]++
	}
	return a
}

func (q *queue) deactivate(a *account) {
	q.active = slices.DeleteFunc(q.active, func(other *account) bool { return other == a })
	q.sharers[a.party]--
	if q.sharers[a.party] == 0 {
		delete(q.sharers, a.party)
	}
}

func (a *account) push(line *waiters, j *job, due time.Duration) *waiter {
	w := &waiter{account: a, began: j.began, due: due, line: line, admitted: make(chan struct{})}
	heap.Push(line, w)
	return w
}

// charge counts an active account's work, at a price that gives each party its part.
func (q *queue) charge(a *account, worked time.Duration) {
	worked *= time.Duration(q.sharers[a.party])
	if a.party.matchesAllKeys {
		worked /= time.Duration(max(len(q.sharers)-1, 1))
	}
	a.used += worked
}

// takeCost returns the work that the next slice stands for: its own, and the overrun of those before.
func (q *queue) takeCost() time.Duration {
	cost := slice + q.overrun
	q.overrun = 0
	return cost
}

// next returns the account that has the next slice. One must wait.
func (q *queue) next() *account {
	return slices.MinFunc(q.active, func(a, b *account) int { return cmp.Compare(a.used, b.used) })
}

// mayMakeUp reports whether the next slice may begin together with the last. Jobs that wait to enter must begin one at a time.
func (q *queue) mayMakeUp() bool { return !q.empty() && len(q.next().entrants) == 0 }

// makeUp begins up to so many slices that are overdue.
func (q *queue) makeUp(missed int) {
	for ; missed > 0 && q.mayMakeUp(); missed-- {
		q.admit()
	}
}

// admit begins the next slice, if one waits.
func (q *queue) admit() {
	if q.empty() {
		return
	}
	a := q.next()
	q.used = a.used
	q.charge(a, slice)
	q.begin(a.choose())
}

func (q *queue) begin(w *waiter) {
	q.remove(w)
	close(w.admitted)
}

// firstGuaranteed returns the waiter of the guaranteed class that asked first, or nil.
func (q *queue) firstGuaranteed() (first *waiter) {
	for _, a := range q.active {
		if a.rule.guaranteed && (first == nil || a.long[0].due < first.due) {
			first = a.long[0]
		}
	}
	return first
}

// choose returns the waiter that has the account's next slice.
func (a *account) choose() *waiter {
	shortIsDue := a.longWasLast && len(a.short) > 0
	if shortIsDue || len(a.long) == 0 {
		a.longWasLast = false
		return a.short[0]
	}
	a.longWasLast = true
	a.longSlices++
	if a.rule.oldestFirst && a.longSlices%sharedSlice != 0 {
		return slices.MinFunc(a.long, func(v, w *waiter) int { return cmp.Compare(v.began, w.began) })
	}
	return a.long[0]
}

func (q *queue) remove(w *waiter) {
	if w.index < 0 {
		return
	}
	a := w.account
	heap.Remove(w.line, w.index)
	if i := slices.Index(a.entrants, w); i >= 0 {
		a.entrants = slices.Delete(a.entrants, i, i+1)
	}
	if a.empty() {
		q.deactivate(a)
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
