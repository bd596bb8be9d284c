package skeleton

import (
	"context"
	"errors"
	"sync"

	"quillhouse.example/pemba/internal/model/invariants"
)

var errOvertaken = errors.New("the skeleton changed its form while the work was being prepared")

// premise is something that work relies on while it is prepared outside the follower's lock.
// The zero value has given no tickets.
type premise struct {
	ctx context.Context
	end context.CancelCauseFunc
}

// premises are a follower's. Its lock guards them.
type premises struct {
	// A part's ends when its links are dropped, or those that it awaits are given up.
	// Reads, folds, sweeps and saves rely on those.
	part [parts]premise
	// Hubs rely on the layout, and new labels on no large import having been labelled meanwhile.
	layout, labels premise
}

// void is the writer's. It ends all the tickets that have been given.
func (p *premise) void() {
	if p.ctx != nil {
		p.end(errOvertaken)
		*p = premise{}
	}
}

// A ticket lets work be installed for as long as its premise has held without a break.
//
// Invariant: a ticket is taken, voided and shown only under the follower's lock. So work begins
// either before a change that spoils it, and is refused, or after the whole of that change.
// Reading a counter without the lock would not do: the reader could meet half of the change.
type ticket struct {
	// ctx ends with the premise, or with the graph, so that long work can stop early.
	ctx context.Context
	// turn, unless it is nil, lets one of the work's goroutines at a time compete with the log.
	turn *sync.Mutex
}

// ticket is the writer's.
func (f *follower) ticket(p *premise) ticket {
	if p.ctx == nil {
		p.ctx, p.end = context.WithCancelCause(f.ctx)
	}
	return ticket{ctx: p.ctx}
}

// install runs a step as the writer, unless the ticket is void. All that has been prepared outside
// the lock gets into the graph through here.
func (f *follower) install(t ticket, step func() error) error {
	if invariants.Enabled {
		invariants.Assert(t.ctx != nil, "work is installed without a ticket")
	}
	if t.turn != nil {
		t.turn.Lock()
		defer t.turn.Unlock()
	}
	return f.locked(func() error {
		if t.ctx.Err() != nil {
			return context.Cause(t.ctx)
		}
		return step()
	})
}

// unlessOvertaken is for work that is simply dropped if its ticket has become void.
func unlessOvertaken(err error) error {
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}
