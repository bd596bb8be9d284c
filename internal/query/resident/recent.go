package resident

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/paged"
	"quillhouse.example/pemba/internal/storage/list"
)

// A span closes at any bound. Two are kept, so edits are remembered for at least spanTime
// at up to spanEdits in that time. A cache with little memory has fewer, so that they take a sixteenth of it.
// The contexts of a span's edits may take a contextShare of that memory, or leastContextBytes.
const (
	spanTime                        = 2 * time.Second
	spanEdits                       = 1 << 19
	cacheBytesPerEdit               = 4 << 10
	contextShare, leastContextBytes = 16, 4 << 20
	// spanHashes is small enough to stay in the processor's cache. Few searches go far back.
	spanHashes = 1 << 14
)

// recent remembers the last few seconds of edits to every list, whoever holds it. With them a
// node brings up to date a list from a disk or a peer that is behind it, instead of waiting.
type recent struct {
	older, newer                span
	opened                      time.Time
	mostEdits, mostContextBytes int
}

// span holds the edits after one revision.
type span struct {
	after tuple.Revision
	// last holds the newest edit of the lists that share a hash, as one more than its index in edits.
	last     *[spanHashes]int32
	edits    paged.Slice[pastEdit]
	payloads []tuple.Payload
	// contextBytes counts each change once, since its edits share its context.
	contextBytes int
	// The first indexed edits can be found. newest is the index of the first of those that have the last one's revision.
	indexed, newest int32
	imports         []pastImport
}

type pastImport struct {
	*list.Touched
	revision tuple.Revision
}

// pastEdit has no pointer, and fills one cache line. Every node writes one for each end of each change.
type pastEdit struct {
	key      list.Key
	peer     ident.ID
	revision tuple.Revision
	limit    int
	tag      plan.Tag
	// previous and payload are one more than an index in the span's edits and payloads, or zero for none.
	previous, payload int32
	remove            bool
}

// edit takes one more than an index.
func (s *span) edit(number int32) *pastEdit { return s.edits.At(int(number - 1)) }

func (s *span) editOf(e *pastEdit) list.Edit {
	edit := list.Edit{Entry: list.Entry{Tag: e.tag, ID: e.peer, Limit: e.limit}, Remove: e.remove}
	if e.payload != 0 {
		edit.Payload = s.payloads[e.payload-1]
	}
	return edit
}

func newRecent(after tuple.Revision, cacheBytes int) recent {
	return recent{
		older:            span{after: after, last: new([spanHashes]int32)},
		newer:            span{after: after, last: new([spanHashes]int32)},
		opened:           time.Now(),
		mostEdits:        min(max(cacheBytes/cacheBytesPerEdit, spanEdits/8), spanEdits),
		mostContextBytes: max(cacheBytes/contextShare, leastContextBytes),
	}
}

// floor returns the revision after which every edit is remembered.
func (r *recent) floor() tuple.Revision { return r.older.after }

// reaches reports whether every change to a list, from its reading up to a revision, is an edit that is remembered.
func (r *recent) reaches(reading *Reading, to tuple.Revision) bool {
	changed := func(i pastImport) bool {
		return reading.Through < i.revision && i.revision <= to && i.MayHave(reading.Key)
	}
	return reading.Through >= r.floor() && !slices.ContainsFunc(r.older.imports, changed) && !slices.ContainsFunc(r.newer.imports, changed)
}

func (r *recent) addImport(revision tuple.Revision, touched *list.Touched) {
	r.newer.imports = append(r.newer.imports, pastImport{touched, revision})
}

// age forgets the older span if the newer one is due to close. No edit is past applied.
func (r *recent) age(applied tuple.Revision) {
	if r.newer.edits.Len() < r.mostEdits && r.newer.contextBytes < r.mostContextBytes && time.Since(r.opened) < spanTime {
		return
	}
	clear(r.older.last[:])
	r.older.edits.Reset()
	r.older, r.newer = r.newer, span{after: applied, last: r.older.last, edits: r.older.edits}
	r.opened = time.Now()
}

func (s *span) lastOf(key list.Key) *int32 { return &s.last[key.Lo%spanHashes] }

// add takes the edit that a change makes on a side. It cannot be found until it has been given to index.
func (r *recent) add(c *list.Change, side list.Side, limit int, revision tuple.Revision) *pastEdit {
	s := &r.newer
	e := s.edits.Extend()
	e.key, e.peer = c.Ends(side)
	e.revision, e.limit, e.tag, e.payload, e.remove = revision, limit, c.Kind.Tag, 0, c.Delete
	if !c.IsPlain() {
		s.payloads = append(s.payloads, c.Payload)
		e.payload = int32(len(s.payloads))
	}
	return e
}

// index takes the edits in the order of add. It reports whether one is its list's first at that revision.
func (r *recent) index(e *pastEdit) bool {
	s := &r.newer
	if s.indexed > 0 && s.edit(s.indexed).revision != e.revision {
		s.newest = s.indexed
	}
	last := s.lastOf(e.key)
	earlier := *last
	s.indexed++
	e.previous, *last = earlier, s.indexed
	for earlier > s.newest && s.edit(earlier).key != e.key {
		earlier = s.edit(earlier).previous
	}
	return earlier <= s.newest
}

// between fills an empty slice with a list's edits above one revision and up to another, in order.
// It also returns the revision of the last, or zero.
func (r *recent) between(edits []list.Edit, key list.Key, after, through tuple.Revision) (_ []list.Edit, last tuple.Revision) {
	for _, s := range [...]*span{&r.newer, &r.older} {
		for i := *s.lastOf(key); i != 0 && s.edit(i).revision > after; i = s.edit(i).previous {
			if e := s.edit(i); e.revision <= through && e.key == key {
				edits, last = append(edits, s.editOf(e)), max(last, e.revision)
			}
		}
		if s.after <= after {
			break
		}
	}
	slices.Reverse(edits)
	return edits, last
}
