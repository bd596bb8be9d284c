package cover

import (
	"context"
	"math/rand/v2"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/lookup"
)

// Each check down a chain, or round a cycle, would pass through all of it. So checks end at the outcomes of earlier ones.
// Such a check cannot be decided in a batch, so a cover keeps no outcome until one is undecided, or its walk is deep.
const (
	firstChunk, checkChunk = 16, 1024
	deepSettlings          = 64
)

// facts gives each truth as an outcome. To a cover it is all one why a check is undecided.
var facts = map[lookup.Truth]eval.Fact{
	lookup.False: {Verdict: eval.No}, lookup.True: {Verdict: eval.Yes}, lookup.Unknown: {Verdict: eval.Open, Missing: []string{"undecided"}},
}

// settle replaces each unknown truth by that of a check. One that is conditional or undefined stays unknown.
func (c *call) settle(ctx context.Context, m schema.Member, ids []string, truths []lookup.Truth) error {
	var unknown []int
	for i, truth := range truths {
		if truth == lookup.Unknown {
			unknown = append(unknown, i)
		}
	}
	if len(unknown) > 0 {
		c.settlings++
	}
	for size, scattered := firstChunk, false; len(unknown) > 0; {
		some := unknown[:min(size, len(unknown))]
		unknown = unknown[len(some):]
		switch undecided, err := c.checkSome(ctx, m, ids, truths, some); {
		case err != nil:
			return err
		case scattered:
			size = min(2*size, checkChunk)
		case undecided: // They may be on one cycle. Outcomes at random places then halve the way of each next chunk.
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(unknown), func(i, j int) { unknown[i], unknown[j] = unknown[j], unknown[i] })
			size, scattered = firstChunk, true
		default:
			size = checkChunk
		}
	}
	return nil
}

// checkSome settles the objects with some indexes, and reports whether any stays unknown.
func (c *call) checkSome(ctx context.Context, m schema.Member, ids []string, truths []lookup.Truth, some []int) (undecided bool, _ error) {
	c.step()
	requests := make([]check.Request, len(some))
	for j, i := range some {
		requests[j] = check.Request{
			Resource: tuple.Object{Type: m.Type, ID: ids[i]}, Permission: m.Name, Subject: c.Subject, Context: c.Context, Client: c.Client, Known: &c.known,
		}
	}
	outcomes, err := c.checker.CheckAll(ctx, c.at, requests)
	if err != nil {
		return false, err
	}
	for j, i := range some {
		if truths[i], err = lookup.TruthOf(outcomes[j]); err != nil {
			return false, err
		}
		if undecided = undecided || truths[i] == lookup.Unknown; undecided || c.settlings > deepSettlings {
			c.known.Add(c.graph.Cluster().Of(requests[j].Resource), m.Name, facts[truths[i]])
		}
	}
	return undecided, nil
}
