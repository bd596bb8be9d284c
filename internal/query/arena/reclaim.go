package arena

// siftsPerStride bounds what is sifted for each stride that is written, and with it the pause.
const siftsPerStride = 6

// pressure says which current values a reclaimed chunk loses.
type pressure uint8

const (
	dropNone pressure = iota
	dropUnused
	dropAll
)

// tidy reclaims chunks while the table is over its limit, or more than a third of it is old versions.
// The chunk that is being written cannot be.
func (t *Table) tidy() {
	sifts := siftsPerStride * t.written / t.stride
	t.written = 0
	for ; t.oldest != t.newest; sifts-- {
		switch chunks := int((t.newest - t.oldest) % chunkNumbers); {
		case t.usage.Bytes > t.maxBytes+t.maxBytes/8 || chunks > len(t.ring)*3/4:
			t.reclaim(dropAll)
		case sifts <= 0:
			return
		case t.usage.Bytes > t.maxBytes:
			t.reclaim(dropUnused)
		case t.chunkBytes > t.liveBytes+t.liveBytes/2+min(128*t.stride, t.maxBytes/8):
			t.reclaim(dropNone)
		default:
			return
		}
	}
}

// reclaim sifts one stride of the oldest chunk, and frees the chunk if that was its last.
func (t *Table) reclaim(p pressure) {
	c := t.place(t.oldest).Load()
	for end := min(c.sifted+t.stride, c.used); c.sifted < end; {
		r := record(c.bytes[c.sifted:])
		key, v := r.key(), r.version()
		if cells, i, current := t.cellAt(key, c.position(c.sifted)); current {
			word := cells[i].Load()
			switch {
			case p == dropNone:
				cells[i].Store(word&^positionMask | t.write(key, v, 0))
			case p == dropUnused && word&usedFlag != 0:
				cells[i].Store(word&^(positionMask|usedFlag) | t.write(key, v, 0))
			default:
				t.evict(key, cells, i)
				t.count(v, -1)
			}
		}
		c.sifted += recordBytes(v.Value)
	}
	if c.sifted < c.used {
		return
	}
	t.place(c.number).Store(nil)
	t.usage.Bytes, t.chunkBytes = t.usage.Bytes-len(c.bytes), t.chunkBytes-len(c.bytes)
	t.oldest = following(t.oldest)
}
