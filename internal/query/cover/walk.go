package cover

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

// errTooWide ends a walk that has found more relationships than it was allowed.
var errTooWide = errors.New("the operand holds on too many objects")

// errTooMany is errTooWide for a walk that has found more resources than it was allowed.
var errTooMany = fmt.Errorf("%w of the root's type", errTooWide)

// walk lists the objects on which one operand holds. It goes from the subject through the covering operands, with
// all the objects that have come the same way in one batch.
//
// Each relation and permission of an object is decided once, when the walk first comes to it. Mostly the way that it
// came settles that, with the lists of the permission's other operands, such as the subject's bans. Otherwise a check does.
// So the walk never revises an answer, and only checks judge a cycle through an exclusion.
type walk struct {
	*call
	root  operand
	nodes map[operand]*node
	// queue holds the ways on which objects are waiting.
	queue []*way
	allowance
	// resources holds those that relationships have led to, if they are limited.
	resources set
}

// allowance bounds a walk.
type allowance struct {
	// It may follow so many more links. Past ownLinks it only borrows memory, and ends if there is none to spare.
	links, ownLinks int
	// maxResources, unless it is zero, is on how many objects its root may hold.
	maxResources int
}

// node is an operand in a walk.
type node struct {
	operand
	// formula is nil unless it is a permission.
	formula *formula
	// found is nil for an arrow or self that only passes objects on to permissions, and for an operand that was listed before.
	found *set
	// onward holds the ways that start here.
	onward []*way
}

// way leads to a node: from an operand of its formula or, if it has a filter, along relationships.
type way struct {
	from   operand
	filter tuple.Filter
	to     *node
	batch
}

// batch holds the objects on which an operand holds, and those on which it may.
type batch struct{ sure, doubtful []string }

func batchOf(ids []string, truths []lookup.Truth) (b batch) {
	if len(ids) == 0 || slices.Min(truths) == lookup.True {
		return batch{sure: ids}
	}
	for i, id := range ids {
		b.add(id, truths[i])
	}
	return b
}

func (b *batch) len() int { return len(b.sure) + len(b.doubtful) }

func (b *batch) add(id string, truth lookup.Truth) {
	switch truth {
	case lookup.True:
		b.sure = append(b.sure, id)
	case lookup.Unknown:
		b.doubtful = append(b.doubtful, id)
	case lookup.False:
	}
}

// parts yields the sure objects first, since that may spare the others a check.
func (b *batch) parts(yield func(lookup.Truth, []string) bool) {
	_ = yield(lookup.True, b.sure) && yield(lookup.Unknown, b.doubtful)
}

// wayBytes estimates the memory of a way and its share of the nodes.
const wayBytes = 512

// list returns the set of an operand, or errTooWide if that takes more than is allowed.
func (c *call) list(ctx context.Context, root operand, allowed allowance) (*set, error) {
	if known := c.sets[root]; known != nil {
		return known, nil
	}
	w := &walk{call: c, root: root, nodes: map[operand]*node{}, allowance: allowed}
	c.walking = append(c.walking, root)
	defer func() { c.walking = c.walking[:len(c.walking)-1] }()
	if err := w.plan(ctx, root); err != nil {
		return nil, err
	}
	w.addSubject()
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		if err := w.follow(ctx, w.queue[0]); err != nil {
			return nil, err
		}
	}
	c.sets[root] = w.nodes[root].found
	return c.sets[root], nil
}

// plan makes a node for each operand that covers the root, and the ways between them. One that an earlier walk has listed is not walked to again.
func (w *walk) plan(ctx context.Context, root operand) error {
	var planned, listed []*node
	nodeOf := func(o operand) *node {
		if w.nodes[o] == nil {
			w.nodes[o] = &node{operand: o}
			planned = append(planned, w.nodes[o])
		}
		return w.nodes[o]
	}
	connect := func(y *way) {
		from := nodeOf(y.from)
		from.onward = append(from.onward, y)
	}
	for nodeOf(root); len(planned) > 0; planned = planned[1:] {
		n := planned[0]
		if w.sets[n.operand] != nil {
			listed = append(listed, n)
			continue
		}
		if n.op == schema.OpRef || n.operand == root {
			n.found = new(set)
		}
		probes := probesOf(w.at.Schema, n.operand, w.Subject)
		for _, p := range probes {
			if y := (&way{from: p.from, filter: p.filter, to: n}); p.ids != nil {
				w.send(y, batch{sure: p.ids})
			} else {
				connect(y)
			}
		}
		ways := len(probes)
		if n.op == schema.OpRef && w.at.Schema.Member(n.member()).Expr != nil {
			n.formula = compile(&w.publicity, n.typeName, w.at.Schema.Member(n.member()).Expr, nil)
			ways += len(n.formula.leaves)
			for _, l := range n.formula.leaves {
				if l.covering {
					connect(&way{from: l.operand, to: n})
				}
			}
		}
		if err := w.charge(ctx, ways*wayBytes); err != nil {
			return err
		}
	}
	for _, n := range listed {
		known := w.sets[n.operand]
		if err := w.spend(len(known.ids)); err != nil {
			return err
		}
		w.passOn(n, batchOf(known.ids, known.truths))
		w.heldBytes += len(known.ids) * stringBytes
	}
	return nil
}

