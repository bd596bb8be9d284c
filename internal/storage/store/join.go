package store

import (
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Each merge adds a file to the history, and a join makes one of many that are about the same size. It takes an
// eighth of the slots, a sector. So a day of a merge a second is some 200 files, of which a slot has
// about 20, and each version is written four times.
const (
	sectors        = 8
	slotsPerSector = ident.Slots / sectors
	joinFanIn      = 16
)

func slotsOfSector(sector int) ident.SlotSet { return slotRange(sector*slotsPerSector, slotsPerSector) }

func (s *Store) keepJoining(ctx context.Context) error {
	for {
		select {
		case <-s.joinWanted:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.joinAll(ctx, s.pacer(needed)); err != nil {
			return err
		}
	}
}

// joinAll does the joins that are due, at most one for each sector. Each changes the layers, which asks for the next.
func (s *Store) joinAll(ctx context.Context, pace func()) error {
	for sector := range sectors {
		slots := slotsOfSector(sector)
		due := func(v *Layers) []*layer { return v.historyToJoin(slots, s.Oldest(), s.mergeRowsAtLeast) }
		if len(due(s.layers.Load())) == 0 {
			continue
		}
		if err := s.join(ctx, slots, due, pace); err != nil {
			return err
		}
	}
	return nil
}

// historyToJoin returns the files of the lowest tier that is full. Otherwise it returns one that has garbage, if any.
func (v *Layers) historyToJoin(slots ident.SlotSet, oldest tuple.Revision, leastRows int) []*layer {
	fanIn, files := min(max(leastRows, 2), joinFanIn), v.historyAfter(0, slots)
	var tiers [64][]*layer
	for _, l := range files {
		tier := 0
		for size := l.rowsIn(slots) / leastRows; size >= fanIn; size /= fanIn {
			tier++
		}
		tiers[tier] = append(tiers[tier], l)
	}
	if full := slices.IndexFunc(tiers[:], func(tier []*layer) bool { return len(tier) >= fanIn }); full >= 0 {
		return tiers[full]
	}
	if i := slices.IndexFunc(files, func(l *layer) bool { return l.First <= oldest }); i >= 0 {
		return files[i : i+1]
	}
	return nil
}

// join writes the slots' part of the chosen files as one, without its garbage. It holds no lock, so slots may be dropped meanwhile.
func (s *Store) join(ctx context.Context, slots ident.SlotSet, choose func(*Layers) []*layer, pace func()) error {
	var inputs []*layer
	c, err := s.open(selection{slots: &slots, history: func(v *Layers) []*layer {
		inputs = choose(v)
		return inputs
	}})
	if err != nil {
		return err
	}
	joined, err := s.writeHistory(func(add versionSink) error {
		err := c.eachVersionAfter(ctx, s.Oldest(), add, pace)
		return cmp.Or(c.close(), err)
	})
	if err != nil {
		return err
	}
	isInput := func(l *layer) bool { return l.isAmong(inputs) }
	return s.install(func(v *Layers) []*layer {
		var held ident.SlotSet
		for _, l := range v.history {
			if isInput(l) {
				held = held.Union(l.Slots)
			}
		}
		dropped := withdraw(&joined, allSlots.Minus(held), anyLayer)
		v.history = append(v.history, joined...)
		return append(withdraw(&v.history, slots, isInput), dropped...)
	})
}

// eachVersionAfter visits the versions of the history that were replaced after a revision, each once.
func (c *cursor) eachVersionAfter(ctx context.Context, revision tuple.Revision, visit versionSink, pace func()) (err error) {
	var last tuple.Revision
	c.seek(rowsStart)
	c.position = c.position[:0]
	for n, s := 1, c.first(nil); s != nil && err == nil; n, s = n+1, c.first(nil) {
		if s.Until > revision && (s.Revision != last || !slices.Equal(s.position, c.position)) {
			c.position, last = append(c.position[:0], s.position...), s.Revision
			err = visit(c.position, s.Version)
		}
		if n%rowsPerPace == 0 {
			pace()
			err = cmp.Or(err, ctx.Err())
		}
		s.next()
		c.moved()
	}
	return err
}
