package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// stepsBeforeSeek is how many rows a cursor steps over before it seeks past the rest. A step moves
// within one table, but a seek searches every layer of the tree.
const stepsBeforeSeek = 48

// cursor reads rows as of one revision.
type cursor struct {
	store   *Store
	it      *pebble.Iterator
	valid   bool
	at      tuple.Revision
	imports importTable
	err     error

	// oneAnchor makes seeks use the bloom filters, and stop at the end of the anchor.
	oneAnchor bool
	// slots, if set, makes the cursor pass over the rows of other slots.
	slots *ident.SlotSet

	// The relationship that next found. The iterator is already past it.
	position Position
	value    []byte
	edge     Edge

	target, run []byte
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

// within limits a cursor to the keys from lower to before upper.
func within(lower, upper []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: lower, UpperBound: upper}
}

// expectingNothing is for a cursor whose anchors are mostly absent. Only such a cursor consults the
// bloom filters of the last level, which are large, and would crowd a small cache.
func expectingNothing() *pebble.IterOptions { return &pebble.IterOptions{UseL6Filters: true} }

// read returns a cursor, which must be closed. The options may be nil.
func (s *Store) read(at tuple.Revision, options *pebble.IterOptions) (*cursor, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	if applied := s.Applied(); at > applied {
		s.gate.leave()
		return nil, fmt.Errorf("%w: asked for %d, applied %d", ErrNotApplied, at, applied)
	}
	it, err := s.db.NewIter(options)
	if err != nil {
		s.gate.leave()
		return nil, s.failure.Check(err)
	}
	c := cursors.Get().(*cursor)
	c.store, c.it, c.at, c.imports = s, it, at, *s.imports.Load()
	c.oneAnchor, c.slots, c.err, c.run = false, nil, nil, c.run[:0]
	return c, nil
}

// readAt is read for a snapshot that must be whole. Oldest rises before anything is removed, so it is
// checked once the iterator has fixed what it sees.
func (s *Store) readAt(at tuple.Revision, options *pebble.IterOptions) (*cursor, error) {
	c, err := s.read(at, options)
	if err != nil {
		return nil, err
	}
	if oldest := s.Oldest(); at < oldest {
		return nil, errors.Join(fmt.Errorf("%w: asked for %d, oldest %d", ErrCompacted, at, oldest), c.close())
	}
	return c, nil
}

// close returns an error if anything that the cursor found, or did not find, is in doubt.
func (c *cursor) close() error {
	s, err := c.store, c.it.Close()
	if err == nil {
		err = c.err
	}
	c.store, c.it = nil, nil
	cursors.Put(c)
	s.gate.leave()
	return s.failure.Check(err)
}

func (c *cursor) seek(key []byte) {
	// A seek would clear the iterator's error.
	if c.stop(c.it.Error()) {
		return
	}
	if c.oneAnchor {
		c.valid = c.it.SeekPrefixGE(key)
	} else {
		c.valid = c.it.SeekGE(key)
	}
}

// stop ends the cursor if err is not nil, and reports whether it has ended with an error.
func (c *cursor) stop(err error) bool {
	if err != nil && c.err == nil {
		c.err, c.valid = err, false
	}
	return c.err != nil
}

// settle moves on to a row of one of the cursor's slots, and reports whether there is one.
func (c *cursor) settle() bool {
	for c.valid && c.slots != nil {
		key := c.it.Key()
		slot := anchorOf(key).Slot()
		if c.slots.Has(slot) {
			break
		}
		c.seek(nextSlotStart(key, slot, c.slots))
	}
	return c.valid
}

// nextSlotStart is slotStart for the first of the slots that is not before the given one.
func nextSlotStart(key []byte, slot ident.Slot, slots *ident.SlotSet) []byte {
	for slot < ident.Slots && !slots.Has(slot) {
		slot++
	}
	return slotStart(key, slot)
}

// next finds the next relationship that exists at the cursor's revision.
func (c *cursor) next() bool {
	for c.settle() {
		if c.resolve() {
			return !c.stop(c.edge.decode(c.position, c.value))
		}
	}
	return false
}

// resolve passes the versions of one relationship, and reports whether it exists.
func (c *cursor) resolve() bool {
	position, v := splitVersion(c.it.Key())
	c.position, c.value = append(c.position[:0], position...), c.value[:0]
	var newest tuple.Revision
	var chosen version
	for steps := 1; ; steps++ {
		revision := c.imports.revision(v)
		if newest < revision && revision <= c.at || newest == revision && revision != 0 && c.imports.rank(chosen) < c.imports.rank(v) {
			newest, chosen, c.value = revision, v, append(c.value[:0], c.it.Value()...)
		}
		switch {
		case steps < stepsBeforeSeek || v.isTag():
			c.valid = c.it.Next()
		case revision > c.at:
			c.target = appendVersion(append(c.target[:0], c.position...), writtenAt(c.at))
			c.seek(c.target)
		default:
			c.skip(c.position)
		}
		if !c.valid {
			// After an error the version that counts may be the one not read.
			return !c.stop(c.it.Error()) && len(c.value) > 0
		}
		if position, v = splitVersion(c.it.Key()); !bytes.Equal(position, c.position) {
			return len(c.value) > 0
		}
	}
}

// visitEdges visits each remaining relationship.
func (c *cursor) visitEdges(visit func(*Edge) Step) {
	for c.next() {
		run := c.position[:len(c.position)-len(c.edge.PeerID)-1]
		if c.edge.NewRun = !bytes.Equal(run, c.run); c.edge.NewRun {
			c.run = append(c.run[:0], run...)
		}
		switch visit(&c.edge) {
		case Next:
		case SkipRun:
			c.skip(run)
		case Stop:
			return
		}
	}
}

// skip passes over the rows whose keys start with prefix, which ends with a name.
func (c *cursor) skip(prefix []byte) {
	for steps := 0; c.valid && bytes.HasPrefix(c.it.Key(), prefix); steps++ {
		if steps < stepsBeforeSeek {
			c.valid = c.it.Next()
		} else {
			c.target = past(append(c.target[:0], prefix...))
			c.seek(c.target)
		}
	}
}

// storedVersion is one version of the relationship that history found.
type storedVersion struct {
	version  version
	revision tuple.Revision
	value    []byte
}

// history finds the next relationship, deleted or not. It returns its versions up to the cursor's
// revision, newest first, reusing the memory of the last result.
func (c *cursor) history(versions []storedVersion) ([]storedVersion, bool) {
	if versions = versions[:0]; !c.settle() {
		return versions, false
	}
	position, _ := splitVersion(c.it.Key())
	c.position, c.value = append(c.position[:0], position...), c.value[:0]
	for ; c.valid && bytes.HasPrefix(c.it.Key(), c.position); c.valid = c.it.Next() {
		_, v := splitVersion(c.it.Key())
		if revision := c.imports.revision(v); revision != 0 && revision <= c.at {
			start := len(c.value)
			c.value = append(c.value, c.it.Value()...)
			versions = append(versions, storedVersion{version: v, revision: revision, value: c.value[start:]})
		}
	}
	if len(versions) > 1 {
		slices.SortFunc(versions, func(a, b storedVersion) int {
			return cmp.Or(cmp.Compare(b.revision, a.revision), cmp.Compare(c.imports.rank(b.version), c.imports.rank(a.version)))
		})
	}
	return versions, !c.stop(c.it.Error())
}
