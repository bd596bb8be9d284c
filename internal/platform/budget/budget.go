// Package budget bounds the memory that a node's requests hold between them.
//
// Whatever grows with what clients send or leave unread is charged to a Grant, before it is allocated
// where its size is known. Grants are summed in an account for each key and Kind, and one rule admits
// them: an account may hold no more than it leaves free. So one account stops at half of the budget, n
// equal ones leave 1/(n+1) of it, and an account that holds little finds room beside those that hold much.
// Fixed shares would have to be small enough for every key to fill its own at once.
//
// A legal request may be larger than half of a small budget. So one large call of each kind at a time may
// overdraw: it is then counted against nobody. That also lets one of several calls finish when each holds
// a part of what it needs and waits for the rest.
package budget

import (
	"slices"
	"sync"
)

const (
	// leastBytes lets a node with little memory have several thousand writes in progress.
	leastBytes = 128 << 20
	// Only a call of over largeBytes may overdraw, and none may hold over maxGrantBytes.
	largeBytes    = 2 << 20
	maxGrantBytes = 1 << 30
)

// Kind is a class of calls that should not be able to stop the others.
type Kind uint8

// The kinds. An eighth of the budget is open only to the first two.
const (
	// Connections is for what no one handler holds: calls that are served inline, and output that is not read.
	Connections Kind = iota
	Checks
	Writes
	Imports
	Lookups
	Reads
	Exports
	Watches
	Kinds
)

func (k Kind) String() string {
	return [Kinds]string{"connections", "checks", "writes", "imports", "lookups", "reads", "exports", "watches"}[k]
}

// Budget is one node's memory for requests. It is safe for concurrent use.
type Budget struct {
	limitBytes int

	mu sync.Mutex // guards the rest, and every account and grant
	// usedBytes is the sum of the accounts, which leave out the grants in overdrawn.
	usedBytes int
	accounts  map[accountKey]*account
	overdrawn [Kinds]*Grant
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
	heldBytes int
	waiters   []*waiter // oldest first
}

// LimitFor returns the size of the budget of a node whose caches may take memoryBytes: a quarter as much again.
func LimitFor(memoryBytes int64) int { return max(leastBytes, int(memoryBytes/4)) }

// New returns the budget of such a node.
func New(memoryBytes int64) *Budget {
	return &Budget{limitBytes: LimitFor(memoryBytes), accounts: map[accountKey]*account{}}
}

// Open returns an empty grant for a call of the named key.
func (b *Budget) Open(client string, kind Kind) *Grant {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := accountKey{client, kind}
	a := b.accounts[key]
	if a == nil {
		a = &account{accountKey: key}
		b.accounts[key] = a
	}
	return &Grant{budget: b, account: a}
}

// Usage is the state of a budget.
type Usage struct {
	LimitBytes int
	// HeldBytes includes overdrafts, so its sum may be over the limit.
	HeldBytes [Kinds]int
	Refusals  [Kinds]uint64
}

// Usage returns what is held now, and the refusals so far.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := Usage{LimitBytes: b.limitBytes, Refusals: b.refusals}
	for _, a := range b.accounts {
		u.HeldBytes[a.kind] += a.heldBytes
	}
	for kind, g := range b.overdrawn {
		if g != nil {
			u.HeldBytes[kind] += g.heldBytes
		}
	}
	return u
}

// need says how much choice a call has about some memory.
type need uint8

const (
	optional need = iota
	awaited
	inUse
)

// admit adds to a grant if the rules allow it.
func (b *Budget) admit(g *Grant, sizeBytes int, n need) bool {
	a := g.account
	free := b.limitBytes - b.usedBytes - sizeBytes
	if a.kind > Checks {
		free -= b.limitBytes / 8
	}
	// The rows of an import go on arriving while it waits, and it is lost if they find no room.
	if a.kind == Imports && n == awaited {
		free -= b.limitBytes / 4
	}
	switch overdrawn := &b.overdrawn[a.kind]; {
	case *overdrawn == g:
	case a.heldBytes+sizeBytes <= free:
		b.count(a, sizeBytes)
	case n != optional && *overdrawn == nil && g.heldBytes+sizeBytes > largeBytes:
		*overdrawn = g
		b.count(a, -g.heldBytes)
	default:
		return false
	}
	g.heldBytes += sizeBytes
	return true
}

// release takes from a grant, and admits the waiters that then fit.
func (b *Budget) release(g *Grant, sizeBytes int) {
	g.heldBytes -= sizeBytes
	if a := g.account; b.overdrawn[a.kind] != g {
		b.count(a, -sizeBytes)
	} else if g.heldBytes <= largeBytes {
		b.overdrawn[a.kind] = nil
		b.count(a, g.heldBytes)
	}
	b.queued = slices.DeleteFunc(b.queued, func(a *account) bool {
		for len(a.waiters) > 0 && a.waiters[0].settle() {
			a.waiters = a.waiters[1:]
		}
		// Imports hold much as they wait, so the first in line may need one behind it to overdraw and finish.
		if a.kind == Imports {
			a.waiters = slices.DeleteFunc(a.waiters, (*waiter).settle)
		}
		return len(a.waiters) == 0
	})
}

func (b *Budget) count(a *account, sizeBytes int) {
	a.heldBytes += sizeBytes
	b.usedBytes += sizeBytes
}
