package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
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

func (m *merger) keepJoining(ctx context.Context) error {
	for {
		select {
		case <-m.joinWanted:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := m.joinAll(ctx, m.store.pacer(needed))
		if errors.Is(err, disk.ErrNoRoom) {
			m.store.logger.Warn("old history cannot be removed yet; free some of the disk, or give the node a larger one", "cause", err)
			pause.For(ctx, disk.NoRoomPause)
			pause.Wake(m.joinWanted)
		} else if err != nil {
			return err
		}
	}
}

// joinAll does the joins that are due, at most one for each sector. Each changes the layers, which asks for the next.
// If one has no room it returns disk.ErrNoRoom, but only after the others, which may free some.
func (m *merger) joinAll(ctx context.Context, pace func()) (noRoom error) {
	for sector := range sectors {
		slots := slotsOfSector(sector)
		files, purpose, err := m.dueJoin(slots)
		if len(files) > 0 {
			err = m.join(ctx, slots, files, purpose, pace)
		}
		if errors.Is(err, disk.ErrNoRoom) {
			noRoom = err
		} else if err != nil {
			return err
		}
	}
	return noRoom
}

// dueJoin returns the files of a tier that is full or else one that has garbage, if there is room to join them.
// It returns disk.ErrNoRoom if garbage must wait. A store that already refuses writes tries whatever its room.
func (m *merger) dueJoin(slots ident.SlotSet) ([]*layer, use, error) {
	v, oldest := m.store.layers.Load(), m.store.Oldest()
	if tier := v.fullTier(slots, m.store.mergeRowsAtLeast); tier != nil && m.store.hasRoomToJoin(joinedBytes(tier, slots, oldest)) {
		return tier, forUpkeep, nil
	}
	garbage := v.oldestWithGarbage(slots, oldest)
	if size := joinedBytes(garbage, slots, oldest); garbage != nil && !m.store.hasRoomToJoin(size) && !m.store.Cramped() {
		return nil, forFreeing, fmt.Errorf("%w: a file of about %d MiB does not fit beside its reserve", disk.ErrNoRoom, size>>20+1)
	}
	return garbage, forFreeing, nil
}

// joinedBytes estimates what a join writes, as if each file's versions were spread evenly over its slots and revisions.
func joinedBytes(files []*layer, slots ident.SlotSet, oldest tuple.Revision) (size int64) {
	for _, l := range files {
		inSlots := float64(l.Slots.Intersect(slots).Len()) / float64(l.SlotCount)
		alive := min(float64(l.Last-min(oldest, l.Last))/float64(l.Last-l.First+1), 1)
		size += int64(float64(l.segment.SizeBytes) * inSlots * alive)
	}
	return size
}

// fullTier returns the files of the lowest tier that is full, cut to the slots, or nil.
func (v *Layers) fullTier(slots ident.SlotSet, leastRows int) []*layer {
	fanIn := min(max(leastRows, 2), joinFanIn)
	var tiers [64][]*layer
	for _, l := range v.historyAfter(0, slots) {
		tier := 0
		for size := l.rowsIn(slots) / leastRows; size >= fanIn; size /= fanIn {
			tier++
		}
		tiers[tier] = append(tiers[tier], l)
	}
	if full := slices.IndexFunc(tiers[:], func(tier []*layer) bool { return len(tier) >= fanIn }); full >= 0 {
		return tiers[full]
	}
	return nil
}

// oldestWithGarbage returns one file of the slots, or none. It has versions that no snapshot sees, or has lost half of its slots.
func (v *Layers) oldestWithGarbage(slots ident.SlotSet, oldest tuple.Revision) (found []*layer) {
	for _, l := range v.history {
		hasGarbage := l.First <= oldest || 2*l.Slots.Len() <= l.SlotCount
		isOlder := found == nil || l.Last < found[0].Last
		if hasGarbage && isOlder && !l.Slots.Intersect(slots).Empty() {
			found = []*layer{l}
		}
	}
	return found
}

// join writes the slots' part of the chosen files as one, without its garbage. It holds no lock, so slots may be dropped meanwhile.
func (m *merger) join(ctx context.Context, slots ident.SlotSet, chosen []*layer, purpose use, pace func()) error {
	var inputs []*layer
	c, err := m.store.open(selection{slots: &slots, history: func(v *Layers) []*layer {
		inputs = slices.DeleteFunc(v.historyAfter(0, slots), func(l *layer) bool { return !l.isAmong(chosen) })
		return inputs
	}})
	if err != nil {
		return err
	}
	joined, err := m.store.writeHistory(purpose, func(out *historyFile) error {
		err := c.copyVersionsAfter(ctx, m.store.Oldest(), out, pace)
		return cmp.Or(c.close(), err)
	})
	if err != nil {
		return err
	}
	isInput := func(l *layer) bool { return l.isAmong(inputs) }
	return m.store.install(func(v *Layers) []*layer {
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

// copyVersionsAfter copies the versions of the history that were replaced after a revision, each once.
func (c *cursor) copyVersionsAfter(ctx context.Context, revision tuple.Revision, out *historyFile, pace func()) (err error) {
	var last tuple.Revision
	c.seek(rowsStart)
	c.position = c.position[:0]
	for n, s := 1, c.first(nil); s != nil && err == nil; n, s = n+1, c.first(nil) {
		isRepeat := s.Revision == last && slices.Equal(s.position, c.position)
		if s.Until > revision && !isRepeat {
			c.position, last = append(c.position[:0], s.position...), s.Revision
			err = out.copy(s)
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
