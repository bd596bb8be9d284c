package budget

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// Grant is the memory that one call holds. It is safe for concurrent use. A nil grant admits everything,
// for work that no client of this node asked for.
type Grant struct {
	budget    *Budget
	account   *account
	heldBytes int
	closed    bool
	// entrant is set while the call is in the lobby.
	entrant *waiter
	// takesTurns is set by TakeTurns, and standingBytes is what it held then.
	takesTurns    bool
	standingBytes int
	// repaidBytes is what it must come down to, if it has overdrawn, to be counted in its account again.
	repaidBytes int
	// drop is what Yield was given, or nil.
	drop func()
}

// rank orders the waiters of an account.
type rank uint8

const (
	overdrawing rank = iota // The others may be waiting for it to finish.
	working
	beginning // It waits for a turn, and has nothing to lose.
	ranks
)

type waiter struct {
	grant     *Grant
	sizeBytes int
	need      need
	rank      rank
	// lobbyBytes is the part of sizeBytes which it holds already, in the lobby.
	lobbyBytes int
	// madeWayAt is when idle memory was last freed for it.
	madeWayAt time.Time
	// settled is closed once err is final.
	settled chan struct{}
	err     error
}

var errClosed = fault.New(codes.Canceled, "", "the call has ended")

type contextKey struct{}

// NewContext returns a call's context, through which its handler finds its grant.
func NewContext(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, contextKey{}, g)
}

// FromContext returns the call's grant, or nil.
func FromContext(ctx context.Context) *Grant {
	g, _ := ctx.Value(contextKey{}).(*Grant)
	return g
}

// Payer returns a function that awaits memory for a call, which then holds it until it ends.
func Payer(ctx context.Context) func(sizeBytes int) error {
	return func(sizeBytes int) error { return FromContext(ctx).Await(ctx, sizeBytes) }
}

// Sibling returns an empty grant in the same account, for memory that outlives the call.
func (g *Grant) Sibling() *Grant {
	if g == nil {
		return nil
	}
	return &Grant{budget: g.budget, account: g.account}
}

// Take is Await without the wait, for memory that is in use already.
func (g *Grant) Take(sizeBytes int) error { return g.take(sizeBytes, inUse) }

// Cover takes what the grant lacks of a size, for something that replaces all that the call has held.
func (g *Grant) Cover(sizeBytes int) error {
	if g == nil || sizeBytes == 0 {
		return nil
	}
	g.budget.mu.Lock()
	lacking := max(0, sizeBytes-g.heldBytes)
	g.budget.mu.Unlock()
	return g.Take(lacking)
}

// Spare is Take for memory that is shared or optional. It never overdraws.
func (g *Grant) Spare(sizeBytes int) error { return g.take(sizeBytes, optional) }

