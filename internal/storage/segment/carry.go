package segment

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// A merge usually changes a few of an anchor's rows. Making the anchor's list from all its rows would hash the name of
// every peer, and sort the results. So the writer edits the list that the base has in memory.
//
// The rows are still counted, and the file states the sizes that they give. An edited list can have another size: a run
// that has overflowed stays so however short it becomes. The writer then keeps none of the table's lists, and the store
// makes them from the new file's rows.

// mostEdits bounds the memory and the time that the edits of one list take.
const mostEdits = 4096

// carried is the list of the anchor that is being written, as edits to the base's.
type carried struct {
	// The base has been searched for the anchor if sought is set.
	anchor ident.ID
	sought bool
	// from is the base's table, or nil if the list is made from its rows alone.
	from     *Table
	resident *Resident
	old      list.Stored
	edits    []list.Edit
	edited   list.List
	// overflowed has the tags of the old list's runs that have, in order, once knowsOverflowed is set.
	overflowed      []plan.Tag
	knowsOverflowed bool
}

// hasOverflowed reads the old list only once, since it may have thousands of runs, and as many edits.
func (c *carried) hasOverflowed(tag plan.Tag) bool {
	if !c.knowsOverflowed {
		c.overflowed, c.knowsOverflowed = c.overflowed[:0], true
		if !c.old.IsNumbered() {
			c.overflowed = list.List(c.old).AppendOverflowed(c.overflowed)
			slices.Sort(c.overflowed)
		}
	}
	_, has := slices.BinarySearch(c.overflowed, tag)
	return has
}

// carry finds the base's list of an anchor, unless it has. No other anchor may be open.
func (w *Writer) carry(anchor ident.ID) {
	c := &w.carried
	if c.sought && c.anchor == anchor {
		return
	}
	w.endCarry()
	if w.kept == nil || w.Base == nil {
		return
	}
	c.anchor, c.sought = anchor, true
	base := w.Base(anchor.Slot())
	if base == nil || base.Table(w.table.Prefix) == nil {
		return
	}
	if o := w.originOf(base.Table(w.table.Prefix)); o.resident != nil {
		if c.old = o.resident.Stored(anchor); len(c.old) > 0 {
			c.from, c.resident, w.lister.SizeOnly = o.Table, o.resident, true
		}
	}
}

func (w *Writer) endCarry() {
	c := &w.carried
	c.sought, c.from, c.resident, c.old, c.edits, c.knowsOverflowed = false, nil, nil, nil, c.edits[:0], false
	w.lister.SizeOnly = w.kept == nil && !w.storesLists()
}

// keepNoLists gives up the table's lists, and goes on measuring them.
func (w *Writer) keepNoLists() {
	w.kept = nil
	w.endCarry()
}

// Drop leaves out a row that the Base may have. It takes its place in the order of the rows that are added and copied.
func (w *Writer) Drop(position row.Position) {
	if w.Base == nil || !w.follow(position) {
		return
	}
	w.enterTable(position)
	anchor, names, peer := w.split(position)
	if w.open && w.anchor != anchor {
		w.endAnchor()
	}
	if w.carry(anchor); w.carried.from == nil {
		return
	}
	subjectIsWildcard := string(peer) == tuple.Wildcard
	if row.Side(position[0]) == row.BySubject {
		subjectIsWildcard = anchor == ident.Of(w.Cluster, w.table.anchorType(), tuple.Wildcard)
	}
	runs := w.originOf(w.carried.from).byNumber
	if i := w.findRun(names, subjectIsWildcard); 0 <= i && i < len(runs) && runs[i] != nil && runs[i].Listed && !runs[i].Unused {
		w.edit(runs[i], list.Edit{Entry: list.Entry{ID: ident.Of(w.Cluster, runs[i].peerType, peer)}, Remove: true})
	}
}

// set notes a row that has not been copied from the base.
func (w *Writer) set(r *run, peer []byte, f form, payload []byte) {
	var name [128]byte
	e := list.Edit{Entry: list.Entry{ID: ident.Of(w.Cluster, r.peerType, unpack(name[:0], peer, f))}}
	if len(payload) > 0 {
		e.Payload, _ = tuple.DecodePayload(payload) // The lister reports the error.
	}
	w.edit(r, e)
}

func (w *Writer) edit(r *run, e list.Edit) {
	c := &w.carried
	e.Tag, e.Limit = r.Tag, r.limit
	switch {
	case c.hasOverflowed(r.Tag):
	case len(c.edits) == mostEdits:
		w.keepNoLists()
	default:
		c.edits = append(c.edits, e)
	}
}

// carriedList returns the edited list, if it has the sizes that its rows give.
func (w *Writer) carriedList(entries, listBytes int) list.Stored {
	c := &w.carried
	l := c.old
	if len(c.edits) > 0 || w.needsIDs(c.resident) {
		w.spelt = w.spelt[:0]
		c.edited = list.Apply(c.edited[:0], c.resident.spell(c.old, &w.spelt), c.edits)
		l = list.Stored(c.edited)
	}
	if gotEntries, gotBytes := l.Measure(); gotEntries != entries || gotBytes != listBytes {
		w.keepNoLists()
	}
	return l
}
