package cover

import (
	"hash/maphash"
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/query/lookup"
)

// set says on which objects an operand holds. It keeps them in the order in which they were added.
type set struct {
	ids    []string
	truths []lookup.Truth
	index  chains
}

// entryBytes estimates the memory of one object in a set, without its id.
const entryBytes = 48

// find returns the index of an id, or -1.
func (s *set) find(id string) int { return s.findHashed(id, hashOf(id)) }

func (s *set) findHashed(id string, hash uint32) int {
	i := s.index.first(hash)
	for i >= 0 && s.ids[i] != id {
		i = s.index.next(i)
	}
	return i
}

// of returns an object's truth. A nil set is one that could not be listed, and leaves every object unknown.
func (s *set) of(id string) lookup.Truth {
	if s == nil {
		return lookup.Unknown
	}
	if len(s.ids) > 0 {
		if i := s.find(id); i >= 0 {
			return s.truths[i]
		}
	}
	return lookup.False
}

// add returns the index of an id, which is False if it is new.
func (s *set) add(id string) (index int, isNew bool) {
	hash := hashOf(id)
	if i := s.findHashed(id, hash); i >= 0 {
		return i, false
	}
	s.ids, s.truths = append(s.ids, id), append(s.truths, lookup.False)
	s.index.add(hash)
	return len(s.ids) - 1, true
}

// raise gives an object at least a truth.
func (s *set) raise(id string, truth lookup.Truth) {
	i, _ := s.add(id)
	s.truths[i] = max(s.truths[i], truth)
}

// grow makes room for so many more objects.
func (s *set) grow(count int) {
	if len(s.ids)+count > cap(s.ids) {
		count = max(count, len(s.ids))
		s.ids, s.truths = slices.Grow(s.ids, count), slices.Grow(s.truths, count)
		s.index.grow(count)
	}
}

// isEmpty reports whether the operand is known to hold nowhere.
func (s *set) isEmpty() bool {
	return s != nil && !slices.ContainsFunc(s.truths, func(t lookup.Truth) bool { return t != lookup.False })
}

var seed = maphash.MakeSeed()

func hashOf(id string) uint32 { return uint32(maphash.String(seed, id)) }

// chains finds items by their hashes, newest first. The items are numbered from 0, and kept by the caller. Unlike a map
// of strings it holds no pointers, grows without reading an id again, and gives one key many items.
type chains struct {
	// heads and chained.previous hold an item's number plus one. The length of heads is zero or a power of two.
	heads []int32
	items []chained
}

type chained struct {
	hash     uint32
	previous int32
}

func (c *chains) grow(count int) {
	c.items = slices.Grow(c.items, count)
	size := max(len(c.heads), 8)
	for size < len(c.items)+count {
		size *= 2
	}
	if size > len(c.heads) {
		c.heads = make([]int32, size)
		for i := range c.items {
			c.link(i)
		}
	}
}

func (c *chains) add(hash uint32) {
	if len(c.items) == len(c.heads) {
		c.grow(len(c.items))
	}
	c.items = append(c.items, chained{hash: hash})
	c.link(len(c.items) - 1)
}

func (c *chains) head(hash uint32) *int32 { return &c.heads[hash&uint32(len(c.heads)-1)] }

// prefetchHead returns an id's hash, and starts to fetch the head of its chain.
func (c *chains) prefetchHead(id string) uint32 {
	hash := hashOf(id)
	prefetch.One(c.head(hash))
	return hash
}

func (c *chains) link(item int) {
	head := c.head(c.items[item].hash)
	c.items[item].previous, *head = *head, int32(item+1)
}

// first returns the newest item with a hash, or -1.
func (c *chains) first(hash uint32) int {
	if len(c.heads) == 0 {
		return -1
	}
	return c.seek(*c.head(hash), hash)
}

// next returns the next older item with the same hash, or -1.
func (c *chains) next(item int) int { return c.seek(c.items[item].previous, c.items[item].hash) }

func (c *chains) seek(from int32, hash uint32) int {
	for from > 0 && c.items[from-1].hash != hash {
		from = c.items[from-1].previous
	}
	return int(from) - 1
}

// match is an item that has the hash of an id. Both are indexes.
type match struct{ id, item int32 }

// findAll yields the matches of up to subjectsPerGroup ids, a few at a time. It goes down all their chains in step.
func (c *chains) findAll(ids []string) iter.Seq[[]match] {
	return func(yield func([]match) bool) {
		var hashes [subjectsPerGroup]uint32
		for i, id := range ids {
			hashes[i] = c.prefetchHead(id)
		}
		open, found := make([]match, 0, subjectsPerGroup), make([]match, 0, 2*subjectsPerGroup)
		goOn := func(id, link int32) {
			if link > 0 {
				open = append(open, match{id, link - 1})
				prefetch.One(&c.items[link-1])
			}
		}
		for i := range ids {
			goOn(int32(i), *c.head(hashes[i]))
		}
		for len(open) > 0 {
			reached := open
			open = open[:0]
			for _, m := range reached {
				if c.items[m.item].hash == hashes[m.id] {
					found = append(found, m)
				}
				goOn(m.id, c.items[m.item].previous)
			}
			if len(found) >= subjectsPerGroup || len(open) == 0 {
				if !yield(found) {
					return
				}
				found = found[:0]
			}
		}
	}
}
