// Package budget bounds the memory that a node's requests hold between them.
//
// Whatever grows with what clients send or leave unread is charged to a Grant, before it is allocated
// where its size is known. Grants are summed in an account for each key and Kind, and one rule admits
// them: an account may hold no more than it leaves free. So one account stops at half of the budget, n
// equal ones leave 1/(n+1) of it, and an account that holds little finds room beside those that hold much.
// Fixed shares would have to be small enough for every key to fill its own at once.
//
// A legal request may be larger than half of a small budget. So one large call of each kind at a time may
// overdraw: it is then counted against no account. That also lets one of several calls finish when each holds
// a part of what it needs and waits for the rest. Accounts, overdrafts, connections and the calls that wait to begin
// together never pass the room that the process has.
package budget

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// leastBytes lets a node with little memory have several thousand writes in progress.
	leastBytes = 128 << 20
	// mostLimitBytes lets one key hold four of the largest calls. What requests hold does not grow with the data.
	mostLimitBytes = 8 * maxGrantBytes
	// Only a call that takes turns or has over largeBytes may overdraw, and none may hold over maxGrantBytes.
	largeBytes    = 2 << 20
	maxGrantBytes = 1 << 30
	// leastOverdraftBytes is the room beyond the limit with which the least budget takes the largest message.
	leastOverdraftBytes = 64 << 20
	// keptBytes is what overdrafts leave of the room, so that small calls go on.
	keptBytes = leastBytes / 4
)

// Budget is one node's memory for requests. It is safe for concurrent use.
type Budget struct {
	// limitBytes bounds the accounts, and roomBytes all that is held.
	limitBytes, roomBytes int

	mu sync.Mutex // guards the rest, and every account and grant
	// usedBytes is the sum of the accounts, which leave out the grants in overdrawn.
	usedBytes int
	accounts  map[accountKey]*account
	overdrawn [Kinds]*Grant
	// standingBytes is the part of usedBytes that calls which take turns hold between their rounds.
	standingBytes int
	// connectedBytes is what Connect has taken, and lobbyBytes what calls hold while they wait to begin.
	connectedBytes, lobbyBytes int
	// peakBytes is the most that has been held since TakePeak.
	peakBytes int
	// closeIdle is what YieldConnections was given, or nil.
	closeIdle func(enough func() bool)
	// caches lists the open grants that Yield has marked.
	caches []*Grant
	// queued lists the accounts that have waiters.
	queued   []*account
	refusals [Kinds]uint64
}

type accountKey struct {
	client string
	kind   Kind
}

type account struct {
	accountKey
	heldBytes, lobbyBytes int
	// entrants wait to begin, and waiters for more. Each are in order of rank, and then oldest first.
	entrants, waiters []*waiter
	// movedAt is when a waiter of each rank was last admitted.
	movedAt [ranks]time.Time
	// overdrewAt is when one of its calls last overdrew. None may while it is resting.
	overdrewAt time.Time
	resting    bool
}

// LimitFor returns the size of the budget of a node whose caches may take memoryBytes: a quarter as much again,
// within bounds.
func LimitFor(memoryBytes int64) int { return min(max(leastBytes, int(memoryBytes/4)), mostLimitBytes) }

// LeastRoomFor returns the least that the process of such a node must leave for requests. With no more than that, a budget
// of over ampleBytes yields some of itself to the caches.
func LeastRoomFor(memoryBytes int64) int {
	const ampleBytes, yieldedBytes = 256 << 20, 192 << 20
	limitBytes := LimitFor(memoryBytes)
	return max(min(limitBytes, ampleBytes), limitBytes-yieldedBytes) + leastOverdraftBytes
}

// New returns the budget of such a node, whose process has roomBytes for requests. Zero means that it has no limit.
func New(memoryBytes int64, roomBytes int) *Budget {
	roomBytes = max(cmp.Or(roomBytes, math.MaxInt), LeastRoomFor(memoryBytes))
	return &Budget{
		limitBytes: min(LimitFor(memoryBytes), roomBytes-leastOverdraftBytes), roomBytes: roomBytes,
		accounts: map[accountKey]*account{},
	}
}

