package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// stepsBeforeSeek is how many rows a cursor steps over before it seeks past the rest. A step moves
// within one block, but a seek searches every source.
const stepsBeforeSeek = 48

// readAheadBytes is shared by all the layers of a cursor, however many they are.
const readAheadBytes = 4 << 20

// selection says what a cursor reads.
type selection struct {
	// Rows of later revisions are passed over.
	at    tuple.Revision
	slots *ident.SlotSet
	// prefix is what every position starts with.
	prefix []byte
	// probing is set if the prefix will name one anchor after another, and most are absent.
	probing bool
	// sieve, unless it is nil, lets each segment pass over rows. What the cursor says of a row that it does not select may be wrong.
	sieve *segment.Sieve
	// pace, unless it is nil, is called now and then on the way to the next row, which may be long.
	pace func()

	// The sources: all that hold a part of the snapshot at, or else the given ones.
	snapshot, delta bool
	layers, history func(*Layers) []*layer
}

// cursor merges the sources of some slots.
type cursor struct {
	selection
	store  *Store
	layers *Layers
	err    error

	all  []*source
	heap sources
	// spare holds sources for their memory, which is spareBytes.
	spare      []*source
	spareBytes int

	// What next or gather found. The sources are already past it.
	position row.Position
	value    []byte
	versions []rankedVersion
	// dead counts the deletions, and the delta's replaced versions, that next has passed over.
	dead int
	// stepped counts the steps that next has had the sources take.
	stepped int

	target []byte
}

