package cover

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// ticksPerStep is how many small pieces of work, such as a search of a set, lie between two calls of the governor.
	ticksPerStep = 256
	// maxNesting bounds the walks that wait for each other, as when a ban is itself a permission with bans.
	maxNesting = 8
	// fewLinks take too little memory to be worth borrowing it.
	fewLinks    = 256
	stringBytes = 16
)

// call is the making of one cover. One goroutine at a time uses it.
type call struct {
	*Engine
	Query
	at        *replica.Snapshot
	publicity lookup.Publicity
	countErr  error

	// sets holds the operands that have been listed, and walking those that are being listed.
	sets    map[operand]*set
	walking []operand
	// doubts counts the objects whose answers have depended on an operand, and tried is the largest allowance that was too small for it.
	doubts, tried map[operand]int
	relations     map[tuple.Filter]*relation
	// lastCondition is kept with its truth, since relationships in a row often have the same.
	lastCondition tuple.Payload
	lastTruth     lookup.Truth
	// known holds outcomes at which later checks end, and settlings counts the calls of settle that have made a check.
	known     eval.Known
	settlings int

	memory    budget.Part
	heldBytes int
	// borrows is set while a walk uses memory that the cover can do without.
	borrows bool
	ticker
}

type ticker struct {
	step  func()
	ticks int
}

// tick gives way to checks now and then.
func (t *ticker) tick() {
	if t.ticks++; t.ticks%ticksPerStep == 0 {
		t.step()
	}
}

// charge adds to the memory that the cover holds until its call ends. It also fails if that has ended.
func (c *call) charge(ctx context.Context, sizeBytes int) error {
	c.step()
	c.heldBytes += sizeBytes
	allBytes := c.heldBytes + c.known.SizeBytes()
	if c.borrows && (c.sizes.borrowsNothing || c.heldBytes > c.sizes.memoryBytes || c.memory.IsWanted() || !c.memory.TryGrow(allBytes)) {
		return errTooWide
	}
	if c.heldBytes > c.sizes.memoryBytes {
		return fault.New(codes.ResourceExhausted, "",
			"the cover passes through more objects than fit in %d MiB; name more relations in `through`, or ask for a narrower permission", c.sizes.memoryBytes>>20)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return c.memory.Resize(ctx, budget.Excess(allBytes))
}

// tryList is list for an operand that the cover can do without. It returns nil if that is too wide, or depends on itself.
func (c *call) tryList(ctx context.Context, o operand, allowed allowance) (*set, error) {
	if allowed.links < 2*c.tried[o] || len(c.walking) == maxNesting || slices.Contains(c.walking, o) {
		return c.sets[o], nil
	}
	found, err := c.listBorrowing(ctx, o, allowed)
	if errors.Is(err, errTooWide) {
		c.tried[o], err = allowed.links, c.charge(ctx, 0)
	}
	return found, err
}

// listFew returns nil for an operand that holds on over maxBans resources, or whose way to them is too long.
func (c *call) listFew(ctx context.Context, o operand, ownLinks int) (found *set, isWayTooLong bool, _ error) {
	found, err := c.listBorrowing(ctx, o, allowance{links: math.MaxInt, ownLinks: ownLinks, maxResources: c.sizes.maxBans})
	if errors.Is(err, errTooWide) {
		c.tried[o] = max(c.tried[o], c.sizes.maxBans)
		return nil, !errors.Is(err, errTooMany), c.charge(ctx, 0)
	}
	return found, false, err
}

// listBorrowing is list for a walk that may borrow memory. If it has, only its result is kept.
func (c *call) listBorrowing(ctx context.Context, o operand, allowed allowance) (*set, error) {
	if known := c.sets[o]; known != nil {
		return known, nil
	}
	borrowed, before, known, views := c.borrows, c.heldBytes, maps.Clone(c.sets), map[*relation]*view{}
	for _, r := range c.relations {
		views[r] = r.view
	}
	found, err := c.list(ctx, o, allowed)
	if !c.borrows {
		return found, err
	}
	c.borrows, c.heldBytes, c.sets = borrowed, before, known
	for _, r := range c.relations {
		if r.view != views[r] { // The cache may have kept it.
			r.view, r.sought = nil, 0
		}
	}
	if err != nil {
		return nil, err
	}
	sizeBytes := 0
	for i, id := range found.ids {
		c.tick()
		found.ids[i], sizeBytes = strings.Clone(id), sizeBytes+entryBytes+len(id) // It was part of a page.
	}
	c.sets[o] = found
	return found, c.charge(ctx, sizeBytes)
}

// listForDoubts lists an operand on which so many more objects depend, if that costs less than checking them would.
// A subject's bans are few, and settle any number of folders. The grants that have some role may be millions.
func (c *call) listForDoubts(ctx context.Context, o operand, count int) (*set, error) {
	if c.doubts[o] += count; c.doubts[o] < c.sizes.fewDoubts {
		return c.sets[o], nil
	}
	return c.tryList(ctx, o, allowance{links: c.doubts[o] * c.sizes.linksPerCheck, ownLinks: c.sizes.maxBans})
}

// condition returns Unknown for a condition that fails or lacks context.
func (c *call) condition(ctx context.Context, p *tuple.Payload) lookup.Truth {
	if p.Caveat == c.lastCondition.Caveat && p.Context == c.lastCondition.Context {
		return c.lastTruth
	}
	pause := func() error {
		c.step()
		return ctx.Err()
	}
	c.lastCondition, c.lastTruth = *p, lookup.TruthOfCondition(c.at.Schema, p, c.Context, pause)
	return c.lastTruth
}