// MostBytes is what one call may hold.
func (b *Budget) MostBytes() int { return min(maxGrantBytes, b.roomBytes-keptBytes) }

// LeastMostBytes is the MostBytes of the smallest node.
func LeastMostBytes() int { return LeastRoomFor(0) - keptBytes }

// Open returns an empty grant for a call of the named key.
func (b *Budget) Open(client string, kind Kind) *Grant {
	b.mu.Lock()
	defer b.mu.Unlock()
	return &Grant{budget: b, account: b.accountOf(client, kind)}
}

// Reservation is memory of a fixed size that one call holds. Unlike a Grant it takes no allocation. The zero value holds nothing.
type Reservation struct {
	account   *account
	sizeBytes int
}

// Reserve takes optional memory, as Grant.Spare does. It reports false if there is no room.
func (b *Budget) Reserve(client string, kind Kind, sizeBytes int) (_ Reservation, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.accountOf(client, kind)
	if !b.fits(a, sizeBytes, optional) {
		b.refusals[kind]++
		return Reservation{}, false
	}
	b.count(a, sizeBytes)
	b.notePeak()
	return Reservation{a, sizeBytes}, true
}

// Free gives back a reservation, and empties it.
func (b *Budget) Free(r *Reservation) {
	if r.account != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.count(r.account, -r.sizeBytes)
		*r = Reservation{}
		b.admitWaiters()
	}
}

func (b *Budget) notePeak() { b.peakBytes = max(b.peakBytes, b.roomBytes-b.roomLeft()) }

func (b *Budget) accountOf(client string, kind Kind) *account {
	key := accountKey{client, kind}
	a := b.accounts[key]
	if a == nil {
		a = &account{accountKey: key}
		b.accounts[key] = a
	}
	return a
}

// Usage is the state of a budget.
type Usage struct {
	LimitBytes int
	// HeldBytes includes overdrafts and connections' buffers, so its sum may be over the limit.
	HeldBytes [Kinds]int
	Refusals  [Kinds]uint64
}

// Usage returns what is held now, and the refusals so far.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := Usage{LimitBytes: b.limitBytes, Refusals: b.refusals}
	u.HeldBytes[Connections] = b.connectedBytes
	for _, a := range b.accounts {
		u.HeldBytes[a.kind] += a.heldBytes + a.lobbyBytes
	}
	for kind, g := range b.overdrawn {
		if g != nil {
			u.HeldBytes[kind] += g.heldBytes
		}
	}
	return u
}

// TakePeak returns the most that has been held at once since it was last called.
func (b *Budget) TakePeak() (peakBytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	peakBytes, b.peakBytes = b.peakBytes, 0
	return peakBytes
}

// Holders returns what each account holds, by its name and kind, if that is anything.
func (b *Budget) Holders() map[string]int {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := map[string]int{"open connections": b.connectedBytes}
	for _, a := range b.accounts {
		sizeBytes := a.heldBytes + a.lobbyBytes
		if g := b.overdrawn[a.kind]; g != nil && g.account == a {
			sizeBytes += g.heldBytes
		}
		held[a.client+": "+a.kind.String()] = sizeBytes
	}
	maps.DeleteFunc(held, func(_ string, sizeBytes int) bool { return sizeBytes == 0 })
	return held
}

// need says how much choice a call has about some memory.
type need uint8

const (
	optional need = iota
	awaited
	inUse
)

// roomLeft is what nothing holds.
func (b *Budget) roomLeft() int {
	left := b.roomBytes - b.usedBytes - b.connectedBytes - b.lobbyBytes
	for _, g := range b.overdrawn {
		if g != nil {
			left -= g.heldBytes
		}
	}
	return left
}