type rankedVersion struct {
	row.Version
	rank int
	// isWritten is set for one of the delta's.
	isWritten bool
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

// open returns a cursor, which must be closed.
func (s *Store) open(sel selection) (*cursor, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	if applied := s.Applied(); sel.at > applied {
		s.gate.leave()
		return nil, fmt.Errorf("%w: asked for %d, applied %d", ErrNotApplied, sel.at, applied)
	}
	c := cursors.Get().(*cursor)
	c.selection, c.store, c.err, c.dead, c.stepped = sel, s, nil, 0, 0
	// A merge changes the layers, and then removes files. So the sources agree if the layers
	// were the same before they were opened and after.
	for c.layers = s.layers.Load(); !c.openSources() || c.layers != s.layers.Load(); c.layers = s.layers.Load() {
		if c.closeSources(); c.err != nil {
			return nil, c.close()
		}
	}
	// Oldest rises before anything is removed, so it is checked once the sources have fixed what they see.
	if oldest := s.Oldest(); sel.snapshot && sel.at < oldest {
		return nil, errors.Join(fmt.Errorf("%w: asked for %d, oldest %d", ErrCompacted, sel.at, oldest), c.close())
	}
	return c, nil
}

// oneSlot returns the only slot that the cursor can reach, if there is one.
func (c *cursor) oneSlot() (ident.Slot, bool) {
	if n := row.TableLen(c.prefix); n > 0 && len(c.prefix) >= n+row.IDBytes {
		return row.AnchorOf(c.prefix).Slot(), true
	}
	return 0, false
}

func (c *cursor) openSources() bool {
	layers, slots := c.layers.all, *c.slots
	if slot, one := c.oneSlot(); one {
		layers, slots = c.layers.stacks[slot].layers, slots.Intersect(slotRange(int(slot), 1))
	}
	if c.selection.layers != nil {
		layers = c.selection.layers(c.layers)
	} else if !c.snapshot {
		layers = nil
	}
	// ahead holds the slots with a layer that may have replaced rows of the snapshot.
	var ahead ident.SlotSet
	for _, l := range layers {
		if l.First > c.at {
			continue
		}
		if !c.openLayer(l) {
			return false
		}
		if c.snapshot && c.at < l.Last {
			ahead = ahead.Union(l.Slots.Intersect(slots))
		}
	}
	if c.delta || c.snapshot {
		c.openDelta()
	}
	var history []*layer
	if c.history != nil {
		history = c.history(c.layers)
	} else if !ahead.Empty() {
		history = c.layers.historyAfter(c.at, ahead)
	}
	for _, l := range history {
		if !c.openLayer(l) {
			return false
		}
	}
	for _, s := range c.all {
		s.rows.LimitReadAhead(readAheadBytes / len(c.all))
	}
	return true
}

// openLayer adds a source for a layer that has some of the slots. It reports false if its file has been closed.
func (c *cursor) openLayer(l *layer) bool {
	slots := l.Slots.Intersect(*c.slots)
	if slots.Empty() {
		return true
	}
	if !l.segment.Acquire() {
		if c.layers == c.store.layers.Load() {
			c.stop(errNotStaged) // The layers that are current are open, so it was a partition.
		}
		return false
	}
	source := c.addSource(&slots)
	source.layer, source.gap = l, 0
	source.rows.Reset(l.segment)
	if source.sifts = c.sieve != nil; source.sifts {
		source.sifter.Reset(&source.rows, c.sieve)
	}
	return true
}

func (c *cursor) openDelta() {
	slots := c.slots.Intersect(c.layers.rows.OccupiedBy(c.prefix))
	if slot, one := c.oneSlot(); one && !slots.Has(slot) {
		return
	}
	s := c.addSource(&slots)
	s.cursor, s.gathered = c, s.gathered[:0]
	s.written.Open(c.store.files, c.layers.rows)
}

func (c *cursor) addSource(slots *ident.SlotSet) *source {
	if len(c.spare) == 0 {
		c.spare = append(c.spare, new(source))
	}
	s := c.spare[len(c.spare)-1]
	s.rank, s.slots, s.err, s.position, s.lazy = len(c.all), *slots, nil, nil, false
	c.all, c.spare, c.spareBytes = append(c.all, s), c.spare[:len(c.spare)-1], c.spareBytes-s.heldBytes()
	return s
}

func (s *source) heldBytes() int { return s.rows.HeldBytes() + s.written.HeldBytes() }

// A pooled cursor keeps the sources that a scan of every shard needs, as far as their buffers fit in readAheadBytes.
const keptSources = shards + maxDepth

func (c *cursor) closeSources() {
	for _, s := range c.all {
		if s.layer != nil {
			s.layer.segment.Release()
			s.rows.Reset(nil)
			s.sifter.Reset(nil, nil)
		} else {
			s.written.Close()
			if s.grownBytes > 0 {
				c.store.gatherRoom.Release(int64(s.grownBytes))
			}
			s.gatherBytes, s.grownBytes = 0, 0
		}
		s.layer, s.cursor, s.position, s.Value = nil, nil, nil, nil
		if len(c.spare) < keptSources && c.spareBytes+s.heldBytes() <= readAheadBytes {
			c.spare, c.spareBytes = append(c.spare, s), c.spareBytes+s.heldBytes()
		}
	}
	clear(c.all)
	clear(c.heap[:cap(c.heap)])
	c.all, c.heap = c.all[:0], c.heap[:0]
}

// close returns an error if anything that the cursor found, or did not find, is in doubt.
func (c *cursor) close() error {
	c.closeSources()
	s, err := c.store, c.err
	c.selection, c.store, c.layers = selection{}, nil, nil
	cursors.Put(c)
	s.gate.leave()
	if errors.Is(err, errNotStaged) {
		return err
	}
	return s.failure.Check(err)
}

// stop ends the cursor if err is not nil, and reports whether it has ended with an error.
func (c *cursor) stop(err error) bool {
	if err != nil && c.err == nil {
		c.err, c.heap = err, c.heap[:0]
	}
	return c.err != nil
}

// seek moves to the first row at or after a key.
func (c *cursor) seek(key []byte) {
	slot, oneAnchor := c.oneSlot()
	c.heap = c.heap[:0]
	for _, s := range c.all {
		if oneAnchor && (!s.slots.Has(slot) || (s.layer != nil && !c.mayHold(s.layer))) {
			continue
		}
		s.oneAnchor = oneAnchor
		if s.seek(key); c.stop(s.err) {
			return
		}
		if s.position != nil {
			c.heap = append(c.heap, s)
		}
	}
	for i := len(c.heap)/2 - 1; i >= 0; i-- {
		c.heap.down(i)
	}
}

// mayHold reports whether a layer may have the cursor's one anchor. A base usually has, so its filter is
// left on disk unless the cursor goes from anchor to anchor. The history has none.
func (c *cursor) mayHold(l *layer) bool {
	t := l.segment.Table(c.prefix[:row.TableLen(c.prefix)])
	if t == nil || l.History || (l.isBase() && !c.probing) {
		return t != nil
	}
	filter, err := t.Filter()
	return !c.stop(err) && filter.MayHold(row.AnchorOf(c.prefix))
}

// moved puts the first source in its place.
func (c *cursor) moved() {
	if s := c.heap[0]; c.stop(s.err) {
		return
	} else if s.position == nil {
		last := len(c.heap) - 1
		c.heap[0], c.heap = c.heap[last], c.heap[:last]
	}
	c.heap.down(0)
}

// first returns the source with the least row, or nil if no row that starts with the prefix is left.
func (c *cursor) first(prefix []byte) *source {
	for len(c.heap) > 0 {
		s := c.heap[0]
		if !bytes.HasPrefix(s.position, prefix) {
			break
		}
		if !s.lazy {
			return s
		}
		s.load()
		if c.moved(); c.pace != nil { // That was a read, and each of thousands of slots may need one between two rows.
			c.pace()
		}
	}
	return nil
}

// next finds the next row that exists at the cursor's revision: that of the newest version up to then.
func (c *cursor) next() bool { return c.nextWithin(c.prefix) }

// nextWithin is next for a longer prefix than the cursor's. It passes no row that lacks it.
func (c *cursor) nextWithin(prefix []byte) bool {
	for s := c.first(prefix); s != nil; s = c.first(prefix) {
		c.position, c.value = append(c.position[:0], s.position...), c.value[:0]
		var newest rankedVersion
		for steps := 1; s != nil; s, steps = c.first(c.position), steps+1 {
			if s.Revision <= c.at && (s.Revision > newest.Revision || (s.Revision == newest.Revision && s.rank > newest.rank)) {
				newest, c.value = rankedVersion{Version: s.Version, rank: s.rank}, append(c.value[:0], s.Value...)
			}
			switch {
			case steps < stepsBeforeSeek || !s.isHistory():
				s.next()
			case s.Revision > c.at:
				c.target = row.AppendVersion(append(c.target[:0], c.position...), c.at)
				s.seek(c.target)
			default:
				c.target = row.Past(append(c.target[:0], c.position...))
				s.seek(c.target)
			}
			c.moved()
			if c.stepped++; c.stepped%rowsPerPace == 0 && c.pace != nil {
				c.pace()
			}
		}
		// After an error the version that counts may be the one not read.
		if len(c.value) > 0 && (newest.Until == 0 || newest.Until > c.at) {
			return c.err == nil
		}
		if newest.Revision != 0 && newest.Until == 0 {
			c.passDead(row.AnchorOf(c.position).Slot(), 1)
		}
	}
	return false
}

// passDead counts versions that a merge would spare later reads. The more a shard has, the likelier it is to be reported.
func (c *cursor) passDead(slot ident.Slot, versions int) {
	c.store.merger.deadRead[shardOf(slot)].Add(int64(versions))
	if c.dead += versions; c.dead%manyDead < versions {
		c.store.merger.reportDead(slot)
	}
}

// gather finds the next row that has any version up to the cursor's revision, and all those, newest first.
// A row of the history that nothing follows at once was deleted, and gets that deletion as a version.
func (c *cursor) gather() bool {
	found, _ := c.gatherSome(math.MaxInt)
	return found
}

// gatherSome is gather, but takes only about so many bytes of the history. If it leaves any, it returns the revision
// down to which the versions are complete.
func (c *cursor) gatherSome(historyBytes int) (found bool, completeTo tuple.Revision) {
	for s := c.first(c.prefix); s != nil; s = c.first(c.prefix) {
		c.position, c.value, c.versions = append(c.position[:0], s.position...), c.value[:0], c.versions[:0]
		if completeTo = c.takeVersions(historyBytes); len(c.versions) > 0 {
			return c.err == nil, completeTo
		}
	}
	return false, 0
}

// takeVersions adds to the versions of the row at the cursor's position, as gatherSome says.
func (c *cursor) takeVersions(historyBytes int) (completeTo tuple.Revision) {
	// They come newest first, and several sources may have the same one.
	for s := c.first(c.position); s != nil && s.Revision >= completeTo; s = c.first(c.position) {
		if s.Revision <= c.at {
			c.versions = append(c.versions, rankedVersion{row.Version{Revision: s.Revision, Value: c.keepValue(s.Value)}, s.rank, s.layer == nil})
			if s.isHistory() {
				historyBytes -= len(s.position) + len(s.Value)
			}
			if historyBytes < 0 {
				completeTo = s.Revision
			}
		}
		if s.Until != 0 && s.Until <= c.at {
			c.versions = append(c.versions, rankedVersion{Version: row.Version{Revision: s.Until}, rank: -1})
		}
		s.next()
		c.moved()
	}
	if len(c.versions) > 1 {
		c.versions = newestFirst(c.versions)
	}
	return completeTo
}

// mostValuesBytes is the size at which the buffers for a row's versions stop growing.
const mostValuesBytes = 1 << 20

// keepValue copies one version's value. Earlier ones keep their buffer alive, so a full one is left
// as it is: growing it would hold them again at each step.
func (c *cursor) keepValue(value []byte) []byte {
	if len(value) > cap(c.value)-len(c.value) {
		c.value = make([]byte, 0, max(len(value), min(2*cap(c.value), mostValuesBytes)))
	}
	c.value = append(c.value, value...)
	return c.value[len(c.value)-len(value):]
}

// newestFirst sorts versions, and keeps one for each revision.
func newestFirst(versions []rankedVersion) []rankedVersion {
	slices.SortFunc(versions, func(a, b rankedVersion) int { return cmp.Or(cmp.Compare(b.Revision, a.Revision), b.rank-a.rank) })
	return slices.CompactFunc(versions, func(a, b rankedVersion) bool { return a.Revision == b.Revision })
}

// skip passes over the rows whose positions start with prefix, which ends with a name.
func (c *cursor) skip(prefix []byte) {
	c.target = row.Past(append(c.target[:0], prefix...))
	c.passTo(c.target)
}

// passTo is seek for a key that is ahead, and has the cursor's prefix. It costs little if the key is near.
func (c *cursor) passTo(key []byte) {
	for steps := 0; ; steps++ {
		s := c.first(c.prefix)
		if s == nil || bytes.Compare(s.position, key) >= 0 {
			return
		}
		if steps < stepsBeforeSeek {
			s.next()
		} else {
			s.seek(key)
		}
		c.moved()
	}
}
