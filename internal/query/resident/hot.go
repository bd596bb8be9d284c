package resident

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// Hot lists take a hotShare of a cache's memory, and at most mostHotBytes.
	hotShare, mostHotBytes = 128, 8 << 20
	// A cell is two cache lines, of which hotWords hold its list.
	hotWords     = 11
	wordBytes    = 8
	hotCellBytes = int(unsafe.Sizeof(hotCell{}))
	hotEntries   = hotWords * wordBytes / list.NumberedBytes
)

// hotLists holds, numbered, the lists of the resources that are checked most. Those are also edited most, so they are
// seldom in place. Here one takes a single wait for memory, where a copy takes five and then two for its numbers.
//
// Checks fill the cells and the log only voids them. Neither waits for the other.
//
// Invariant: before a head is published, each cell whose list has been edited since it was read is void. The log stamps
// a cell and then looks at its ID, and a check sets the ID and then looks at the stamp, so one of them sees the other.
type hotLists struct {
	by list.Numbering
	// since is the revision after which it has seen every edit.
	since tuple.Revision
	cells []hotCell
}

type hotCell struct {
	// state is a hotState.
	state atomic.Uint64
	// edited is the last revision that edited any list that belongs in the cell.
	edited atomic.Uint64
	// readAt is the revision at which the list was read.
	readAt atomic.Uint64
	hi, lo atomic.Uint64
	words  [hotWords]atomic.Uint64
}

// hotState is, from its lowest bit: the number of entries 8 | void 1 | being filled 1 | a count of fillings.
type hotState = uint64

const (
	hotLen     hotState = 1<<8 - 1
	hotVoid    hotState = 1 << 8
	hotFilling hotState = 1 << 9
)

func newHotLists(by list.Numbering, since tuple.Revision, cacheBytes int) *hotLists {
	return &hotLists{by, since, hugepage.Make[hotCell](max(min(cacheBytes/hotShare, mostHotBytes)/hotCellBytes, 1))}
}

func (h *hotLists) sizeBytes() int {
	if h == nil {
		return 0
	}
	return len(h.cells) * hotCellBytes
}

func (h *hotLists) cell(resource ident.ID) *hotCell {
	i, _ := bits.Mul64(resource.Lo, uint64(len(h.cells)))
	return &h.cells[i]
}

func (c *hotCell) isOf(resource ident.ID) bool {
	return c.lo.Load() == resource.Lo && c.hi.Load() == resource.Hi
}

func (c *hotCell) edit(resource ident.ID, at tuple.Revision) {
	c.edited.Store(uint64(at))
	if c.isOf(resource) {
		c.state.Or(hotVoid)
	}
}

// holds reports whether a cell in some state has a resource's list, as it was read within a range of revisions.
func (c *hotCell) holds(state hotState, resource ident.ID, first, last tuple.Revision) bool {
	readAt := tuple.Revision(c.readAt.Load())
	return c.isOf(resource) && state&(hotVoid|hotFilling) == 0 && first <= readAt && readAt <= last
}

// appendList appends the list, if the cell holds it.
func (c *hotCell) appendList(dst list.Numbered, resource ident.ID, first, last tuple.Revision) (list.Numbered, bool) {
	state := c.state.Load()
	if !c.holds(state, resource, first, last) {
		return dst, false
	}
	start, sizeBytes := len(dst), int(state&hotLen)*list.NumberedBytes
	dst = slices.Grow(dst, hotWords*wordBytes)
	room := (*[hotWords * wordBytes]byte)(dst[start : start+hotWords*wordBytes])
	for i := range (sizeBytes + wordBytes - 1) / wordBytes {
		binary.LittleEndian.PutUint64(room[i*wordBytes:], c.words[i].Load())
	}
	if c.state.Load() != state {
		return dst[:start], false
	}
	return dst[:start+sizeBytes], true
}

// fill gives the cell a list of at most hotEntries that was read at a published revision, unless another is filling it.
func (c *hotCell) fill(resource ident.ID, l list.Numbered, at tuple.Revision) {
	old := c.state.Load()
	if old&hotFilling != 0 || !c.state.CompareAndSwap(old, old&^(hotVoid|hotLen)|hotFilling|hotState(l.Len())) {
		return
	}
	c.hi.Store(resource.Hi)
	c.lo.Store(resource.Lo)
	c.readAt.Store(uint64(at))
	var padded [hotWords * wordBytes]byte
	for i := range (copy(padded[:], l) + wordBytes - 1) / wordBytes {
		c.words[i].Store(binary.LittleEndian.Uint64(padded[i*wordBytes:]))
	}
	if c.edited.Load() > uint64(at) {
		c.state.Or(hotVoid)
	}
	c.state.Add(hotFilling) // That carries into the count.
}
