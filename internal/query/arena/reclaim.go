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

// tidy reclaims chunks while the table is over a limit, or more than a third of a queue is old versions.
func (t *Table) tidy() {
	sifts := siftsPerStride * t.written / t.stride
	t.written = 0
	for i := 0; ; i++ {
		q, p := t.mostPressed()
		if q == nil || i >= sifts && p != dropAll {
			return
		}
		t.reclaim(q, p)
	}
}

// mostPressed returns the queue to reclaim from and how, or nil. The chunk that is being written cannot be.
func (t *Table) mostPressed() (*queue, pressure) {
	u := t.usage
	for _, q := range [...]*queue{&t.ordinary, &t.kept} {
		numbers := int((q.newest - q.oldest) % chunkNumbers)
		if numbers > 0 && (u.Bytes > t.maxBytes+t.maxBytes/8 || numbers > len(t.ring)*3/4) {
			return q, dropAll
		}
	}
	wasteful := func(q *queue) bool {
		return q.oldest != q.newest && q.bytes > q.liveBytes+q.liveBytes/2+min(128*t.stride, t.maxBytes/8)
	}
	switch q := &t.ordinary; {
	case wasteful(&t.kept):
		return &t.kept, dropNone
	case q.oldest != q.newest && u.Bytes > t.maxBytes:
		return q, dropUnused
	case wasteful(q):
		return q, dropNone
	}
	return nil, dropNone
}

// reclaim sifts one stride of a queue's oldest chunk, and frees the chunk if that was its last.
func (t *Table) reclaim(q *queue, p pressure) {
	c := t.place(q.oldest).Load()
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
	t.usage.Bytes, q.bytes = t.usage.Bytes-len(c.bytes), q.bytes-len(c.bytes)
	q.oldest = following(q.oldest)
}
