package witness

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	registerCount = 12
	// maxOverlap bounds the calls open on one register, since the search for an order is exponential in them.
	maxOverlap = 8
	firstValue = "v0"
	// searchTimeout is for each register.
	searchTimeout = 2 * time.Minute
)

// register is what the clients share about one register.
type register struct {
	// guess is the value that one of them last saw.
	guess atomic.Pointer[string]
	open  atomic.Int32
}

// operation is one call on a register. Each says that the value was, or was not, a certain one.
type operation struct {
	register   int
	node       string
	sent, done time.Duration
	value      string
	held       bool
	// next is the value that a swap puts in if value held. doubtful marks one whose outcome is not known.
	next     string
	doubtful bool
}

func valueOf(register int, value string) tuple.Update {
	return touch("register:r%d#value@user:%s", register, value)
}

func (w *Witness) firstValues() (updates []tuple.Update) {
	for i := range w.registers {
		w.registers[i].guess.Store(new(firstValue))
		updates = append(updates, valueOf(i, firstValue))
	}
	return updates
}

// useRegister swaps a register's value, reads it, or checks a guess at it.
func (w *Witness) useRegister(ctx context.Context, random *rand.Rand, node *target.Node) {
	w.onRegister(random, node, func(op *operation) bool {
		switch random.IntN(4) {
		case 0:
			var values []string
			stream, err := permissions(node).ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: op.filter()})
			err = each(stream, err, func(row *v1.ReadRelationshipsResponse) {
				values = append(values, keyOf(row.GetRelationship()).Subject.ID)
			})
			// No value, or several, is a value that nobody wrote.
			if op.value, op.held = strings.Join(values, ","), true; err == nil && len(values) == 1 {
				w.registers[op.register].guess.Store(&values[0])
			}
			return w.answered("register read", node, op.sent, err)
		case 1:
			var err error
			op.held, _, err = check(ctx, node, valueOf(op.register, op.value).Key, wire.Latest())
			return w.answered("register check", node, op.sent, err)
		}
		w.swap(ctx, random, directly(node), op)
		return true
	})
}

// onRegister makes a call on some register, and records it if it says so.
func (w *Witness) onRegister(random *rand.Rand, node *target.Node, call func(*operation) (counts bool)) {
	i := random.IntN(registerCount)
	r := &w.registers[i]
	defer r.open.Add(-1)
	if r.open.Add(1) > maxOverlap {
		return
	}
	op := operation{register: i, node: node.Name, value: *r.guess.Load(), sent: w.now()}
	if !call(&op) {
		return
	}
	op.done = w.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.swaps = append(w.swaps, op)
}

func (op *operation) filter() *v1.RelationshipFilter {
	resource := valueOf(op.register, firstValue).Resource
	return &v1.RelationshipFilter{ResourceType: resource.Type, OptionalResourceId: resource.ID}
}

func (w *Witness) swap(ctx context.Context, random *rand.Rand, by way, op *operation) write {
	guess, filter := valueOf(op.register, op.value), op.filter()
	op.next, guess.Delete = fmt.Sprintf("v%x", random.Uint64()), true
	filter.OptionalSubjectFilter = &v1.SubjectFilter{SubjectType: guess.Subject.Type, OptionalSubjectId: op.value}
	out := w.write(ctx, by, []tuple.Update{guess, valueOf(op.register, op.next)}, &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: filter})
	if op.held, op.doubtful = !out.rejected, !out.rejected && out.Revision == 0; out.Revision != 0 {
		w.registers[op.register].guess.Store(new(op.next))
	}
	return out
}

// judgeRegisters searches for an order of each register's operations. Values are never used twice, so the
// log says which doubtful swaps happened; those may have taken effect at any time after they were sent.
func (w *Witness) judgeRegisters(log []logged) error {
	written := map[tuple.Key]bool{}
	for _, e := range log {
		for _, u := range e.updates {
			if !u.Delete && u.Resource.Type == "register" {
				written[u.Key] = true
			}
		}
	}
	var histories [registerCount][]porcupine.Operation
	for _, op := range w.swaps {
		if op.doubtful {
			if !written[valueOf(op.register, op.next).Key] {
				continue
			}
			op.done = math.MaxInt64
		}
		histories[op.register] = append(histories[op.register], porcupine.Operation{Input: op, Call: int64(op.sent), Return: int64(op.done)})
	}
	model := porcupine.Model{
		Init: func() any { return firstValue },
		Step: func(state, input, _ any) (bool, any) {
			op := input.(operation)
			if op.held && op.next != "" {
				return state == op.value, op.next
			}
			return op.held == (state == op.value), state
		},
	}
	for i, operations := range histories {
		switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
		case porcupine.Ok:
			w.result.Linearized += len(operations)
		case porcupine.Illegal:
			w.result.fail(NotLinearizable, "no order explains the %d operations on register:r%d", len(operations), i)
		default:
			return fmt.Errorf("the search for an order of the operations on register:r%d took over %s", i, searchTimeout)
		}
	}
	return nil
}