// addSubject starts the walk at the subject's own object. A userset is in itself, whatever the schema says.
func (w *walk) addSubject() {
	own := named(w.Subject.Type, w.Subject.Relation)
	if w.Subject.Relation == "" {
		own.op = schema.OpSelf
	}
	if n := w.nodes[own]; n != nil {
		if n.found != nil {
			n.found.raise(w.Subject.ID, lookup.True)
		}
		w.passOn(n, batch{sure: []string{w.Subject.ID}})
	}
}

func (w *walk) passOn(n *node, b batch) {
	for _, y := range n.onward {
		w.send(y, b)
	}
}

func (w *walk) send(y *way, b batch) {
	switch {
	case b.len() == 0:
	case y.len() == 0:
		y.batch = batch{slices.Clip(b.sure), slices.Clip(b.doubtful)} // Other ways have the same batch.
		w.queue = append(w.queue, y)
	default:
		y.sure, y.doubtful = append(y.sure, b.sure...), append(y.doubtful, b.doubtful...)
		w.heldBytes += b.len() * stringBytes
	}
}

// follow takes the objects that wait on a way to its node, and passes on those on which that may hold.
func (w *walk) follow(ctx context.Context, y *way) (err error) {
	b, n := y.batch, y.to
	y.batch = batch{}
	if y.filter.Relation != "" {
		if b, err = w.cross(ctx, y, b); err != nil {
			return err
		}
	}
	switch {
	case n.op == schema.OpRef:
		b, err = w.decide(ctx, y, b)
	case n.found != nil:
		for truth, ids := range b.parts {
			for _, id := range ids {
				w.tick()
				n.found.raise(id, truth)
			}
		}
		err = w.charge(ctx, b.len()*entryBytes)
	}
	w.passOn(n, b)
	return err
}

// cross returns the resources of the way's relationships that name one of the objects.
func (w *walk) cross(ctx context.Context, y *way, from batch) (to batch, _ error) {
	for truth, ids := range from.parts {
		if y.to.op == schema.OpArrowAll { // The resource may have others.
			truth = lookup.Unknown
		}
		to.sure = slices.Grow(to.sure, len(ids))
		err := w.read(ctx, y.filter, ids, func(link *replica.Link) error {
			if w.maxResources > 0 && y.to.operand == w.root {
				w.resources.add(link.ResourceID)
			}
			if err := w.spend(1); err != nil {
				return err
			}
			if link.Payload == nil || link.Payload.Caveat == "" {
				to.add(link.ResourceID, truth)
				return nil
			}
			to.add(link.ResourceID, min(truth, w.condition(ctx, link.Payload)))
			return ctx.Err()
		})
		if err != nil {
			return batch{}, err
		}
	}
	return to, w.charge(ctx, to.len()*stringBytes)
}

// spend counts relationships against the allowance.
func (w *walk) spend(links int) error {
	switch w.links, w.ownLinks = w.links-links, w.ownLinks-links; {
	case len(w.resources.ids) > w.maxResources:
		return errTooMany
	case w.links < 0:
		return errTooWide
	case w.ownLinks < 0:
		w.borrows = true
	}
	return nil
}

// decide records the truth of a relation or permission on the objects that are new to it, and returns those on which it may hold.
func (w *walk) decide(ctx context.Context, y *way, arrived batch) (batch, error) {
	n, before := y.to, len(y.to.found.ids)
	judge, err := w.judgeOf(ctx, y, arrived.len())
	if err != nil {
		return batch{}, err
	}
	n.found.grow(arrived.len())
	for truth, ids := range arrived.parts {
		for _, id := range ids {
			w.tick()
			if i, isNew := n.found.add(id); isNew {
				n.found.truths[i] = judge(id, truth)
			}
		}
	}
	ids, truths := n.found.ids[before:], n.found.truths[before:]
	if err := w.settle(ctx, n.member(), ids, truths); err != nil {
		return batch{}, err
	}
	return batchOf(ids, truths), w.charge(ctx, len(ids)*entryBytes)
}

// judgeOf returns what gives the truth of a way's node on an object that has come that way. So many are to be judged.
func (w *walk) judgeOf(ctx context.Context, y *way, count int) (judge func(id string, came lookup.Truth) lookup.Truth, err error) {
	f := y.to.formula
	if f == nil {
		return func(_ string, came lookup.Truth) lookup.Truth { return came }, nil
	}
	sets, isWay, values := make([]*set, len(f.leaves)), make([]bool, len(f.leaves)), make([]lookup.Truth, len(f.leaves))
	for i, l := range f.leaves {
		if isWay[i] = l.operand == y.from; !l.covering {
			if sets[i], err = w.listForDoubts(ctx, l.operand, count); err != nil {
				return nil, err
			}
		}
	}
	return func(id string, came lookup.Truth) lookup.Truth {
		for i := range values {
			w.tick()
			if values[i] = came; !isWay[i] {
				values[i] = sets[i].of(id)
			}
		}
		return f.root.evaluate(values)
	}, nil
}
