package resident

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/storage/list"
)

// longBytes is the size past which the log does not rewrite a copy. It only marks it as stale, and the next
// check that wants it has it brought up to date. So a write costs the same on a list of any length.
const longBytes = 16 << 10

// ErrBehind reports a list that was read too long ago to be brought up to the wanted revision, or before an import changed it.
var ErrBehind = errors.New("the list's source is too far behind the log")

// generation holds the copies over a stretch of the log in which it has seen every change.
type generation struct {
	since  tuple.Revision
	copies *arena.Table
	// edited holds, for each hash of a key, the last revision that edited a list with that hash.
	// It shows without the lock that a list is unchanged, as nearly every fetched one is.
	edited [1 << 15]atomic.Uint64
	// imported is the revision of the last import, whose lists are too many to note in edited.
	imported atomic.Uint64
	// roomy is set while the copies take under half of what they may.
	roomy atomic.Bool
	// hot is set under mu, and may be nil.
	hot atomic.Pointer[hotLists]

	// mu guards the rest, and writing to the copies. since <= recent.floor() <= applied.
	mu      sync.Mutex
	applied tuple.Revision
	recent  recent
	// noted holds the last edits of recent, which cannot yet be found there.
	noted []notedEdit
	// touched holds, in order, the lists that may have copies whose edits are yet to be made.
	touched []touch
	burst   prefetch.Burst
	edits   []list.Edit
	scratch list.List
}

// touch says that a record has edited a list.
type touch struct {
	key      list.Key
	revision tuple.Revision
}

// notedEdit has the hot cell that its list belongs in, or nil.
type notedEdit struct {
	*pastEdit
	hot *hotCell
}

// Edits are indexed editsAtOnce at a time, so that their waits for memory overlap. The lock is given up with the record that
// reaches editsPerLock.
const editsAtOnce, editsPerLock = 64, 56

func newGeneration(since tuple.Revision, maxBytes int) *generation {
	return &generation{since: since, copies: arena.New(maxBytes), applied: since, recent: newRecent(since, maxBytes)}
}

func (g *generation) limit(maxBytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maxBytes -= g.hot.Load().sizeBytes()
	g.copies.LimitBytes(maxBytes)
	if roomy := g.copies.Usage().Bytes < maxBytes/2; roomy != g.roomy.Load() {
		g.roomy.Store(roomy)
	}
}

// begin and end enclose the edits of whole records, so that no list is adopted half way through one.
func (g *generation) begin() {
	g.mu.Lock()
	g.recent.age(g.applied)
}

// note takes the edit that a change makes on a side, at the applied revision.
func (g *generation) note(c *list.Change, side list.Side, limit int, hot *hotLists) {
	noted := notedEdit{pastEdit: g.recent.add(c, side, limit, g.applied)}
	if side == list.Resource && hot != nil {
		noted.hot = hot.cell(c.ResourceID)
	}
	if g.noted = append(g.noted, noted); len(g.noted) == editsAtOnce {
		g.indexNoted()
	}
}

// indexNoted lets the noted edits be found, stamps their lists, and sees which of those may have copies.
func (g *generation) indexNoted() {
	burst := g.burst
	for _, e := range g.noted {
		burst = g.copies.AppendCell(prefetch.Append(prefetch.Append(burst, g.lastEdit(e.key)), g.recent.newer.lastOf(e.key)), e.key)
		if e.hot != nil {
			burst = prefetch.Append(burst, e.hot)
		}
	}
	burst = burst.Start()
	for _, e := range g.noted {
		if isFirst := g.recent.index(e.pastEdit); !isFirst {
			continue
		}
		g.lastEdit(e.key).Store(uint64(e.revision))
		if e.hot != nil {
			e.hot.edit(e.key, e.revision)
		}
		var mayBeCopied bool
		if burst, mayBeCopied = g.copies.AppendValue(burst, e.key); mayBeCopied {
			g.touched = append(g.touched, touch{e.key, e.revision})
		}
	}
	burst = prefetch.AppendSlice(burst, g.recent.newer.edits.Spare(), len(g.noted)*int(unsafe.Sizeof(pastEdit{})))
	g.burst, g.noted = burst.Start(), g.noted[:0]
}

// The arena finds copies by their short keys.
const _ = uint(list.ShortKeyBits-arena.SuffixBits) + uint(arena.SuffixBits-list.ShortKeyBits)

// void ends the range of the copies that an import touches. Its rows do not pass through the log, so they cannot be edited.
func (g *generation) void(revision tuple.Revision, touched *list.Touched) {
	g.begin()
	defer g.end()
	g.applied = revision
	g.recent.addImport(revision, touched)
	g.imported.Store(uint64(revision))
	g.copies.Outdate(touched.Keys(), revision)
}

// reaches reports whether the edits that are remembered can bring a list up to a later revision.
func (g *generation) reaches(r *Reading, to tuple.Revision) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.recent.reaches(r, to)
}

func (g *generation) lastEdit(key list.Key) *atomic.Uint64 {
	return &g.edited[key.Lo%uint64(len(g.edited))]
}

func (g *generation) unchanged(r *Reading) bool {
	return r.Through >= g.since && max(g.imported.Load(), g.lastEdit(r.Key).Load()) <= uint64(r.Through)
}

func (g *generation) end() {
	defer g.mu.Unlock()
	g.indexNoted()
	for _, t := range g.touched {
		g.editCopy(t)
	}
	g.touched = g.touched[:0]
}

func (g *generation) editCopy(t touch) {
	switch v, found := g.copies.Newest(t.key); {
	case !found || v.Stale:
	case len(v.Value) > longBytes:
		g.copies.Put(t.key, arena.Version{From: t.revision, Stale: true})
	default:
		g.edits, _ = g.recent.between(g.edits[:0], t.key, t.revision-1, t.revision)
		g.scratch = list.Apply(g.scratch[:0], v.Value, g.edits)
		g.copies.Put(t.key, arena.Version{From: t.revision, Value: g.scratch, Weight: g.scratch.Count()})
	}
}

// advance returns a list as it is at a later revision. It holds the lock only to find the edits.
func (g *generation) advance(r Reading, to tuple.Revision, pay Payer) (Reading, error) {
	if r.Through == to || g.unchanged(&r) {
		r.Through = to
		return r, nil
	}
	g.mu.Lock()
	behind := !g.recent.reaches(&r, to)
	edits, last := g.recent.between(nil, r.Key, r.Through, to)
	g.mu.Unlock()
	if behind {
		return r, ErrBehind
	}
	if last != 0 {
		if err := pay(r.List.EditedBytes(edits)); err != nil {
			return r, err
		}
		r.List, r.From = list.Apply(nil, r.List, edits), last
	}
	r.Through = to
	return r, nil
}

// adopt adds a list, with the changes that landed while it was being read. The caller holds g.mu.
func (g *generation) adopt(r Reading) {
	if v, found := g.copies.Newest(r.Key); (found && !v.Stale) || !g.copies.Fits(r.List) {
		return
	}
	if !g.unchanged(&r) && r.Through < g.applied {
		var last tuple.Revision
		if g.edits, last = g.recent.between(g.edits[:0], r.Key, r.Through, g.applied); !g.recent.reaches(&r, g.applied) {
			return
		} else if last != 0 {
			if r.List, r.From = list.Apply(g.scratch[:0], r.List, g.edits), last; len(r.List) <= longBytes {
				g.scratch = r.List
			}
		}
	}
	g.copies.Put(r.Key, arena.Version{From: r.From, Value: r.List, Weight: r.List.Count()})
}
