package skeleton

import "quillhouse.example/pemba/internal/platform/prefetch"

// Chains prefetches the edits of many vertices, and the records beneath those. Only an edit says
// where the one before it is, so it goes down all the chains together. It must be used under a pin.
type Chains []chainPlace

type chainPlace struct {
	words *SlabTable
	at    Entry
}

// Add takes a vertex whose first words have been prefetched, if it has edits.
func (c *Chains) Add(words *SlabTable, at Entry) {
	if at.edited() {
		*c = append(*c, chainPlace{words, at})
	}
}

// Step starts to load what lies beneath the edits that it has come to. It returns the burst emptied.
func (c *Chains) Step(b prefetch.Burst) prefetch.Burst {
	all := *c
	*c = all[:0]
	for _, p := range all {
		before, _, _ := p.at.lastEdit(p.words)
		b = prefetch.AppendSlice(b, before.FirstWords(p.words), RecordBytes)
		c.Add(p.words, before)
	}
	clear(all[len(*c):])
	return b.Start()
}

// Finish takes a few more steps, while there are waits to overlap. A longer chain is that of a busy
// object, so it is in the cache already, and following it twice would only cost.
func (c *Chains) Finish(b prefetch.Burst) prefetch.Burst {
	const mostSteps = 4
	for steps := 0; len(*c) > 1 && steps < mostSteps; steps++ {
		b = c.Step(b)
	}
	clear(*c)
	*c = (*c)[:0]
	return b
}
