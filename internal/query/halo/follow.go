package halo

import (
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// The edits of a long list are folded into it once there is one for each bytesPerEdit of it, or there are mostEdits.
const bytesPerEdit, mostEdits = 256, 256

// Reset implements replica.Observer.
func (h *Halo) Reset(head *replica.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsaved.Reset(head)
	h.addGap(gap{last: head.Revision, cause: lostRecords})
	if t := h.table.Load(); t != nil {
		t.layouts.update(head.Plan)
	}
	h.head = head
	pause.Wake(h.wakeSurvey)
}

// Apply implements replica.Observer.
func (h *Halo) Apply(records []list.Resolved, head *replica.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsaved.Apply(records, head)
	h.stampOldImports()
	t := h.table.Load()
	for i := range records {
		for j := range records[i].Changes {
			if c := &records[i].Changes[j]; isStamped(c.Kind) {
				h.applyChange(t, c, records[i].Revision)
			}
		}
	}
	if last := records[len(records)-1].Record; last.Kind == change.Import {
		h.applyImport(t, last, h.head.Plan)
	}
	if head.Plan != h.head.Plan {
		h.replan(t, head)
	}
	h.head = head
}

func isStamped(kind *plan.Kind) bool { return list.Resource.Holds(kind) && kind.Relation.Type.Inner }

func (h *Halo) applyChange(t *table, c *list.Change, revision tuple.Revision) {
	key := list.Shorten(c.ResourceID)
	since := h.stamps.get(key)
	h.stamps.raise(key, revision)
	if t == nil {
		return
	}
	isRoot := h.noteRoot(t, c)
	n, b, found := t.find(c.ResourceID)
	isKept := found && b.form(n.position()).hasList()
	if isKept && len(h.gaps) > 0 { // The list may be out of date, or laid out for another plan.
		t.doubt(key)
	} else if isKept {
		h.edit(t, n, c, since, revision)
	}
	switch {
	case !isRoot && !isKept:
	case c.Delete:
		h.loosened++
	default:
		pause.Wake(h.wakeSurvey)
	}
}

// noteRoot reports whether a change is to a root, and names the object that it leads to if it is new.
func (h *Halo) noteRoot(t *table, c *list.Change) bool {
	isRoot := h.scope.Slots.Has(c.ResourceID.Slot()) && h.scope.isRoot(c.Kind)
	if isRoot && !c.Delete {
		t.name(c.Kind.Subject, c.SubjectID)
	}
	return isRoot
}

// edit changes a list that the table has, and that has been as it is since a revision.
func (h *Halo) edit(t *table, n number, c *list.Change, since, revision tuple.Revision) {
	forget := func() { t.unsetSome(n.index(), dormant, func(other number, _ form) bool { return other == n }) }
	if !c.Delete && t.usedBytes() > h.scope.MaxBytes { // A sweep wants it again once there is room.
		t.cut = true
		forget()
		return
	}
	_, e := c.Edit(list.Resource, list.Limits{Resource: math.MaxInt})
	b := t.bucket(n.index())
	old, _ := t.stored(&b, n)
	isLong := len(old.packed) > shortBytes
	if isLong && len(old.edits) < min(len(old.packed)/bytesPerEdit, mostEdits) {
		if t.follows(c.Kind) && !c.Delete {
			t.name(c.Kind.Subject, c.SubjectID)
		}
		t.setLong(n, &longList{old.packed, append(old.edits, e)}) // Readers of the old one stop short of the new edit.
		return
	}
	h.unpacked, _ = t.appendList(h.unpacked[:0], c.ResourceID, math.MaxInt)
	if !isLong && since < revision {
		h.former.Put(c.ResourceID, arena.Version{From: since, Value: h.unpacked})
		h.former.Put(c.ResourceID, arena.Version{From: revision, Stale: true})
	}
	h.edited = list.Apply(h.edited[:0], h.unpacked, []list.Edit{e})
	if len(h.edited) > h.maxListBytes() {
		forget()
	} else {
		h.packed = t.pack(h.packed[:0], h.edited, h.head.Plan)
		r := t.rewrite(n.index())
		r.set(n, h.packed)
		r.commit()
	}
	if isLong {
		h.unpacked, h.edited, h.packed = nil, nil, nil
	}
}

// applyImport has the lists that an import changes read again. Its rows do not pass through the log, so they cannot be edited.
func (h *Halo) applyImport(t *table, record *change.Record, p *plan.Plan) {
	load, _ := store.LoadOf(record) // One that cannot be read names no lists.
	touched := list.DecodeInnerTouched(load.Touched, p)
	switch {
	case touched != nil && !slices.ContainsFunc(p.Kinds, func(k *plan.Kind) bool { return isStamped(k) && touched.Kinds()[k] }):
		return
	case t == nil:
		h.stamps.raiseAll(record.Revision)
		return
	case touched == nil:
		h.addGap(gap{first: record.Revision, last: record.Revision, cause: largeImport, plan: p})
	default:
		for _, key := range touched.Keys() {
			h.stamps.markSubgraphs(key)
			t.doubt(key)
		}
		h.stampLater(record.Revision, touched.Keys())
	}
	h.noteImport(record.Revision)
	pause.Wake(h.wakeSurvey)
}

// replan has those types' lists read again that mean something else under the head's plan. The rest stay.
func (h *Halo) replan(t *table, head *replica.Snapshot) {
	h.stamps.raiseAll(head.Revision) // A type that has become inner has had no stamps.
	if t == nil {
		return
	}
	if changed := t.layouts.update(head.Plan); len(changed) > 0 {
		h.addGap(gap{first: head.Revision, last: head.Revision, cause: newLayout, types: changed})
	}
}