// fits reports whether an account may hold more.
func (b *Budget) fits(a *account, sizeBytes int, n need) bool {
	rule := a.kind.rule()
	eighths := rule.leavesEighths
	if n == awaited {
		eighths += rule.waiterLeavesEighths
	}
	free, room := b.limitBytes-b.usedBytes-eighths*b.limitBytes/8, b.roomLeft()-rule.leavesBytes
	return a.heldBytes+sizeBytes <= min(free, room)-sizeBytes
}

// overdraftRoom is what overdrafts may still take. The first hundred connections come out of what is kept, so they leave the largest call its room.
func (b *Budget) overdraftRoom() int {
	return b.roomLeft() - max(keptBytes-b.connectedBytes, overdraftsLeave)
}

// admit adds to a grant if the rules allow it.
func (b *Budget) admit(g *Grant, sizeBytes int, n need) bool {
	a, hasRoom := g.account, sizeBytes <= b.overdraftRoom()
	switch overdrawn := &b.overdrawn[a.kind]; {
	case *overdrawn == g:
		if !hasRoom {
			return false
		}
	case b.fits(a, sizeBytes, n):
		b.count(a, sizeBytes)
	case hasRoom && *overdrawn == nil && g.mayOverdraw(sizeBytes, n):
		*overdrawn, g.repaidBytes, a.overdrewAt = g, largeBytes, time.Now()
		if g.takesTurns { // Or each in turn would bring up to largeBytes into an account that is full.
			g.repaidBytes = min(g.heldBytes, largeBytes)
		}
		b.count(a, -g.heldBytes)
	default:
		return false
	}
	g.heldBytes += sizeBytes
	b.notePeak()
	return true
}

func (g *Grant) mayOverdraw(sizeBytes int, n need) bool {
	large := n != optional && g.heldBytes+sizeBytes > largeBytes
	inTurn := n == awaited && g.takesTurns
	return !g.account.resting && (large || inTurn)
}

// hasRepaid reports whether a grant that has overdrawn can be counted in its account again.
func (g *Grant) hasRepaid() bool {
	fitsEarly := g.account.kind.rule().repaysEarly && g.budget.fits(g.account, g.heldBytes, inUse)
	return g.heldBytes <= g.repaidBytes || fitsEarly
}

// release takes from a grant, and admits the waiters that then fit.
func (b *Budget) release(g *Grant, sizeBytes int) {
	g.heldBytes -= sizeBytes
	if a := g.account; b.overdrawn[a.kind] != g {
		b.count(a, -sizeBytes)
	} else if g.hasRepaid() {
		b.overdrawn[a.kind] = nil
		b.count(a, g.heldBytes)
		if i := slices.Index(b.queued, a); i >= 0 { // Another key has the overdraft next.
			b.queued = append(slices.Delete(b.queued, i, i+1), a)
		}
		if g.takesTurns {
			b.rest(a)
		}
	}
	b.admitWaiters()
}

func (b *Budget) enqueue(line *[]*waiter, w *waiter) {
	at := len(*line)
	for at > 0 && (*line)[at-1].rank > w.rank {
		at--
	}
	if *line = slices.Insert(*line, at, w); !slices.Contains(b.queued, w.grant.account) {
		b.queued = append(b.queued, w.grant.account)
	}
}

func (b *Budget) admitWaiters() {
	b.queued = slices.DeleteFunc(b.queued, func(a *account) bool {
		for len(a.waiters) > 0 && a.waiters[0].settle() {
			a.movedAt[a.waiters[0].rank] = time.Now()
			a.waiters = a.waiters[1:]
		}
		for len(a.entrants) > 0 && a.entrants[0].settle() {
			a.entrants = a.entrants[1:]
		}
		if a.kind.rule().anyOrder {
			a.waiters = slices.DeleteFunc(a.waiters, (*waiter).settle)
		}
		if len(a.waiters) > 0 {
			b.makeWay(a.waiters[0])
		}
		return len(a.waiters)+len(a.entrants) == 0
	})
}

func (b *Budget) count(a *account, sizeBytes int) {
	a.heldBytes += sizeBytes
	b.usedBytes += sizeBytes
}