func (g *Grant) take(sizeBytes int, n need) error {
	if g == nil || sizeBytes == 0 {
		return nil
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	if g.entrant != nil && g.entrant.takeLobby(sizeBytes) {
		return nil
	}
	if settled, err := g.try(sizeBytes, n); settled {
		return err
	}
	if settled, err := g.takeFromIdle(sizeBytes, n); settled {
		return err
	}
	return g.refuse()
}

// Await adds to the grant as soon as there is room, and refuses after a short wait unless the call takes turns. It always succeeds for a
// call that is alone, if the call can be served at all.
func (g *Grant) Await(ctx context.Context, sizeBytes int) error {
	return g.await(ctx, sizeBytes, working)
}

func (g *Grant) await(ctx context.Context, sizeBytes int, r rank) error {
	if g == nil || sizeBytes == 0 {
		return nil
	}
	b, a := g.budget, g.account
	b.mu.Lock()
	defer b.mu.Unlock()
	if settled, err := g.try(sizeBytes, awaited); settled {
		return err
	}
	if b.overdrawn[a.kind] == g {
		r = overdrawing
	}
	w := &waiter{grant: g, sizeBytes: sizeBytes, need: awaited, rank: r, settled: make(chan struct{})}
	b.enqueue(&a.waiters, w)
	b.makeWay(w)
	return w.wait(ctx)
}

// wait is called with the budget's lock, which it lets go meanwhile.
func (w *waiter) wait(ctx context.Context) error {
	b, a, since := w.grant.budget, w.grant.account, time.Now()
	for left := w.patienceLeft(since); ; {
		b.mu.Unlock()
		select {
		case <-w.settled:
		case <-ctx.Done():
		case <-time.After(min(left, a.kind.patience())): // Its patience may shorten.
		}
		b.mu.Lock()
		select {
		case <-w.settled:
			return w.err
		default:
		}
		if left = w.patienceLeft(since); left <= 0 || ctx.Err() != nil {
			break
		}
	}
	isThis := func(other *waiter) bool { return other == w }
	a.waiters, a.entrants = slices.DeleteFunc(a.waiters, isThis), slices.DeleteFunc(a.entrants, isThis)
	w.leaveLobby()
	b.release(w.grant, 0) // A smaller one may have waited behind it.
	if ctx.Err() != nil {
		return fault.From(ctx.Err())
	}
	return w.grant.refuse()
}

// try adds to the grant, and reports false only if waiting might help.
func (g *Grant) try(sizeBytes int, n need) (settled bool, err error) {
	switch {
	case g.closed:
		return true, errClosed
	case g.heldBytes+sizeBytes > g.budget.MostBytes():
		g.budget.refusals[g.account.kind]++
		return true, fault.New(codes.ResourceExhausted, "", "the call needs over %d MiB of memory, which is all that this node has for one; ask for less at once", g.budget.MostBytes()>>20)
	}
	return g.budget.admit(g, sizeBytes, n), nil
}

func (w *waiter) settle() (settled bool) {
	if settled, w.err = w.grant.try(w.sizeBytes, w.need); settled {
		w.leaveLobby()
		close(w.settled)
	}
	return settled
}

func (g *Grant) refuse() error {
	g.budget.refusals[g.account.kind]++
	return fault.Unavailable("this node is overloaded: the key's %s have no more room in its %d MiB of memory for requests; "+
		"have fewer in progress, or try another node", g.account.kind, g.budget.limitBytes>>20)
}

// Return gives back a part of what was taken.
func (g *Grant) Return(sizeBytes int) {
	if g == nil || sizeBytes == 0 {
		return
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	if !g.closed {
		g.budget.release(g, sizeBytes)
	}
}

// Close gives back everything. A goroutine that outlives the call can take no more.
func (g *Grant) Close() {
	if g == nil {
		return
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	g.budget.standingBytes -= g.standingBytes
	g.closed, g.standingBytes = true, 0
	if g.drop != nil {
		g.budget.caches = slices.DeleteFunc(g.budget.caches, func(other *Grant) bool { return other == g })
	}
	g.budget.release(g, g.heldBytes)
}

// Part is the share of a grant that one thing of changing size holds. It is for one goroutine at a time.
type Part struct {
	Grant     *Grant
	heldBytes int
}

// Resize awaits or returns the difference. After an error the part is as it was.
func (p *Part) Resize(ctx context.Context, sizeBytes int) error {
	if sizeBytes = Excess(sizeBytes); sizeBytes <= p.heldBytes {
		p.Grant.Return(p.heldBytes - sizeBytes)
	} else if err := p.Grant.Await(ctx, sizeBytes-p.heldBytes); err != nil {
		return err
	}
	p.heldBytes = sizeBytes
	return nil
}

// Payer returns a function that adds to the part. A second one counts from zero again.
func (p *Part) Payer(ctx context.Context) func(sizeBytes int) error {
	paidBytes := 0
	return func(sizeBytes int) error {
		paidBytes += sizeBytes
		return p.Resize(ctx, paidBytes)
	}
}

// Release returns all of the part.
func (p *Part) Release() {
	p.Grant.Return(p.heldBytes)
	p.heldBytes = 0
}
